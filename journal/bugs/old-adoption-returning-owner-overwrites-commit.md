# old-adoption-returning-owner-overwrites-commit

Open. **Found by** an independent, model-run test of upgrades from 9fd4c0e and da1d1ec. Both releases lose the commit too.

**How it showed.** An earlier release adopted three copies, and served with the two older ones. After the upgrade a transaction committed version 2 of a record.
The third node then started, and within 7 s its version 6 had replaced that commit. `status` had no warning, and nothing was set aside.

**Cause.** From reading the code: an adopted role [waits for every owner](returning-owner-overwrites-commits-after-adoption.md) only when it resumes, and the earlier release had already resumed it.

**Why it is not fixed.** The routes of those releases list no adoption, so the third node looks like an owner that returns after a restart. No fix was tried. The changelog has an upgrade step.

**Test.** None. It needs stores that an earlier release has adopted.
