# returning-owner-overwrites-commits-after-adoption

Found by an independent, model-run test of the operator's tools.

**Symptom.** Two of three owners served after an adoption, with older versions than the third had: one had lost a
damaged page, or their snapshots were earlier. A new transaction committed. The third owner returned, and within 30 s its
old versions had replaced the new ones. `status` was clean, and no `set-aside/` had the commit.

**Cause.** An adoption let versions fall on the same chain. The returning owner was no fork, so it kept its rows,
and every merge keeps the higher version.

**Fix.** An adopted role resumes only after it has merged every owner, or heard from it that it has no such role. Until then
it is no intact source for a damaged co-owner. If an owner is gone, `status` advises a revival, whose new generation
makes a returning owner set its rows aside. The warnings about damage and about clones advise the same.

**Not chosen.** Exempting stores that pass the copy check would have kept adoption as the remedy for
[recreated containers](one-lost-owner-stops-recreated-containers.md). Volume snapshots pass that check too.

**Cost.** After an adoption, a shard with a missing owner is unavailable until that owner returns or the shard is revived. A revived shard
grows to an odd owner count, so with two surviving nodes it has one owner until a third joins. A store in which damage is first
found after the adoption of its co-owners needs a second adoption, if they have no quorum without it.

**What is left.** By reading, not reproduced: a node that has newer rows and no role is not merged, and could bring them
into a later handoff. An owner whose roles were damaged did not, in `ownerWithDamagedRolesOverwritesNoCommit`. A node with an unfinished copy was not tried.

**Tests.** `AdoptionScenarioTest`, and `mutations/adoption.toml`. On real nodes, both triggers kept the commit after the advised revival, in one run each.
With 15 of 18 nodes adopted, one revival brought back all 7 shards, with all 211 records and 75 outcomes.
