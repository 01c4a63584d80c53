# Restored nodes

## Problem

Three scenarios gave wrong answers with every node reachable (`MinorityRollbackScenarioTest`):

- Exactly a quorum acknowledged a commit, power failed, and one voter returned with an earlier image.
  Its last vote had no witness, so it resumed, and the commit resolved as aborted.
- Two of ten nodes were restored to a three-node configuration whose third owner had left. They
  resumed it and accepted a second booking of version 1.
- When those two rejoined, their rows served as the background copy, and the fork's higher versions
  replaced the acknowledged value on the real owners.

The marker file's change time missed `rsync -rc`, and took a network down after `chown -R`.

## Design, and what each part gains

| Part | Without it (its mutation fails this way) |
|---|---|
| Merge from every answering co-owner before resuming | The unwitnessed vote is lost |
| No request before three owners | One restored founder is a whole serving configuration |
| Successors probe the owners of small configurations | Restored founders know no running peer, and resume |
| A small configuration waits 3.5 s, or 10.5 s if it lacks an owner | It resumes between two probes |
| Routes list their resumptions | A fork with a higher epoch retires the real configuration |
| A resumed role's rows are discarded unless a successor names the node | A fork that never handed off is merged |

The probes cost one shard of the network at most 14 small datagrams each 1.5 s. Its owners send them
in rotation by network time. Independent timers with the same total rate would leave 3 s without a
probe in about 2% of restarts, by calculation.

## Options that were rejected on paper

| Option | Why not |
|---|---|
| Wait only if an owner is missing | Three restored founders of ten nodes are a minority too |
| A resumed role only elects a successor, and serves nothing | Adds a handoff to every power cut, and the election needs the merge anyway. It was [built later](#a-resumed-role-only-elects-its-successor) |
| The real chain outranks a fork by a new generation, as a revival does | The fork's higher epochs retire the real roles before that handoff |
| A random jump of the epoch after a resumption | Breaks the rule that epoch + 2 proves that the successors were active |
| Every shard probes every departed owner | Traffic to abandoned addresses, for ever, from every node |
| The file's birth time as evidence | Java 17 reports the modification time on some Linux builds |

## What failed

- The first version listed 4 resumptions. A fork that restarted 11 times had dropped the entry at
  which it diverged, looked like a descendant, and replaced the real value on every owner. A limit
  of 16 [failed too](bugs/fork-replaces-chain.md).
- The planner built successors' routes from nothing, which dropped the list: 881 of 1,000 seeds
  stopped their own chain as a fork.
- A resuming node looked up its route once, with an empty routing table. A random run restored a
  founder at a new address, where no probe arrived, and it forked. The lookup now repeats.
- An owner whose rows were being discarded refused its co-owners' merges, and readers' repairs kept
  refilling those rows after the one deletion pass. Two random runs never resumed. It now reports the
  rows as lost, and the deletion repeats.
- Three seeds killed a node before a three-node network had three owners, and then waited for
  service. The run's operator now adds the missing node.

## A resumed role only elects its successor

A resumed role served under the name of the configuration that it had resumed, so until its first handoff a fork looked like a true
predecessor. Each consumer of a quorum needed its own exception: a flag in voters, origins and pins, writes left out of proposals, and
clock comparisons in `ExportBase` and `ForkGuard`. Testers kept finding consumers that lacked one, and honest owners
[set their records aside](bugs/resumed-owner-sets-records-aside.md).

The role now has the phase `ROLE_ELECTING`, and all of those exceptions are deleted. Its first successor keeps the owners and names their
running incarnations, so it needs no lookup and no staging. A full list of resumptions drops its oldest entry, because a shard
that could not elect would no longer serve.

`ForkGuard.mayHaveDiverged` was expected to go too. It remains for two cases: a role that an earlier release resumed has served, and
the chosen route may have dropped the entry of a role's branch.

Seconds from the last node's bound socket to the end of the first `quorate put` that commits, after SIGKILL of all nodes. These are real processes on loopback and
four shared cores, three alternating runs each, and they include the start of the command.

| Owners that return | a37714e0 | With the election |
|---|---|---|
| 3 of 3 | 5.4, 6.3, 6.5 | 6.3, 7.6, 9.3 |
| 7 of 7 | 6.6, 6.9, 7.0 | 7.7, 7.8, 8.6 |
| 2 of 3 | 12.0, 12.3, 13.2 | 12.8, 13.6, 15.3 |
| 4 of 7 | 12.4, 12.5, 13.1 | 13.1, 13.4, 14.0 |

The election costs about a second. The target of 10 s is missed if an owner of a small configuration is silent, because the wait for it is 10.5 s.
An upgrade from a37714e0 took 16.8 s with 2 of 3 owners, and 15.9 s with 4 of 7.
A shorter wait would meet the target, but it is the time in which a silent voter can expose a [rollback](bugs/unwitnessed-rollback.md), so it stays.

## Revival and adoption

Receipts no longer list their keys, so the list of transactions in doubt selects by time: every lock,
and every commit from 5 minutes before the survivors' latest one. Records and receipts are joined on
the commit timestamp.

Machines that adopt their stores one by one must agree on the generation without communicating. Adding 1
would have given a restore and a drill from the same backup one generation, and
[so did a hash](bugs/shared-generation.md) of the old generation and of `--bootstrap`. The operator now passes it.
