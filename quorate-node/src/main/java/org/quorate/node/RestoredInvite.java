package org.quorate.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.security.SecureRandom;
import java.util.List;
import org.quorate.api.ExportSummary;
import org.quorate.api.Invite;
import org.quorate.api.Principal;
import org.quorate.protocol.Generations;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.bulk.ExportOrigin;

/** Derives the invite of a network that is restored from exports. */
final class RestoredInvite {
  private RestoredInvite() {}

  /**
   * Returns {@code fullInvite} with a random generation, partitions and no address. It remembers
   * the generations of {@code exports} too, so that members may ask for the outcomes of their IDs
   * from those.
   */
  static Invite createInvite(Invite fullInvite, List<ExportSummary> exports) {
    checkArgument(
        fullInvite.getPrincipal().kind() == Principal.Kind.ADMINISTRATOR,
        "only a full invite can restore a network, got the invite of %s",
        fullInvite.getPrincipal().describeHolder());
    checkArgument(
        Iterables.any(
            exports, export -> export.prefix().isEmpty() && export.missingShards().isEmpty()),
        "a restore needs a full export, with no prefix and no missing shard");
    Invite invite = fullInvite.withBootstrapAddresses(ImmutableList.of());
    for (ExportSummary export : exports) {
      invite =
          invite.withGeneration(
              ExportOrigin.parseGeneration(export.network(), invite.getNetworkId()));
    }
    return invite.withGeneration(
        Generations.drawGeneration(KeyLayout.PARTITIONED, new SecureRandom()));
  }
}
