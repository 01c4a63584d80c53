package org.quorate.protocol.procedure;

/** The service that a node finds on its class path, if it has the evaluator. Thread-safe. */
public interface ProcedureCompiler {
  /**
   * Parses and type-checks the JSON {@code source}. The first use may take a second.
   *
   * @throws IllegalArgumentException if it is invalid; the message names the field
   */
  Procedure compileProcedure(byte[] source);
}
