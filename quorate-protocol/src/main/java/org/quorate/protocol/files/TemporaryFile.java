package org.quorate.protocol.files;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An owner-only file that is deleted before its first write, so that no content outlives the
 * process. Windows deletes it only when it is closed. Unlike a channel, it survives an interrupt of
 * its thread. Writes are not buffered. Not thread-safe.
 */
public final class TemporaryFile extends OutputStream {
  private final Path path;
  private final RandomAccessFile file;
  private long size;

  /** Creates an empty file in {@code directory}. */
  public TemporaryFile(Path directory) throws IOException {
    path = Files.createTempFile(directory, "quorate", ".tmp");
    file = new RandomAccessFile(path.toFile(), "rw");
    if (DurableFiles.isPosix(path)) {
      Files.delete(path);
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    file.seek(size);
    file.write(bytes, offset, length);
    size += length;
  }

  /** Returns a buffered stream from the start of the file, which needs no closing. */
  public InputStream openInput() {
    return new BufferedInputStream(
        new InputStream() {
          private long position;

          @Override
          public int read() throws IOException {
            byte[] bytes = new byte[1];
            return read(bytes, 0, 1) < 0 ? -1 : bytes[0] & 0xff;
          }

          @Override
          public int read(byte[] bytes, int offset, int length) throws IOException {
            file.seek(position);
            int byteCount = file.read(bytes, offset, length);
            position += Math.max(byteCount, 0);
            return byteCount;
          }
        });
  }

  @Override
  public void close() throws IOException {
    file.close();
    Files.deleteIfExists(path);
  }
}
