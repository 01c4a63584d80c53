package org.quorate.protocol.transaction;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.Map;
import org.quorate.api.Principal;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.Change;

/** The member for whom a delegate commits, as of that member's latest step. */
public interface Delegator {
  /** The answers for a coordinator that commits for itself. */
  Delegator NONE =
      new Delegator() {
        @Override
        public Principal getPrincipal() {
          return Principal.ADMINISTRATOR;
        }

        @Override
        public ByteString getTransactionId() {
          return ByteString.EMPTY;
        }

        @Override
        public Map<ByteString, Change> createReceipt(TransactionRequest request) {
          return ImmutableMap.of();
        }

        @Override
        public Map<ByteString, Long> getValueHashes() {
          return ImmutableMap.of();
        }

        @Override
        public long getHoldCutoffMillis() {
          return Long.MIN_VALUE;
        }

        @Override
        public boolean permitsStagedCommit() {
          return true;
        }
      };

  /** Returns the principal whose rights the call enforces. */
  Principal getPrincipal();

  /** Returns the ID of the member's transaction. It is empty only for {@link #NONE}. */
  ByteString getTransactionId();

  /** Returns the member's receipt, which the delegate commits like a record. */
  Map<ByteString, Change> createReceipt(TransactionRequest request);

  /** Returns the hash of each value that the member's function has read. */
  Map<ByteString, Long> getValueHashes();

  /** Returns the network time up to which holds have expired for the member. */
  long getHoldCutoffMillis();

  /** Returns whether the member lets the delegate's attempts be staged commits. */
  boolean permitsStagedCommit();
}
