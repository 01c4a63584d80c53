# A restored node resumed an epoch whose successor it knew

Found by the simulator (seed 5006694), and shown on real nodes by an independent, model-run test.

**Symptom.** A restored founder handed out the route of epoch 3, resumed epoch 2, and acknowledged a booking
that was lost.

**Cause.** Only a route two epochs later stopped a resumption, because a configuration may have to choose
its successor again if everyone who knew the handoff has failed. Nothing checked that this was the case.

**Fix.** A majority has accepted any chosen successor, so the resumption's merge finds it. A role that knows
a later route resumes only if it has accepted that route (`RoleResumer.lacksChosenSuccessor`), and then
`RequestGate` lets it serve nothing. An administrator's report of the next epoch defers a role that has
accepted no successor. A report used to expire after 60 s or a restart, and the role then forked. It is now stored with the role, and the merge
passes it to the co-owners. If the whole network was restored, `status` asks for a revival.

**Cost.** A shard that chooses its successor again is unavailable until it has. Not measured.

**Tests.** `ReplacedConfigurationScenarioTest`: `founderThatKnowsNextEpochDoesNotResume`,
`founderDoesNotResumeWhileClientReportsNextEpoch` and `resumesToChooseKnownSuccessorAgainAndServesNothingMeanwhile`.
