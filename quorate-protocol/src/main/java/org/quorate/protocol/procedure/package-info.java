/** What a delegate needs of the evaluator of procedures, which is a module of its own. */
@NullMarked
package org.quorate.protocol.procedure;

import org.jspecify.annotations.NullMarked;
