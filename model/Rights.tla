------------------------------- MODULE Rights --------------------------------
(* A dishonest member, "eve", sends every message that the owners admit. She *)
(* may write "open". An honest attempt writes "open" and "log". Two          *)
(* delegates run one payment of Payer from "debit" to "credit". Each quorum  *)
(* is one owner, and an ID is also the key of its receipt. Eve can give her  *)
(* own attempts a different outcome at each owner, at any time.              *)
EXTENDS Integers, FiniteSets

CONSTANTS
  Payer,      \* "eve", or the honest member "ada"
  Weakening   \* "None", or the name of the one rule to break

Delegates == {"first", "second"}
Trusted == Delegates \cup {"honest"}
Attempts == Trusted \cup {"forged"}
Ids == {"eve", "ada", "bob"} \cup Delegates
Keys == {"open", "log", "debit", "credit", Payer}

IdOf(a) ==
  CASE a = "honest" -> "bob"
    [] a = "forged" -> "eve"
    [] OTHER -> IF Weakening = "DelegateUsesMemberId" THEN Payer ELSE a

KeysOf(a) ==
  IF a = "honest" THEN {"open", "log"}
  ELSE {"debit", "credit"} \cup (IF Weakening = "DelegateSkipsReceipt" THEN {} ELSE {Payer})

VARIABLES
  locks,      \* locks[key]: the attempts whose change is stored
  applied,    \* applied[key]: the attempts whose change is installed
  granted,    \* granted[attempt]: the keys whose grant its coordinator has counted
  outcome,    \* the register of each trusted attempt, or "unsent"
  refused     \* whether an honest payer has reported a refusal

Init ==
  /\ locks = [k \in Keys |-> {}]
  /\ applied = [k \in Keys |-> {}]
  /\ granted = [a \in Trusted |-> {}]
  /\ outcome = [a \in Trusted |-> "unsent"]
  /\ refused = FALSE

SetOutcome(a, value) ==
  /\ outcome' = [outcome EXCEPT ![a] = value]
  /\ granted' = [granted EXCEPT ![a] = {}]
  /\ UNCHANGED <<locks, applied, refused>>

(* Without nonces, a delegate that has forgotten a refusal runs a duplicate of the request. *)
Start(a) ==
  /\ \/ outcome[a] = "unsent" /\ (a = "honest" \/ ~refused)
     \/ Weakening = "NoNonce" /\ a \in Delegates /\ outcome[a] = "abandon"
  /\ SetOutcome(a, "open")

Grant(a, k) ==
  /\ outcome[a] = "open"
  /\ locks[k] = {}
  /\ k = Payer => applied[k] = {}
  /\ locks' = [locks EXCEPT ![k] = {a}]
  /\ granted' = [granted EXCEPT ![a] = @ \cup {k}]
  /\ UNCHANGED <<applied, outcome, refused>>

Decide(a) ==
  /\ outcome[a] = "open"
  /\ SetOutcome(a, "abandon") \/ (granted[a] = KeysOf(a) /\ SetOutcome(a, "commit"))

(* An owner finds a lock by its attempt alone, whatever ID the message names. *)
EndLock(a, k, value) ==
  /\ a \in locks[k] /\ value \in {"commit", "abandon"}
  /\ locks' = [locks EXCEPT ![k] = @ \ {a}]
  /\ applied' = [applied EXCEPT ![k] = IF value = "commit" THEN @ \cup {a} ELSE @]
  /\ UNCHANGED <<granted, outcome, refused>>

AbortReceipt ==
  /\ locks[Payer] = {} /\ applied[Payer] = {}
  /\ applied' = [applied EXCEPT ![Payer] = {"resolver"}]
  /\ UNCHANGED <<locks, granted, outcome, refused>>

ReportRefusal ==
  /\ Payer = "ada"
  /\ \/ "resolver" \in applied[Payer]
     \/ \A a \in Delegates : outcome[a] \in {"unsent", "abandon"}
     \/ Weakening = "RefuseWithOpenDelegation" /\ outcome["second"] = "abandon"
  /\ refused' = TRUE
  /\ UNCHANGED <<locks, applied, granted, outcome>>

OwnsAttempt(a) ==
  \E id \in Ids :
    /\ id = "eve" \/ Weakening = "IdNotScoped"
    /\ IdOf(a) = id \/ Weakening = "AttemptNotBound"

Writable == {"open", "eve"} \cap Keys

(* A write is never refused. Recovery also delivers the writes of an accepted proposal. *)
ForgeWrite(k) ==
  /\ \/ k \in Writable
     \/ Weakening = "MemberLocksItsDebit" /\ k \in {"debit", "credit"}
     \/ Weakening = "ProposalUnchecked"
  /\ locks' = [locks EXCEPT ![k] = @ \cup {"forged"}]
  /\ UNCHANGED <<applied, granted, outcome, refused>>

(* A subscription that started recovery would find an empty register under another ID. *)
ForgeOutcome(a, k) ==
  \/ OwnsAttempt(a) /\ \E value \in {"commit", "abandon"} : EndLock(a, k, value)
  \/ Weakening = "SubscriptionStartsRecovery" /\ EndLock(a, k, "abandon")

Next ==
  \/ AbortReceipt \/ ReportRefusal
  \/ \E k \in Keys : ForgeWrite(k) \/ \E a \in Attempts : ForgeOutcome(a, k)
  \/ \E a \in Trusted :
       Start(a) \/ Decide(a) \/ \E k \in KeysOf(a) : Grant(a, k) \/ EndLock(a, k, outcome[a])

(* The changes that a reader of k sees, once it has waited for the locks. *)
Effects(k) == applied[k] \cup {a \in locks[k] \cap Trusted : outcome[a] = "commit"}

HonestIsAtomic ==
  \A a \in Trusted : \A k \in KeysOf(a) \ Writable : a \in Effects(k) <=> outcome[a] = "commit"

OnlyWritableIsHarmed == \A k \in Keys \ Writable : "forged" \notin applied[k]

NoMoneyCreated == applied["credit"] \subseteq applied["debit"] \cup locks["debit"]

PaysAtMostOnce == Payer = "ada" => Cardinality(Effects("debit")) <= 1

RefusedNeverPays == refused => Effects("debit") = {}
=============================================================================
