package hometree.index;

import hometree.codec.ByteWriter;
import java.util.Arrays;
import java.util.stream.Stream;

/** An append-only column of byte strings, stored back to back. */
final class BlobColumn {
  final ByteColumn bytes;

  /** Value {@code i} lies between offsets {@code i} and {@code i + 1}. */
  private final PackedColumn offsets;

  /** Values that wait to be appended. */
  static final class Buffer {
    final ByteWriter writer = new ByteWriter();
    private final int[] offsets;
    private int count;

    Buffer(int capacity) {
      offsets = new int[capacity + 1];
    }

    /** Adds value {@code index} of {@code source}. */
    void addValue(Buffer source, int index) {
      int start = source.offsets[index];
      writer.writeRaw(source.writer.getBuffer(), start, source.offsets[index + 1] - start);
      finishValue();
    }

    byte[] readValue(int index) {
      return Arrays.copyOfRange(writer.getBuffer(), offsets[index], offsets[index + 1]);
    }

    /** Makes one value of what was written since the previous one. */
    void finishValue() {
      offsets[++count] = writer.getLength();
    }
  }

  BlobColumn(PageAllocator allocator, BlockVerifier verifier) {
    bytes = new ByteColumn(allocator, verifier);
    offsets = new PackedColumn(allocator, verifier);
    offsets.append(0);
  }

  /** Returns where value {@code index}, which may equal the count, starts in {@link #bytes}. */
  long getStart(int index) {
    return offsets.get(index);
  }

  int getLength(int index) {
    return (int) (getStart(index + 1) - getStart(index));
  }

  void readStarts(int[] indexes, int count, long[] target) {
    offsets.getAll(indexes, count, target);
  }

  byte[] read(int index) {
    long start = getStart(index);
    byte[] value = new byte[(int) (getStart(index + 1) - start)];
    bytes.copy(start, value, value.length);
    return value;
  }

  /** Reads the first {@code length} bytes of a value, for a caller that verifies them by a hash. */
  byte[] readUnverified(int index, int length) {
    byte[] value = new byte[length];
    bytes.copy(offsets.getUnverified(index), value, length, /* isVerified= */ false);
    return value;
  }

  /** Adds value {@code index} to {@code target}. */
  void copyValue(int index, Buffer target) {
    byte[] value = read(index);
    target.writer.writeRaw(value, 0, value.length);
    target.finishValue();
  }

  /** Returns the values at {@code indexes}, in short loops whose cache misses overlap. */
  byte[][] readAll(int[] indexes) {
    long[] starts = offsets.getAll(indexes);
    byte[][] values = new byte[indexes.length][];
    for (int i = 0; i < indexes.length; i++) {
      values[i] = new byte[(int) (getStart(indexes[i] + 1) - starts[i])];
    }
    for (int i = 0; i < indexes.length; i++) {
      if (values[i].length > 0) {
        values[i][0] = bytes.get(starts[i]);
      }
    }
    for (int i = 0; i < indexes.length; i++) {
      bytes.copy(starts[i], values[i], values[i].length);
    }
    return values;
  }

  void appendValue(byte[] value) {
    offsets.append(bytes.append(value, 0, value.length));
  }

  /** Appends the values of {@code source} from {@code start} to {@code end}. */
  void appendAll(Buffer source, int start, int end) {
    long shift =
        bytes.append(source.writer.getBuffer(), source.offsets[start], source.offsets[end])
            - source.offsets[end];
    long[] ends = new long[end - start];
    for (int index = 0; index < ends.length; index++) {
      ends[index] = source.offsets[start + index + 1] + shift;
    }
    offsets.appendAll(ends, 0, ends.length);
  }

  Stream<Page> streamPages() {
    return Stream.concat(offsets.streamPages(), bytes.pageList.streamPages());
  }

  /** Writes the first {@code count} values. */
  void writeTo(ImageWriter image, int count) {
    offsets.writeTo(image, count + 1);
    bytes.writeTo(image, getStart(count));
  }

  void readFrom(ImageReader image, int count) {
    offsets.readFrom(image, count + 1);
    bytes.readFrom(image, getStart(count));
  }
}
