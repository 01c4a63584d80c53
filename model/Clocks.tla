------------------------------- MODULE Clocks -------------------------------
(* How far the first watermark may advance while network time jumps in both  *)
(* directions. Retention.tla checks what happens once it has passed an ID.   *)
EXTENDS Integers, Sequences, TLC

CONSTANTS
  Retention,   \* in ticks of elapsed time
  MaxClock,
  Weakening    \* "None", or the name of the one rule to break

VARIABLES
  clock,      \* network time
  history,    \* the time in an ID that was created at each of the last ticks, newest first
  watermark

Min(numbers) == CHOOSE n \in numbers : \A m \in numbers : n <= m
RecentIdTimes == {history[i] : i \in DOMAIN history}
IdTime == IF clock < watermark /\ Weakening # "NoIdFloor" THEN watermark ELSE clock

Init == clock \in 0..MaxClock /\ history = <<>> /\ watermark = 0

Tick ==
  /\ history' = SubSeq(<<IdTime>> \o history, 1, Min({Len(history) + 1, Retention}))
  /\ clock' \in 0..MaxClock
  /\ UNCHANGED watermark

Candidate ==
  CASE Weakening = "WatermarkFollowsClock" -> clock - Retention
    [] Len(history) < Retention -> 0
    [] Weakening = "WatermarkIsOldestReading" -> history[Retention]
    [] OTHER -> Min(RecentIdTimes)

RaiseWatermark == Candidate > watermark /\ watermark' = Candidate /\ UNCHANGED <<clock, history>>

Next == Tick \/ RaiseWatermark

RecentIdIsKept == \A time \in RecentIdTimes : time >= watermark
NewIdCanLock == IdTime >= watermark
=============================================================================
