package org.quorate.testkit.simulation.network;

import com.google.protobuf.ByteString;
import org.quorate.api.Invite;
import org.quorate.api.Principal;
import org.quorate.protocol.wire.InviteData;
import org.quorate.transport.Authority;
import org.quorate.transport.Issuer;
import org.quorate.transport.Membership;

/** The invites of every simulated network. */
public final class SimulatedInvites {
  /** The full invite, whose secret is fixed. */
  public static final Invite FULL_INVITE =
      Invite.fromData(
          InviteData.newBuilder()
              .setFormatVersion(2)
              .setSecret(ByteString.copyFrom(new byte[32]))
              .setGenesis(Invite.DEFAULT_GENESIS)
              .build());

  /** Signs with {@link #FULL_INVITE}. */
  public static final Issuer ISSUER = new Issuer(FULL_INVITE);

  /** Verifies what {@link #ISSUER} has signed. */
  public static final Authority AUTHORITY = new Authority(FULL_INVITE);

  private SimulatedInvites() {}

  static Membership createMembership(SimulatedHost host) {
    Principal principal = host.getPrincipal();
    Invite invite =
        principal.equals(Principal.ADMINISTRATOR)
            ? FULL_INVITE
            : ISSUER.issueInvite(principal, host.getIdentity().toBytes());
    return new Membership(invite, host.getIdentity(), host.isNode());
  }
}
