# A watch fell below a commit that its client had peeked at

Suspected by an independent, model-run test of the clients, and confirmed by tests in Java and TypeScript.

**Symptom.** `peekOutcome` returned committed, and a watch of the same client then delivered the version before that commit.

**Cause.** Only commits and resolutions told the watches. A member's resolution of another's ID is a peek too.

**Fix.** A peek that finds a commit tells them.

**Cost.** A watch may read once more. Not measured.

**Tests.** `ReadOrderScenarioTest#watchNeverDeliversVersionBelowOutcomeThatItsClientHasRead`, and "yields no version below a
peeked commit" in `late-calls.test.ts`.
