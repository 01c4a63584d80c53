# Two revivals of one shard shared an epoch

Suspected from the code, and reproduced in the simulator.

**Symptom.** A shard was revived on one survivor, which then failed. An earlier owner returned, and the shard was revived
there. When the first survivor returned too, the first revival's value was served in place of the second's.

**Cause.** Both revivals chose the generation after the highest one that they could see, with no resumption. Their routes
looked like one chain.

**Fix.** A revived route lists an entry with the time of its revival (`Branches.addRevival`). The earlier of two revivals is a fork,
so it stops on contact and sets its records aside, like any lost owner that returns. The rows of its survivors
[do not count as merged](replaced-revival-deletes-sources.md). If the operator's clock is wrong and the
network tells no time, the other one may be chosen.

Two revivals now share a generation only [within one second, or after a wrong clock](earlier-revival-replaces-later.md).

**Cost.** 15 bytes in the route of a revived shard. Until they meet, both revivals serve.

**Test.** `RepeatedRevivalScenarioTest`.
