------------------------------- MODULE Restart -------------------------------
(* The rollback checks that a restarted node must pass to resume one role of *)
(* a configuration of three. The role names incarnation 1.                   *)
EXTENDS Integers, Sequences, FiniteSets, TLC

CONSTANTS
  MaxIncarnation,
  MaxWrites,
  Weakening   \* "None", or the name of the one rule to break

Witnesses == {"b", "c"}

VARIABLES
  store,        \* the synced lineage and votes
  backup,       \* a copy of the store from any earlier time
  suspended,
  answered,     \* the co-owners that have answered this incarnation
  witnessed,    \* by co-owner: the latest write mark, and the votes that it covered
  coVotes,      \* by co-owner: the votes with which it completed a quorum
  writeCount, incarnation,
  rollbacks     \* the restores so far: "file" of any files, and "block" of the volume

vars == <<coVotes, store, backup, suspended, answered, witnessed, writeCount, incarnation, rollbacks>>

Current == Len(store.starts)
GetSequence == store.starts[Current].sequence

Init ==
  /\ store = [starts |-> <<[incarnation |-> 1, sequence |-> 0, distrusted |-> FALSE]>>, votes |-> {},
              merged |-> {}, copied |-> FALSE, suspect |-> FALSE]
  /\ coVotes = [w \in Witnesses |-> {}]
  /\ backup = store
  /\ suspended = FALSE
  /\ answered = {}
  /\ witnessed = [w \in Witnesses |-> [incarnation |-> 1, sequence |-> 0, votes |-> {}]]
  /\ writeCount = 0 /\ incarnation = 1 /\ rollbacks = {}

(* A vote, or while the role is suspended a write for another role. *)
Write ==
  /\ writeCount < MaxWrites /\ writeCount' = writeCount + 1
  /\ store' = [store EXCEPT !.starts[Current].sequence = @ + 1,
                            !.votes = IF suspended THEN @ ELSE @ \cup {writeCount'}]
  /\ \E w \in Witnesses : coVotes' = [coVotes EXCEPT ![w] = IF suspended THEN @ ELSE @ \cup {writeCount'}]
  /\ UNCHANGED <<backup, suspended, answered, witnessed, incarnation, rollbacks>>

(* A co-owner keeps a mark only from a peer that acts in the role. *)
SendMark(w) ==
  /\ ~suspended \/ Weakening = "WitnessSuspendedOwner"
  /\ witnessed' = [witnessed EXCEPT ![w] =
       [incarnation |-> incarnation,
        sequence |-> GetSequence + (IF Weakening = "MarkUnsyncedWrite" THEN 1 ELSE 0),
        votes |-> IF suspended THEN @.votes ELSE store.votes]]
  /\ UNCHANGED <<coVotes, store, backup, suspended, answered, writeCount, incarnation, rollbacks>>

TakeBackup ==
  /\ backup' = store
  /\ UNCHANGED <<coVotes, store, suspended, answered, witnessed, writeCount, incarnation, rollbacks>>

(* Each write renames the batch file after its sequence number. The kinds of start:        *)
(*   "moved"     restored into another directory                                           *)
(*   "inPlace"   restored over the files, which leaves a later batch file behind           *)
(*   "deleting"  the same, but that file is deleted, and the backup's is created again     *)
(*   "unrenamed" restored in place after a power cut has undone the renames since a backup *)
(* The field copied is history that the node cannot read.                                  *)
Start(disk, kind) ==
  LET sequence == disk.starts[Len(disk.starts)].sequence
      isRenamed == GetSequence # sequence
      isRecognized == \/ kind = "moved"
                      \/ kind = "inPlace" /\ isRenamed /\ Weakening # "IgnoreLaterBatchFile"
                      \/ kind = "deleting" /\ isRenamed /\ Weakening # "IgnoreBirthTime"
      isCopy == kind = "moved" \/ (kind \in {"inPlace", "deleting"} /\ disk.votes # store.votes)
      start == [incarnation |-> incarnation + 1, sequence |-> sequence, distrusted |-> isRecognized]
  IN /\ incarnation < MaxIncarnation /\ incarnation' = incarnation + 1
     /\ store' = [disk EXCEPT !.starts = Append(@, start), !.copied = @ \/ isCopy,
                              !.suspect = \/ kind \in {"inPlace", "deleting", "unrenamed", "chown"}
                                          \/ @ /\ Weakening # "ForgetSuspicion"]
     /\ suspended' = TRUE /\ answered' = {}
     /\ rollbacks' = IF kind \in {"restart", "chown"} THEN rollbacks
                     ELSE rollbacks \cup {IF kind = "block" THEN kind ELSE "file"}
     /\ UNCHANGED <<coVotes, backup, witnessed, writeCount>>

CoversMark(mark) ==
  \/ \E i \in DOMAIN store.starts :
       /\ store.starts[i].incarnation = mark.incarnation
       /\ mark.sequence <= IF Weakening = "CompareCurrentSequence" THEN GetSequence ELSE store.starts[i].sequence
  \/ /\ Weakening = "IgnoreUnknownIncarnation"
     /\ \A i \in DOMAIN store.starts : store.starts[i].incarnation # mark.incarnation

ReceiveAnswer(w) ==
  /\ suspended /\ answered' = answered \cup {w}
  /\ store' = [store EXCEPT !.starts[Current].distrusted = @ \/ ~CoversMark(witnessed[w]),
                            !.merged = IF Weakening = "ResumeWithoutMerge" THEN @ ELSE @ \cup coVotes[w]]
  /\ UNCHANGED <<coVotes, backup, suspended, witnessed, writeCount, incarnation, rollbacks>>

Resume ==
  /\ suspended /\ suspended' = FALSE
  /\ answered # {}
  /\ store.suspect /\ Weakening # "SuspectResumesWithMajority" => answered = Witnesses
  /\ \A i \in IF Weakening = "CheckLastStartOnly" THEN {Current} ELSE DOMAIN store.starts : ~store.starts[i].distrusted
  /\ UNCHANGED <<coVotes, store, backup, answered, witnessed, writeCount, incarnation, rollbacks>>

Next ==
  \/ Write \/ TakeBackup \/ Resume
  \/ \E kind \in {"restart", "chown"} : Start(store, kind)
  \/ \E kind \in {"moved", "inPlace", "deleting", "unrenamed", "block"} : Start(backup, kind)
  \/ \E w \in Witnesses : SendMark(w) \/ ReceiveAnswer(w)

CopyNeverResumes == store.copied => suspended

(* What is left is a lost vote whose other voter has not answered. *)
QuorumVoteSurvivesRollback ==
  ~suspended => \A w \in answered : coVotes[w] \subseteq store.votes \cup store.merged

VoteSurvivesFileRestore ==
  ~suspended /\ "block" \notin rollbacks => \A w \in Witnesses : coVotes[w] \subseteq store.votes \cup store.merged

WitnessedRollbackNeverResumes ==
  ~suspended => \A w \in answered : witnessed[w].votes \subseteq store.votes

HonestStorePasses == rollbacks = {} => \A i \in DOMAIN store.starts : ~store.starts[i].distrusted
=============================================================================
