---------------------------- MODULE AdoptionCheck ----------------------------
(* Each shard has one record, and is copied after any number of commits. A   *)
(* commit's timestamp is its index. The owners do not change.                *)
EXTENDS Integers, Sequences

CONSTANTS
  Shards,
  MaxCommitCount,
  Weakening  \* "None", or the name of the one rule to break

VARIABLE commits  \* each with the shard of its receipt, and the shards that it writes

Init == commits = <<>>

Next ==
  /\ Len(commits) < MaxCommitCount
  /\ \E receipt \in Shards, writes \in SUBSET Shards \ {{}} :
       commits' = Append(commits, [receipt |-> receipt, writes |-> writes])

GetMax(timestamps) == CHOOSE max \in timestamps \cup {0} : \A other \in timestamps : other <= max

\* copies maps each shard to the timestamp of its copy.
ListWrites(copies, shard) == {index \in 1..copies[shard] : shard \in commits[index].writes}
HasReceipt(copies, index) == index = 0 \/ index <= copies[commits[index].receipt]

PassesComparison(copies) ==
  /\ \/ Weakening = "IgnoreReceipts"
     \/ \A index \in DOMAIN commits : HasReceipt(copies, index) =>
          \A shard \in commits[index].writes : GetMax(ListWrites(copies, shard)) >= index
  /\ \A shard \in Shards : HasReceipt(copies, GetMax(ListWrites(copies, shard)))
  /\ \/ Weakening = "IgnoreLatestCommits"
     \/ \A shard, receipt \in Shards :
          HasReceipt(copies, GetMax({index \in ListWrites(copies, shard) : commits[index].receipt = receipt}))

IsHalfApplied(copies, index) ==
  \E applied, lost \in commits[index].writes : index <= copies[applied] /\ index > copies[lost]

OpensNoHalfCommit ==
  \A copies \in [Shards -> 0..Len(commits)] :
    PassesComparison(copies) => \A index \in DOMAIN commits : ~IsHalfApplied(copies, index)
=============================================================================
