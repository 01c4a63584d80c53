package org.quorate.protocol.transaction;

import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.AttemptFailure;

/** Checks that the records on which a refusal rests agree with real time. */
interface ResultValidator {
  /** Passes null if the records of {@code keys} are current. The result stops the check. */
  Timer validateResult(Set<ByteString> keys, Consumer<@Nullable AttemptFailure> callback);
}
