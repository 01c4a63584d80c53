# `leave` retires a chosen owner that is cut off for 20 s

**Found by** review of the fix for [a successor that leaves](leave-retires-successor.md).

**How it shows.** The only owner of a shard chooses a successor, which is asked to leave and receives nothing
for 20 s. The successor retires, and the shard has no quorum. The sealed owner keeps the records.

**Cause.** A leave waited for a staged copy, but `CopyManager` abandoned that after 20 s without a request.
A restart loses the copy too, so `leave` on a stopped successor retired it at once.

**Fix.** If a planned successor has no quorum without its new owners, each of them stores a *nomination* before it
answers the staging request. A leave ends only when each nomination is gone: the node has got a later role, a
later route omits it, or every owner of the nominating configuration has answered that it neither plans nor has
accepted a successor that names the node. A leaving node refuses all new staging, so that answer stays true. A
majority would not do, because a later ballot can adopt what one owner has accepted.

**Cost.** One sync for such a staging. A nominated node cannot leave while an owner of that configuration is
unreachable and no later epoch exists; `leave` then times out and keeps the directory.

**Tests.** `LeaveScenarioTest`: `commitsAfterLeavingSuccessorLearnsOfItsElectionLate`,
`commitsAfterChosenSuccessorIsRestartedInOrderToLeave`,
`successorStaysWhileSoleOwnerHasAcceptedItWithoutAnnouncingIt` and `stagedSuccessorLeavesIfItWasNotChosen`.
