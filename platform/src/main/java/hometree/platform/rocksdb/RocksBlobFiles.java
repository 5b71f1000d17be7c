package hometree.platform.rocksdb;

import hometree.codec.ByteReader;
import hometree.codec.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Reads RocksDB's blob files for a salvage, which cannot rely on the tables that refer to them.
 *
 * <p>Between its header and its footer, a file is a series of records: the lengths of the key and
 * of the value (8 bytes each), an expiry (8), a checksum of those (4), a checksum of the key and
 * the value (4), the key and the value.
 */
final class RocksBlobFiles {
  /** Bulk batches and chunks are larger. Pages of baselines, which are overwritten, are smaller. */
  static final int MIN_BLOB_BYTES = 4096;

  private static final int CHECKED_HEADER_BYTES = 24;
  private static final int HEADER_BYTES = 32;
  private static final int REFERENCE_TYPE = 1;

  /** Receives the records of a file in their order. */
  interface Visitor {
    void visit(byte[] key, byte[] value, boolean isIntact);
  }

  private RocksBlobFiles() {}

  /** Visits each record whose header is intact, whatever precedes it. */
  static void forEachRecord(Path file, Visitor visitor) throws IOException {
    ByteBuffer bytes = RocksLogReader.readFile(file);
    for (int offset = 0; offset <= bytes.limit() - HEADER_BYTES; ) {
      if (!hasValidHeader(bytes, offset)) {
        offset++;
        continue;
      }
      byte[] key = new byte[(int) bytes.getLong(offset)];
      byte[] value = new byte[(int) bytes.getLong(offset + Long.BYTES)];
      ByteBuffer body = bytes.slice(offset + HEADER_BYTES, key.length + value.length);
      body.get(0, key).get(key.length, value);
      int checksum = bytes.getInt(offset + CHECKED_HEADER_BYTES + Integer.BYTES);
      visitor.visit(key, value, RocksLogReader.computeChecksum(body) == checksum);
      offset += HEADER_BYTES + body.limit();
    }
  }

  /**
   * Returns whether {@code value}, as a table file has it, refers to a blob: its type, the file
   * number, offset and size as varints, and no compression.
   */
  static boolean isReference(byte[] value) {
    ByteReader reader = new ByteReader(value);
    try {
      return reader.readByte() == REFERENCE_TYPE
          && reader.readVarint() > 0
          && reader.readVarint() > HEADER_BYTES
          && reader.readVarint() >= MIN_BLOB_BYTES
          && reader.readByte() == 0
          && !reader.hasRemaining();
    } catch (MalformedDataException e) {
      return false;
    }
  }

  private static boolean hasValidHeader(ByteBuffer bytes, int offset) {
    long keyLength = bytes.getLong(offset);
    long valueLength = bytes.getLong(offset + Long.BYTES);
    int remainingBytes = bytes.limit() - offset - HEADER_BYTES;
    return keyLength >= 0
        && valueLength >= MIN_BLOB_BYTES
        && keyLength <= remainingBytes - valueLength
        && RocksLogReader.computeChecksum(bytes.slice(offset, CHECKED_HEADER_BYTES))
            == bytes.getInt(offset + CHECKED_HEADER_BYTES);
  }
}
