package org.quorate.protocol.transaction.commit;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.wire.Record;

/**
 * What one locking read needs.
 *
 * @param valueKeys the keys whose values are needed even if they are large
 * @param declaredKeys further keys, which are locked unless an owner skips them; see {@link
 *     OmittedValues}
 * @param credits the amounts of the credits among the declared keys, which get credit locks
 * @param knownRecords the versions that the call has read before, which need no download. A round
 *     that abandons its attempt after a long wait adds those that it has downloaded
 * @param isForFunction whether the function sees the records, which must then form a snapshot
 * @param holdMillis the minimum time for which the attempt then keeps its locks without a request
 */
public record ReadPlan(
    Set<ByteString> keys,
    Set<ByteString> valueKeys,
    Set<ByteString> declaredKeys,
    Map<ByteString, Long> credits,
    Map<ByteString, Record> knownRecords,
    boolean isForFunction,
    long holdMillis) {
  /** Locks the receipt alone. */
  public static final ReadPlan RECEIPT =
      new ReadPlan(
          ImmutableSet.of(),
          ImmutableSet.of(),
          ImmutableSet.of(),
          ImmutableMap.of(),
          ImmutableMap.of(),
          /* isForFunction= */ false,
          /* holdMillis= */ 0);

  boolean isSkippable(ByteString key) {
    return declaredKeys.contains(key) && !keys.contains(key);
  }

  boolean needsValue(ByteString key) {
    return valueKeys.contains(key);
  }
}
