package org.quorate.node.state;

import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Register;

/** Reads the registers of earlier store formats. */
final class StoredRegisters {
  private StoredRegisters() {}

  /** Formats 1 and 2 stored ABANDON as an empty decision, which is malformed in a message. */
  static Register migrateRegister(Register stored) {
    Register.Builder register = stored.toBuilder();
    if (stored.hasAccepted() && isEmpty(stored.getAccepted())) {
      register.setAccepted(Records.ABANDON);
    }
    if (stored.hasChosen() && isEmpty(stored.getChosen())) {
      register.setChosen(Records.ABANDON);
    }
    return register.build();
  }

  private static boolean isEmpty(Decision decision) {
    return !Records.isCommit(decision) && !decision.getAbandon() && !decision.hasStaged();
  }
}
