# A member can make an owner send data to any address

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** A member with modified code names any peer as the learner of its lock request. The owner sends that peer up to 8 times the request's bytes.

**Cause.** An owner with no route to the decision shard cannot check the learner. `VoteCopyBudget` only bounds the bytes.

**Fix to try.** Send a copy of a member's votes only to an owner in a cached route, and look the route up otherwise.

**Test.** `DishonestClientScenarioTest#ownerSendsUnknownPeerNoMoreBytesThanRequestHas` is expected to fail.
