package org.quorate.transport;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.quorate.api.ExportSummary;
import org.quorate.api.Invite;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.wire.Revocation;

/** Verifies the revocations in exports. */
public final class ExportedRevocations {
  private ExportedRevocations() {}

  /**
   * Returns the revocations that {@code invite} verifies. It omits those of other networks, and
   * those of an earlier secret. If {@code invite} is the full one from the end of a replacement,
   * which an export of its network may precede, it adds the revocation that ends every earlier
   * secret.
   *
   * @throws IllegalArgumentException if any other one has a wrong signature
   */
  public static Set<Revocation> selectAuthentic(Invite invite, List<ExportSummary> exports) {
    Authority authority = new Authority(invite);
    Set<Revocation> revocations = new LinkedHashSet<>();
    for (ExportSummary export : exports) {
      boolean isOwnExport = export.network().startsWith(invite.getNetworkId());
      if (isOwnExport
          && !invite.getData().getSecret().isEmpty()
          && invite.getPrincipal().secretNumber() > 0
          && invite.getData().getPreviousAuthorityKey().isEmpty()) {
        revocations.add(
            new Issuer(invite).signRevocation(/* subject= */ "", /* cutoffMillis= */ 0));
      }
      for (String text : export.revocations()) {
        Revocation revocation = Credentials.decodeRevocation(text);
        if (revocations.contains(revocation) || authority.isAuthentic(revocation)) {
          revocations.add(revocation);
        } else {
          checkArgument(
              !isOwnExport || revocation.getSecretNumber() < invite.getPrincipal().secretNumber(),
              "nothing was imported: the export is of this network, but this invite has not signed its revocation %s. Either the export is damaged, or the full invite was replaced; then use the new one, for the nodes too",
              text);
        }
      }
    }
    return revocations;
  }
}
