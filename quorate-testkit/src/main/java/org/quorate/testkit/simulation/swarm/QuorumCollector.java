package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.Map;
import org.quorate.protocol.wire.RoleId;
import org.quorate.testkit.simulation.invariant.QuorumCounter;
import org.quorate.testkit.simulation.swarm.ReplyOrder.Reply;

/** Collects the configurations in which a quorum has replied about each subject. */
final class QuorumCollector<S> {
  private record Poll<S>(S subject, RoleId role) {}

  private final QuorumCounter<Poll<S>> counter = new QuorumCounter<>();
  private final Map<Poll<S>, Reply> firstReplies = new HashMap<>();
  private final SetMultimap<S, Reply> quorums = LinkedHashMultimap.create();

  void addReply(S subject, Reply reply) {
    Poll<S> poll = new Poll<>(subject, reply.role());
    Reply first = firstReplies.computeIfAbsent(poll, unused -> reply);
    if (counter.addVote(poll, reply.voter())) {
      quorums.put(subject, first);
    }
  }

  /** Returns the first reply of each quorum. */
  SetMultimap<S, Reply> getQuorums() {
    return quorums;
  }
}
