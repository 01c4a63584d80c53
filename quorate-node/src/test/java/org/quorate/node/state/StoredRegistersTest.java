package org.quorate.node.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.node.state.StoredRegisters.migrateRegister;

import org.junit.jupiter.api.Test;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Register;

class StoredRegistersTest {
  @Test
  void turnsOnlyEmptyDecisionsIntoAbandon() {
    Register promised = Register.newBuilder().setAttemptId(7).setPromisedBallot(3).build();
    Register accepted = promised.toBuilder().setAccepted(Records.createCommit(5)).build();
    Register chosen = accepted.toBuilder().setChosen(Records.createCommit(5)).build();
    Decision empty = Decision.getDefaultInstance();

    assertThat(migrateRegister(promised)).isEqualTo(promised);
    assertThat(migrateRegister(accepted)).isEqualTo(accepted);
    assertThat(migrateRegister(chosen)).isEqualTo(chosen);
    assertThat(migrateRegister(promised.toBuilder().setAccepted(empty).build()))
        .isEqualTo(promised.toBuilder().setAccepted(Records.ABANDON).build());
    assertThat(migrateRegister(accepted.toBuilder().setChosen(empty).build()))
        .isEqualTo(accepted.toBuilder().setChosen(Records.ABANDON).build());
  }
}
