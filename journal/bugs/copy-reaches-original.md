# A copy that started before its adoption joined the original network

Known from the documentation, and reproduced with embedded nodes. **Fixed while the copied node runs.**

**Symptom.** A copy of a data directory has the identity, the secret and the peers of its original. Started
at another address, it joined the original network, and routed its clients there.

**Fix.** A store records the address at which it last ran. A copy that starts elsewhere first asks that
address for its status (`CloneGuard`). If another process answers with the same key, the copy stays out of
the network until its next start, and its log and status say why. A copy of a running network therefore
reaches no original.

**What remains.** If the copied node is down and the others run, the copy has the same files and gets the
same replies as that node restored on a new machine, which [has to rejoin](../../docs/recovery.md) without an operator. Its clients
hold the original's invite and get the original's answers, and the copy votes only after a handoff, so no commit is lost. A clone of a
whole volume is not recognized as a copy, and a store of an earlier release has no address yet.

**Cost.** A copied store whose address has changed starts 2 s later.

**Tests.** `CloneGuardTest`; `copyOfStoppedNodeStaysOutOfRunningNetwork` is expected to fail.

**Open conditions.** A copy of a data directory is meant for a separate network, but starts before its [adoption](../../docs/recovery.md#adopting-a-moved-or-restored-network) and while its original is down. It joins the original network.
