# A member can make an owner send data to any address

**Fixed.** Found by a model-run reading of the docs and the journal.

**How it showed.** A member with modified code names any peer as the learner of its lock request. The owner sent that peer up to 8 times the request's bytes.

**Cause.** An owner with no route to the decision shard cannot check the learner. `VoteCopyBudget` only bounded the bytes, at a factor that an honest request needs.

**Fix.** Peers that no cached route lists get no more bytes than the request has. A dropped copy starts a lookup of the route, so the copies of later requests pass.
A member can still have an owner send any address that many bytes, with a credential and an outcome request.

**Cost.** Members' commits are slower while owners lack routes. One simulated run each of `standard` with 200 nodes and 60 bookings a second, measured for 30 s:

| Warm-up | Build | p50 / p99 / p99.9, ms | Lookups for each booking | Dropped copies for each booking |
|---|---|---|---|---|
| 5 s | Before | 1,038 / 2,191 / 3,575 | 0.43 | 0 |
| 5 s | After | 1,088 / 2,031 / 3,635 | 4.14 | 8.20 |
| 90 s | Before | 1,034 / 1,678 / 1,843 | 0.19 | 0 |
| 90 s | After | 1,036 / 1,677 / 2,340 | 0.22 | 0.34 |

A larger network has more routes to learn, and was not run.

**Test.** `DishonestClientScenarioTest#ownerSendsUnknownPeerNoMoreBytesThanRequestHas`.
