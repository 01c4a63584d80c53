package org.quorate.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import com.google.common.io.BaseEncoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.quorate.api.HashedKeys;
import org.quorate.node.restore.RecordArchive;
import org.quorate.protocol.Keys;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.protocol.wire.Record;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes each page of archived records to a new file, in the format of {@code quorate import}. */
final class ArchiveDirectory implements RecordArchive {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveDirectory.class);
  private static final Escaper JSON_ESCAPER = createJsonEscaper();

  private final Path path;

  /** Keeps the files of this incarnation apart from earlier ones, whatever the clock says. */
  private final String runId = System.currentTimeMillis() + "-" + UUID.randomUUID();

  private int fileCount;
  private boolean isFailing;

  ArchiveDirectory(Path path) {
    this.path = path;
  }

  @Override
  public boolean archiveRecords(Kind kind, List<Record> records) {
    StringBuilder lines = new StringBuilder();
    records.forEach(record -> lines.append(formatLine(record)));
    String name =
        String.format(
            Locale.ROOT,
            "%s-%s-%06d.jsonl",
            kind.name().toLowerCase(Locale.ROOT),
            runId,
            fileCount);
    try {
      if (!Files.exists(path)) {
        DurableFiles.createDirectory(path);
        LOGGER.warn(describeArchive());
      }
      DurableFiles.replaceFile(path.resolve(name), lines.toString().getBytes(UTF_8));
      fileCount++;
      isFailing = false;
    } catch (IOException exception) {
      if (!isFailing) {
        LOGGER.warn("Cannot write to {}, so the records stay in the store", path, exception);
      }
      isFailing = true;
    }
    return !isFailing;
  }

  /** Returns a warning until the operator has removed the directory. */
  List<String> getWarnings() {
    return Files.exists(path) ? ImmutableList.of(describeArchive()) : ImmutableList.of();
  }

  private String describeArchive() {
    return "Records that the shard's current owners may lack are set aside in "
        + path
        + ", after a fork, a revival or damage to the store. Compare them with the network's, and"
        + " then remove that directory.";
  }

  private static String formatLine(Record record) {
    String key = Keys.decodeKey(record.getKey());
    String keyField =
        HashedKeys.isHashedKey(key)
            ? formatField("key_hash", HashedKeys.formatHash(key))
            : formatField("key", key);
    String valueField;
    if (!record.hasValue()) {
      valueField = "\"value\":null";
    } else if (record.getValue().isValidUtf8()) {
      valueField = formatField("value", record.getValue().toStringUtf8());
    } else {
      valueField =
          formatField(
              "value_base64", BaseEncoding.base64().encode(record.getValue().toByteArray()));
    }
    return "{" + keyField + ",\"version\":" + record.getVersion() + "," + valueField + "}\n";
  }

  private static String formatField(String name, String text) {
    return "\"" + name + "\":\"" + JSON_ESCAPER.escape(text) + "\"";
  }

  private static Escaper createJsonEscaper() {
    Escapers.Builder builder = Escapers.builder().addEscape('"', "\\\"").addEscape('\\', "\\\\");
    for (char control = 0; control < ' '; control++) {
      builder.addEscape(control, String.format(Locale.ROOT, "\\u%04x", (int) control));
    }
    return builder.build();
  }
}
