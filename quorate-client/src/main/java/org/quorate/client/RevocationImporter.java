package org.quorate.client;

import com.google.common.collect.Iterables;
import java.util.List;
import org.quorate.api.ExportSummary;
import org.quorate.protocol.wire.Revocation;
import org.quorate.transport.ExportedRevocations;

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
    boolean awaitsRoute = true;
    for (List<Revocation> batch :
        Iterables.partition(
            ExportedRevocations.selectAuthentic(connection.getInvite(), exports),
            DELIVERY_REVOCATION_COUNT)) {
      new RevocationDelivery(connection, timeoutMillis)
          .storeRevocations(/* position= */ 0, awaitsRoute, networkMillis -> batch);
      awaitsRoute = false;
    }
  }
}
