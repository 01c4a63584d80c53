# Nodes that expired together kept serving

Found by an independent, model-run test of credentials.

**Symptom.** Three nodes shared one node invite. 70 s after its expiry they still committed, rejected
each other's messages, and had logged nothing.

**Cause.** A node checked its own credential only on a rejection from a valid node.

**Fix.** It checks its own expiry at each message, if it has agreement on the time. A network whose
nodes all expire now stops, each with the reason.

**Test.** `CredentialExpiryScenarioTest.nodesThatExpireTogetherAllStop`.
