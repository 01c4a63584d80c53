# An adopted node with a later epoch replaces the adopted chain

Open. A model-run tester found it on real processes. `AdoptionScenarioTest` has the expected failure.

The owners of epoch e are restored from a backup. They are adopted together with a node that became an owner after that backup, which they do not know.
They resume e and commit. When that node starts, its route has a later epoch and no resumption of e, so `Branches.isFork` takes the adopted chain for a fork.
Its commits end in `set-aside/`.

| Option, none tried | Risk |
|---|---|
| The chain with the adoption wins | One early owner with an old backup replaces a majority with a newer one |
| The two chains are a conflict, and an operator keeps one | Adopted stores that start late stop a healthy shard |
| The node hides a route from before its adoption until that role has resumed | If it resumes, both chains have an adoption, so this also needs one of the others |

Each changes which chain is chosen, so it needs a model first.
