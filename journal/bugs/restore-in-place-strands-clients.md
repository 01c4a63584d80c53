# A restore in place left nothing to revive

Found by a model-run tester. All three nodes were restored with `rsync --inplace`, which leaves the unchanged marker alone. The stores were only suspect, every owner
answered, and so they resumed. `recover --invite` then found a quorum. Versions were reused, and running clients rejected the resumed chain as a conflict for good.

| Option | Verdict |
|---|---|
| Suspect stores never resume | `chown -R` leaves the same evidence, and some containers run it at every start. |
| `recover --invite` also revives a shard that has a quorum | Old versions are served and reused until it runs. |
| The operator marks the stores as copies before they start | Chosen: `--keep-invites`. Only the operator knows of the restore. It also covers a volume snapshot. |

The nodes now [recognize such a restore](../restored-files.md) by themselves. Volume snapshots of every owner with no `recover` at all remain a case of [fork-deletes-commits](fork-deletes-commits.md).
