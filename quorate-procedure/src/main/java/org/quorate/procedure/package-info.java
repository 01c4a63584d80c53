/**
 * Procedures: transactions that the operator publishes, and that nodes run for members. An
 * application uses only {@link org.quorate.procedure.ProcedureRegistry}.
 */
@NullMarked
package org.quorate.procedure;

import org.jspecify.annotations.NullMarked;
