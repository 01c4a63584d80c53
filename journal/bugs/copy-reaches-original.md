# A copy that started before its adoption joined the original network

Known from the documentation, and reproduced with embedded nodes.

**Symptom.** A copy of a data directory has the identity, the secret and the peers of its original. Started
at another address, it joined the original network, and routed its clients there.

**Fix.** A store records the address at which it last ran. A copy that starts elsewhere first asks that
address for its status (`CloneGuard`). If another process answers with the same key, the copy stays out of
the network until its next start, and its log and status say why. A copy of a running network therefore
reaches no original.

That took the original's silence as permission, so a copy of a stopped node still joined. A store from another directory that starts at another address now
also waits for `quorate recover --data-directory DIR --keep-invites`, or an adoption. The command writes the directory's inode number into the marker, so a further copy is not confirmed.

An independent, model-run test found two mistakes in that rule:

- `copy-with-equal-inode-joins-original`. XFS gives a path the same inode number on each new volume, so a copy passed as restored in its own directory. The store and the confirmation
  now also hold the directory's birth time. Where there is none, the store's [hashes of its volume and machine](cloned-volume.md) show the copy.
- `restored-node-behind-nat-stays-out`. The recorded address was the learned public one, so a directory that was restored at its own local address waited. That is [still open](replaced-disk-behind-nat-stays-out.md).

**Cost.** A node that is copied to a new address needs that command or an empty directory, and counts as lost until then. A store that is damaged or restored in its own directory
needs none, because devices change their addresses daily, unless its device number or hardware has changed too.

**At the original's address.** A store also records the path of its directory. An unconfirmed copy stays out while that path is another directory with the same identity, as after `cp -a network restored`.

**What remains.** A copy at its stopped original's address replaces it if the original's directory is on another machine, or was moved. It resumes no role, so no commit is lost, but clients that were meant for the copy reach the original network.
The node has the same files and messages as after a restore of its lost directory, which [must rejoin](../../docs/recovery.md) with no command. Demanding the command for that restore too would close the case. That was declined: every documented restore of one node would then stay out of its network.
A clone of a whole volume is [not recognized as a copy](cloned-volume.md), and a store of release 0.1.0 has no address.

**Tests.** `CloneGuardTest`, in which `copyAtAddressOfStoppedOriginalOnOtherMachineStaysOut` is expected to fail.
