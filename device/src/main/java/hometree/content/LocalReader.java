package hometree.content;

import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.SystemTaskRunner;
import hometree.scan.read.LocalFiles;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file on an attached volume and computes its checksums. An open file blocks the unmounting
 * of its drive, so the file is closed while its client stalls, and verified again at the next read.
 */
final class LocalReader implements ChunkReader {
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofMillis(500);

  private final LocalFiles localFiles;
  private final ServedChecksums checksums;
  private final ContentKey key;
  private final int permissions;
  private final boolean mayHideWrites;

  // Guarded by this.
  private LocalFiles.@Nullable Reader reader;
  private boolean wasUsed;

  LocalReader(LocalFiles localFiles, ServedChecksums checksums, ContentKey key) {
    this.localFiles = localFiles;
    this.checksums = checksums;
    this.key = key;
    LocalFiles.Reader opened = ensureOpen();
    this.permissions = opened.getPermissions();
    this.mayHideWrites = opened.mayHideWrites();
  }

  @Override
  public synchronized ChunkRun read(long position, long end) {
    long length = Math.min(Math.min(end, key.size()) - position, ChunkRun.MAX_BYTES);
    byte[] data = new byte[(int) length];
    if (ensureOpen().read(ByteBuffer.wrap(data), position) != length) {
      throw new HometreeException(
          ErrorCode.REVISION_CHANGED,
          "the file is shorter than its listed " + key.size() + " bytes; read it again");
    }
    ChunkRun run = ChunkRun.of(key.version(), position, data);
    if (!checksums.tryAddRun(key, run)) {
      localFiles.rejectVersion(key.file(), key.version());
      throw ContentProvider.createChangeFailure(key);
    }
    return run;
  }

  @Override
  public int getPermissions() {
    return permissions;
  }

  @Override
  public boolean mayHideWrites() {
    return mayHideWrites;
  }

  @Override
  public synchronized void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  private synchronized LocalFiles.Reader ensureOpen() {
    wasUsed = true;
    if (reader == null) {
      reader = localFiles.open(key.file(), key.version());
      SystemTaskRunner.executeAfter(IDLE_CHECK_INTERVAL, this::closeIfIdle);
    }
    return reader;
  }

  private synchronized void closeIfIdle() {
    if (wasUsed && reader != null) {
      wasUsed = false;
      SystemTaskRunner.executeAfter(IDLE_CHECK_INTERVAL, this::closeIfIdle);
    } else {
      close();
    }
  }
}
