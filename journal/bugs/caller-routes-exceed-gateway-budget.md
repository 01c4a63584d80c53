# The routes of a gateway's callers were in no budget

**Fixed** for networks of up to about 2,000 nodes. Found by a model-run reading, and measured on a real gateway whose replies were extended to 256 shards.

**How it showed.** Each caller's client took 244 kB of heap, and its watch reserved 35 kB for it. A gateway would exhaust its heap long before it answered 429.

**Cause.** Each client downloads a small shard map and kept its own copy. The reservation had been measured with one shard.

**Fix.** The callers' clients share equal routes, which leaves 47 kB for each, or 113 bytes for each route. A watch reserves 130 bytes for each route that the gateway's own client has, up to 512.

**Cost.** With 256 shards, a gateway admits about 40% fewer watching members than with one; that is computed from the reservations.

**Rejected.** A small limit on a caller's cache: one transaction may need 65 routes, and a busy service sends hundreds under one invite.

**Limit.** In a larger network no client downloads the map, and a caller that uses over 512 shards exceeds its reservation. State that a client keeps for each node that it has called was not measured.

**Test.** `CallerRoutesTest`.
