/** Validates, admits and routes each incoming message. */
@NullMarked
package org.quorate.node.dispatch;

import org.jspecify.annotations.NullMarked;
