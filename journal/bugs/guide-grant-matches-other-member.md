# The guide's grants let a member take another's deposit

**Found by** an independent, model-run test. **Fixed.**

**How it showed.** A member named `ada/drill/2030-06-03` got `debit` on Ada's held deposit from the commands in the guide to data modeling.
The guide's payment of 50 also replaced a balance of 30.

**Cause.** The commands put an unchecked name into rights, and paid in with `put`. A name that ends in `*` would have made a right a prefix.

**Fix.** The guide's `add_member` accepts only lowercase letters, digits and dashes, and pays in with `add`.

**Cost.** None.

**Test.** `release/check` runs that block of the guide against a cluster, with both names and an earlier balance.
