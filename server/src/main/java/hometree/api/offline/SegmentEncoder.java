package hometree.api.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.tree.Entry;
import hometree.tree.EntryFactory;
import hometree.tree.EntryType;
import hometree.tree.column.LocalTimes;
import hometree.tree.column.Names;
import hometree.tree.listing.TreeState;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Encodes a <i>segment</i>: winning rows in ascending order of ID, as one byte string per column.
 * Values are differences from the previous row, except in the first row of a page, so that a phone
 * can store and decode each page alone. {@code web/offline/row-cursor.js} reads them.
 */
final class SegmentEncoder {
  private static final int PAGE_ROWS = 512;

  /** About 139,000 years. A browser's numbers hold the milliseconds of such times exactly. */
  private static final long MAX_SECONDS = 1L << 42;

  private static final int HASH_MULTIPLIER = 0x9E3779B1;

  /** A column of IDs has its codes, and in the next column the differences of its sequences. */
  private enum Column {
    ID,
    ID_SEQUENCE,
    PARENT,
    PARENT_SEQUENCE,
    REVISION,
    REVISION_SEQUENCE,
    CONTENT_VERSION,
    CONTENT_VERSION_SEQUENCE,
    KIND,
    SIZE,
    SECONDS,
    MILLIS,
    TAKEN_OFFSET,
    NAME_PREFIX_LENGTH,
    NAME_SUFFIX_LENGTH,
    NAME_MIDDLE_LENGTH,
    NAME_MIDDLE
  }

  private final List<ByteWriter> columns =
      Stream.of(Column.values()).map(_ -> new ByteWriter()).toList();
  private final long[] previousValues = new long[columns.size()];
  private final Map<Long, Integer> indexesByStream = new LinkedHashMap<>();
  private final Map<String, Integer> indexesByKind = new LinkedHashMap<>();
  private byte[] previousName = {};

  private SegmentEncoder() {}

  /** Returns the header, which has the dictionaries and the columns' lengths, and the columns. */
  static List<byte[]> encodeSegment(TreeState state, int[] rows) {
    SegmentEncoder encoder = new SegmentEncoder();
    for (int start = 0; start < rows.length; start += PAGE_ROWS) {
      encoder.writePage(
          state, Arrays.copyOfRange(rows, start, Math.min(rows.length, start + PAGE_ROWS)));
    }
    ByteWriter header =
        new ByteWriter()
            .writeVarint(rows.length)
            .writeList(
                encoder.indexesByStream.keySet(),
                (item, stream) -> item.writeString(HexFormat.of().toHexDigits(stream)))
            .writeList(encoder.indexesByKind.keySet(), ByteWriter::writeString)
            .writeList(encoder.columns, (item, column) -> item.writeVarint(column.getLength()));
    return Stream.concat(Stream.of(header), encoder.columns.stream())
        .map(ByteWriter::toByteArray)
        .toList();
  }

  /**
   * Returns the sum of a hash of each of {@code rows}, by which a phone checks that its segments
   * hold exactly these versions. It covers the columns that the revision does not determine.
   */
  static int computeChecksum(TreeState state, int[] rows) {
    Id[] revisions = state.table.readRevisionIds(rows);
    long[] takenSeconds = new long[rows.length];
    new LocalTimes(state.getZone()).readTakenSeconds(state.table, rows, rows.length, takenSeconds);
    int sum = 0;
    for (int index = 0; index < rows.length; index++) {
      int hash = mixHash(0, (int) revisions[index].stream());
      hash = mixHash(hash, (int) revisions[index].sequence());
      hash = mixHash(hash, (int) clampSeconds(takenSeconds[index]));
      sum += mixHash(hash, getKind(state, rows[index]).hashCode());
    }
    return sum;
  }

  static int mixHash(int hash, int value) {
    int product = (hash ^ value) * HASH_MULTIPLIER;
    return product ^ (product >>> 15);
  }

  private static long clampSeconds(long seconds) {
    return Math.clamp(seconds, -MAX_SECONDS, MAX_SECONDS);
  }

  /** Returns the kind of a file, or the type of another entry. */
  private static String getKind(TreeState state, int row) {
    return switch (state.table.getType(row)) {
      case DIRECTORY -> EntryType.DIRECTORY.getWireName();
      case SYMLINK -> EntryType.SYMLINK.getWireName();
      default -> state.classifyFile(row).getWireName();
    };
  }

  private void writePage(TreeState state, int[] rows) {
    Arrays.fill(previousValues, 0);
    previousName = new byte[0];
    byte[][] names = state.table.readData(rows);
    List<Entry> entries =
        new EntryFactory(state)
            .createDiskEntries(rows, index -> Names.decodeName(names[index]), _ -> null);
    for (int index = 0; index < rows.length; index++) {
      Entry entry = entries.get(index);
      writeId(Column.ID, entry.recordId());
      writeId(Column.PARENT, state.table.getRecordId(state.table.getParentRecord(rows[index])));
      writeId(Column.REVISION, entry.revision(), entry.recordId());
      Id contentVersion = entry.isDirectory() ? entry.revision() : entry.contentVersion();
      writeId(Column.CONTENT_VERSION, contentVersion, entry.revision(), entry.recordId());
      getColumn(Column.KIND)
          .writeVarint(
              indexesByKind.computeIfAbsent(
                  getKind(state, rows[index]), _ -> indexesByKind.size()));
      getColumn(Column.SIZE).writeVarint(entry.size());
      long seconds = clampSeconds(Math.floorDiv(entry.modifiedMillis(), 1000));
      writeDifference(getIndex(Column.SECONDS), seconds);
      getColumn(Column.MILLIS).writeVarint(Math.floorMod(entry.modifiedMillis(), 1000));
      writeDifference(getIndex(Column.TAKEN_OFFSET), clampSeconds(entry.takenSeconds()) - seconds);
      writeName(entry.name().getBytes(UTF_8));
    }
  }

  /** The code is the index of an equal one of {@code aliases}, or else follows those indexes. */
  private void writeId(Column column, Id id, Id... aliases) {
    int code = Arrays.asList(aliases).indexOf(id);
    if (code < 0) {
      code =
          aliases.length
              + indexesByStream.computeIfAbsent(id.stream(), _ -> indexesByStream.size());
      writeDifference(getIndex(column) + 1, id.sequence());
    }
    getColumn(column).writeVarint(code);
  }

  private void writeDifference(int columnIndex, long value) {
    columns.get(columnIndex).writeSignedVarint(value - previousValues[columnIndex]);
    previousValues[columnIndex] = value;
  }

  private void writeName(byte[] name) {
    int maxLength = Math.min(name.length, previousName.length);
    int mismatch = Arrays.mismatch(name, previousName);
    int prefixLength = mismatch < 0 ? maxLength : mismatch;
    int suffixLength = 0;
    while (prefixLength + suffixLength < maxLength
        && name[name.length - 1 - suffixLength]
            == previousName[previousName.length - 1 - suffixLength]) {
      suffixLength++;
    }
    int middleLength = name.length - prefixLength - suffixLength;
    getColumn(Column.NAME_PREFIX_LENGTH).writeVarint(prefixLength);
    getColumn(Column.NAME_SUFFIX_LENGTH).writeVarint(suffixLength);
    getColumn(Column.NAME_MIDDLE_LENGTH).writeVarint(middleLength);
    getColumn(Column.NAME_MIDDLE).writeRaw(name, prefixLength, middleLength);
    previousName = name;
  }

  private ByteWriter getColumn(Column column) {
    return columns.get(getIndex(column));
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is the format.
  private static int getIndex(Column column) {
    return column.ordinal();
  }
}
