package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.quorate.client.QuorateClient;
import org.quorate.gateway.json.RecordLineWriter;
import org.quorate.protocol.files.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = "Write a transaction-consistent snapshot of every record as JSON Lines.",
    footer = {
      "%nTransactions continue meanwhile. FILE is replaced only by a complete export, whose last",
      "line counts its records. --timeout limits each step, not the whole export.",
      "%nExample:",
      "  quorate export --invite network/invite backup.jsonl"
    })
final class ExportCommand extends ClientCommand {
  private static final int OUTPUT_CHECK_INTERVAL = 1_024;

  @Parameters(
      paramLabel = "FILE",
      defaultValue = "-",
      description = "Created owner-only. Default: standard output.")
  private Path file;

  private long recordCount;

  @Override
  public Integer call() throws IOException {
    return runWithClient(
        client -> {
          if (file.toString().equals("-")) {
            writeExport(client, getOutput());
          } else {
            writeFile(client);
            printResult(
                () -> "{\"record_count\":" + recordCount + "}",
                () -> "exported " + recordCount + " records");
          }
          return ExitCodes.SUCCESS;
        });
  }

  /** A mistyped FILE may be an invite or a node's file, of which there may be no other copy. */
  private void checkReplaceable() throws IOException {
    if (!Files.exists(file)) {
      return;
    }
    checkArgument(
        Files.isRegularFile(file),
        "%s is not a regular file; omit FILE to write to standard output",
        file);
    try (InputStream input = ImportFile.openFile(file)) {
      checkArgument(
          RecordLineWriter.isEmptyOrExport(input),
          "%s exists and is not an export, so it is not replaced; choose another FILE",
          file);
    }
  }

  private void writeFile(QuorateClient client) throws IOException {
    checkReplaceable();
    Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
    Path directory = target.resolveSibling(".").normalize();
    checkArgument(Files.isDirectory(directory), "directory %s does not exist", directory);
    checkArgument(Files.isWritable(directory), "directory %s is not writable", directory);
    Path temporaryFile = Files.createTempFile(directory, "export", ".partial");
    temporaryFile.toFile().deleteOnExit();
    try {
      try (FileOutputStream output = new FileOutputStream(temporaryFile.toFile())) {
        writeExport(client, new OutputStreamWriter(output, UTF_8));
        output.getFD().sync();
      }
      DurableFiles.moveFile(temporaryFile, target);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private void writeExport(QuorateClient client, Writer output) throws IOException {
    RecordLineWriter lines = new RecordLineWriter(output);
    client.exportRecords(
        (key, record) -> {
          lines.writeRecord(key, record);
          if (++recordCount % OUTPUT_CHECK_INTERVAL == 0) {
            checkOutput();
          }
        });
    lines.writeTrailer();
    checkOutput();
  }

  private void checkOutput() {
    if (isOutputClosed()) {
      throw new UncheckedIOException(
          "the export is incomplete: cannot write to standard output", new IOException());
    }
  }
}
