package org.quorate.client;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.quorate.api.Invite;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.RouteUpdate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The route cache on disk. Routes can be fetched again, so a failure here is only logged. */
final class RouteFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(RouteFile.class);

  /** Earlier releases wrote no prefix, and chose between chains by rules that no longer hold. */
  private static final ByteString FORMAT_PREFIX = ByteString.copyFrom(new byte[] {2});

  private final Path directory;
  private final Path path;

  /** Creates the file of the generation of {@code invite}; networks may share {@code directory}. */
  RouteFile(Path directory, Invite invite) {
    this.directory = directory;
    this.path =
        directory.resolve(
            "routes-"
                + invite.getNetworkId()
                + (invite.getGeneration() == 0 ? "" : "-" + invite.getGeneration()));
  }

  /** Returns the stored routes, or none if the file is missing, damaged or of another version. */
  List<Route> readRoutes() {
    if (!Files.exists(path)) {
      return ImmutableList.of();
    }
    try {
      ByteString content =
          ByteString.copyFrom(StateFileFormat.decodeFile(Files.readAllBytes(path)));
      return content.startsWith(FORMAT_PREFIX)
          ? RouteUpdate.parseFrom(content.substring(FORMAT_PREFIX.size())).getRoutesList()
          : ImmutableList.of();
    } catch (IOException | IllegalArgumentException exception) {
      LOGGER.warn("Ignored the route cache {}: {}", path, exception.toString());
      return ImmutableList.of();
    }
  }

  /** Waits for a read or write of this file on another thread, unless the disk hangs. */
  void waitForTask(CompletableFuture<?> task, long timeoutMillis) {
    try {
      DiskWait.waitForDisk(task, timeoutMillis, path);
    } catch (IOException exception) {
      LOGGER.warn("Continuing without the route cache: {}", exception.getMessage());
    }
  }

  /** Replaces the file atomically. */
  synchronized void writeRoutes(List<ShardRoute> routes) {
    RouteUpdate.Builder update = RouteUpdate.newBuilder();
    routes.forEach(route -> update.addRoutes(route.wire()));
    byte[] bytes = FORMAT_PREFIX.concat(update.build().toByteString()).toByteArray();
    try {
      Files.createDirectories(directory);
      Path temporaryPath = Files.createTempFile(directory, "routes", ".tmp");
      try {
        Files.write(temporaryPath, StateFileFormat.encodeFile(bytes));
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(temporaryPath);
      }
    } catch (IOException exception) {
      LOGGER.warn("Could not write the route cache {}: {}", path, exception.toString());
    }
  }
}
