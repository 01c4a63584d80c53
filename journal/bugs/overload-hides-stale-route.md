# A client that knew of an overload kept a stale route

**Found by** random seed 430887 of 902bcaba, as `unavailable`.

**How it shows.** The only owner reported an overload to a client, and changed its address at 13.2 s. The faults stopped at 19.4 s.
The client's only lookup ended at 26.1 s on a non-owner's reply with the cached epoch 2; a reply with epoch 5 arrived 15 ms later.
No further message of the client reached a node. Its read, with a timeout of 30 s, was refused at 41 s while other clients committed.

**Cause.** For 30 s after an overload, each call starts with an `AdmissionQuery`. Since 1115d05e, an unanswered query gives the limit 0,
which refuses the call. It started a lookup only as it ended, so that lookup could not help its own call.
`BootstrapResolver` also ends a lookup on any covering route, even one that is not newer.

**Fix.** A silent query is sent at 0, 1.2, 3.6 and 7.2 s. The last transmission starts a lookup, and the query ends at 12 s.
A new route gets the query at once, and a reply with the cached route gets one more lookup.

Earlier lookups prolong a [collapse](overload-collapse.md). These are 30 s of blind puts from 4,000 clients on simulated nodes with a CPU slowdown of 30; seed 1, one run each.

| Transmissions; lookup; end | Goodput at 5 times, 3 nodes | At 20 times, 7 nodes: start of the last refused call after the load |
|---|---|---|
| Before: every 1.2 s; at a later query's end; 6 s | 40% | 3.6 s |
| Every 1.2 s; 2.4 s; 6 s | | 10.9 s |
| Every 1.2 s; 4.8 s; 6 s | | 7.7 s |
| 0, 1.2 and 3.6 s; 3.6 s, to two nodes at a time; 7.2 s | 29% | 2.3 s |
| 0, 1.2, 3.6 and 6 s; 6 s; 8.4 s | 31% | 3.9 s |
| **0, 1.2, 3.6 and 7.2 s; 7.2 s; 12 s** | 38% | 1.8 s |

**Cost.** A call whose every query is dropped is refused after 12 s, not 6 s. A call with a timeout below 8 s can end before the lookup; the client's next call then starts it.

**Tests.** `OverloadScenarioTest#clientFindsMovedOwnersAfterOverloadRejectedItsCall` and `#queryRepeatsLookupThatReturnsItsCachedRoute`.
