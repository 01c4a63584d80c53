# A node that sends from another address than it advertises owns nothing

**Open.** Found by an independent, model-run test.

**How it showed.** Two of three nodes receive at a forwarded address, and send from a second one. A client reaches both, but the shard has one owner after 90 s.

**Cause.** Not traced. The control, in which each router uses one address, passes.

**Fix to try.** Trace which address the probe of reachability tests.

**Test.** None. It needs network namespaces with address translation, and a simulated host has one address.
