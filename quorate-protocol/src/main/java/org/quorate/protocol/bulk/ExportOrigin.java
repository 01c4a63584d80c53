package org.quorate.protocol.bulk;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportSummary;
import org.quorate.api.Invite;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Route;

/**
 * The content of {@link ExportSummary#network}. It is one string, so that every release imports it.
 *
 * @param network the ID and generation of the network
 * @param restoreIds name the latest adoption or revival of each shard. The halves of a split
 *     inherit theirs, and every adoption or revival makes a new one
 * @param pinOrigins the configurations that the records came from
 * @param floorRoutes the shard and the version floors of each of those that has a floor
 */
public record ExportOrigin(
    String network,
    KeyLayout layout,
    Set<String> restoreIds,
    Set<QuorumOrigin> pinOrigins,
    List<Route> floorRoutes) {
  private static final String SEPARATOR = "+";
  private static final String PIN_ORIGIN_PREFIX = "@";
  private static final String FLOOR_ROUTE_PREFIX = "^";
  private static final Pattern NETWORK_PATTERN = Pattern.compile("([0-9a-f]{16})/([0-9]+)");

  /** Releases before 0.3.0 omit it. They could adopt a backup without a trace in the generation. */
  private static final String FORMAT_MARKER = "v3";

  private static final String PARTITIONED_MARKER = "partitioned";
  private static final String MALFORMED_MESSAGE =
      "the field \"network\" of the earlier export is malformed; make a full export";
  private static final BaseEncoding ENCODING = BaseEncoding.base64Url().omitPadding();

  /** Creates the origin of an export whose shards have no floors. */
  public ExportOrigin(
      String network, KeyLayout layout, Set<String> restoreIds, Set<QuorumOrigin> pinOrigins) {
    this(network, layout, restoreIds, pinOrigins, ImmutableList.of());
  }

  /** Returns the {@link #network} of the exports that the holder of {@code invite} makes. */
  public static String formatNetwork(Invite invite) {
    return invite.getNetworkId() + "/" + Long.toUnsignedString(invite.getGeneration());
  }

  /** Returns the {@link #network} in {@code text}, which any release may have encoded. */
  public static String parseNetwork(String text) {
    return Splitter.on(SEPARATOR).splitToList(text).get(0);
  }

  /** Returns the network's ID in {@code text}, which any release may have encoded, or null. */
  public static @Nullable String findNetworkId(String text) {
    Matcher matcher = NETWORK_PATTERN.matcher(parseNetwork(text));
    return matcher.matches() ? matcher.group(1) : null;
  }

  /** Returns the layout of the export's hashed keys. Any release may have encoded {@code text}. */
  public static KeyLayout parseLayout(String text) {
    return Splitter.on(SEPARATOR).splitToList(text).contains(PARTITIONED_MARKER)
        ? KeyLayout.PARTITIONED
        : KeyLayout.UNPARTITIONED;
  }

  /**
   * Returns the layout of all those {@code exports} that name a network, or null unless it is one.
   */
  public static @Nullable KeyLayout findLayout(List<ExportSummary> exports) {
    Set<KeyLayout> layouts = EnumSet.noneOf(KeyLayout.class);
    for (ExportSummary export : exports) {
      if (!export.network().isEmpty()) {
        layouts.add(parseLayout(export.network()));
      }
    }
    return layouts.size() == 1 ? layouts.iterator().next() : null;
  }

  /**
   * Returns the generation in {@code text}, which any release may have encoded.
   *
   * @throws IllegalArgumentException if it names no generation of the network {@code networkId}
   */
  public static long parseGeneration(String text, String networkId) {
    Matcher matcher = NETWORK_PATTERN.matcher(parseNetwork(text));
    Long generation = matcher.matches() ? Longs.tryParse(matcher.group(2)) : null;
    if (generation == null) {
      throw new IllegalArgumentException(
          "the export's last line names no network; create one without --restore, and import into that");
    }
    checkArgument(
        networkId.equals(matcher.group(1)),
        "the export is of network %s, but the invite is to network %s",
        matcher.group(1),
        networkId);
    return generation;
  }

  /**
   * Returns the {@link #floorRoutes} in {@code text}, which any release may have encoded.
   *
   * @throws IllegalArgumentException if one is malformed
   */
  public static List<Route> parseFloorRoutes(String text) {
    List<Route> routes = new ArrayList<>();
    for (String part : Splitter.on(SEPARATOR).split(text)) {
      if (part.startsWith(FLOOR_ROUTE_PREFIX)) {
        Route route = parsePart(Route.parser(), part.substring(FLOOR_ROUTE_PREFIX.length()));
        checkArgument(Shards.isValid(route.getShard()), MALFORMED_MESSAGE);
        routes.add(route);
      }
    }
    return routes;
  }

  /** Returns whether {@code text} is from a release before 0.3.0, which exported no revocations. */
  public static boolean isFromEarlierRelease(String text) {
    return Splitter.on(SEPARATOR).splitToList(text).indexOf(FORMAT_MARKER) != 1;
  }

  /**
   * Parses the result of {@link #encode}.
   *
   * @throws IllegalArgumentException if {@code text} is malformed, or from an earlier release
   */
  public static ExportOrigin parse(String text) {
    List<String> parts = Splitter.on(SEPARATOR).splitToList(text);
    checkArgument(
        !isFromEarlierRelease(text),
        "the earlier export is of a release before 0.3.0, which may have restored the network since; make a full export");
    ImmutableSortedSet.Builder<String> restoreIds = ImmutableSortedSet.naturalOrder();
    ImmutableSet.Builder<QuorumOrigin> pinOrigins = ImmutableSet.builder();
    for (String part : Iterables.skip(parts, 2)) {
      if (part.startsWith(PIN_ORIGIN_PREFIX)) {
        pinOrigins.add(
            parsePart(QuorumOrigin.parser(), part.substring(PIN_ORIGIN_PREFIX.length())));
      } else if (!part.equals(PARTITIONED_MARKER) && !part.startsWith(FLOOR_ROUTE_PREFIX)) {
        restoreIds.add(part);
      }
    }
    return new ExportOrigin(
        parts.get(0),
        parseLayout(text),
        restoreIds.build(),
        pinOrigins.build(),
        parseFloorRoutes(text));
  }

  /** Returns {@code network}, followed by the restore IDs, pin origins and floor routes. */
  public String encode() {
    List<String> parts = new ArrayList<>();
    parts.add(network);
    parts.add(FORMAT_MARKER);
    if (layout == KeyLayout.PARTITIONED) {
      parts.add(PARTITIONED_MARKER);
    }
    parts.addAll(restoreIds);
    pinOrigins.forEach(
        origin -> parts.add(PIN_ORIGIN_PREFIX + ENCODING.encode(origin.toByteArray())));
    floorRoutes.forEach(
        route -> parts.add(FLOOR_ROUTE_PREFIX + ENCODING.encode(route.toByteArray())));
    return String.join(SEPARATOR, parts);
  }

  private static <T> T parsePart(Parser<T> parser, String text) {
    try {
      return parser.parseFrom(ENCODING.decode(text));
    } catch (InvalidProtocolBufferException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(MALFORMED_MESSAGE, exception);
    }
  }
}
