package hometree.media;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one file, buffered in one block. Parsers report a failed read as a damaged file, so
 * this class retains the failure for {@link #rethrowReadFailure}. Not thread-safe.
 */
public final class MediaSource {
  /** Reads from an open file. */
  @FunctionalInterface
  public interface Reader {
    /** Returns the byte count, which is less than {@code length} only at the end of the file. */
    int read(long position, byte[] target, int offset, int length) throws IOException;
  }

  /** Holds the signature and, in most photos, the date. */
  private static final int FIRST_BLOCK_BYTES = 1024;

  private static final int BLOCK_BYTES = 4096;

  private final long size;
  private final Reader reader;
  private @Nullable Exception readFailure;
  private byte[] block = {};
  private long blockStart;
  private long blockEnd;
  private long readByteCount;

  public MediaSource(long size, Reader reader) {
    this.size = size;
    this.reader = reader;
  }

  public static MediaSource of(byte[] bytes) {
    return new MediaSource(
        bytes.length,
        (position, target, offset, length) -> {
          System.arraycopy(bytes, (int) position, target, offset, length);
          return length;
        });
  }

  /** Returns the bytes from {@code start} up to {@code end}, as far as they are in the file. */
  public MediaSource slice(long start, long end) {
    long first = Math.clamp(start, 0, size);
    return new MediaSource(
        Math.clamp(end, first, size) - first,
        (position, target, offset, length) -> read(first + position, target, offset, length));
  }

  MediaSource slice(long start) {
    return slice(start, size);
  }

  public long getSize() {
    return size;
  }

  /** As {@link Reader#read}; returns 0 for a {@code position} outside the file. */
  public int read(long position, byte[] target, int offset, int length) throws IOException {
    int count = countAvailable(position, length);
    if (count == 0 || count > BLOCK_BYTES) {
      return readFile(position, target, offset, count);
    }
    count = loadBlock(position, count);
    System.arraycopy(block, (int) (position - blockStart), target, offset, count);
    return count;
  }

  /** Returns the unsigned byte at {@code position}, or -1 outside the file. */
  public int readByte(long position) throws IOException {
    return countAvailable(position, 1) == 0 || loadBlock(position, 1) == 0
        ? -1
        : Byte.toUnsignedInt(block[(int) (position - blockStart)]);
  }

  /** Returns how many bytes have been requested from the {@link Reader}. */
  long getReadByteCount() {
    return readByteCount;
  }

  /** Returns {@code length} bytes from {@code position}, or fewer at the end of the file. */
  public byte[] readBytes(long position, int length) throws IOException {
    byte[] bytes = new byte[countAvailable(position, length)];
    int count = read(position, bytes, 0, bytes.length);
    return count == bytes.length ? bytes : Arrays.copyOf(bytes, count);
  }

  /** Returns {@link #readBytes} with one character per byte. */
  public String readLatin1(long position, int length) throws IOException {
    return new String(readBytes(position, length), StandardCharsets.ISO_8859_1);
  }

  boolean startsWith(String latin1Prefix) throws IOException {
    return readLatin1(0, latin1Prefix.length()).equals(latin1Prefix);
  }

  /** Returns the big-endian 32 bits at {@code position}. */
  long readUnsignedInt(long position) throws IOException {
    byte[] bytes = readBytes(position, Integer.BYTES);
    if (bytes.length < Integer.BYTES) {
      throw new EOFException("the file ends within the integer at position " + position);
    }
    return Integer.toUnsignedLong(ByteBuffer.wrap(bytes).getInt());
  }

  /** Throws the exception of the last failed read, if there was one. */
  public void rethrowReadFailure() throws IOException {
    if (readFailure instanceof IOException e) {
      throw e;
    }
    if (readFailure instanceof RuntimeException e) {
      throw e;
    }
  }

  /**
   * Returns how many of the {@code count} bytes at {@code position} are in the block afterwards.
   */
  private int loadBlock(long position, int count) throws IOException {
    if (position < blockStart || position + count > blockEnd) {
      int length =
          countAvailable(
              position, Math.max(count, block.length == 0 ? FIRST_BLOCK_BYTES : BLOCK_BYTES));
      block = block.length < length ? new byte[length] : block;
      blockStart = position;
      blockEnd = position;
      blockEnd += readFile(position, block, 0, length);
    }
    return (int) Math.min(count, blockEnd - position);
  }

  private int readFile(long position, byte[] target, int offset, int count) throws IOException {
    readByteCount += count;
    try {
      return count == 0 ? 0 : reader.read(position, target, offset, count);
    } catch (IOException | RuntimeException e) {
      readFailure = e;
      throw e;
    }
  }

  private int countAvailable(long position, int length) {
    return position < 0 ? 0 : Math.clamp(size - position, 0, length);
  }
}
