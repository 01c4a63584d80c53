/** Rejects expired and revoked credentials, and spreads revocations to every node. */
@NullMarked
package org.quorate.node.revocation;

import org.jspecify.annotations.NullMarked;
