package org.quorate.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskQuotaTest {
  private final DiskQuota quota = new DiskQuota(100);
  private final DiskQuota.Account first = quota.openAccount();
  private final DiskQuota.Account second = quota.openAccount();

  @Test
  void twoStoresCannotReserveTheSameRoom() {
    assertThat(first.reserveRoom(60)).isTrue();
    assertThat(second.reserveRoom(41)).isFalse();

    first.reserveRoom(0);

    assertThat(second.reserveRoom(100)).isTrue();
  }

  @Test
  void copiedBytesCountOnceWithTheirReservation() {
    first.reserveRoom(60);
    first.setUsedBytes(50);

    assertThat(second.reserveRoom(41)).isFalse();
    assertThat(second.reserveRoom(40)).isTrue();
  }

  @Test
  void sumsOpenStores() {
    first.setUsedBytes(70);
    second.setUsedBytes(20);
    assertThat(quota.getUsedBytes()).isEqualTo(90);

    first.close();

    assertThat(quota.getUsedBytes()).isEqualTo(20);
  }
}
