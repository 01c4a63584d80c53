package org.quorate.node.record;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.wire.Claim;
import org.quorate.protocol.wire.Vote;

class ClaimsTest {
  private static final Claim DECREMENT = Claim.newBuilder().setDecrease(-1).setFloor(0).build();
  private static final List<Claim> CLAIMS =
      LongStream.rangeClosed(1, 20)
          .mapToObj(attemptId -> DECREMENT.toBuilder().setAttemptId(attemptId).build())
          .toList();

  @Test
  void sumsClaimsIfSumsOfFiveOwnersFit() {
    assertEquals(List.of(DECREMENT.toBuilder().setDecrease(-20).build()), compactClaims(101));
  }

  @Test
  void listsClaimsNearBound() {
    assertEquals(CLAIMS, compactClaims(100));
  }

  private static List<Claim> compactClaims(long stock) {
    return Claims.compactClaims(Vote.Base.newBuilder().setNumber(stock).build(), DECREMENT, CLAIMS);
  }
}
