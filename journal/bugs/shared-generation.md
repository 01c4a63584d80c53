# Two adoptions of one network got the same generation

Found by an independent, model-run test of the operator's tools.

**Symptom.** Production was restored at its own addresses. A staging copy was adopted without
`--bootstrap` and then with it, as the output advised. A write to staging landed in production.

**Cause.** The generation was derived from the earlier one and the new addresses, so that machines agreed
without talking. Two copies that run the same command on the same bytes then agree too.

**Fix.** No generation is derived. A cluster's directory, and a store that is the sole owner of its shards, get a random one.
Any other store needs `--generation`; the error suggests a random number, and changes nothing.

**Failed attempt.** A repeat with `--bootstrap` derived the generation again. Two copies with no addresses, or with the
same host names, still shared one, and so did two restorations of one backup.

**Cost.** A script that adopts a network node by node has to pass `--generation`, and a program has to pass a generation to
`QuorateNode.adopt`.

**Tests.** `AdoptionTest.twoCopiesGetDifferentGenerations`, `AdoptionTest.nodeWithoutRoleNeedsGeneration` and
`RecoveryCommandsTest.adoptedCopyCannotReachRunningOriginal`.
