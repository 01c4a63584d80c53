# The clients of gateways left an unknown ID without an outcome

**Fixed.** Found by an independent, model-run test on real processes.

**How it showed.** The Java, fallback and TypeScript clients each got `unknown` while their gateway was down, and kept running. 60 s after the outage the IDs had no outcome, and a retry still committed.

**Cause.** Only the UDP client [resumed the abort](unknown-id-never-settles-unasked.md) of an ID that no node had seen.

**Fix.** These clients resolve an unknown ID 20 s after its call, and repeat that until it has an outcome. A retry on the same client cancels it. The timers keep no process alive.

**Cost.** One request for each such ID. A retry over 20 s later usually gets `aborted`, as over UDP. Unlike there, the resolution also aborts a retry that another client is running.

**Limit.** 4,096 IDs for each client. IDs of a lost shard take turns with the others in 16 slots, or 1 in a browser, for 5 s each.

**A rejected retry.** A second test suspected that a retry that throws, as for a proxy's 413, cancels the resolution. It did, and in Java it also removed an unlabelled ID from the outbox, whose first call might have committed.
Such a retry now restores the resolution, and leaves the entry of an earlier call.

**Tests.** `UnknownIdTest` and `unknown-id.test.ts`.
