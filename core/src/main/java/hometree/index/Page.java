package hometree.index;

import static hometree.index.BlockVerifier.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A page of an append-only column, the checksum of each block of its appended bytes, and how much
 * of it the {@link ImageStore} holds.
 */
public final class Page {
  private static final ThreadLocal<byte[]> BLOCK_COPY =
      ThreadLocal.withInitial(() -> new byte[BLOCK_BYTES]);

  private final CRC32C lastBlockChecksum = new CRC32C();
  private final int[] blockChecksums;
  private final long id;
  private final ByteBuffer buffer;
  private int appendedLength;

  /** Whether every byte is final. The checksums may then be read without the lock. */
  private volatile boolean isComplete;

  // Confined to the thread that reads or writes an image.
  boolean isStored;
  boolean isSynced;
  int storedLength;

  /** Whether the page is full, and its file has replaced its memory. */
  volatile boolean isSealed;

  /** The file of a page of a {@link FileImageStore}. */
  @Nullable PageFile file;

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

  /** Declares that the first {@code length} bytes are final. */
  synchronized void extendChecksums(int length) {
    while (appendedLength < length) {
      int blockOffset = appendedLength % BLOCK_BYTES;
      int byteCount = Math.min(length - appendedLength, BLOCK_BYTES - blockOffset);
      if (blockOffset == 0) {
        lastBlockChecksum.reset();
      }
      lastBlockChecksum.update(copyBlock(appendedLength, byteCount), 0, byteCount);
      blockChecksums[appendedLength / BLOCK_BYTES] = (int) lastBlockChecksum.getValue();
      appendedLength += byteCount;
    }
    if (appendedLength == buffer.capacity()) {
      isComplete = true;
    }
  }

  /**
   * Adopts the result of {@link #writeChecksums} for the first {@code length} bytes, and returns
   * whether a partial last block, which is the only one that it reads, matches.
   */
  synchronized boolean readChecksums(ByteBuffer source, int length) {
    int blockCount = length / BLOCK_BYTES;
    source.asIntBuffer().get(blockChecksums, 0, blockCount);
    source.position(source.position() + blockCount * Integer.BYTES);
    appendedLength = blockCount * BLOCK_BYTES;
    extendChecksums(length);
    return length % BLOCK_BYTES == 0 || blockChecksums[blockCount] == source.getInt();
  }

  /**
   * Writes the checksums of the first {@code length} bytes, which must be final. Returns false if
   * damage makes that of a partial last block unknown.
   */
  synchronized boolean writeChecksums(ByteBuffer target, int length) {
    int blockCount = length / BLOCK_BYTES;
    target.asIntBuffer().put(blockChecksums, 0, blockCount);
    target.position(target.position() + blockCount * Integer.BYTES);
    if (length % BLOCK_BYTES == 0) {
      return true;
    }
    target.putInt(computeChecksum(blockCount * BLOCK_BYTES, length % BLOCK_BYTES));
    return isBlockIntact(blockCount);
  }

  /** Returns whether the final bytes of the block {@code blockIndex} still match their checksum. */
  boolean isBlockIntact(int blockIndex) {
    int start = blockIndex * BLOCK_BYTES;
    int byteCount;
    int expectedChecksum;
    if (isComplete) {
      // Without the lock's fence, this cache miss overlaps with those of the block.
      byteCount = Math.min(buffer.capacity() - start, BLOCK_BYTES);
      expectedChecksum = blockChecksums[blockIndex];
    } else {
      synchronized (this) {
        byteCount = Math.clamp(appendedLength - start, 0, BLOCK_BYTES);
        expectedChecksum = blockChecksums[blockIndex];
      }
    }
    if (blockIndex == 0 && file != null) {
      file.prefetchPage(this);
    }
    return computeChecksum(start, byteCount) == expectedChecksum;
  }

  /** Returns whether the final bytes still match their checksums. */
  boolean isIntact() {
    for (int blockIndex = 0; blockIndex < blockChecksums.length; blockIndex++) {
      if (!isBlockIntact(blockIndex)) {
        return false;
      }
    }
    return true;
  }

  String describeDamage() {
    return "checksum mismatch in page %016x".formatted(id);
  }

  private int computeChecksum(int start, int byteCount) {
    CRC32C checksum = new CRC32C();
    checksum.update(copyBlock(start, byteCount), 0, byteCount);
    return (int) checksum.getValue();
  }

  /**
   * SIGBUS from an unreadable mapping is an {@link InternalError} in a copy, but fatal in the CRC
   * intrinsic.
   */
  private byte[] copyBlock(int start, int byteCount) {
    byte[] copy = BLOCK_COPY.get();
    buffer.get(start, copy, 0, byteCount);
    return copy;
  }
}
