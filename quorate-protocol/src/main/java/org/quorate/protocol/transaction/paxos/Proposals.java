package org.quorate.protocol.transaction.paxos;

import com.google.common.collect.Lists;
import org.quorate.protocol.wire.Proposal;

/** Operations on the proposal of an attempt's register. */
public final class Proposals {
  private Proposals() {}

  /** Returns {@code proposal} with only the keys of its conditions, which have been met. */
  public static Proposal.Builder removeConditions(Proposal proposal) {
    return proposal.toBuilder()
        .addAllConditionKeys(
            Lists.transform(proposal.getConditionsList(), Proposal.Condition::getKey))
        .clearConditions();
  }
}
