package org.quorate.testkit.profile;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads profiles from TOML files. A file may name a built-in {@code base} and override fields. */
public final class Profiles {
  /** The names of the built-in profiles. */
  public static final List<String> NAMES =
      List.of(
          "standard",
          "harsh",
          "app",
          "lending",
          "lending-rights",
          "lending-ledgers",
          "fee-account",
          "fee-account-stale",
          "fee-stripes",
          "read-heavy",
          "lending-procedure",
          "whole-app",
          "unprepared",
          "skewed",
          "hot-record",
          "sell-out",
          "popular-calendar",
          "lending-skewed",
          "large-values",
          "many-records",
          "loopback",
          "scale-out",
          "standard-churn",
          "growth",
          "many-clients",
          "burst",
          "mass-kill",
          "day",
          "aged",
          "regional",
          "regional-long",
          "aged-mass-kill",
          "zone-loss",
          "one-node",
          "demo");

  private static final int MAX_FILE_BYTES = 64 * 1024;
  private static final TomlMapper MAPPER =
      TomlMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .build();

  private Profiles() {}

  /**
   * Returns the built-in profile {@code nameOrFile}, or the profile in that file.
   *
   * @throws IllegalArgumentException if there is no such profile, or it is invalid
   */
  public static Profile loadProfile(String nameOrFile) {
    try {
      ObjectNode tree =
          NAMES.contains(nameOrFile) ? readBuiltIn(nameOrFile) : readFile(Path.of(nameOrFile));
      for (String optionalTable : List.of("app", "repair")) {
        tree.putIfAbsent(optionalTable, readBuiltIn("standard").get(optionalTable));
      }
      if (tree.get("app") instanceof ObjectNode app) {
        app.putIfAbsent("ledgers", readBuiltIn("standard").at("/app/ledgers"));
        app.putIfAbsent("reads", readBuiltIn("standard").at("/app/reads"));
      }
      if (tree.get("burst") instanceof ObjectNode burst) {
        burst.putIfAbsent("later_steps", burst.arrayNode());
      }
      if (tree.get("clients") instanceof ObjectNode clients) {
        clients.putIfAbsent("watched_record_count", clients.numberNode(0));
      }
      if (tree.get("nodes") instanceof ObjectNode nodes) {
        nodes.putIfAbsent("zone_weights", nodes.arrayNode());
      }
      return MAPPER.treeToValue(tree, Profile.class);
    } catch (JsonProcessingException exception) {
      throw createError(nameOrFile, describeError(exception), exception);
    } catch (IOException | IllegalArgumentException exception) {
      throw createError(nameOrFile, String.valueOf(exception.getMessage()), exception);
    }
  }

  private static ObjectNode readBuiltIn(String name) throws IOException {
    checkArgument(NAMES.contains(name), "base must be one of %s, got \"%s\"", NAMES, name);
    return parseTree(Resources.toByteArray(Resources.getResource(Profiles.class, name + ".toml")));
  }

  private static ObjectNode readFile(Path file) throws IOException {
    checkArgument(Files.isRegularFile(file), "it is neither a file nor one of %s", NAMES);
    long size = Files.size(file);
    checkArgument(size <= MAX_FILE_BYTES, "it has %s bytes; the limit is %s", size, MAX_FILE_BYTES);
    return parseTree(Files.readAllBytes(file));
  }

  private static ObjectNode parseTree(byte[] text) throws IOException {
    ObjectNode tree = MAPPER.readValue(text, ObjectNode.class);
    JsonNode base = tree.remove("base");
    return base == null ? tree : overrideFields(readBuiltIn(base.asText()), tree);
  }

  private static ObjectNode overrideFields(ObjectNode base, ObjectNode overrides) {
    for (Map.Entry<String, JsonNode> field : overrides.properties()) {
      if (base.get(field.getKey()) instanceof ObjectNode baseTable
          && field.getValue() instanceof ObjectNode table) {
        overrideFields(baseTable, table);
      } else {
        base.set(field.getKey(), field.getValue());
      }
    }
    return base;
  }

  private static String describeError(JsonProcessingException exception) {
    if (exception instanceof ValueInstantiationException && exception.getCause() != null) {
      return String.valueOf(exception.getCause().getMessage());
    }
    if (!(exception instanceof JsonMappingException mapping)) {
      JsonLocation location = exception.getLocation();
      return (location == null ? "" : "line " + location.getLineNr() + ": ")
          + exception.getOriginalMessage();
    }
    String field =
        mapping.getPath().stream()
            .map(JsonMappingException.Reference::getFieldName)
            .filter(Objects::nonNull)
            .collect(joining("."));
    if (mapping instanceof UnrecognizedPropertyException unknown) {
      return "unknown field " + field + "; expected one of " + unknown.getKnownPropertyIds();
    }
    if (mapping.getOriginalMessage().startsWith("Missing")) {
      return field + " is missing; set it, or name a base profile";
    }
    // The rest of the message is advice on configuring the parser.
    return field + ": " + mapping.getOriginalMessage().replaceFirst(" \\(but .*", "");
  }

  private static IllegalArgumentException createError(String name, String reason, Exception cause) {
    return new IllegalArgumentException("invalid profile \"" + name + "\": " + reason, cause);
  }
}
