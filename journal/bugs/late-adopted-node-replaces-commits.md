# An adopted node with a later epoch replaces the adopted chain

Fixed. A model-run tester found it on real processes. `LateAdoptionScenarioTest` has the variants.

The owners of epoch e are restored from a backup. They are adopted together with a node that became an owner after that backup, which they do not know.
They resume e and commit. When that node started, its route had a later epoch and no resumption of e, so `Branches.isFork` took the adopted chain for a fork.
Its commits ended in `set-aside/`.

## The rule

A resumption *starts a generation* if every acceptor that promised was adopted. Of two chains that such an entry separates,
one without an adoption of its own yields, and two with one conflict. A revival lists the generation starts that it knows,
and conflicts with a chain whose latest one it does not list.

| Option | Result |
|---|---|
| This rule | `model/Adoption.tla` holds in 54,575 states |
| No rule | `IgnoreAdoption` loses the chain, in 72 states |
| The unadopted route yields, and the existing rule compares two adopted chains | `CompareTwoAdoptions` loses the chain, in 464 states |
| A revival replaces every lower generation | `RevivalIgnoresAdoption` loses the chain, in 262 states |
| Every late route conflicts | `EveryAdoptionConflicts`: one late node stops a healthy shard |
| The adoption marks every stored route as earlier | Not built. It would also let a late revival yield. A second adoption marks both chains, and then loses the commits of the first |

## Wrong guesses

- The existing conflict rule was expected to cover late nodes that form a quorum and resume. It needs both chains to have resumed
  the *same* epoch. Here the backup's chain alone has resumed the last common one, and yielded.
- `is_adoption` was expected to suffice. One adopted acceptor sets it, and a configuration of the new generation can still name
  an absent owner's adopted start, so a later fork could have won. Earlier releases also set it within one generation.
- When all nodes started together after a second adoption, both chains resumed and conflicted: a suspended owner attached no route of a lower epoch to a lookup.
  It now attaches one that has a generation start.

## Limits

- A late node with a revival or an adoption from after the backup stops the shard until `recover --keep`. No route shows that it is from an earlier generation.
- In the first fix, a late route with 2,048 resumptions since the backup looked like a descendant that had dropped the entry.
  The second fix kept the latest dropped adoption, and assumed every adoption of a lower epoch. A late route that had dropped one of its own then still
  replaced the commits, in the simulator and in the model (`KeepLatestDroppedAdoption`). A revival also omitted the dropped adoption, and did not open (`ListNoDroppedAdoption`).
  Routes and summaries now keep 16 dropped adoptions and assume none, so a chain conflicts with an ancestor from before those.
- The random runs have no adoption fault, because their checker allows no lost commit. `keepsCommitsAfterRandomHistory` draws histories and start orders instead.
