# Raising `--nodes` under `--disk-limit` stops all writes

Fixed. Found by an independent, model-run test on real nodes.

**Symptom.** Three machines with 24 of 64 MiB each restarted with `--nodes 4`. No put committed afterwards.

**Cause.** Each node got a quarter of the limit, so the first one was above it at once. A shard with a draining owner does not split, and no sibling
had room for all of it.

**Fix.** The limit applies to the sum of the stores (`DiskQuota`). A copy reserves its room there, so that several siblings cannot each count on the
same free space.

**Cost.** A move between siblings needs room for both copies. Without it the shard stays where it is, and keeps serving. A machine above its limit
drains all its nodes.

**Tests.** `SiblingProcessTest.raisesNodeCountUnderDiskLimit` and `DiskQuotaTest`.
