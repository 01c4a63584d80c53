# `leave` called one of five nodes the last one

**Found by** a test of the operator's tools, and reproduced by an independent, model-run test.

**How it showed.** Right after all 5 nodes had restarted, `leave` refused with "the last node of a network
cannot leave".

**Cause.** The command counted only eligible neighbors, and no node is eligible for 30 s after its start.

**Fixed.** The command waits for up to the eligibility delay, and refuses only a node that has neither an
eligible peer nor an active co-owner. The reproduction on five processes now exits with 0.

**Test.** `RecoveryCommandsTest.retiresNodeWithinEligibilityDelayAfterRestartOfAllNodes`.
