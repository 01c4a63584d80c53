----------------------------- MODULE LostBreak -----------------------------
(* What the survivors of one key know of a break that they have missed. The   *)
(* attempt T may be broken, and rivals follow each other. The invariant       *)
(* evaluates a revival from each owner in each state. LockBreak.tla has the   *)
(* ballots, and shows that a chosen break excludes no committed write.        *)
EXTENDS Epochs, Sequences

CONSTANTS RivalCount,
          Modes  \* of a rival: "locked" after a read lock, "voted", or a "shared" update

VARIABLES log,       \* each committed version's writer, 0 for T, and whether it lists the break
          rows,
          state,     \* of T: "new", "locked", "committed" or "abandoned"
          expected,  \* the version that T has read
          acknowledgements, emptyPromises,
          grants,    \* of each rival's read lock, which may precede its predecessors' commits
          changes,   \* those that the rivals have sent
          isPending  \* the latest of them has no outcome

attemptVariables == <<state, expected, acknowledgements, emptyPromises>>
rivalVariables == <<grants, changes, isPending>>

NoGrant == "none"
Rivals == 1..RivalCount

Init ==
  /\ log = <<>> /\ state = "new" /\ expected = 0 /\ acknowledgements = {} /\ emptyPromises = {}
  /\ rows = [o \in Owners |-> [version |-> 0, lock |-> "none", register |-> "none", rivals |-> {}]]
  /\ grants = [u \in Rivals |-> [o \in Owners |-> NoGrant]]
  /\ changes = <<>> /\ isPending = FALSE

ListsBreak(version) == version > 0 /\ log[version].lists
GetWriters(first, last) == {log[v].writer : v \in first..last}

---- (* T and its break *)

Lock(quorum) ==
  /\ state = "new" /\ ~isPending
  /\ state' = "locked" /\ expected' = Len(log)
  /\ \A u \in Rivals, o \in quorum : grants[u][o] = NoGrant
  /\ rows' = [o \in Owners |-> IF o \in quorum THEN [rows[o] EXCEPT !.lock = "read"] ELSE rows[o]]
  /\ UNCHANGED <<log, acknowledgements, emptyPromises>>

Acknowledge(o) ==
  /\ state = "locked" /\ rows[o].register = "none"
  /\ rows' = [rows EXCEPT ![o].lock = IF rows[o].version > expected THEN "none" ELSE "write"]
  /\ acknowledgements' = acknowledgements \cup {o}
  /\ UNCHANGED <<log, state, expected, emptyPromises>>

Promise(o) ==
  /\ state = "locked" /\ o \notin acknowledgements /\ rows[o].register = "none"
  /\ rows' = [rows EXCEPT ![o].register = "promised"]
  /\ emptyPromises' = emptyPromises \cup {o}
  /\ UNCHANGED <<log, state, expected, acknowledgements>>

HasMajority(owners) == \E quorum \in Majorities : quorum \subseteq owners

EndLock(o) ==
  /\ \/ state = "locked" /\ HasMajority(emptyPromises)
     \/ state = "abandoned"
     \/ state = "committed" /\ rows[o].version > expected
  /\ rows' = [rows EXCEPT ![o].lock = "none", ![o].register = IF state = "locked" THEN "chosen" ELSE "none"]
  /\ UNCHANGED <<log, attemptVariables>>

Decide ==
  /\ state = "locked"
  /\ IF HasMajority(acknowledgements)
     THEN state' = "committed" /\ log' = Append(log, [writer |-> 0, lists |-> FALSE])
     ELSE state' = "abandoned" /\ UNCHANGED log
  /\ acknowledgements' = {} /\ emptyPromises' = {}
  /\ UNCHANGED <<rows, expected>>

Install(o) ==
  /\ \E version \in (rows[o].version + 1)..Len(log) :
       rows' = [rows EXCEPT ![o].version = version, ![o].rivals = @ \ GetWriters(1, version),
                            ![o].lock = IF @ = "write" /\ version > expected THEN "none" ELSE @]
  /\ UNCHANGED <<log, attemptVariables>>

---- (* The rivals *)

ReportsBreak(row) ==
  \/ row.register = "chosen"
  \/ row.register = "promised" /\ ListsBreak(row.version) /\ Weakening # "ReportOnlyChosenRegister"

Grant(u, o) ==
  /\ u > Len(changes) /\ u <= Len(changes) + 2 /\ rows[o].lock = "none"
  /\ grants' = [grants EXCEPT ![u][o] = IF ReportsBreak(rows[o]) /\ Weakening # "GrantOmitsBreak" THEN "reported"
                                        ELSE IF ListsBreak(rows[o].version) THEN "in record" ELSE "plain"]
  /\ UNCHANGED <<log, rows, changes, isPending>>

MayOmitBreak(u, quorum) ==
  \A o \in quorum :
    \/ grants[u][o] = "in record"
    \/ grants[u][o] = "plain" /\ (~ListsBreak(Len(log)) \/ Weakening = "EarlyGrantRemovesBreak")

Send(mode, lists) ==
  LET u == Len(changes) + 1
  IN /\ ~isPending /\ u \in Rivals
     /\ lists => HasMajority(emptyPromises)
     /\ mode = "locked" =>
          \E quorum \in Majorities : (\A o \in quorum : grants[u][o] # NoGrant) /\ (lists \/ MayOmitBreak(u, quorum))
     /\ changes' = Append(changes, [mode |-> mode, lists |-> lists])
     /\ grants' = [grants EXCEPT ![u] = [o \in Owners |-> NoGrant]]
     /\ isPending' = TRUE
     /\ UNCHANGED <<log, rows>>

Vote(o) ==
  /\ isPending
  /\ LET change == changes[Len(changes)]
     IN change.mode # "locked" =>
          /\ rows[o].lock = "none"
          /\ change.mode = "voted" => rows[o].version = Len(log)
          /\ ReportsBreak(rows[o]) => change.lists \/ Weakening = "VoteWithoutList"
  /\ rows' = [rows EXCEPT ![o].rivals = @ \cup {Len(changes)}]
  /\ UNCHANGED <<log, rivalVariables>>

DecideRival ==
  /\ isPending /\ isPending' = FALSE
  /\ LET u == Len(changes)
         inherits == changes[u].mode = "shared" /\ ListsBreak(Len(log))
     IN \/ /\ HasMajority({o \in Owners : u \in rows[o].rivals})
           /\ log' = Append(log, [writer |-> u, lists |-> changes[u].lists \/ inherits]) /\ UNCHANGED rows
        \/ rows' = [o \in Owners |-> [rows[o] EXCEPT !.rivals = @ \ {u}]] /\ UNCHANGED log
  /\ UNCHANGED <<grants, changes>>

Next ==
  \/ /\ \/ \E quorum \in Majorities : Lock(quorum)
        \/ \E o \in Owners : Acknowledge(o) \/ Promise(o) \/ EndLock(o) \/ Install(o)
        \/ Decide
     /\ UNCHANGED rivalVariables
  \/ /\ \/ \E o \in Owners : Vote(o) \/ \E u \in Rivals : Grant(u, o)
        \/ \E mode \in Modes, lists \in BOOLEAN : Send(mode, lists)
        \/ DecideRival
     /\ UNCHANGED attemptVariables

(* An attempt with an outcome has no write to deliver. *)
IsUndecided == state \in {"new", "locked"}

----

SurvivingRivalShowsBreak ==
  state = "locked" =>
    \A o \in Owners :
      /\ rows[o].version > expected => ListsBreak(rows[o].version)
      /\ \A u \in rows[o].rivals \cap GetWriters(expected + 1, Len(log)) :
           \/ changes[u].lists
           \/ changes[u].mode = "shared" /\ u # log[expected + 1].writer  \* it replaces no rival's write
=============================================================================
