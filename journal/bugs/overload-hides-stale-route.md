# A client that knows of an overload keeps a stale route

**Found by** random seed 430887 of 902bcaba, as `unavailable`.

**How it shows.** The only owner reported an overload to a client, and changed its address at 13.2 s. The faults stopped at 19.4 s.
The client's only lookup ended at 26.1 s on a non-owner's reply with the cached epoch 2; a reply with epoch 5 arrived 15 ms later.
No further message of the client reached a node. Its read, with a timeout of 30 s, was refused at 41 s while other clients committed.

**Cause.** For 30 s after an overload, each call starts with an `AdmissionQuery`. Since 1115d05e, an unanswered query gives the limit 0,
which refuses the call. It starts a lookup only as it ends, and only after 8 s of silence, so that lookup cannot help its own call.
`BootstrapResolver` also ends a lookup on any covering route, even one that is not newer.

**Status.** Open; no fix was tried. A query could start its lookup before its timeout, and a lookup could wait for a newer route.
Both add requests during an overload, so they need the measurements of [admission](../admission.md).

**Test.** `OverloadScenarioTest#clientFindsMovedOwnersAfterOverloadRejectedItsCall`, an expected failure. The same scenario passes
for a client with no call during the overload. No test covers the stale reply.
