package org.quorate.procedure;

import dev.cel.runtime.CelRuntime;
import java.util.Set;

/**
 * One compiled expression.
 *
 * @param field its path in the source, such as {@code writes[1].delta}
 * @param variables the names that it uses
 */
record Expression(String field, CelRuntime.Program program, Set<String> variables) {}
