package hometree.content.cache;

import static hometree.content.cache.ChunkRun.CHUNK_BYTES;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SPARSE;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.scan.disk.VolumeFileSystem;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The sparse file of one cache entry. Thread-safe.
 *
 * <p>Format: one big-endian 32-bit checksum per chunk, zero while the chunk is absent, followed by
 * the content and, if they are known, the 16-bit permissions. Writes are not ordered or synced: a
 * chunk that a crash has torn fails its checksum and becomes absent.
 */
final class ChunkFile implements Closeable {
  private static final int TABLE_BUFFER_ENTRIES = 4096;

  private final ContentKey key;
  private final int chunkCount;

  /** Guards itself and {@link #presentCount}, so that a query never waits for I/O. */
  private final BitSet presentChunks = new BitSet();

  private int presentCount;
  private volatile int permissions;

  // Not a FileChannel, which an interrupt of one reader would close for all of them.
  private volatile RandomAccessFile file;

  /** Opens or creates the file. With {@code complete}, every chunk is assumed to be present. */
  static ChunkFile openForWriting(Path path, ContentKey key, boolean complete) throws IOException {
    if (Files.notExists(path)) {
      // NTFS allocates the whole length of a file that was not created as sparse.
      Files.newByteChannel(path, CREATE_NEW, WRITE, SPARSE).close();
    }
    return new ChunkFile(new RandomAccessFile(path.toFile(), "rw"), key, complete);
  }

  /** Opens a complete file. Any damage fails with an {@link IOException}, and is not repaired. */
  static ChunkFile openReadOnly(Path path, ContentKey key) throws IOException {
    return new ChunkFile(new RandomAccessFile(path.toFile(), "r"), key, true);
  }

  private ChunkFile(RandomAccessFile file, ContentKey key, boolean complete) throws IOException {
    this.key = key;
    this.chunkCount = ChunkRun.countChunks(key.size());
    this.file = file;
    try {
      if (complete && file.length() >= getDataOffset(key.size())) {
        presentChunks.set(0, chunkCount);
      } else if (complete) {
        file.setLength(0); // It was truncated, so its checksums do not tell what is present.
      } else {
        loadPresentChunks();
      }
      presentCount = presentChunks.cardinality();
      if (file.length() == getDataOffset(key.size()) + Character.BYTES) {
        file.seek(getDataOffset(key.size()));
        permissions = file.readChar();
      }
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Returns the length of a file with every chunk of {@code key}, without the permissions. */
  static long getCompleteLength(ContentKey key) {
    return (long) ChunkRun.countChunks(key.size()) * Integer.BYTES + key.size();
  }

  boolean isComplete() {
    synchronized (presentChunks) {
      return presentCount == chunkCount;
    }
  }

  long getStoredBytes() {
    synchronized (presentChunks) {
      long bytes = (long) presentCount * CHUNK_BYTES;
      boolean hasLastChunk = chunkCount > 0 && presentChunks.get(chunkCount - 1);
      return hasLastChunk ? bytes - ((long) chunkCount * CHUNK_BYTES - key.size()) : bytes;
    }
  }

  /** Returns the position of the first present chunk from {@code position}, or the size. */
  long findPresent(long position) {
    synchronized (presentChunks) {
      int index = presentChunks.nextSetBit(ChunkRun.countChunks(position));
      return index < 0 ? key.size() : (long) index * CHUNK_BYTES;
    }
  }

  /** Returns the aligned position of the first absent chunk, which may be past the size. */
  long findFirstAbsent() {
    synchronized (presentChunks) {
      return (long) presentChunks.nextClearBit(0) * CHUNK_BYTES;
    }
  }

  /**
   * Reads verified chunks from the aligned {@code position}, up to the aligned {@code end} or the
   * first absent chunk. Damaged chunks become absent.
   *
   * @return null if the first chunk is absent or the run was damaged
   */
  synchronized @Nullable ChunkRun read(long position, long end) throws IOException {
    int first = ChunkRun.countChunks(position);
    int limit = ChunkRun.countChunks(Math.min(end, position + ChunkRun.MAX_BYTES));
    int count = 0;
    while (first + count < limit && presentChunks.get(first + count)) {
      count++;
    }
    if (count == 0) {
      return null;
    }
    byte[] data = new byte[(int) Math.min((long) count * CHUNK_BYTES, key.size() - position)];
    try {
      file.seek(getDataOffset(position));
      file.readFully(data);
      ChunkRun run = new ChunkRun(position, data, readChecksums(first, count));
      if (run.isIntact(key.version())) {
        return run;
      }
    } catch (EOFException e) {
      // A crash truncated the file, which is handled like a checksum mismatch.
    }
    setPresent(first, first + count, false);
    writeChecksums(first, new int[count]);
    return null;
  }

  /** Reads chunks until one is absent, or is damaged and so becomes absent. */
  void verifyChunks() throws IOException {
    ChunkRun run = read(0, key.size());
    while (run != null) {
      run = read(run.position() + run.data().length, key.size());
    }
  }

  synchronized void write(ChunkRun run) throws IOException {
    int first = ChunkRun.countChunks(run.position());
    file.seek(getDataOffset(run.position()));
    file.write(run.data());
    writeChecksums(first, run.checksums());
    setPresent(first, first + run.checksums().length, true);
  }

  private synchronized void setPresent(int first, int end, boolean isPresent) {
    synchronized (presentChunks) {
      presentCount += (isPresent ? end - first : 0) - presentChunks.get(first, end).cardinality();
      presentChunks.set(first, end, isPresent);
    }
  }

  int getPermissions() {
    return permissions == 0 ? VolumeFileSystem.PRIVATE_PERMISSIONS : permissions;
  }

  synchronized void setPermissions(int newPermissions) throws IOException {
    if (newPermissions != permissions) {
      file.seek(getDataOffset(key.size()));
      file.write(ByteBuffer.allocate(Character.BYTES).putChar((char) newPermissions).array());
      permissions = newPermissions;
    }
  }

  /** Renames this file from {@code source} to {@code target}. */
  synchronized void renameFile(Path source, Path target) throws IOException {
    if (source.toFile().renameTo(target.toFile())) {
      return;
    }
    if (!Files.exists(source)) {
      throw new NoSuchFileException(source.toString());
    }
    // Windows renames a RandomAccessFile only while it is closed.
    file.close();
    Path path = source;
    try {
      path = Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      file = new RandomAccessFile(path.toFile(), "rw");
    }
  }

  void sync() throws IOException {
    file.getFD().sync();
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }

  private long getDataOffset(long position) {
    return (long) chunkCount * Integer.BYTES + position;
  }

  private void loadPresentChunks() throws IOException {
    int entryCount = (int) Math.min(chunkCount, file.length() / Integer.BYTES);
    for (int first = 0; first < entryCount; first += TABLE_BUFFER_ENTRIES) {
      int[] checksums = readChecksums(first, Math.min(TABLE_BUFFER_ENTRIES, entryCount - first));
      for (int index = 0; index < checksums.length; index++) {
        presentChunks.set(first + index, checksums[index] != 0);
      }
    }
  }

  private int[] readChecksums(int first, int count) throws IOException {
    byte[] bytes = new byte[count * Integer.BYTES];
    file.seek((long) first * Integer.BYTES);
    file.readFully(bytes);
    int[] checksums = new int[count];
    ByteBuffer.wrap(bytes).asIntBuffer().get(checksums);
    return checksums;
  }

  private void writeChecksums(int first, int[] checksums) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(checksums.length * Integer.BYTES);
    bytes.asIntBuffer().put(checksums);
    file.seek((long) first * Integer.BYTES);
    file.write(bytes.array());
  }
}
