package org.quorate.node.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.node.record.ActivityMeter.WINDOW_MILLIS;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.wire.Activity;

class ActivityMeterTest {
  private final ActivityMeter meter = new ActivityMeter();

  @Test
  void reportsOnlyTheLatestCompleteWindow() {
    meter.recordTransaction(10, 2, 3);
    meter.recordTransaction(20, 2, 3);
    meter.recordTransaction(30, 2, 801);
    assertThat(meter.getActivity(WINDOW_MILLIS - 1).getShardsList()).isEmpty();

    assertThat(meter.getActivity(WINDOW_MILLIS).getShards(0).getCommitsByLatencyMap())
        .isEqualTo(Map.of(3, 2, 832, 1));
    assertThat(meter.getActivity(WINDOW_MILLIS - 1).getShardsList()).hasSize(1);
    assertThat(meter.getActivity(2 * WINDOW_MILLIS).getShardsList()).isEmpty();
  }

  @Test
  void findsBusyKeyAmongMoreKeysThanItTracks() {
    int keyCount = 50 * ActivityMeter.MAX_TRACKED_KEY_COUNT;
    for (int index = 0; index < keyCount; index++) {
      meter.recordKey(0, ByteString.copyFromUtf8(index % 100 == 0 ? "busy" : "key-" + index));
    }

    Activity activity = meter.getActivity(WINDOW_MILLIS);

    assertThat(activity.getBusiestKeysList()).hasSize(ActivityMeter.MAX_REPORTED_KEY_COUNT);
    assertThat(activity.getBusiestKeys(0).getKey().toStringUtf8()).isEqualTo("busy");
    assertThat(activity.getBusiestKeys(0).getCommitCount()).isBetween(512 - 50, 512);
  }
}
