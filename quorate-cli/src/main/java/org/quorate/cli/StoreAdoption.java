package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.api.Principal;
import org.quorate.node.Adoption;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.DataDirectory.TextFile;
import org.quorate.node.storage.JdbcSqliteEngine;
import org.quorate.protocol.runtime.CorruptStoreException;

/**
 * Adopts the stores of a network that was moved or restored whole.
 *
 * @param generation the invite's new generation, or null for the default
 */
record StoreAdoption(List<String> bootstrapAddresses, @Nullable Long generation) {
  private static final String LOSSES =
      """
      Adopted stores vote again as if they were the originals. What may be lost:
      - Every commit and revocation after the stores were copied. Nothing, if no node has run since.
      - If the stores were copied at different times, a transaction of that interval may be lost
        or half applied.
      - Versions may fall below those that clients have seen, and a lost transaction's ID can
        commit again.
      One restored node of a shard that has a quorum needs no adoption; just start it.""";

  /** Adopts the store in {@code directory}, or those of the cluster in it. */
  void adoptStores(Path directory, Confirmation confirmation, PrintWriter output)
      throws IOException {
    List<Path> nodeDirectories = findNodeDirectories(directory);
    // Everything that can be checked is checked before the first store changes.
    for (Path nodeDirectory : nodeDirectories) {
      DataDirectory.lockDirectory(nodeDirectory).close();
      readInvite(nodeDirectory);
      output.println("store to adopt: " + nodeDirectory);
    }
    Path inviteDirectory =
        bootstrapAddresses.isEmpty() && !Files.exists(directory.resolve("invite"))
            ? nodeDirectories.get(0)
            : directory;
    Invite invite = readInvite(inviteDirectory);
    OptionalLong newGeneration =
        selectGeneration(invite, /* isCluster= */ !nodeDirectories.contains(directory));
    output.println(LOSSES);

    confirmation.requireConsent("adopt the stores");

    List<String> failures = new ArrayList<>();
    long latestRevocationMillis = 0;
    for (Path nodeDirectory : nodeDirectories) {
      try {
        Adoption.Result result =
            Adoption.adoptStore(
                nodeDirectory, new JdbcSqliteEngine(), newGeneration, bootstrapAddresses);
        // Siblings take the generation that the first node has drawn.
        newGeneration = OptionalLong.of(result.invite().getGeneration());
        latestRevocationMillis = Math.max(latestRevocationMillis, result.latestRevocationMillis());
        output.println("adopted " + nodeDirectory);
      } catch (CorruptStoreException exception) {
        failures.add(nodeDirectory + " (" + exception.getMessage() + ")");
      }
    }
    long adoptedGeneration = readInvite(nodeDirectories.get(0)).getGeneration();
    try (DataDirectory locked = DataDirectory.lockDirectory(inviteDirectory)) {
      locked.writeText(TextFile.INVITE, invite.withGeneration(adoptedGeneration).encode());
    }
    output.printf(
        "The generation is %s, and must be the same on every machine. %s%n",
        adoptedGeneration,
        adoptedGeneration == invite.getGeneration()
            ? "This command did not change it."
            : "Nodes that are not adopted cannot reach this one. "
                + describeInvite(inviteDirectory.resolve("invite"), invite, adoptedGeneration));
    if (bootstrapAddresses.isEmpty()) {
      output.println(
          "If the nodes' addresses change, the invite needs the new ones: run this again with"
              + " --generation "
              + adoptedGeneration
              + " --bootstrap HOST:PORT on every machine, before any node starts, or start a cluster with --base-port.");
    }
    output.println(
        "Start the nodes; an adopted shard waits for all of its owners. If 'quorate status' reaches"
            + " every node that is left and keeps naming a shard without a quorum, an owner is gone or"
            + " the copies were too far apart: revive it with 'quorate recover --invite FILE'."
            + " If it misses a running node, compare their generations instead, and adopt that node"
            + " with --generation.");
    output.println(RevocationAdvice.formatAdvice(latestRevocationMillis));
    if (!failures.isEmpty()) {
      throw new IOException(
          "damaged stores were not adopted; their nodes start empty and copy from the others: "
              + String.join(", ", failures));
    }
  }

  /**
   * Prepares the stores in {@code directory} for a revival. A volume snapshot looks like a restart,
   * after which the nodes would resume with their old versions.
   */
  static void markStoresAsCopies(Path directory, Confirmation confirmation, PrintWriter output)
      throws IOException {
    List<Path> nodeDirectories = findNodeDirectories(directory);
    for (Path nodeDirectory : nodeDirectories) {
      DataDirectory.lockDirectory(nodeDirectory).close();
      output.println("store to mark as restored: " + nodeDirectory);
    }
    output.println("A shard with a majority of such stores serves nothing until it is revived.");
    confirmation.requireConsent("mark the stores");
    for (Path nodeDirectory : nodeDirectories) {
      try (DataDirectory locked = DataDirectory.lockDirectory(nodeDirectory)) {
        locked.markStoreAsCopy();
      }
    }
    output.println(
        "Do this on every machine that was moved or restored, and start the nodes. If a shard gets no quorum, run: quorate recover --invite FILE");
  }

  private static String describeInvite(Path file, Invite invite, long generation) {
    return invite.getPrincipal().kind() == Principal.Kind.ADMINISTRATOR
        ? "Give clients and new nodes the invite in " + file + "."
        : file
            + " is a node's private credential. To issue invites for clients and new nodes, convert"
            + " the full invite: quorate invite --invite FULL_INVITE --generation "
            + generation
            + " [--bootstrap HOST:PORT,...]";
  }

  /** A cluster is adopted by one command, so it can take a generation that no other copy has. */
  private OptionalLong selectGeneration(Invite invite, boolean isCluster) {

    if (generation != null) {
      return OptionalLong.of(generation);
    }
    return isCluster ? OptionalLong.of(Adoption.drawGeneration(invite)) : OptionalLong.empty();
  }

  private Invite readInvite(Path directory) {
    Invite invite = InviteOption.readInvite(directory.resolve("invite"));
    return bootstrapAddresses.isEmpty()
        ? invite
        : invite.withBootstrapAddresses(bootstrapAddresses);
  }

  private static List<Path> findNodeDirectories(Path directory) throws IOException {
    checkArgument(Files.isDirectory(directory), "%s is not a directory", directory);
    if (DataDirectory.hasStore(directory)) {
      return SiblingDirectories.listDirectories(directory, /* firstIndex= */ 0).stream()
          .filter(DataDirectory::hasStore)
          .toList();
    }
    try (Stream<Path> children = Files.list(directory)) {
      List<Path> found =
          children
              .filter(child -> String.valueOf(child.getFileName()).matches("node-\\d+"))
              .filter(DataDirectory::hasStore)
              .sorted()
              .toList();
      checkArgument(!found.isEmpty(), "%s has no store of a node or a cluster", directory);
      return found;
    }
  }
}
