package hometree.http;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Receives a request body into a temporary file, so that a slow client holds no reservation or
 * lock.
 */
final class BodySpool implements AutoCloseable {
  private static final int BUFFER_BYTES = 16 << 10;

  private final Path directory;
  private @Nullable FileChannel file;
  private long storedLength;

  /** The bytes that were read from the input and that the disk refused. */
  private byte[] unstoredBytes = new byte[0];

  BodySpool(Path directory) {
    this.directory = directory;
  }

  /**
   * Stores {@code input} until it ends or exceeds {@code maxBytes}, and returns the stored length.
   *
   * @throws IOException only if {@code input} throws it
   * @throws HometreeException if the disk refuses a write; {@link #openBody} then returns all bytes
   *     that were read from {@code input}
   */
  long receiveBody(InputStream input, long maxBytes) throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int count; storedLength <= maxBytes && (count = input.read(buffer)) >= 0; ) {
      ByteBuffer chunk = ByteBuffer.wrap(buffer, 0, count);
      try {
        storeChunk(chunk);
      } catch (IOException e) {
        unstoredBytes = Arrays.copyOfRange(buffer, chunk.position(), count);
        throw createStorageError(e);
      }
    }
    return storedLength;
  }

  InputStream openBody() throws IOException {
    InputStream stored =
        file == null ? InputStream.nullInputStream() : Channels.newInputStream(file.position(0));
    // Unbuffered, readNBytes would leave a native buffer of the body's size with the thread.
    return new BufferedInputStream(
        new SequenceInputStream(stored, new ByteArrayInputStream(unstoredBytes)), BUFFER_BYTES);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private void storeChunk(ByteBuffer chunk) throws IOException {
    if (file == null) {
      Path path = directory.resolve("request-" + UUID.randomUUID());
      file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }
    while (chunk.hasRemaining()) {
      storedLength += file.write(chunk);
    }
  }

  private HometreeException createStorageError(IOException cause) {
    return new HometreeException(
        ErrorCode.STORAGE_FAILURE,
        "cannot store the request body in %s (%s): free space on its disk"
            .formatted(directory, cause.getMessage()),
        cause);
  }
}
