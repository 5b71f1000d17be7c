package hometree.scan.baseline;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.Id;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * The encoding of an {@link InodeLog}: a sequence of blocks.
 *
 * <pre>
 * "inodes2\n", length (4 bytes, big-endian)
 * identity of the root (8)
 * for each entry: record ID, identity (8), change stamp (8), hash of the revision (4), flags (1)
 * CRC-32C
 * </pre>
 */
final class InodeLogFormat {
  static final int MAX_BLOCK_ENTRIES = 4096;

  private static final int MAX_BLOCK_BYTES = 64 * MAX_BLOCK_ENTRIES;
  private static final long MAGIC = 0x696e_6f64_6573_320aL;
  private static final int FLAG_MASK =
      Baseline.UNVERIFIED | Baseline.NEEDS_CAPTURE_DATE | Baseline.WRITTEN;

  record InodeEntry(Id id, Baseline baseline) {}

  private InodeLogFormat() {}

  static byte[] encodeBlock(long rootIdentity, List<InodeEntry> entries) {
    ByteWriter writer = new ByteWriter().writeLong(rootIdentity);
    for (InodeEntry entry : entries) {
      Baseline baseline = entry.baseline();
      writer.writeId(entry.id()).writeLong(baseline.identity()).writeLong(baseline.changeStamp());
      writer.writeInt(baseline.revisionHash()).writeByte(baseline.flags() & FLAG_MASK);
    }
    byte[] body = writer.toChecksummedArray();
    return ByteBuffer.allocate(Long.BYTES + Integer.BYTES + body.length)
        .putLong(MAGIC)
        .putInt(body.length)
        .put(body)
        .array();
  }

  /**
   * Visits the entries before the first block that is damaged or belongs to another root. Returns
   * whether a block can be appended: {@code source} is intact and has the current format.
   */
  static boolean readEntries(InputStream source, long rootIdentity, Consumer<InodeEntry> visitor)
      throws IOException {
    DataInputStream input = new DataInputStream(new BufferedInputStream(source));
    try {
      if (input.readLong() != MAGIC) {
        readVersion1Entries(input, rootIdentity, visitor);
        return false;
      }
      byte[] next;
      do {
        byte[] body = new byte[Math.clamp(input.readInt(), 0, MAX_BLOCK_BYTES)];
        input.readFully(body);
        ByteReader block = ByteReader.ofChecksummed(body);
        if (block.readLong() != rootIdentity) {
          return false;
        }
        while (block.hasRemaining()) {
          visitor.accept(
              new InodeEntry(
                  block.readId(),
                  new Baseline(
                      block.readLong(),
                      block.readLong(),
                      block.readInt(),
                      block.readByte() & FLAG_MASK)));
        }
        next = input.readNBytes(Long.BYTES);
      } while (next.length == Long.BYTES && ByteBuffer.wrap(next).getLong() == MAGIC);
      return next.length == 0;
    } catch (EOFException | MalformedDataException e) {
      return false;
    }
  }

  /**
   * Version 1 has a hash, the root's identity, entries without a change stamp, and 8 zero bytes.
   */
  private static void readVersion1Entries(
      DataInputStream input, long rootIdentity, Consumer<InodeEntry> visitor) throws IOException {
    if (input.readLong() == rootIdentity) {
      for (long identity = input.readLong(); identity != 0; identity = input.readLong()) {
        Id id = new Id(input.readLong(), Math.clamp(input.readInt(), 0L, Id.MAX_SEQUENCE));
        visitor.accept(
            new InodeEntry(id, new Baseline(identity, 0, input.readInt(), Baseline.UNVERIFIED)));
      }
    }
  }
}
