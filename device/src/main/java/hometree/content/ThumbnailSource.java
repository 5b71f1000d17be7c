package hometree.content;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.content.cache.ChunkRun;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The chunks that a thumbnail was rendered from, and a hash of their checksums. The owner of a file
 * that may hide writes confirms a cached thumbnail by reading those chunks, without decoding them.
 *
 * <p>It is stored and sent to other devices as a trailer of the JPEG. A trailer without chunks
 * marks a thumbnail whose source the owner has not confirmed. That of a file that hides no write
 * ends in {@link #STABLE_MAGIC} instead, and one with neither is from an earlier release. Not
 * thread-safe.
 */
final class ThumbnailSource {
  /** No JPEG ends like this. */
  private static final int MAGIC = 0x68747331;

  private static final int STABLE_MAGIC = 0x68747330;

  /** The length of the JPEG, and {@link #MAGIC}. */
  private static final int FOOTER_BYTES = 2 * Integer.BYTES;

  private final RoaringBitmap chunkIndexes = new RoaringBitmap();
  private long hash;

  static boolean hasTrailer(byte[] stored) {
    return stored.length > FOOTER_BYTES
        && ByteBuffer.wrap(stored).getInt(stored.length - Integer.BYTES) == MAGIC;
  }

  /** Returns whether {@code stored} needs no confirmation, because its file hides no write. */
  static boolean isStable(byte[] stored) {
    return stored.length > Integer.BYTES
        && ByteBuffer.wrap(stored).getInt(stored.length - Integer.BYTES) == STABLE_MAGIC;
  }

  static byte[] markStable(byte[] jpeg) {
    return ByteBuffer.allocate(jpeg.length + Integer.BYTES).put(jpeg).putInt(STABLE_MAGIC).array();
  }

  static byte[] removeTrailer(byte[] stored) {
    if (isStable(stored)) {
      return Arrays.copyOf(stored, stored.length - Integer.BYTES);
    }
    return hasTrailer(stored) ? Arrays.copyOf(stored, readJpegLength(stored)) : stored;
  }

  static byte[] markUnconfirmed(byte[] stored) {
    return new ThumbnailSource().appendTo(removeTrailer(stored));
  }

  /** Returns the source in the trailer of {@code stored}, or null if that names no chunk. */
  static @Nullable ThumbnailSource parseTrailer(byte[] stored) {
    if (!hasTrailer(stored)) {
      return null;
    }
    ByteReader reader =
        new ByteReader(
            Arrays.copyOfRange(stored, readJpegLength(stored), stored.length - FOOTER_BYTES));
    ThumbnailSource source = new ThumbnailSource();
    source.hash = reader.readLong();
    for (long end; (end = reader.readVarint()) != 0; ) {
      source.chunkIndexes.add(reader.readVarint(), end);
    }
    return source.chunkIndexes.isEmpty() ? null : source;
  }

  byte[] appendTo(byte[] jpeg) {
    ByteWriter writer = new ByteWriter().writeLong(hash);
    forEachRange((start, end) -> writer.writeVarint(end).writeVarint(start));
    byte[] ranges = writer.writeVarint(0).toByteArray();
    return ByteBuffer.allocate(jpeg.length + ranges.length + FOOTER_BYTES)
        .put(jpeg)
        .put(ranges)
        .putInt(jpeg.length)
        .putInt(MAGIC)
        .array();
  }

  /** Returns a reader that adds what it reads of {@code reader} to this source, and owns it. */
  ChunkReader recordReads(ChunkReader reader) {
    return new ChunkReader() {
      @Override
      public ChunkRun read(long position, long end) {
        return addRun(reader.read(position, end));
      }

      @Override
      public int getPermissions() {
        return reader.getPermissions();
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }

  /** Returns whether {@code reader}, which must not read ahead, has the same chunks. */
  boolean isUnchangedIn(ChunkReader reader) {
    ThumbnailSource current = new ThumbnailSource();
    forEachRange((start, end) -> {
      for (long index = start; index < end; ) {
        ChunkRun run = reader.read(index * ChunkRun.CHUNK_BYTES, end * ChunkRun.CHUNK_BYTES);
        index += current.addRun(run).checksums().length;
      }
    });
    return current.hash == hash;
  }

  private ChunkRun addRun(ChunkRun run) {
    int index = ChunkRun.countChunks(run.position());
    for (int checksum : run.checksums()) {
      // A checksum covers its position, so the order of the reads does not matter.
      hash += chunkIndexes.checkedAdd(index++) ? HashCommon.murmurHash3((long) checksum) : 0;
    }
    return run;
  }

  private interface RangeVisitor {
    void visitRange(long startIndex, long endIndex);
  }

  private void forEachRange(RangeVisitor visitor) {
    for (long start = chunkIndexes.nextValue(0); start >= 0; ) {
      long end = chunkIndexes.nextAbsentValue((int) start);
      visitor.visitRange(start, end);
      start = chunkIndexes.nextValue((int) end);
    }
  }

  private static int readJpegLength(byte[] stored) {
    return ByteBuffer.wrap(stored).getInt(stored.length - FOOTER_BYTES);
  }
}
