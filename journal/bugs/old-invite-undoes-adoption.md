# An old invite replaced the addresses of `recover --bootstrap`

Found by an independent, model-run test of the operator's tools.

**Symptom.** Moved nodes were adopted with `--bootstrap` and started with their earlier invite, as the
systemd unit does. They never found each other, and `DIR/invite` had the old addresses again.

**Cause.** A start ignored the generation of the given invite, but took its addresses.

**Fix.** The addresses of another generation are ignored too. It costs nothing.

**Test.** `AdoptionTest.inviteFromBeforeAdoptionKeepsAdoptedAddresses`.
