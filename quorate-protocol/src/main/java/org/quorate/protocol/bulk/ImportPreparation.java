package org.quorate.protocol.bulk;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.protocol.rpc.BootstrapResolver;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.transaction.Coordinator;
import org.quorate.protocol.transaction.origin.RestoreMark;
import org.quorate.protocol.wire.ImportRequest;
import org.quorate.protocol.wire.Route;

/**
 * One operation that keeps the transactions whose effects an export holds from applying here too.
 * The timeout limits each of its steps.
 */
public final class ImportPreparation {
  private static final int MAX_STEP_COUNT = 5;

  private final PeerContext context;
  private final Coordinator coordinator;
  private final long timeoutMillis;
  private final Consumer<ImportReadiness> callback;
  private List<Route> floorRoutes = ImmutableList.of();

  /** Creates an operation that passes one result to {@code callback}. */
  public ImportPreparation(
      ClientSession session, long timeoutMillis, Consumer<ImportReadiness> callback) {
    this.context = session.getContext();
    this.coordinator = session.getCoordinator();
    this.timeoutMillis = timeoutMillis;
    this.callback = callback;
  }

  /** Returns how long an operation with {@code timeoutMillis} can take. */
  public static long computeMaxMillis(long timeoutMillis) {
    return MAX_STEP_COUNT * timeoutMillis + BootstrapResolver.ID_FLOOR_VALIDITY_MILLIS;
  }

  /**
   * Prepares for an export of this generation, whose outcomes a revival may have lost. The IDs up
   * to {@code exportTimestamp} expire too, because the clocks may have been set back since.
   */
  public void prepareOwnExport(long exportTimestamp) {
    prepareOwnExport(exportTimestamp, ImmutableList.of());
  }

  /** Like the other overload, for exports that state the floors in {@code exportedRoutes}. */
  public void prepareOwnExport(long exportTimestamp, List<Route> exportedRoutes) {
    floorRoutes = exportedRoutes;
    markImport(ImportRequest.newBuilder().setExportMillis(exportTimestamp / 1_000 + 1));
  }

  /**
   * Prepares for records that may be from another network or generation. The first check only
   * spares a network the restriction of an import that is refused; the second one is conclusive.
   */
  public void prepareForeignExport() {
    checkForeignOutcomes(() -> markImport(createCheckRequest()));
  }

  /** Searches for the outcome of a foreign ID, and changes nothing. */
  public void checkForeignOutcomes() {
    checkForeignOutcomes(() -> callback.accept(ImportReadiness.READY));
  }

  private void checkForeignOutcomes(Runnable onNoneFound) {
    runRound(createCheckRequest().build(), onNoneFound);
  }

  /** In an adopted generation, every foreign outcome is from before the adoption. */
  private ImportRequest.Builder createCheckRequest() {
    return ImportRequest.newBuilder()
        .setChecksForeignOutcomes(!coordinator.getIdOrigins().isAdopted());
  }

  /**
   * Raises the watermark of every shard, and writes the {@link RestoreMark}. The watermark is
   * confirmed again afterwards, because a shard that was revived meanwhile may have found no mark
   * and recorded that there was no import.
   */
  private void markImport(ImportRequest.Builder builder) {
    Runnable onUnavailable = () -> callback.accept(ImportReadiness.UNAVAILABLE);
    context
        .resolver()
        .synchronizeClock(
            timeoutMillis,
            isConnected -> {
              if (!isConnected) {
                onUnavailable.run();
                return;
              }
              context.clock().raiseIdFloor(builder.getExportMillis());
              ImportRequest request =
                  builder.setWatermarkMillis(context.clock().getIdMillis()).build();
              Runnable confirmWatermark = () -> runRound(request, () -> waitForClients(request));
              runRound(
                  request,
                  () ->
                      new RestoreMark(context, timeoutMillis, onUnavailable)
                          .writeMark(coordinator, confirmWatermark));
            });
  }

  private void runRound(ImportRequest request, Runnable onReady) {
    new ImportRound(
            context,
            request,
            floorRoutes,
            readiness -> {
              if (readiness.isReady()) {
                onReady.run();
              } else {
                callback.accept(readiness);
              }
            })
        .start(timeoutMillis);
  }

  /** Until running clients have renewed their ID floor, they date IDs below a future watermark. */
  private void waitForClients(ImportRequest request) {
    long leadMillis = request.getWatermarkMillis() - context.clock().getMillis();
    context.schedule(
        Longs.constrainToRange(leadMillis, 0, BootstrapResolver.ID_FLOOR_VALIDITY_MILLIS),
        () -> callback.accept(ImportReadiness.READY));
  }
}
