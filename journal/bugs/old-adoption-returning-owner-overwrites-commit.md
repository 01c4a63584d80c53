# old-adoption-returning-owner-overwrites-commit

Found by an independent, model-run test of upgrades from 9fd4c0e and da1d1ec. Both releases lose the commit too.

**How it showed.** An earlier release adopted three copies, and served with the two older ones. After the upgrade a transaction committed version 2 of a record.
The third node then started, and within 7 s its version 6 had replaced that commit. `status` had no warning, and nothing was set aside.

**Cause.** From reading the code: an adopted role [waits for every owner](returning-owner-overwrites-commits-after-adoption.md) only when it resumes, and the earlier release had already resumed it.

**Fix.** The routes of those releases list no adoption, but the store's list of starts does. New adoptions use another field, so the old one identifies them.
Such a role does not resume, and its rows are set aside before the node joins a later epoch. That also holds after a new adoption, which would otherwise
make the same rows a staged copy.

**Cost.** An adoption that is unfinished at the upgrade has to be repeated.

**Test.** `UpgradedAdoptionScenarioTest`, which writes the old field. Without the fix, version 4 replaced the commit in all three orders of return.
