package hometree.tree.column;

import hometree.index.DerivedColumns;
import hometree.index.LongColumn;
import hometree.index.RecordTable;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * An array of 64-bit words for each sealed <i>segment</i>, an aligned range of rows of one table.
 * The words are immutable, off-heap and checksummed, and the index image stores them. Thread-safe.
 */
public final class SegmentColumn {
  /** Computes the words of one segment. Calls for different segments may overlap. */
  @FunctionalInterface
  public interface Encoder {
    /** Returns the words of the rows {@code [firstRow, endRow)}. */
    long[] encodeSegment(int firstRow, int endRow);
  }

  /** Bounds the encoded segments on the heap. */
  private static final int MAX_PENDING_SEGMENTS = 8;

  private static final int MAX_PENDING_ROWS = 1 << 19;

  private final DerivedColumns columns;
  private final LongColumn lengths;
  private final LongColumn words;
  private final Encoder encoder;
  private final int segmentShift;

  /** The index in {@link #words} of each sealed segment, and of their end. */
  private volatile int[] starts;

  /** Opens the stored column {@code name}, or an empty one if that has another {@code version}. */
  public SegmentColumn(RecordTable table, String name, byte[] version, Encoder encoder) {
    this(table, name, version, table.getSegmentShift(), encoder);
  }

  /** As the other constructor, for segments of {@code 1 << segmentShift} rows. */
  public SegmentColumn(
      RecordTable table, String name, byte[] version, int segmentShift, Encoder encoder) {
    this.encoder = encoder;
    this.segmentShift = segmentShift;

    columns = table.getDerivedColumns().openSet(name, version, 1 << segmentShift);
    lengths = columns.openLongColumn(1);
    words = columns.openVariableColumn();
    starts =
        IntStream.rangeClosed(0, getSealedCount())
            .map(count -> count == 0 ? 0 : (int) lengths.get(getLengthIndex(count)))
            .toArray();
  }

  /** Returns the number of leading segments whose words may be read. */
  public int getSealedCount() {
    return columns.getRowCount() >>> segmentShift;
  }

  public boolean isEmpty(int segment) {
    return starts[segment] == starts[segment + 1];
  }

  /** As {@link #getWord}, for a caller that verifies the word by other means. */
  public long getUnverifiedWord(int segment, int index) {
    return words.getUnverified(starts[segment] + index);
  }

  public long getWord(int segment, int index) {
    return words.get(starts[segment] + index);
  }

  /** Reads {@code count} words of {@code segment} from {@code index} into {@code target}. */
  public void readWords(int segment, int index, int count, long[] target) {
    words.readRange(starts[segment] + index, count, target);
  }

  /** Seals the first {@code segmentCount} segments, with the help of {@code executor}. */
  public synchronized void sealSegments(int segmentCount, Executor executor) {
    while (getSealedCount() < segmentCount) {
      int firstSegment = getSealedCount();
      int maxCount = Math.clamp(MAX_PENDING_ROWS >>> segmentShift, 1, MAX_PENDING_SEGMENTS);
      long[][] encoded = new long[Math.min(maxCount, segmentCount - firstSegment)][];
      ParallelBlocks.processRange(
          executor,
          firstSegment,
          firstSegment + encoded.length,
          1,
          () ->
              (from, to) ->
                  encoded[from - firstSegment] =
                      encoder.encodeSegment(from << segmentShift, to << segmentShift));
      Arrays.stream(encoded).forEach(this::appendSegment);
    }
  }

  private void appendSegment(long[] values) {
    int segment = getSealedCount();
    int[] newStarts = Arrays.copyOf(starts, segment + 2);
    newStarts[segment + 1] = newStarts[segment] + values.length;
    for (int index = 0; index < values.length; index++) {
      words.set(newStarts[segment] + index, values[index]);
    }
    lengths.set(getLengthIndex(segment + 1), newStarts[segment + 1]);
    starts = newStarts;
    columns.setRowCount((segment + 1) << segmentShift);
  }

  private int getLengthIndex(int segmentCount) {
    return (segmentCount << segmentShift) / Long.SIZE - 1;
  }
}
