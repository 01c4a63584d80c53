package org.quorate.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.Row;

class FormatOneMigrationTest {
  @Test
  void turnsOnlyEmptyDecisionsIntoAbandon() {
    Register promised = Register.newBuilder().setAttemptId(7).setPromisedBallot(3).build();
    Register committed = promised.toBuilder().setAccepted(Records.createCommit(5)).build();
    Decision empty = Decision.getDefaultInstance();

    assertThat(migrateRegister(promised)).isEqualTo(promised);
    assertThat(migrateRegister(committed)).isEqualTo(committed);
    assertThat(migrateRegister(promised.toBuilder().setAccepted(empty).build()))
        .isEqualTo(promised.toBuilder().setAccepted(Records.ABANDON).build());
    assertThat(migrateRegister(committed.toBuilder().setChosen(empty).build()))
        .isEqualTo(committed.toBuilder().setChosen(Records.ABANDON).build());
  }

  private static Register migrateRegister(Register register) {
    ByteString value =
        FormatOneMigration.migrateValue(
            NodeStore.Table.REGISTERS.createKey(register.getAttemptId(), ByteString.EMPTY),
            Row.newBuilder().addRegisters(register).build().toByteString());
    return NodeStore.parseValue(Row.parser(), value).getRegisters(0);
  }
}
