package org.quorate.procedure;

import org.quorate.protocol.procedure.Procedure;
import org.quorate.protocol.procedure.ProcedureCompiler;

/** The service of this module. It loads CEL only at its first use. It is no part of the API. */
public final class CelProcedureCompiler implements ProcedureCompiler {
  @Override
  public Procedure compileProcedure(byte[] source) {
    ProcedureRegistry.checkSourceSize(source);
    return ProcedureParser.parseProcedure(source);
  }
}
