--------------------------- MODULE RevivedReceipt ----------------------------
(* An attempt has chosen COMMIT, and its receipt commits or aborts the ID.   *)
(* Each decision owner gets any of its messages. The shard is then revived   *)
(* from any owners, and expires the ID unless it has a receipt.              *)
(* RevivedAccept has the cases in which a proposal alone keeps the outcome.  *)
EXTENDS TLC

CONSTANTS
  Owners,
  Weakening  \* "None", or the name of the one rule to break

Symmetry == Permutations(Owners)

VARIABLES
  outcome,          \* that clients have seen: "committed" or "aborted"
  isEarlierRelease, \* its decisions have no receipt
  stored,           \* by each owner. A read lock has no value, and an abandoned attempt leaves one too
  merged,           \* what the survivors have stored
  receipt           \* of the revived shard, or "none" before the revival

Init ==
  /\ outcome \in {"committed", "aborted"} /\ isEarlierRelease \in BOOLEAN
  /\ stored = [owner \in Owners |-> {}] /\ merged = {} /\ receipt = "none"

StoreMessage(owner) ==
  /\ \E kind \in {"readLock", "proposal", "decision", "receipt"} : stored' = [stored EXCEPT ![owner] = @ \cup {kind}]
  /\ UNCHANGED <<merged, receipt>>

ReceiptOfDecision ==
  IF Weakening = "IgnoreDecision" THEN "aborted"
  ELSE IF ~isEarlierRelease THEN (IF Weakening = "EveryDecisionCommits" THEN "committed" ELSE outcome)
  ELSE IF Weakening = "AbortEarlierDecision" THEN "aborted" ELSE "expired"

Revive(survivors) ==
  /\ merged' = UNION {stored[owner] : owner \in survivors}
  /\ receipt' = IF "receipt" \in merged' \/ {"proposal", "decision"} \subseteq merged' THEN outcome
                ELSE IF "decision" \in merged' THEN ReceiptOfDecision
                ELSE IF Weakening = "AbortUnknownId" THEN "aborted" ELSE "expired"
  /\ UNCHANGED stored

Next ==
  /\ receipt = "none" /\ UNCHANGED <<outcome, isEarlierRelease>>
  /\ (\E owner \in Owners : StoreMessage(owner)) \/ \E survivors \in SUBSET Owners : Revive(survivors)

OutcomeStays == receipt \in {"none", outcome, "expired"}

KnownOutcomeStays == OutcomeStays /\ (receipt = "expired" => isEarlierRelease \/ merged \subseteq {"readLock", "proposal"})
=============================================================================
