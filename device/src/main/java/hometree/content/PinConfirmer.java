package hometree.content;

import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentCache;
import hometree.content.cache.ContentKey;
import hometree.content.peer.RemoteFiles;
import java.util.function.BooleanSupplier;

/** Compares a pinned cache entry with its owner's disk, where a write may change no timestamp. */
record PinConfirmer(ContentCache cache, PinCopier copier, ContentProvider provider) {
  /** See {@link ContentService#confirmPinned}. */
  void confirmPinned(ContentKey key, BooleanSupplier isCancelled) {
    OpenedFile source = copier.openSource(key.file(), RemoteFiles.NO_PREFETCH);
    try (ChunkReader reader = source.reader();
        CacheLease lease = cache.acquireCompleteLease(key)) {
      if (!ContentKey.of(source.revision()).equals(key)) {
        throw ContentProvider.createChangeFailure(key);
      }
      boolean isLocal = provider.isAttached(key.file());
      long end = ChunkRun.alignUp(key.size());
      long position = 0;
      while (lease != null
          && position < key.size()
          && reader.mayHideWrites()
          && !isCancelled.getAsBoolean()) {
        // A remote reader has the owner verify each cached run that it returns.
        ChunkRun run = isLocal ? lease.read(position, end) : reader.read(position, end);
        if (run == null) {
          return; // The entry is damaged, so it is no longer pinned and is fetched again.
        }
        if (isLocal) {
          provider.verifyChunks(key, run.position(), run.checksums());
        }
        position = run.getEnd();
      }
    }
  }
}
