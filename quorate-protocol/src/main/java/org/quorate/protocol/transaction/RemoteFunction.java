package org.quorate.protocol.transaction;

import com.google.protobuf.ByteString;

/**
 * A transaction function in another process, for which a gateway or a delegate runs a call. The
 * answers change as that function proceeds.
 */
public interface RemoteFunction {
  /** The answers for a body that is the whole transaction. */
  RemoteFunction NONE =
      new RemoteFunction() {
        @Override
        public boolean hasRead(String key) {
          return false;
        }

        @Override
        public boolean keepsIdOpen() {
          return false;
        }

        @Override
        public long getHoldMillis() {
          return 0;
        }

        @Override
        public boolean admitValue(ByteString key, int byteCount) {
          return true;
        }
      };

  /**
   * Returns whether the request's expected version of {@code key} is a read of the function, whose
   * mismatch ends the call with {@link CallEvent.StaleRead}.
   */
  boolean hasRead(String key);

  /** Returns whether a refusal should now end the call as unknown, without an aborted receipt. */
  boolean keepsIdOpen();

  /** Returns how long the function expects to take between a read and its next request, or 0. */
  long getHoldMillis();

  /**
   * Returns whether a read may keep {@code byteCount} bytes of the value of {@code key} in memory.
   * After returning false, the implementation ends the call in a later task.
   */
  boolean admitValue(ByteString key, int byteCount);
}
