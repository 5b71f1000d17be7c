package hometree.backup;

import hometree.content.ChunkReader;
import hometree.content.cache.ChunkRun;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Sha256;
import hometree.tree.copies.Fingerprint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads a {@link Copy}, and returns no byte of a block before it has verified that block. */
final class CopyReader implements ChunkReader {
  private final FileChannel channel;
  private final Copy copy;
  private final Runnable onDamage;
  private final int permissions;
  private byte[] block = new byte[0];
  private int blockIndex = -1;

  /** Takes ownership of {@code channel}. */
  CopyReader(FileChannel channel, Copy copy, int permissions, Runnable onDamage) {
    this.permissions = permissions;
    this.channel = channel;
    this.copy = copy;
    this.onDamage = onDamage;
  }

  @Override
  public ChunkRun read(long position, long end) {
    long runEnd = Math.min(Math.min(end, position + ChunkRun.MAX_BYTES), copy.size());
    byte[] data = new byte[(int) (runEnd - position)];
    for (long next = position; next < runEnd; ) {
      if (!tryLoadBlock((int) (next / Copy.BLOCK_BYTES))) {
        onDamage.run();
        throw new HometreeException(
            ErrorCode.OWNER_UNREACHABLE, "its backup is damaged at position " + next);
      }
      int offset = (int) (next % Copy.BLOCK_BYTES);
      int count = (int) Math.min(runEnd - next, block.length - offset);
      System.arraycopy(block, offset, data, (int) (next - position), count);
      next += count;
    }
    return ChunkRun.of(copy.version(), position, data);
  }

  /** Returns whether the file has the copy's size, and its first {@code blockCount} blocks. */
  boolean verifyBlocks(int blockCount, Runnable finishStep) {
    try {
      return channel.size() == copy.size()
          && IntStream.range(0, Math.min(blockCount, copy.blockChecksums().length))
              .allMatch(block -> {
                finishStep.run();
                return tryLoadBlock(block);
              });
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns null if a sample is unreadable. A damaged one only makes it match no other file. */
  @Nullable Fingerprint computeFingerprint() {
    byte[] sha256 = HexFormat.of().parseHex(copy.sha256());
    if (copy.size() <= Fingerprint.MAX_UNSAMPLED_BYTES) {
      return Fingerprint.ofWholeFile(sha256);
    }
    MessageDigest digest = Sha256.createDigest();
    try {
      for (int index = 0; index < Fingerprint.SAMPLE_COUNT; index++) {
        channel.position(Fingerprint.getSampleStart(copy.size(), index));
        digest.update(Channels.newInputStream(channel).readNBytes(Fingerprint.SAMPLE_BYTES));
      }
    } catch (IOException e) {
      return null;
    }
    return Fingerprint.ofSamples(digest.digest()).withDigest(sha256);
  }

  @Override
  public int getPermissions() {
    return permissions;
  }

  @Override
  public boolean isConfirmedByOwner() {
    return false;
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      // The channel was only read.
    }
  }

  private boolean tryLoadBlock(int index) {
    if (index == blockIndex) {
      return true;
    }
    long start = (long) index * Copy.BLOCK_BYTES;
    int length = (int) Math.min(Copy.BLOCK_BYTES, copy.size() - start);
    block = block.length == length ? block : new byte[length];
    blockIndex = -1;
    try {
      // The JDK keeps a direct buffer of a read's size for each thread.
      for (int offset = 0; offset < length; ) {
        int count =
            channel.read(
                ByteBuffer.wrap(block, offset, Math.min(ChunkRun.MAX_BYTES, length - offset)),
                start + offset);
        if (count < 0) {
          return false;
        }
        offset += count;
      }
    } catch (IOException e) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(block);
    blockIndex = (int) checksum.getValue() == copy.blockChecksums()[index] ? index : -1;
    return blockIndex == index;
  }
}
