# Two adoptions of one network got the same generation

Found by an independent, model-run test of the operator's tools.

**Symptom.** Production was restored at its own addresses. A staging copy was adopted without
`--bootstrap` and then with it, as the output advised. A write to staging landed in production.

**Cause.** The generation is derived from the earlier one and the new addresses, so that machines agree
without talking. A repeated adoption kept the result of the first, which had no addresses.

**Fix.** The store records the generation from before its adoption, and a repeat with `--bootstrap`
derives the new one from that. A copy of an adopted store is adopted anew.

**What remains.** Two copies that are both adopted node by node with neither `--bootstrap` nor
`--generation` run the same command on the same bytes, so they get one generation. Both invites then name
the same addresses. A random generation would leave the machines of one copy in different networks.

**Cost.** None.

**Test.** `AdoptionTest.repeatWithAddressesLeavesGenerationOfCopyWithoutThem`.
