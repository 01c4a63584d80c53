# A copy in a second container joins the original network

**Fixed.** Found by an independent, model-run test.

**How it showed.** Two containers on one host have the same local address. A stopped node's directory is copied, and starts in the second one without `recover`. It becomes an owner, and a client of the copy overwrites a record of the original network. It was a regression of 1bfabb78.

**Cause.** In `CloneGuard`, an equal local address overrides the evidence of another directory, and containers on one host and disk share the machine's hash.

**Fix.** That part of 1bfabb78 is undone: a local address is no evidence.

**Cost.** Behind a NAT, [a restored directory waits for an operator](replaced-disk-behind-nat-stays-out.md).

**Test.** `CloneGuardTest.copyAtLocalAddressOfOriginalStaysOutBehindNat`.
