# A copy in a second container joins the original network

**Open.** Found by an independent, model-run test.

**How it showed.** Two containers on one host have the same local address. A stopped node's directory is copied, and starts in the second one without `recover`. It becomes an owner, and a client of the copy overwrites a record of the original network. It is a regression of 1bfabb78.

**Cause.** In `CloneGuard`, an equal local address overrides the evidence of another directory, and containers on one host and disk share the machine's hash.

**Fix to try.** Let such a store join only after peers have reported its recorded public address.

**Test.** None. It was shown with network namespaces and address translation, and no in-process test was tried.
