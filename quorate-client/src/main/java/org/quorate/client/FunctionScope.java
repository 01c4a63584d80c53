package org.quorate.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableSet;
import java.util.Collection;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionRequest;

/**
 * Detects a transaction that a transaction function starts on a key which that function has read.
 * Its commit would rerun the function, which would start it again, without end.
 */
final class FunctionScope {
  private static final ThreadLocal<@Nullable FunctionScope> CURRENT = new ThreadLocal<>();

  private final ClientTransport transport;
  private final Consumer<Collection<String>> enclosingCheck;
  private @Nullable FunctionScope enclosingScope;
  private Set<String> readKeys = ImmutableSet.of();

  /** Creates the scope of a call that the current thread is starting. */
  FunctionScope(ClientTransport transport) {
    this.transport = transport;
    enclosingCheck = captureCheck(transport);
  }

  /**
   * Returns a check, for any thread, of the keys of a transaction that the current thread is
   * starting on {@code transport}. It throws {@link IllegalStateException}.
   */
  static Consumer<Collection<String>> captureCheck(ClientTransport transport) {
    Consumer<Collection<String>> check = keys -> {};
    for (FunctionScope scope = CURRENT.get(); scope != null; scope = scope.enclosingScope) {
      check = check.andThen(scope.createCheck(transport));
    }
    return check;
  }

  /** Checks that no function on this thread has read a key, which a procedure might change. */
  static void checkProcedureCall(ClientTransport transport) {
    for (FunctionScope scope = CURRENT.get(); scope != null; scope = scope.enclosingScope) {
      checkState(
          scope.readKeys.isEmpty()
              || !scope.transport.getNetworkId().equals(transport.getNetworkId()),
          "a transaction function that has read a key called a procedure, which would be applied again in each rerun; call it outside the function");
    }
  }

  /** Checks the keys of this scope's transaction against the functions that enclose it. */
  void checkKeys(Collection<String> keys) {
    enclosingCheck.accept(keys);
  }

  /** Runs {@link FunctionExecution#runFunction} within this scope. */
  @Nullable TransactionRequest runFunction(
      FunctionExecution execution, TransactionFunction function) {
    enclosingScope = CURRENT.get();
    readKeys = execution.getReadKeys();
    CURRENT.set(this);
    try {
      return execution.runFunction(function);
    } finally {
      CURRENT.set(enclosingScope);
    }
  }

  private Consumer<Collection<String>> createCheck(ClientTransport nested) {
    if (!nested.getNetworkId().equals(transport.getNetworkId())) {
      return keys -> {};
    }
    Set<String> capturedKeys = ImmutableSet.copyOf(readKeys);
    return keys -> {
      for (String key : keys) {
        checkState(
            !capturedKeys.contains(key),
            "a transaction function that has read key \"%s\" started another transaction on it,"
                + " which would rerun the function and be applied each time; use the function's"
                + " own Transaction",
            key);
      }
    };
  }
}
