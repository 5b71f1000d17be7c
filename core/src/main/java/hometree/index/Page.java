package hometree.index;

import static hometree.index.BlockVerifier.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.zip.CRC32C;

/**
 * A page of an append-only column, the checksums of its appended bytes as a whole and per block,
 * and how much of it the {@link ImageStore} holds.
 */
public final class Page {
  private static final int COPY_BYTES = 16 << 10;
  private static final ThreadLocal<byte[]> BLOCK_COPY =
      ThreadLocal.withInitial(() -> new byte[BLOCK_BYTES]);

  private final CRC32C appendedChecksum = new CRC32C();
  private final CRC32C lastBlockChecksum = new CRC32C();
  private final int[] blockChecksums;
  private final long id;
  private final ByteBuffer buffer;
  private int appendedLength;

  // Confined to the thread that reads or writes an image.
  boolean isStored;
  int storedLength;
  int storedChecksum;

  /**
   * Whether the page is full, and its file has replaced its memory. Set under {@link #fileLock}.
   */
  volatile boolean isSealed;

  final Object fileLock = new Object();

  /** Creates a page that {@code id} names in an {@link ImageStore}. */
  public Page(long id, ByteBuffer buffer) {
    this.id = id;
    this.buffer = buffer;
    blockChecksums = new int[Math.ceilDiv(buffer.capacity(), BLOCK_BYTES)];
  }

  public long getId() {
    return id;
  }

  public ByteBuffer getBuffer() {
    return buffer;
  }

  /**
   * Declares that the first {@code length} bytes are final, and returns the checksum of all final
   * bytes.
   */
  synchronized int extendChecksum(int length) {
    while (appendedLength < length) {
      int blockOffset = appendedLength % BLOCK_BYTES;
      int byteCount = Math.min(length - appendedLength, BLOCK_BYTES - blockOffset);
      byte[] copy = copyBlock(appendedLength, byteCount);
      if (blockOffset == 0) {
        lastBlockChecksum.reset();
      }
      lastBlockChecksum.update(copy, 0, byteCount);
      appendedChecksum.update(copy, 0, byteCount);
      blockChecksums[appendedLength / BLOCK_BYTES] = (int) lastBlockChecksum.getValue();
      appendedLength += byteCount;
    }
    return (int) appendedChecksum.getValue();
  }

  /** Returns whether the final bytes of the block {@code blockIndex} still match their checksum. */
  boolean isBlockIntact(int blockIndex) {
    int start = blockIndex * BLOCK_BYTES;
    int byteCount;
    int expectedChecksum;
    synchronized (this) {
      byteCount = Math.clamp(appendedLength - start, 0, BLOCK_BYTES);
      expectedChecksum = blockChecksums[blockIndex];
    }
    CRC32C checksum = new CRC32C();
    checksum.update(copyBlock(start, byteCount), 0, byteCount);
    return (int) checksum.getValue() == expectedChecksum;
  }

  String describeDamage() {
    return "checksum mismatch in page %016x".formatted(id);
  }

  /** Copies for the reason that {@link #computeChecksum} gives, into a buffer of this thread. */
  private byte[] copyBlock(int start, int byteCount) {
    byte[] copy = BLOCK_COPY.get();
    buffer.get(start, copy, 0, byteCount);
    return copy;
  }

  /** Returns whether the final bytes still match their checksum. */
  synchronized boolean isIntact() {
    return computeChecksum(appendedLength) == (int) appendedChecksum.getValue();
  }

  /**
   * Returns the checksum that the first {@code length} bytes had when appended, unless damage makes
   * it unknown.
   */
  synchronized OptionalInt findPrefixChecksum(int length) {
    if (length == appendedLength) {
      return OptionalInt.of((int) appendedChecksum.getValue());
    }
    int checksum = computeChecksum(length);
    return isIntact() ? OptionalInt.of(checksum) : OptionalInt.empty();
  }

  /**
   * Copies first: SIGBUS from an unreadable mapping is an {@link InternalError} in a copy, but
   * fatal in the CRC intrinsic.
   */
  private int computeChecksum(int length) {
    CRC32C checksum = new CRC32C();
    byte[] copy = new byte[Math.min(length, COPY_BYTES)];
    for (int start = 0; start < length; start += copy.length) {
      int byteCount = Math.min(copy.length, length - start);
      buffer.get(start, copy, 0, byteCount);
      checksum.update(copy, 0, byteCount);
    }
    return (int) checksum.getValue();
  }
}
