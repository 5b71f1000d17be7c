package hometree.content;

import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentCache;
import hometree.content.cache.ContentKey;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.replica.Replica;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/** Fills a pinned cache entry. */
final class PinCopier {
  private final Replica replica;
  private final ContentCache cache;
  private final FileOpener opener;

  PinCopier(Replica replica, ContentCache cache, FileOpener opener) {
    this.replica = replica;
    this.cache = cache;
    this.opener = opener;
  }

  /** See {@link ContentService#copyPinned}. */
  void copyPinned(ContentKey key, BooleanSupplier isCancelled) {
    // Opening first creates no cache file for content that is out of reach.
    OpenedFile source = openSource(key.file(), 0);
    try (ChunkReader reader = source.reader();
        CacheLease lease = cache.acquireLease(key)) {
      if (!ContentKey.of(source.revision()).equals(key)) {
        throw new HometreeException(
            ErrorCode.REVISION_CHANGED, "it has changed; the new revision is fetched once listed");
      }
      if (lease == null) {
        throw new IOException("the cache file cannot be opened");
      }
      lease.startPin();
      lease.setPermissions(reader.getPermissions());
      if (copyChunks(reader, lease, isCancelled)) {
        lease.commitPin();
      }
    } catch (IOException e) {
      throw createStorageFailure(e);
    }
  }

  /**
   * Opens the newest revision of {@code file}. A change that outlasts the restarts is reported as
   * {@code OWNER_UNREACHABLE}, because no new revision may follow it.
   */
  OpenedFile openSource(Id file, long firstPosition) {
    ReadDeadline deadline = ReadDeadline.startNow();
    try {
      return Restarts.runWithRestarts(
          deadline,
          () ->
              opener.openNewest(
                  ListedFile.resolve(replica.getSnapshot(), file), firstPosition, deadline));
    } catch (HometreeException e) {
      throw e.getCode() == ErrorCode.REVISION_CHANGED
          ? new HometreeException(ErrorCode.OWNER_UNREACHABLE, e.getMessage(), e)
          : e;
    }
  }

  static HometreeException createStorageFailure(IOException cause) {
    return new HometreeException(
        ErrorCode.STORAGE_FAILURE,
        "it cannot be stored ("
            + cause.getMessage()
            + "); free space on the state directory's disk",
        cause);
  }

  private static boolean copyChunks(
      ChunkReader reader, CacheLease lease, BooleanSupplier isCancelled) throws IOException {
    long size = lease.getKey().size();
    long end = ChunkRun.alignUp(size);
    for (long position = lease.getVerifiedPosition(); position < size; ) {
      if (isCancelled.getAsBoolean()) {
        return false;
      }
      ChunkRun run = reader.mayHideWrites() ? null : lease.read(position, end);
      if (run == null) {
        run = reader.read(position, end);
        // A remote reader has already written the run to the same entry.
        if (lease.findCached(position) != position) {
          lease.write(run);
        }
        if (lease.hasWriteFailed()) {
          throw new IOException("the disk is full or refuses writes");
        }
      }
      position = run.getEnd();
      lease.setVerifiedPosition(position);
    }
    return true;
  }
}
