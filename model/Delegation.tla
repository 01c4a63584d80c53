----------------------------- MODULE Delegation ------------------------------
(* A member's function reads "slot", and its request takes that record under *)
(* the right own. Delegates lock early, lose or release their locks, forget  *)
(* their sessions, pause and are replaced. A rival writes the slot. Messages *)
(* are lost, duplicated and delayed. Each quorum is one owner.               *)
EXTENDS Integers, FiniteSets

CONSTANTS
  Delegates,
  MaxStep,      \* the highest step number
  MaxNonce,     \* how many sessions the delegates open in all
  MaxRival,     \* how often the rival writes
  IsDishonest,  \* whether the member sends every possible message
  IsProcedure,  \* whether the delegate runs the function, and answers the read with its nonce only
  Weakening     \* "None", or the name of the one rule to break

None == -1
NoRequest == [step |-> 0, version |-> None]
Idle == [nonce |-> 0, step |-> 0, read |-> None, request |-> NoRequest, isChecked |-> FALSE]

VARIABLES
  slot,        \* its version, its owner, and the rival's write count
  receipt,     \* of the member's ID: "none", "committed" or "aborted"
  holder,      \* the delegate that holds the locks on the slot and the receipt, or "nobody"
  sessions,    \* of each delegate; Idle if it has none
  nonceCount,
  steps,       \* every message of the member
  replies,     \* every message of a delegate
  member,
  isLate,      \* whether the start deadline and the lock expiry of every request have passed
  commits,     \* what each commit has found
  isLeaked     \* whether a reply has had a record that the member may not read

stored == <<slot, receipt, commits>>
delegateState == <<holder, sessions, nonceCount, replies, isLeaked>>

Init ==
  /\ slot = [version |-> 0, owner |-> "nobody", rivalCount |-> 0]
  /\ receipt = "none"
  /\ holder = "nobody"
  /\ sessions = [d \in Delegates |-> Idle]
  /\ nonceCount = 0
  /\ steps = {} /\ replies = {} /\ commits = {}
  /\ member = [state |-> "new", delegate |-> "nobody", nonce |-> 0, step |-> 0, read |-> None,
               hasUnanswered |-> FALSE]
  /\ isLate = FALSE /\ isLeaked = FALSE

(* The member. *)

Send(kind, d, nonce) ==
  /\ member.step < MaxStep
  /\ steps' = steps \cup {[kind |-> kind, to |-> d, nonce |-> nonce, step |-> member.step + 1,
                           version |-> IF kind = "commit" THEN member.read ELSE None]}
  /\ member' = [member EXCEPT !.state = kind, !.delegate = d, !.nonce = nonce, !.step = @ + 1,
                              !.hasUnanswered = @ \/ member.state = "commit"]

End(result) == member' = [member EXCEPT !.state = result] /\ UNCHANGED steps

ReadReplyKind == IF IsProcedure THEN "nonce" ELSE "records"

IsRunning == member.state \in {"new", "read", "executing", "commit", "rejected"}

Receive(reply) ==
  /\ reply.from = member.delegate /\ reply.step = member.step
  /\ member.nonce \in {0, reply.nonce}
  /\ member.state = (IF reply.kind = ReadReplyKind THEN "read" ELSE "commit")
  /\ member' = IF reply.kind = ReadReplyKind
               THEN [member EXCEPT !.state = "executing", !.nonce = reply.nonce,
                                   !.read = reply.version]
               ELSE [member EXCEPT !.state = "rejected"]
  /\ UNCHANGED steps

MemberNext ==
  /\ ~IsDishonest /\ IsRunning
  /\ \/ \E d \in Delegates \ {step.to : step \in steps} : Send("read", d, 0)
     \/ member.state = "rejected" /\ Send("read", member.delegate, member.nonce)
     (* A request whose step has timed out is sent again. *)
     \/ member.state \in {"executing", "rejected"} /\ Send("commit", member.delegate, member.nonce)
     \/ \E reply \in replies : Receive(reply)
     (* A snapshot of its own may be older or newer than the locked record. *)
     \/ /\ member.state = "executing" /\ ~IsProcedure /\ UNCHANGED steps
        /\ \E version \in 0..slot.version : member' = [member EXCEPT !.read = version]
     \/ End("vanished")
     \/ /\ \/ receipt = "aborted"
           \/ /\ member.state # "commit"
              /\ ~member.hasUnanswered \/ Weakening = "RefuseAfterReplacement"
        /\ End("refused")
  /\ UNCHANGED <<stored, delegateState, isLate>>

(* A dishonest member also reads or declares "secret", which it may only write. *)
Deliverable ==
  IF IsDishonest
  THEN [kind : {"read", "readSecret", "declareSecret", "commit"}, to : Delegates,
        nonce : 0..nonceCount, step : 1..MaxStep, version : 0..slot.version]
  ELSE steps

(* The delegates. *)

Reply(d, kind, step, version) ==
  replies' = IF IsDishonest THEN replies
             ELSE replies \cup {[from |-> d, nonce |-> sessions[d].nonce, kind |-> kind,
                                 step |-> step, version |-> version]}

Open(d) ==
  /\ sessions[d] = Idle /\ nonceCount < MaxNonce
  /\ \E step \in Deliverable : step.to = d /\ step.nonce = 0
  /\ nonceCount' = nonceCount + 1
  /\ sessions' = [sessions EXCEPT ![d].nonce = IF Weakening = "ReuseNonce" THEN 1 ELSE nonceCount']
  /\ UNCHANGED <<stored, holder, replies, isLeaked>>

AcceptStep(step) ==
  LET session == sessions[step.to] IN
  /\ session # Idle /\ session.request = NoRequest
  /\ step.step > session.step \/ Weakening = "IgnoreStepNumber"
  /\ step.nonce = session.nonce \/ (step.nonce = 0 /\ step.kind # "commit")
  /\ step.kind = "commit" => ~isLate \/ Weakening = "NoStartDeadline"
  /\ sessions' = [sessions EXCEPT
       ![step.to].step = step.step,
       ![step.to].request = IF step.kind = "commit" \/ Weakening = "EarlyStepCommits"
                            THEN [step |-> step.step, version |-> step.version] ELSE NoRequest]
  /\ isLeaked' = \/ isLeaked
                 \/ step.kind = "readSecret" /\ Weakening = "ReadRightUnchecked"
                 \/ step.kind = "declareSecret" /\ Weakening = "ReturnDeclaredRecords"
  /\ IF IsProcedure /\ step.kind = "read" THEN Reply(step.to, "nonce", step.step, None)
                                          ELSE UNCHANGED replies
  /\ UNCHANGED <<stored, holder, nonceCount>>

Lock(d) ==
  /\ sessions[d].step > 0 /\ holder = "nobody"
  /\ receipt = "none" \/ Weakening = "GrantWrittenReceipt"
  /\ holder' = d
  /\ sessions' = [sessions EXCEPT
       ![d].read = slot.version,
       ![d].isChecked = slot.owner # "rival" \/ (@ /\ Weakening = "CheckOwnerOnce")]
  /\ IF IsProcedure THEN UNCHANGED replies ELSE Reply(d, "records", sessions[d].step, slot.version)
  /\ UNCHANGED <<stored, nonceCount, isLeaked>>

(* After the member's silence, or by recovery, which the delegate does not notice. *)
EndLocks == holder' = "nobody" /\ UNCHANGED <<stored, sessions, nonceCount, replies, isLeaked>>

(* A mismatch, a foreign value or a timeout. The locks stay for a rerun. *)
Refuse(d) ==
  /\ sessions[d].request # NoRequest
  /\ Reply(d, "refused", sessions[d].request.step, None)
  /\ sessions' = [sessions EXCEPT
       ![d].request = IF Weakening = "KeepRefusedRequest" THEN @ ELSE NoRequest]
  /\ UNCHANGED <<stored, holder, nonceCount, isLeaked>>

Commit(d) ==
  LET session == sessions[d]
      read == IF IsProcedure THEN session.read ELSE session.request.version IN
  /\ holder = d /\ session.request # NoRequest /\ session.isChecked
  /\ read = session.read \/ Weakening = "SkipComparison"
  /\ commits' = commits \cup {[read |-> read, version |-> slot.version,
                               owner |-> slot.owner, isLate |-> isLate]}
  /\ slot' = [slot EXCEPT !.version = @ + 1, !.owner = "member"]
  /\ receipt' = "committed" /\ holder' = "nobody"
  /\ sessions' = [sessions EXCEPT ![d].request = NoRequest]
  /\ UNCHANGED <<nonceCount, replies, isLeaked>>

(* A restart, or the eviction of an idle session. *)
Forget(d) ==
  /\ sessions' = [sessions EXCEPT ![d] = Idle]
  /\ UNCHANGED <<stored, holder, nonceCount, replies, isLeaked>>

DelegateNext ==
  /\ \/ EndLocks
     \/ \E step \in Deliverable : AcceptStep(step)
     \/ \E d \in Delegates : Open(d) \/ Lock(d) \/ Refuse(d) \/ Commit(d) \/ Forget(d)
  /\ UNCHANGED <<steps, member, isLate>>

(* The rest of the network. *)

RivalWrite ==
  /\ holder = "nobody" /\ slot.rivalCount < MaxRival
  /\ \E owner \in {"nobody", "rival"} :
       slot' = [version |-> slot.version + 1, owner |-> owner, rivalCount |-> slot.rivalCount + 1]
  /\ UNCHANGED <<receipt, commits, delegateState, steps, member, isLate>>

AbortReceipt ==
  /\ holder = "nobody" /\ receipt = "none" /\ receipt' = "aborted"
  /\ UNCHANGED <<slot, commits, delegateState, steps, member, isLate>>

(* A started request expires in network time, also at a paused delegate. *)
(* Its expiry replaces that of the read, which may be much later.        *)
PassDeadlines ==
  /\ ~IsRunning /\ ~isLate /\ isLate' = TRUE
  /\ sessions' = [d \in Delegates |-> [sessions[d] EXCEPT
       !.request = IF Weakening = "KeepReadExpiry" /\ @.step > 1 THEN @ ELSE NoRequest]]
  /\ UNCHANGED <<stored, holder, nonceCount, replies, isLeaked, steps, member>>

Next == MemberNext \/ DelegateNext \/ RivalWrite \/ AbortReceipt \/ PassDeadlines

NoLostUpdate == \A commit \in commits : commit.read = commit.version

CommitsAtMostOnce == Cardinality(commits) <= 1

RefusedNeverCommits == member.state = "refused" => commits = {}

NoLateCommit == \A commit \in commits : ~commit.isLate

ForeignValueStays == \A commit \in commits : commit.owner # "rival"

NoUnreadableRecord == ~isLeaked
=============================================================================
