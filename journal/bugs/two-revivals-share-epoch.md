# Two revivals of one shard shared an epoch

Suspected from the code, and reproduced in the simulator.

**Symptom.** A shard was revived on one survivor, which then failed. An earlier owner returned, and the shard was revived
there. When the first survivor returned too, the first revival's value was served in place of the second's.

**Cause.** Both revivals chose the generation after the highest one that they could see, with no resumption. Their routes
looked like one chain.

**Fix.** A revived route first listed the time of its revival, and [the later one won](earlier-revival-replaces-later.md). It now has a random ID, and
the two [conflict](../conflicts.md). The rows of the survivors of the one that is not kept [do not count as merged](replaced-revival-deletes-sources.md).

**Cost.** 8 bytes in the route for each revival. Until they meet, both revivals serve.

**Test.** `RepeatedRevivalScenarioTest`.
