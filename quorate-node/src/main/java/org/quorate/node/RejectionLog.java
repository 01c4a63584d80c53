package org.quorate.node;

import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.Message;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the messages whose handler threw {@link IllegalArgumentException}. Only members can send
 * one, so each shows a defect in the sender or in this node, which the stack trace tells apart.
 */
final class RejectionLog {

  private static final Logger LOGGER = LoggerFactory.getLogger(RejectionLog.class);

  /** Each kind of message is logged once in this time, and stays in the warnings for as long. */
  private static final long REPORT_MILLIS = 60_000;

  private final Scheduler scheduler;
  private final Map<Message.BodyCase, String> warningsByKind =
      new EnumMap<>(Message.BodyCase.class);

  RejectionLog(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void reportRejection(Peer sender, Message message, IllegalArgumentException exception) {
    Message.BodyCase kind = message.getBodyCase();
    if (!warningsByKind.containsKey(kind)) {
      String warning =
          "A "
              + kind
              + " message from "
              + sender
              + " failed, through a defect of that peer or of this node; the log has the stack trace.";
      warningsByKind.put(kind, warning);
      scheduler.schedule(REPORT_MILLIS, () -> warningsByKind.remove(kind));
      LOGGER.warn(warning, exception);
    }
  }

  Collection<String> getWarnings() {
    return warningsByKind.values();
  }
}
