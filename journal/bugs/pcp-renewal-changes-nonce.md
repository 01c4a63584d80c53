# pcp-renewal-changes-nonce

**Found by** an independent, model-run test of the libraries against their own documents.

**How it showed.** A mock PCP router that checks nonces refused every renewal, so the port closed for 152 s after each
10 minutes. `miniupnpd` accepts other nonces.

**Cause.** The library draws a new nonce for each request, in `refreshPort` too.

**Fix.** The node replaces the library's source of nonces, by reflection, with one that repeats for the life of the
process.

**Cost.** After a kill, such a router still refuses the new process until the old mapping expires.

**Test.** `PortMappingTest.repeatsItsNonceWhenItMapsPortAgain`.
