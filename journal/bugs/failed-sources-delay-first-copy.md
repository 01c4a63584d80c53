# Failed sources delayed a first copy by one timeout each

Found by random seed 213199 at 915a17ee, which failed with `late_settlement`. Its only faults were kills within the loss budget.

**Symptom.** A shard had three active owners of seven, and a fourth that was still copying. It committed nothing for the 24 s until the run
ended, although three complete copies were reachable.

**Cause.** A first copy gives each range to one source, and a small shard starts with a single page. Its source failed, which the probes show
after 10 s. The page then went to the next idle source, which had answered once and had failed since. That cost another 10 s, and so did the third.
The copy tries the active owners of the new epoch only once no earlier source counts as answering.

**Fix.** An idle source is probed every 1.5 s. One that has failed is then busy with its probe, and gets no page. Sources that fail together cost one timeout.

**Cost.** One small request for each idle source and interval, during a first copy. Not measured.

**Test.** `LostSourceScenarioTest`, and its mutation. With the fix applied to 915a17ee, the seed passes.
