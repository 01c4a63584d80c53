----------------------------- MODULE BreakMark -----------------------------
(* What the survivors of one key know of a break that they have missed. The   *)
(* proposal of the attempt T carries its write. Rivals follow each other, and *)
(* carry none. The invariants evaluate a revival from each owner in each      *)
(* state. LockBreak.tla has the ballots that this module combines.            *)
EXTENDS Epochs, Sequences

CONSTANTS RivalCount,
          Modes  \* of a rival: "locked" after a read lock, "voted", or a "shared" update

VARIABLES log,       \* the writer and the mark of each committed version; T is writer 0
          rows,
          state,     \* of T: "new", "locked", "committed" or "abandoned"
          expected,  \* the version that T has read
          acknowledgements, emptyPromises,
          grants,    \* of each rival's read lock, which may precede its predecessors' commits
          changes,   \* those that the rivals have sent
          isPending  \* the latest of them has no outcome

attemptVariables == <<state, expected, acknowledgements, emptyPromises>>
rivalVariables == <<grants, changes, isPending>>

None == -1
NoGrant == -2
OpenBreak == -3  \* any other grant is the mark of its owner's record
Rivals == 1..RivalCount

Init ==
  /\ log = <<>> /\ state = "new" /\ expected = 0 /\ acknowledgements = {} /\ emptyPromises = {}
  /\ rows = [o \in Owners |-> [version |-> 0, lock |-> "none", hasOpenBreak |-> FALSE, rivals |-> {}]]
  /\ grants = [u \in Rivals |-> [o \in Owners |-> NoGrant]]
  /\ changes = <<>> /\ isPending = FALSE

GetMark(version) == IF version = 0 THEN None ELSE log[version].mark
GetNextMark(version) ==
  IF GetMark(version) = None \/ Weakening = "MarkIsNotInherited" THEN version ELSE GetMark(version)
GetWriters(first, last) == {log[v].writer : v \in first..last}

---- (* T and its break *)

Lock(quorum) ==
  /\ state = "new" /\ ~isPending
  /\ GetMark(Len(log)) = None \/ Weakening = "CarryWriteOnMarkedRecord"
  /\ state' = "locked" /\ expected' = Len(log)
  /\ \A u \in Rivals, o \in quorum : grants[u][o] = NoGrant
  /\ rows' = [o \in Owners |-> IF o \in quorum THEN [rows[o] EXCEPT !.lock = "read"] ELSE rows[o]]
  /\ UNCHANGED <<log, acknowledgements, emptyPromises>>

Acknowledge(o) ==
  /\ state = "locked" /\ ~rows[o].hasOpenBreak
  /\ rows' = [rows EXCEPT ![o].lock = IF rows[o].version > expected THEN "none" ELSE "write"]
  /\ acknowledgements' = acknowledgements \cup {o}
  /\ UNCHANGED <<log, state, expected, emptyPromises>>

Promise(o) ==
  /\ state = "locked" /\ o \notin acknowledgements
  /\ rows' = [rows EXCEPT ![o].hasOpenBreak = TRUE]
  /\ emptyPromises' = emptyPromises \cup {o}
  /\ UNCHANGED <<log, state, expected, acknowledgements>>

HasMajority(owners) == \E quorum \in Majorities : quorum \subseteq owners

EndLock(o) ==
  /\ \/ state = "locked" /\ HasMajority(emptyPromises)
     \/ state = "abandoned"
     \/ state = "committed" /\ rows[o].version > expected
  /\ rows' = [rows EXCEPT ![o].lock = "none", ![o].hasOpenBreak = (state = "locked")]
  /\ UNCHANGED <<log, attemptVariables>>

Decide ==
  /\ state = "locked"
  /\ IF HasMajority(acknowledgements)
     THEN state' = "committed" /\ log' = Append(log, [writer |-> 0, mark |-> None])
     ELSE state' = "abandoned" /\ UNCHANGED log
  /\ acknowledgements' = {} /\ emptyPromises' = {}
  /\ UNCHANGED <<rows, expected>>

Install(o) ==
  /\ \E version \in (rows[o].version + 1)..Len(log) :
       rows' = [rows EXCEPT ![o].version = version, ![o].rivals = @ \ GetWriters(1, version),
                            ![o].lock = IF @ = "write" /\ version > expected THEN "none" ELSE @]
  /\ UNCHANGED <<log, attemptVariables>>

---- (* The rivals. Another attempt's break may make any of them set a mark. *)

Grant(u, o) ==
  /\ "locked" \in Modes /\ u > Len(changes) /\ u <= Len(changes) + 2 /\ rows[o].lock = "none"
  /\ grants' = [grants EXCEPT ![u][o] = IF rows[o].hasOpenBreak /\ Weakening # "GrantOmitsBreak"
                                        THEN OpenBreak ELSE GetMark(rows[o].version)]
  /\ UNCHANGED <<log, rows, changes, isPending>>

GetMarksAfterGrants(u) ==
  LET mark == GetMark(Len(log))
      MayOmitMark(quorum) ==
        \A o \in quorum : /\ grants[u][o] \notin {NoGrant, OpenBreak}
                          /\ mark \in {None, grants[u][o]} \/ Weakening = "EarlyGrantClearsMark"
  IN IF ~HasMajority({o \in Owners : grants[u][o] # NoGrant}) THEN {}
     ELSE {GetNextMark(Len(log))} \cup IF \E quorum \in Majorities : MayOmitMark(quorum) THEN {None} ELSE {}

Send(mode) ==
  LET u == Len(changes) + 1
  IN /\ ~isPending /\ u \in Rivals
     /\ \E mark \in IF mode = "locked" THEN GetMarksAfterGrants(u)
                    ELSE {None} \cup {GetNextMark(v) : v \in 0..Len(log)} :
          changes' = Append(changes, [mode |-> mode, mark |-> mark, expected |-> Len(log)])
     /\ grants' = [grants EXCEPT ![u] = [o \in Owners |-> NoGrant]]
     /\ isPending' = TRUE
     /\ UNCHANGED <<log, rows>>

Vote(o) ==
  /\ isPending
  /\ LET change == changes[Len(changes)]
     IN change.mode # "locked" =>
          /\ rows[o].lock = "none"
          /\ change.mode = "voted" => rows[o].version = change.expected
          /\ IF change.mark = None THEN ~rows[o].hasOpenBreak \/ Weakening = "VoteWithoutMark"
             ELSE change.mark >= GetNextMark(rows[o].version) \/ Weakening = "VoteOnStaleMark"
  /\ rows' = [rows EXCEPT ![o].rivals = @ \cup {Len(changes)}]
  /\ UNCHANGED <<log, rivalVariables>>

DecideRival ==
  /\ isPending /\ isPending' = FALSE
  /\ LET u == Len(changes)
         mark == IF changes[u].mode # "shared" THEN changes[u].mark
                 ELSE IF changes[u].mark # None THEN GetNextMark(Len(log)) ELSE GetMark(Len(log))
     IN \/ /\ HasMajority({o \in Owners : u \in rows[o].rivals})
           /\ log' = Append(log, [writer |-> u, mark |-> mark]) /\ UNCHANGED rows
        \/ rows' = [o \in Owners |-> [rows[o] EXCEPT !.rivals = @ \ {u}]] /\ UNCHANGED log
  /\ UNCHANGED <<grants, changes>>

Next ==
  \/ /\ \/ \E quorum \in Majorities : Lock(quorum)
        \/ \E o \in Owners : Acknowledge(o) \/ Promise(o) \/ EndLock(o) \/ Install(o)
        \/ Decide
     /\ UNCHANGED rivalVariables
  \/ /\ \/ \E o \in Owners : Vote(o) \/ \E u \in Rivals : Grant(u, o)
        \/ \E mode \in Modes : Send(mode)
        \/ DecideRival
     /\ UNCHANGED attemptVariables

(* An abandoned attempt has no write to deliver. *)
MayCommit == state # "abandoned"

----

(* The closed shard has waited for the outcomes of its locks. `later` commit above T's timestamp. *)
RefusesWrite(row, later) ==
  LET committed == IF Weakening = "IgnoreMarkedLocks" THEN {} ELSE row.rivals \cap GetWriters(1, Len(log))
      version == Max({row.version} \cup {changes[u].expected + 1 : u \in {c \in committed : changes[c].mode # "shared"}})
      updates == committed \ GetWriters(1, version)
      marked == {u \in updates : changes[u].mark \in 0..expected}
  IN \/ GetMark(version) = expected
     \/ \E u \in marked : changes[u].mark = expected \/ u \in later
     \/ marked # {} /\ version + Cardinality(updates \ later) > expected /\ Weakening # "IgnoreUpdateCount"

CommitIsNotRefused ==
  state = "committed" => \A o \in Owners : ~RefusesWrite(rows[o], GetWriters(expected + 2, Len(log)))

(* The survivor can compute `version`, from its record or a replacement and the updates after it. *)
HasVersion(row, version) ==
  \E base \in 0..version :
    /\ base = row.version \/ (base > 0 /\ log[base].writer \in row.rivals /\ changes[log[base].writer].mode # "shared")
    /\ GetWriters(base + 1, version) \subseteq row.rivals

SurvivingRivalExcludesWrite ==
  state = "locked" =>
    \A o \in Owners, version \in (expected + 1)..Len(log) :
      HasVersion(rows[o], version) =>
        \A first \in (expected + 1)..(Len(log) + 1) : RefusesWrite(rows[o], GetWriters(first, Len(log)))
=============================================================================
