package org.quorate.protocol.procedure;

import java.util.function.Consumer;

/** A node's access to its {@link ProcedureCompiler}, which may be too slow for the event loop. */
@FunctionalInterface
public interface ProcedureLoader {
  /** Passes the procedure of {@code source}, or runs {@code onInvalid}, on the event loop. */
  void loadProcedure(byte[] source, Consumer<Procedure> onLoaded, Runnable onInvalid);
}
