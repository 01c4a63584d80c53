/** The clients that reach a network through its gateways, always or in place of blocked UDP. */
@NullMarked
package org.quorate.client.http;

import org.jspecify.annotations.NullMarked;
