package hometree.content.peer;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Revision;
import hometree.store.DirectorySync;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;
import org.slf4j.LoggerFactory;

/**
 * A preallocated file that takes served revisions while a full disk makes the store refuse them.
 * Each record is a length, a checksum, a file ID and a revision. Not thread-safe.
 */
final class ServedRevisionLog {
  /** About 3,000 revisions. */
  private static final int CAPACITY_BYTES = 256 << 10;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Path path;
  private int usedBytes;

  ServedRevisionLog(Path path) {
    this.path = path;
  }

  /** Returns the records, after which {@link #appendRevision} continues. */
  List<Revision> loadRevisions() throws IOException {
    List<Revision> revisions = new ArrayList<>();
    ByteBuffer log;
    try {
      log = ByteBuffer.wrap(Files.readAllBytes(path));
    } catch (NoSuchFileException e) {
      return revisions;
    }
    while (log.remaining() > HEADER_BYTES) {
      int length = log.getInt();
      int checksum = log.getInt();
      if (length <= 0 || length > log.remaining()) {
        break;
      }
      byte[] payload = new byte[length];
      log.get(payload);
      if (computeChecksum(payload) != checksum) {
        break;
      }
      ByteReader reader = new ByteReader(payload);
      revisions.add(Protocol.decodeRevision(reader.readId(), reader));
      usedBytes = log.position();
    }
    return revisions;
  }

  boolean isEmpty() {
    return usedBytes == 0;
  }

  /** Extends the file to its capacity, as far as the disk has space. */
  void allocateSpace() {
    long missingBytes = CAPACITY_BYTES - path.toFile().length();
    if (missingBytes <= 0) {
      return;
    }
    // Random, so that a compressing file system allocates all of it.
    byte[] bytes = new byte[(int) missingBytes];
    ThreadLocalRandom.current().nextBytes(bytes);
    try (FileChannel channel = FileChannel.open(path, CREATE, APPEND)) {
      Channels.newOutputStream(channel).write(bytes);
    } catch (IOException e) {
      LoggerFactory.getLogger(ServedRevisionLog.class).debug("cannot extend {}", path, e);
    }
  }

  /** Adds {@code revision} durably. */
  void appendRevision(Revision revision) throws IOException {
    byte[] payload =
        Protocol.writeRevision(new ByteWriter().writeId(revision.key().subject()), revision)
            .toByteArray();
    ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + payload.length);
    if (usedBytes + record.capacity() > CAPACITY_BYTES) {
      throw new IOException(path + " is full");
    }
    writeBytes(
        usedBytes,
        record.putInt(payload.length).putInt(computeChecksum(payload)).put(payload).array());
    usedBytes += record.capacity();
  }

  /** Empties the log. A former record that a later start reads again is still true. */
  void clearRevisions() throws IOException {
    writeBytes(0, new byte[HEADER_BYTES]);
    usedBytes = 0;
  }

  private void writeBytes(int position, byte[] bytes) throws IOException {
    try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
      Channels.newOutputStream(channel.position(position)).write(bytes);
      channel.force(true);
    }
    DirectorySync.syncDirectory(Objects.requireNonNull(path.toAbsolutePath().getParent()));
  }

  private static int computeChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
