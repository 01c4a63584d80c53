------------------------------ MODULE Founding ------------------------------
(* The only owner of a network that awaits its owners. It stops, crashes and *)
(* reboots, and its volume returns to any snapshot. No peer tells it of a    *)
(* later epoch. A second founding starts the chain of Fork or Conflict.      *)
EXTENDS Integers

CONSTANTS
  MaxPermit,  \* the number of permits that are written
  MaxBoot,
  Weakening   \* "None", or the name of the one rule to break

VARIABLES
  volume,       \* whether the store has accepted three owners, and the permit file
  snapshots,    \* every state that the volume has had
  process,      \* "stopped", "suspended", "permitted" or "active"
  boot,
  usedPermits,  \* the markers in the memory of this boot
  permitCount,
  commandCount, \* history: init, and each later command of the operator
  foundingCount \* history

NoPermit == [id |-> 0, boot |-> 0]
NextPermit == [id |-> permitCount + 1, boot |-> boot]
WriteVolume(state) == volume' = state /\ snapshots' = snapshots \cup {state}

Init ==
  /\ volume = [isFounded |-> FALSE, permit |-> [id |-> 1, boot |-> 1]] /\ snapshots = {volume}
  /\ process = "stopped" /\ boot = 1 /\ usedPermits = {} /\ permitCount = 1
  /\ commandCount = 1 /\ foundingCount = 0

IsValid(permit) ==
  /\ permit # NoPermit
  /\ permit.boot = boot \/ Weakening = "PermitOutlastsBoot"
  /\ permit.id \notin usedPermits \/ Weakening = "PermitIsReusable"

WritePermit == permitCount < MaxPermit /\ permitCount' = permitCount + 1
               /\ WriteVolume([volume EXCEPT !.permit = NextPermit])

Start ==
  /\ process = "stopped" /\ process' = "suspended"
  /\ UNCHANGED <<volume, snapshots, boot, usedPermits, permitCount, foundingCount>>

TakePermit ==
  /\ process # "stopped" /\ volume.permit # NoPermit
  /\ process' = IF process = "suspended" /\ IsValid(volume.permit) THEN "permitted" ELSE process
  /\ usedPermits' = usedPermits \cup {volume.permit.id}
  /\ WriteVolume([volume EXCEPT !.permit = NoPermit])
  /\ UNCHANGED <<boot, permitCount, foundingCount>>

Resume ==
  /\ process = "permitted" \/ (process = "suspended" /\ Weakening = "ResumeWithoutPermit")
  /\ process' = "active"
  /\ UNCHANGED <<volume, snapshots, boot, usedPermits, permitCount, foundingCount>>

Found ==
  /\ process = "active" /\ ~volume.isFounded /\ foundingCount' = foundingCount + 1
  /\ WriteVolume([volume EXCEPT !.isFounded = TRUE])
  /\ UNCHANGED <<process, boot, usedPermits, permitCount>>

(* An orderly stop passes the permit on to the next start. *)
Stop ==
  /\ process \in {"permitted", "active"} \/ (process = "suspended" /\ Weakening = "EveryStopPermits")
  /\ ~volume.isFounded /\ process' = "stopped" /\ WritePermit
  /\ UNCHANGED <<boot, usedPermits, foundingCount>>

Crash ==
  /\ process' = "stopped"
  /\ \/ UNCHANGED <<boot, usedPermits>>
     \/ boot < MaxBoot /\ boot' = boot + 1 /\ usedPermits' = {}
  /\ UNCHANGED <<volume, snapshots, permitCount, foundingCount>>

RollBack ==
  /\ process = "stopped" /\ volume' \in snapshots
  /\ UNCHANGED <<snapshots, process, boot, usedPermits, permitCount, foundingCount>>

(* The command, at any time. *)
PermitFounding ==
  /\ WritePermit /\ commandCount' = commandCount + 1
  /\ UNCHANGED <<process, boot, usedPermits, foundingCount>>

Next ==
  \/ (Start \/ TakePermit \/ Resume \/ Found \/ Stop \/ Crash \/ RollBack) /\ UNCHANGED commandCount
  \/ PermitFounding

OneFoundingForEachCommand == foundingCount <= commandCount
=============================================================================
