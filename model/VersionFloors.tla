---------------------------- MODULE VersionFloors ----------------------------
(* One record of a shard that is revived repeatedly, each time from stores   *)
(* of any earlier time. The clock is a multiple of Alignment, which exceeds  *)
(* the commit count, and it advances between revivals. There is no import.   *)
EXTENDS Integers

CONSTANTS
  Gap,             \* a multiple of Alignment
  MaxRevivalCount,
  MaxCommitCount,
  HasSlowClock,    \* the clock of a revival may read 0; its stores were then in the latest revival
  Weakening        \* "None", or the name of the one rule to break

VARIABLES
  time,
  shard,           \* its floor, the record's version, and the floor and number of the latest fence
  backups,         \* every value that shard or the source of a revival has had
  revivalCount, commitCount,
  hasLowered       \* whether a revival's floor was not above every earlier version

Alignment == MaxCommitCount + 1
GetMax(first, second) == IF first > second THEN first ELSE second

Init ==
  /\ time = 3 * Gap /\ shard = [floor |-> 0, version |-> 0, fence |-> 0, revival |-> 0] /\ backups = {shard}
  /\ revivalCount = 0 /\ commitCount = 0 /\ hasLowered = FALSE

ComputeFloor(stores, clock) ==
  LET highest == GetMax(stores.version, stores.fence)
      reliesOnClock ==
        /\ stores.fence > 0 /\ Weakening # "AlwaysAddGap"
        /\ clock > highest \/ Weakening = "TrustSlowClock"
  IN IF reliesOnClock THEN clock ELSE GetMax(clock, (highest \div Gap + 2) * Gap + (clock % Gap))

Commit ==
  /\ commitCount < MaxCommitCount /\ commitCount' = commitCount + 1
  /\ shard' = [shard EXCEPT !.version = @ + 1]
  /\ backups' = backups \cup {shard'}
  /\ UNCHANGED <<revivalCount, hasLowered>>

Revive(stores, clock) ==
  LET floor == ComputeFloor(stores, IF Weakening = "IgnoreClock" THEN 0 ELSE clock) IN
  /\ revivalCount < MaxRevivalCount /\ revivalCount' = revivalCount + 1
  /\ HasSlowClock => stores.revival = revivalCount
  /\ shard' = [floor |-> floor, version |-> floor + stores.version - stores.floor, fence |-> floor, revival |-> revivalCount']
  /\ LET source == [stores EXCEPT !.fence = IF Weakening = "FenceOmitsFloor" THEN @ ELSE floor, !.revival = revivalCount']
     IN backups' = backups \cup {shard', source}
  /\ hasLowered' = \E earlier \in backups : earlier.version >= floor
  /\ UNCHANGED commitCount

Next ==
  /\ time' \in {time + Alignment, time + Gap}
  /\ Commit \/ \E stores \in backups, clock \in {time', IF HasSlowClock THEN 0 ELSE time'} : Revive(stores, clock)

VersionsRise == ~hasLowered
=============================================================================
