# checks-that-cannot-fail

**Found by** an independent, model-run review of the project's checks. It listed 13.

**Repaired.**

- `MEMBER_FLOOD` took no lock. Its lock requests had a change and the default mode `READ`, so nodes dropped them as
  malformed. They now have the mode `VOTE`, and the fault test reports a violation if the flooded node counts a malformed
  message. With the old requests that check reported 694.
- The gateway's idle timeout in `GatewayGuardTest` is 1 s again; see [gateway-closes-watches](bug-gateway-closes-watches.md).

**Not repaired.** These are gaps in tests, so they have no test of their own.

- The simulator counts its whole fault phase as an outage, and so checks no 30 s bound during faults.
- The fault test requires an unprompted outcome only of its own orphans, not of real clients.
- The benchmark postpones every shard's deadlines in a partition, and times lock release with a read that no application gets.
- The bounds on unchecked cases count all transactions, not the unknown ones.
- The fault test finds crashes only in logs, which a full disk silences. It does not require reads to succeed, and its
  run in CI corrupts no store.
- `GrayFailureCheck` returns silently unless the cluster is fully replicated.
- `RandomRunTest` sets up its stale-address case directly, and the random workload replaces clients that cannot reconnect.
