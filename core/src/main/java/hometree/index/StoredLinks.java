package hometree.index;

import static hometree.index.RecordTable.NONE;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import java.util.Arrays;

/**
 * The pages of one {@link LinkArray} in a {@link LinkLog}. A page is stored as the differences of
 * its values from their indexes, which are equal along a run of consecutive rows or records.
 *
 * @param pages per page: its start in {@code column}, its length, and its first difference
 * @param limit the number of rows or records in the snapshot that these pages describe
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record StoredLinks(PackedColumn column, int[] pages, int limit) {
  private static final int FIELD_COUNT = 3;

  /** Returns a copy with {@code pageCount} pages or more, which {@link #appendPage} may change. */
  StoredLinks copyWith(int pageCount, int newLimit) {
    return new StoredLinks(
        column, Arrays.copyOf(pages, Math.max(pages.length, pageCount * FIELD_COUNT)), newLimit);
  }

  int getPageCount() {
    return pages.length / FIELD_COUNT;
  }

  /** Returns the offset from which the values of a page are all {@link RecordTable#NONE}. */
  int getLength(int pageIndex) {
    return pageIndex < getPageCount() ? pages[pageIndex * FIELD_COUNT + 1] : 0;
  }

  long countValues() {
    long count = 0;
    for (int pageIndex = 0; pageIndex < getPageCount(); pageIndex++) {
      count += getLength(pageIndex);
    }
    return count;
  }

  int get(int pageIndex, int offset) {
    if (offset >= getLength(pageIndex)) {
      return NONE;
    }
    return decodeValue(pageIndex, offset, column.get(pages[pageIndex * FIELD_COUNT] + offset));
  }

  /** Returns the values of a page up to {@link #getLength}. */
  int[] readPage(int pageIndex) {
    int[] values = new int[getLength(pageIndex)];
    Arrays.setAll(values, offset -> pages[pageIndex * FIELD_COUNT] + offset);
    long[] encoded = column.getAll(values);
    for (int offset = 0; offset < values.length; offset++) {
      values[offset] = decodeValue(pageIndex, offset, encoded[offset]);
    }
    return values;
  }

  private int decodeValue(int pageIndex, int offset, long encoded) {
    return encoded == 0
        ? NONE
        : pages[pageIndex * FIELD_COUNT + 2] + offset + (int) (encoded > 0 ? encoded - 1 : encoded);
  }

  /** Appends the first {@code count} of {@code values}, which it overwrites, to the column. */
  void appendPage(int pageIndex, long[] values, int count) {
    int length = 0;
    int difference = 0;
    for (int offset = 0; offset < count; offset++) {
      if (values[offset] == NONE) {
        values[offset] = 0;
      } else {
        difference = length == 0 ? (int) values[offset] - offset : difference;
        long deviation = values[offset] - offset - difference;
        values[offset] = deviation >= 0 ? deviation + 1 : deviation;
        length = offset + 1;
      }
    }
    pages[pageIndex * FIELD_COUNT] = column.getCount();
    pages[pageIndex * FIELD_COUNT + 1] = length;
    pages[pageIndex * FIELD_COUNT + 2] = difference;
    column.appendAll(values, 0, length);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarint(pages.length);
    Arrays.stream(pages).forEach(writer::writeSignedVarint);
  }

  static StoredLinks readFrom(ByteReader reader, PackedColumn column, int limit) {
    int[] pages = new int[reader.readCount(Integer.MAX_VALUE)];
    for (int index = 0; index < pages.length; index++) {
      pages[index] = (int) reader.readSignedVarint();
    }
    return new StoredLinks(column, pages, limit);
  }
}
