package org.quorate.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.quorate.api.ExportSummary;
import org.quorate.api.Invite;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.wire.Revocation;
import org.quorate.transport.Authority;

/**
 * Applies the revocations of some exports, as far as this network's full invite has signed them.
 */
final class RevocationImporter {
  private static final int DELIVERY_REVOCATION_COUNT = 160;

  private RevocationImporter() {}

  /**
   * Blocks until the revocations are durable. The timeout limits each delivery.
   *
   * @throws IllegalArgumentException if one from this network's export cannot be verified; none is
   *     applied then
   */
  static void importRevocations(
      ClientConnection connection, List<ExportSummary> exports, long timeoutMillis) {
    for (List<Revocation> batch :
        Iterables.partition(
            selectRevocations(connection.getInvite(), exports), DELIVERY_REVOCATION_COUNT)) {
      new RevocationDelivery(connection, timeoutMillis)
          .storeRevocations(/* position= */ 0, networkMillis -> batch);
    }
  }

  /** An invite cannot verify an earlier secret whose replacement has ended all its credentials. */
  private static Set<Revocation> selectRevocations(Invite invite, List<ExportSummary> exports) {
    Authority authority = new Authority(invite);
    Set<Revocation> revocations = new LinkedHashSet<>();
    for (ExportSummary export : exports) {
      for (String text : export.revocations()) {
        Revocation revocation = Credentials.decodeRevocation(text);
        if (revocations.contains(revocation) || authority.isAuthentic(revocation)) {
          revocations.add(revocation);
        } else {
          checkArgument(
              !export.network().startsWith(invite.getNetworkId())
                  || revocation.getSecretNumber() < invite.getPrincipal().secretNumber(),
              "nothing was imported: the export is of this network, but this invite has not signed its revocation %s. Either the export is damaged, or the full invite was replaced; then restart the nodes with the new one, and import with it",
              text);
        }
      }
    }
    return revocations;
  }
}
