# Four random seeds of 5c9cbfaa

Of about 9,400 seeds at that commit, four failed a check of progress. Three were bugs. None lost data.

## 322077: a retransmitted proposal postponed every recovery

An owner proposed the abort of an ID, with itself as the learner, and then received nothing. Each retransmission, at most 1.5 s
apart, restarted the other owners' timers of at least 1.8 s. The ID was still open after 30 s. Recovery ballots already
restarted the timer only once for each phase; now all ballots do.

Test: `UnpromptedAbortScenarioTest.recoversAbortWhoseOwnerReceivesNothingAfterItsProposal`. Its first versions passed without the fix, because
they cut off the owner of a proposal that other owners also counted.

## 322612: the check started too early

A client and two of seven owners were cut off from 31.4 to 55.7 s, and only those owners had its lock. A quorum first heard of the ID at 56 s, and was
aborting it at 65 s, when the check failed. It had counted from the client's last message at 34.6 s.

Test: `UnpromptedAbortScenarioTest.settlesIdOfClientThatWasCutOffWithMinority`, which needed no fix.

## 322954: a discarded shard did not become empty

A restarted owner had to set its rows aside before its next copy, and a repair waited 20 s for that copy. The route still named the owner, so it stored a register for
each announced outcome. Each deletion pass, 5 s apart, was followed by a new register before the next tick tested for emptiness.
Meanwhile the route had stale addresses for four of seven owners, so clients reached no quorum. A role whose rows are being discarded now stores nothing.

Wrong guess: that the owner asked for its copy at the stale addresses. It sent no request at all.

Test: `DiscardedShardScenarioTest`.

## 323595: one stale route was replaced in each attempt

A client's routes of all shards named one node, which fell silent. A read round gave up after 1 s, before its route lookups were due. The
next attempt waited for one key alone, and so replaced one route every 3 s, until the call timed out. A round that gives up now starts the lookups of
all its unanswered keys.

Test: `StaleRouteScenarioTest`.
