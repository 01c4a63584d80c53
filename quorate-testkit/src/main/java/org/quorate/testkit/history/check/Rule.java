package org.quorate.testkit.history.check;

/** A kind of violation, with the promise that it breaks. */
public enum Rule {
  /** An acknowledged commit is missing from the audit, or its version has another value. */
  LOST_COMMIT(Promise.SAVED_MEANS_ACKNOWLEDGED),
  /** An unacknowledged transaction is applied to some of its records only. */
  PARTIAL_COMMIT(Promise.ALL_OR_NOTHING),
  /** A read shows a commit but not another write of that commit or of one that it depends on. */
  NON_ATOMIC_READ(Promise.ALL_OR_NOTHING),
  /** The records of a conserved sum do not add up to it. */
  SUM_NOT_CONSERVED(Promise.ALL_OR_NOTHING),
  /** Two commits follow the same version of a record. */
  LOST_UPDATE(Promise.NO_LOST_UPDATES),
  /** One version of a record has two values. */
  CONFLICTING_VALUES(Promise.NO_LOST_UPDATES),
  /** No set of guarded updates adds up to an observed number. */
  UNEXPLAINED_NUMBER(Promise.NO_LOST_UPDATES),
  /** An observed number is outside the bounds of the guarded updates. */
  BOUND_BROKEN(Promise.NO_LOST_UPDATES),
  /** One ID is applied more than once. */
  APPLIED_TWICE(Promise.BOUNDED_UNCERTAINTY),
  /** A request is applied although its call has run the function again. */
  SUPERSEDED_APPLIED(Promise.BOUNDED_UNCERTAINTY),
  /** The answers about one ID contradict each other. */
  OUTCOMES_DISAGREE(Promise.BOUNDED_UNCERTAINTY),
  /** An unknown result was unsettled 30 seconds after the coordinator's last message. */
  LATE_SETTLEMENT(Promise.BOUNDED_UNCERTAINTY),
  /** Locks remain at the end of the run. */
  LOCKS_LEFT(Promise.BOUNDED_UNCERTAINTY),
  /** A refused or aborted request is applied. */
  REFUSED_APPLIED(Promise.FORWARD_ONLY),
  /** A client read a version below one that it had read or committed. */
  VERSION_DECREASED(Promise.FORWARD_ONLY),
  /** A read misses a commit or a read that ended before it began. */
  STALE_READ(Promise.FORWARD_ONLY),
  /** A page lacks a record that had a value throughout its read, or has one outside its range. */
  WRONG_PAGE(Promise.FORWARD_ONLY),
  /** The change feed has not reported a key after its last commit was visible. */
  MISSED_CHANGE(Promise.FORWARD_ONLY),
  /** No request submitted in time can have produced an observed version. */
  UNEXPLAINED_VERSION(Promise.SERIALIZABILITY),
  /** A guard refused a request although it held throughout the call. */
  UNJUSTIFIED_GUARD_REFUSAL(Promise.SERIALIZABILITY),
  /** No order of the commits agrees with both the versions and real time. */
  COMMIT_CYCLE(Promise.SERIALIZABILITY),
  /** Several reads order the same commits differently. */
  SNAPSHOT_CYCLE(Promise.SERIALIZABILITY),
  /** A snapshot includes a commit, but misses one that had ended before that commit began. */
  SNAPSHOT_OUT_OF_ORDER(Promise.SERIALIZABILITY);

  private final Promise promise;

  Rule(Promise promise) {
    this.promise = promise;
  }

  /** Returns the promise that a violation of this rule breaks. */
  public Promise getPromise() {
    return promise;
  }
}
