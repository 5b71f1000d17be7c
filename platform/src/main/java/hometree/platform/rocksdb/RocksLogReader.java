package hometree.platform.rocksdb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hometree.codec.ByteWriter;
import hometree.store.ReadErrors;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads RocksDB's write-ahead log and manifest before RocksDB does. Its recovery modes either
 * refuse a torn tail, or silently skip a zeroed sector or a damaged length field, and its reader
 * never returns from a record with certain damaged types.
 *
 * <p>Both files are a series of 32 KiB blocks of records: a masked CRC-32C (4 bytes), a length (2),
 * a type (1) and the payload. A write starts with its first sequence number (8) and its count (4).
 */
final class RocksLogReader {
  private static final int BLOCK_BYTES = 32 * 1024;
  private static final int SECTOR_BYTES = 4096;
  private static final int HEADER_BYTES = 7;
  private static final int WRITE_HEADER_BYTES = 12;
  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;
  private static final byte FULL_TYPE = 1;
  private static final byte FIRST_TYPE = 2;
  private static final byte LAST_TYPE = 4;
  private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;

  private RocksLogReader() {}

  /**
   * The writes that continue the table files without a gap.
   *
   * @param byteCounts the length of that prefix in each log file that is longer
   * @param hasLaterRecords whether a valid record lies beyond a gap or an invalid record
   */
  record IntactPrefix(long lastSequence, Map<Path, Integer> byteCounts, boolean hasLaterRecords) {}

  /** Finds the writes that follow {@code tableSequence}, the last one in the table files. */
  static IntactPrefix findIntactPrefix(Path directory, long tableSequence) throws IOException {
    long lastSequence = tableSequence;
    Map<Path, Integer> byteCounts = new HashMap<>();
    boolean hasLaterRecords = false;
    for (Path file : listLogs(directory)) {
      ByteBuffer log;
      try {
        log = readFile(file);
      } catch (FileNotFoundException e) {
        if (!Files.notExists(file)) {
          throw e;
        }
        // An open database finishes deleting a flushed log even after deletions are disabled. If
        // the tables lacked its writes, the prefix would end at their gap.
        continue;
      }
      ByteBuffer header = ByteBuffer.allocate(WRITE_HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
      int intactEnd = 0;
      int offset = 0;
      for (; isValidRecord(log, offset); offset = getNextOffset(log, offset)) {
        byte type = log.get(offset + TYPE_OFFSET);
        if ((type == FULL_TYPE || type == FIRST_TYPE) != (offset == intactEnd)) {
          break;
        }
        int start = offset + HEADER_BYTES;
        header.put(
            log.slice(start, Math.min(header.remaining(), getRecordEnd(log, offset) - start)));
        if (type == FULL_TYPE || type == LAST_TYPE) {
          long firstSequence = header.getLong(0);
          if (firstSequence > lastSequence + 1) {
            break;
          }
          lastSequence = Math.max(lastSequence, firstSequence + header.getInt(Long.BYTES) - 1);
          intactEnd = getNextOffset(log, offset);
          header.clear();
        }
      }
      if (intactEnd < log.limit()) {
        byteCounts.put(file, intactEnd);
        hasLaterRecords |= hasValidRecordFrom(log, offset);
      }
    }
    return new IntactPrefix(lastSequence, byteCounts, hasLaterRecords);
  }

  /**
   * Returns why RocksDB must not read the manifest, or null. It reports missing files as I/O
   * errors, like a full disk. A lost tail passes, and shows in {@link #findIntactPrefix}.
   */
  static @Nullable String findManifestDamage(Path directory) throws IOException {
    Path current = directory.resolve("CURRENT");
    if (Files.notExists(current)) {
      return "CURRENT is missing";
    }
    String name = ISO_8859_1.decode(readFile(current)).toString().strip();
    if (!name.matches("MANIFEST-\\d+") || Files.notExists(directory.resolve(name))) {
      return "the manifest that CURRENT names is missing";
    }
    ByteBuffer manifest = readFile(directory.resolve(name));
    int offset = skipValidRecords(manifest);
    boolean hasUnknownType =
        offset + TYPE_OFFSET < manifest.limit()
            && Byte.toUnsignedInt(manifest.get(offset + TYPE_OFFSET)) > LAST_TYPE;
    return hasUnknownType || hasValidRecordFrom(manifest, offset)
        ? "invalid record in " + name + " at offset " + offset
        : null;
  }

  private static boolean hasValidRecordFrom(ByteBuffer log, int offset) {
    return IntStream.range(offset, log.limit()).anyMatch(start -> isValidRecord(log, start));
  }

  /**
   * Visits, in order, every write of which all fragments are valid, and the bytes between those.
   * The latter lack the headers at the start of blocks, so a value that spans blocks is contiguous.
   */
  static void forEachWrite(
      Path directory, Consumer<byte[]> intactAction, Consumer<byte[]> damagedAction)
      throws IOException {
    for (Path file : listLogs(directory)) {
      ByteBuffer log = readFile(file);
      ByteWriter write = null;
      int writeStart = 0;
      int intactEnd = 0;
      for (int offset = 0; offset < log.limit(); ) {
        if (!isValidRecord(log, offset)) {
          write = null;
          offset++;
          continue;
        }
        byte type = log.get(offset + TYPE_OFFSET);
        if (type == FULL_TYPE || type == FIRST_TYPE) {
          write = new ByteWriter();
          writeStart = offset;
        }
        if (write != null) {
          int start = offset + HEADER_BYTES;
          byte[] fragment = new byte[getRecordEnd(log, offset) - start];
          log.get(start, fragment);
          write.writeRaw(fragment, 0, fragment.length);
          if (type == FULL_TYPE || type == LAST_TYPE) {
            visitDamagedRange(log, intactEnd, writeStart, damagedAction);
            intactAction.accept(write.toByteArray());
            intactEnd = getNextOffset(log, offset);
            write = null;
          }
        }
        offset = getNextOffset(log, offset);
      }
      visitDamagedRange(log, intactEnd, log.limit(), damagedAction);
    }
  }

  private static void visitDamagedRange(
      ByteBuffer log, int start, int end, Consumer<byte[]> action) {
    if (start < end) {
      ByteWriter payload = new ByteWriter();
      IntStream.range(start, end)
          .filter(offset -> offset % BLOCK_BYTES >= HEADER_BYTES)
          .forEach(offset -> payload.writeByte(log.get(offset)));
      action.accept(payload.toByteArray());
    }
  }

  /** Returns the log files, oldest first. */
  static List<Path> listLogs(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".log")).sorted().toList();
    }
  }

  /** An unreadable sector reads as zeros, which are no valid record. */
  static ByteBuffer readFile(Path file) throws IOException {
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      byte[] bytes = new byte[Math.toIntExact(input.length())];
      for (int offset = 0; offset < bytes.length; offset += SECTOR_BYTES) {
        try {
          input.seek(offset);
          input.readFully(bytes, offset, Math.min(SECTOR_BYTES, bytes.length - offset));
        } catch (IOException e) {
          if (!ReadErrors.indicatesDamage(e)) {
            throw e;
          }
        }
      }
      return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
  }

  /**
   * Skips the record at {@code offset}, and the padding of a block that has no room for a header.
   */
  private static int getNextOffset(ByteBuffer log, int offset) {
    int end = getRecordEnd(log, offset);
    int blockRemainder = BLOCK_BYTES - end % BLOCK_BYTES;
    return blockRemainder < HEADER_BYTES ? end + blockRemainder : end;
  }

  private static int skipValidRecords(ByteBuffer log) {
    int offset = 0;
    while (isValidRecord(log, offset)) {
      offset = getNextOffset(log, offset);
    }
    return offset;
  }

  private static boolean isValidRecord(ByteBuffer log, int offset) {
    if (isTruncated(log, offset) || !isDataType(log.get(offset + TYPE_OFFSET))) {
      return false;
    }
    int start = offset + TYPE_OFFSET;
    return computeChecksum(log.slice(start, getRecordEnd(log, offset) - start))
        == log.getInt(offset);
  }

  /** Returns the masked CRC-32C that RocksDB stores. */
  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK_DELTA;
  }

  /** A whole write or its first, middle or last fragment; our options produce no other type. */
  private static boolean isDataType(byte type) {
    return type >= FULL_TYPE && type <= LAST_TYPE;
  }

  private static boolean isTruncated(ByteBuffer log, int offset) {
    return offset + HEADER_BYTES > log.limit() || getRecordEnd(log, offset) > log.limit();
  }

  private static int getRecordEnd(ByteBuffer log, int offset) {
    return offset + HEADER_BYTES + Short.toUnsignedInt(log.getShort(offset + LENGTH_OFFSET));
  }
}
