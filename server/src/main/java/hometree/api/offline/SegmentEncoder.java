package hometree.api.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.ByteWriter;
import hometree.index.ChangeFeed;
import hometree.index.RecordTable;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.tree.EntryType;
import hometree.tree.column.LocalTimes;
import hometree.tree.column.Names;
import hometree.tree.listing.TreeState;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a <i>segment</i>: winning rows in ascending order of ID, as one byte string per column.
 * Values are differences from the previous row, except in the first row of a page, so that a phone
 * can store and decode each page alone. {@code web/offline/row-cursor.js} reads them.
 */
final class SegmentEncoder {
  private static final int PAGE_ROWS = 512;

  /** About 139,000 years. A browser's numbers hold the milliseconds of such times exactly. */
  private static final long MAX_SECONDS = 1L << 42;

  /** A phone expands a column of one byte to this length. */
  private static final int MAX_CONSTANT_BYTES = 8192;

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

  private final TreeState state;
  private final RecordTable table;
  private final LocalTimes localTimes;
  private final List<ByteWriter> columns =
      Stream.of(Column.values()).map(_ -> new ByteWriter()).toList();
  private final Long2IntMap indexesByStream = new Long2IntLinkedOpenHashMap();
  private final Object2IntMap<String> indexesByKind = new Object2IntLinkedOpenHashMap<>();

  private SegmentEncoder(TreeState state) {
    this.state = state;
    table = state.table;
    localTimes = new LocalTimes(state.getZone());
  }

  /** {@code loadRows} returns the rows of a block, in the order of their ranks. */
  static SegmentSource openRows(TreeState state, Supplier<int[]> loadRows) {
    return new SegmentSource() {
      @Override
      public BitSet selectRanks(@Nullable ChangeFeed changes) {
        if (changes != null) {
          return changes.findChangedIndexes(loadRows.get());
        }
        BitSet ranks = new BitSet();
        ranks.set(0, loadRows.get().length);
        return ranks;
      }

      @Override
      public Segment encodeSegment(BitSet ranks) {
        return encodeRows(state, RankTable.selectRows(loadRows.get(), ranks));
      }
    };
  }

  /**
   * Returns the header and the columns; those of the names are the payload. The header has the
   * dictionaries, the length that each page has in each column, and the lengths of the columns as
   * they are sent.
   */
  private static SegmentSource.Segment encodeRows(TreeState state, int[] rows) {
    SegmentEncoder encoder = new SegmentEncoder(state);
    ByteWriter pageLengths = new ByteWriter();
    int[] offsets = new int[encoder.columns.size()];
    for (int start = 0; start < rows.length; start += PAGE_ROWS) {
      encoder.writePage(Arrays.copyOfRange(rows, start, Math.min(rows.length, start + PAGE_ROWS)));
      for (int index = 0; index < offsets.length; index++) {
        pageLengths.writeVarint(encoder.columns.get(index).getLength() - offsets[index]);
        offsets[index] = encoder.columns.get(index).getLength();
      }
    }
    List<byte[]> columns = encoder.columns.stream().map(SegmentEncoder::shortenColumn).toList();
    ByteWriter header =
        new ByteWriter()
            .writeList(
                encoder.indexesByStream.keySet(),
                (item, stream) -> item.writeString(HexFormat.of().toHexDigits(stream)))
            .writeList(encoder.indexesByKind.keySet(), ByteWriter::writeString)
            .writeBytes(pageLengths.toByteArray())
            .writeList(columns, (item, column) -> item.writeVarint(column.length));
    List<Section> sections = new ArrayList<>(List.of(new Section(header.toByteArray())));
    for (Column column : Column.values()) {
      boolean isRandom = column == Column.SIZE || column == Column.MILLIS;
      sections.add(new Section(columns.get(getIndex(column)), isRandom));
    }
    int namesStart = 1 + getIndex(Column.NAME_PREFIX_LENGTH);
    return new SegmentSource.Segment(
        sections.subList(0, namesStart),
        Section.compressAsStream(sections.subList(namesStart, sections.size())));
  }

  /** A column whose bytes are all equal is sent as one of them. */
  private static byte[] shortenColumn(ByteWriter column) {
    byte[] bytes = column.getBuffer();
    int length = column.getLength();
    boolean isConstant =
        length > 1
            && length <= MAX_CONSTANT_BYTES
            && Arrays.equals(bytes, 0, length - 1, bytes, 1, length);
    return Arrays.copyOf(bytes, isConstant ? 1 : length);
  }

  private static long clampSeconds(long seconds) {
    return Math.clamp(seconds, -MAX_SECONDS, MAX_SECONDS);
  }

  private void writePage(int[] rows) {
    Id[] ids = table.readRecordIds(rows);
    Id[] revisions = table.readRevisionIds(rows);
    Id[] contentVersions = table.readContentVersions(rows, revisions);
    for (int index = 0; index < rows.length; index++) {
      RecordType type = table.getType(rows[index]);
      if (type == RecordType.DIRECTORY) {
        contentVersions[index] = revisions[index];
      }
      String kind =
          switch (type) {
            case DIRECTORY -> EntryType.DIRECTORY.getWireName();
            case SYMLINK -> EntryType.SYMLINK.getWireName();
            default -> state.classifyFile(rows[index]).getWireName();
          };
      indexesByKind.putIfAbsent(kind, indexesByKind.size());
      getColumn(Column.KIND).writeVarint(indexesByKind.getInt(kind));
    }
    writeIds(Column.ID, ids);
    writeIds(Column.PARENT, readParentIds(rows));
    writeIds(Column.REVISION, revisions, ids);
    writeIds(Column.CONTENT_VERSION, contentVersions, revisions, ids);
    writeNumbers(rows);
    writeNames(table.readData(rows));
  }

  private Id[] readParentIds(int[] rows) {
    long[] parents = new long[rows.length];
    table.readParentRecords(rows, rows.length, parents);
    Id[] ids = new Id[rows.length];
    for (int index = 0; index < rows.length; index++) {
      ids[index] =
          index > 0 && parents[index] == parents[index - 1]
              ? ids[index - 1]
              : table.getRecordId((int) parents[index]);
    }
    return ids;
  }

  /** A code is the index of an equal one of {@code aliases}, or else follows those indexes. */
  private void writeIds(Column column, Id[] ids, Id[]... aliases) {
    ByteWriter codes = getColumn(column);
    ByteWriter sequences = columns.get(getIndex(column) + 1);
    long previousSequence = 0;
    for (int index = 0; index < ids.length; index++) {
      Id id = ids[index];
      int code = 0;
      while (code < aliases.length && !aliases[code][index].equals(id)) {
        code++;
      }
      if (code == aliases.length) {
        int streamIndex = indexesByStream.getOrDefault(id.stream(), indexesByStream.size());
        if (streamIndex == indexesByStream.size()) {
          indexesByStream.put(id.stream(), streamIndex);
        }
        code += streamIndex;
        sequences.writeSignedVarint(id.sequence() - previousSequence);
        previousSequence = id.sequence();
      }
      codes.writeVarint(code);
    }
  }

  private void writeNumbers(int[] rows) {
    long[] sizes = new long[rows.length];
    long[] millis = new long[rows.length];
    long[] takenSeconds = new long[rows.length];
    table.readSizes(rows, rows.length, sizes);
    table.readModifiedMillis(rows, rows.length, millis);
    table.readTakenSeconds(rows, rows.length, takenSeconds);
    long previousSeconds = 0;
    long previousOffset = 0;
    for (int index = 0; index < rows.length; index++) {
      long seconds = clampSeconds(Math.floorDiv(millis[index], 1000));
      long taken =
          takenSeconds[index] == Body.NO_DATE
              ? localTimes.toLocalSeconds(millis[index])
              : takenSeconds[index];
      long offset = clampSeconds(taken) - seconds;
      getColumn(Column.SIZE).writeVarint(sizes[index]);
      getColumn(Column.SECONDS).writeSignedVarint(seconds - previousSeconds);
      getColumn(Column.MILLIS).writeVarint(Math.floorMod(millis[index], 1000));
      getColumn(Column.TAKEN_OFFSET).writeSignedVarint(offset - previousOffset);
      previousSeconds = seconds;
      previousOffset = offset;
    }
  }

  private void writeNames(byte[][] rawNames) {
    byte[] previous = {};
    for (byte[] raw : rawNames) {
      byte[] name = isAscii(raw) ? raw : Names.decodeName(raw).getBytes(UTF_8);
      int maxLength = Math.min(name.length, previous.length);
      int prefixLength = 0;
      while (prefixLength < maxLength && name[prefixLength] == previous[prefixLength]) {
        prefixLength++;
      }
      int suffixLength = 0;
      while (prefixLength + suffixLength < maxLength
          && name[name.length - 1 - suffixLength] == previous[previous.length - 1 - suffixLength]) {
        suffixLength++;
      }
      int middleLength = name.length - prefixLength - suffixLength;
      getColumn(Column.NAME_PREFIX_LENGTH).writeVarint(prefixLength);
      getColumn(Column.NAME_SUFFIX_LENGTH).writeVarint(suffixLength);
      getColumn(Column.NAME_MIDDLE_LENGTH).writeVarint(middleLength);
      getColumn(Column.NAME_MIDDLE).writeRaw(name, prefixLength, middleLength);
      previous = name;
    }
  }

  private static boolean isAscii(byte[] bytes) {
    int union = 0;
    for (byte value : bytes) {
      union |= value;
    }
    return union >= 0;
  }

  private ByteWriter getColumn(Column column) {
    return columns.get(getIndex(column));
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is the format.
  private static int getIndex(Column column) {
    return column.ordinal();
  }
}
