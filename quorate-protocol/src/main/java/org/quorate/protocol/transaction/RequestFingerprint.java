package org.quorate.protocol.transaction;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.TreeMap;
import org.quorate.api.ProcedureCall;
import org.quorate.api.TransactionRequest;
import org.quorate.api.Write;

/** The hash by which a receipt identifies its request. It is stored, so it must never change. */
public final class RequestFingerprint {
  /** The {@link CallOptions#callTag} of a call that only one coordinator runs. */
  public static final int NO_CALL_TAG = 0;

  /** A tag takes the bits of CALL_MASK above FUNCTION_BIT. */
  public static final int MAX_CALL_TAG = 0x7f_ffff;

  /** The fingerprint in a receipt of release 0.1.0, or in one that a revival has inferred. */
  private static final long UNKNOWN = 0;

  /** The low bits, which in a delegated or tagged receipt identify the call and not the request. */
  private static final long CALL_MASK = 0xff_ffff;

  /** Clear only if the request was fixed. Every earlier release sets it, or writes UNKNOWN. */
  private static final long FUNCTION_BIT = 1;

  private RequestFingerprint() {}

  /** Returns false if a receipt with {@code fingerprint} may be of any request. */
  public static boolean isKnown(long fingerprint) {
    return fingerprint != UNKNOWN;
  }

  /** Returns whether a receipt with {@code fingerprint} is known to be of no function. */
  public static boolean isFixedRequest(long fingerprint) {
    return isKnown(fingerprint) && (fingerprint & FUNCTION_BIT) == 0;
  }

  /** Returns whether a receipt with {@code fingerprint} is of the call with {@code callTag}. */
  public static boolean hasCallTag(long fingerprint, int callTag) {
    return callTag != NO_CALL_TAG && (fingerprint & CALL_MASK) >>> 1 == callTag;
  }

  /**
   * Returns {@code fingerprint} with the tag of {@code options}, marked if the request is fixed.
   */
  static long markCall(long fingerprint, CallOptions options) {
    long callTag = options.callTag();
    long tagged =
        callTag == NO_CALL_TAG
            ? fingerprint
            : (fingerprint & ~CALL_MASK) | (callTag << 1) | FUNCTION_BIT;
    return options.hasFixedRequest() ? tagged & ~FUNCTION_BIT : tagged;
  }

  /** Returns whether a receipt with {@code fingerprint} may have committed {@code request}. */
  public static boolean matchesRequest(long fingerprint, TransactionRequest request) {
    return matchesFingerprint(fingerprint, computeFingerprint(request));
  }

  /** Like {@link #matchesRequest}, given the {@link #computeFingerprint} of a request or a call. */
  public static boolean matchesFingerprint(long fingerprint, long computedFingerprint) {
    return fingerprint == UNKNOWN || ((fingerprint ^ computedFingerprint) & ~CALL_MASK) == 0;
  }

  /** Returns a variant of {@code fingerprint} that differs from those of other calls. */
  static long computeCallFingerprint(long fingerprint, long randomBits) {
    return (fingerprint ^ (randomBits & CALL_MASK)) | 1;
  }

  /** Returns a nonzero hash that does not depend on the order of the keys. */
  public static long computeFingerprint(TransactionRequest request) {
    Hasher hasher = Hashing.sipHash24().newHasher();
    new TreeMap<>(request.getExpectedVersions())
        .forEach((key, version) -> putKey(hasher, 'e', key).putLong(version));
    new TreeMap<>(request.getWrites()).forEach((key, write) -> putWrite(hasher, key, write));
    return hasher.hash().asLong() | 1;
  }

  /** Returns a nonzero hash of the name and the arguments, which equals that of no request. */
  public static long computeFingerprint(ProcedureCall call) {
    Hasher hasher = putKey(Hashing.sipHash24().newHasher(), 'c', call.name());
    call.arguments()
        .forEach(
            (name, value) -> putBytes(putKey(hasher, '=', name), ByteString.copyFromUtf8(value)));
    return hasher.hash().asLong() | 1;
  }

  private static void putWrite(Hasher hasher, String key, Write write) {
    if (write instanceof Write.Put put) {
      putBytes(putKey(hasher, 'p', key), UnsafeByteOperations.unsafeWrap(put.value()))
          .putLong(put.minVersion());
    } else if (write instanceof Write.Delete delete) {
      putKey(hasher, 'd', key).putLong(delete.minVersion());
    } else if (write instanceof Write.Add add) {
      putKey(hasher, '+', key).putLong(add.delta()).putLong(add.min()).putLong(add.max());
    } else {
      putBytes(
          putKey(hasher, 'a', key),
          UnsafeByteOperations.unsafeWrap(((Write.Append) write).suffix()));
    }
  }

  private static Hasher putKey(Hasher hasher, char operation, String key) {
    return putBytes(hasher.putChar(operation), ByteString.copyFromUtf8(key));
  }

  private static Hasher putBytes(Hasher hasher, ByteString bytes) {
    return hasher.putInt(bytes.size()).putBytes(bytes.asReadOnlyByteBuffer());
  }
}
