package hometree.content.pin;

import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentCache;
import hometree.content.cache.ContentKey;
import hometree.index.ReplicaSnapshot;
import hometree.model.RecordKey;
import hometree.model.Sha256;
import hometree.tree.copies.Fingerprint;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pinned entries that no pin lists any longer. They supply a file whose recorded SHA-256 is theirs,
 * such as one that has moved to another volume. Thread-safe.
 */
final class RetainedContent {
  private static final Logger LOG = LoggerFactory.getLogger(RetainedContent.class);

  private final ContentCache cache;
  private final Map<ContentKey, byte[]> digests = new ConcurrentHashMap<>();
  private volatile Map<Long, List<ContentKey>> keysBySize = Map.of();

  RetainedContent(ContentCache cache) {
    this.cache = cache;
  }

  void setKeys(Set<ContentKey> keys) {
    keysBySize = keys.stream().collect(Collectors.groupingBy(ContentKey::size));
    digests.keySet().retainAll(keys);
  }

  /**
   * Pins {@code target} if an entry has its bytes. That is unknown for a version that was served
   * ahead of {@code snapshot}, whose fingerprint describes the listed one.
   */
  boolean tryCopyPinned(ReplicaSnapshot snapshot, ContentKey target) {
    int row = snapshot.findRow(RecordKey.ofEntity(target.file()));
    if (!snapshot.getTable().readWinner(row).contentVersion().equals(target.version())) {
      return false;
    }
    Fingerprint expected = Fingerprint.findCurrent(snapshot, row);
    if (expected == null || !expected.hasDigest()) {
      return false;
    }
    for (ContentKey key : keysBySize.getOrDefault(target.size(), List.of())) {
      byte[] known = digests.get(key);
      if (known != null && !expected.matchesDigest(known)) {
        continue;
      }
      try (CacheLease source = cache.acquireCompleteLease(key)) {
        if (source != null && (known != null || expected.matchesDigest(computeDigest(source)))) {
          copyEntry(source, target);
          return true;
        }
      } catch (IOException e) {
        LOG.debug("cannot copy {} to {}: {}", key, target, e.toString());
      }
    }
    return false;
  }

  private byte[] computeDigest(CacheLease source) throws IOException {
    MessageDigest digest = Sha256.createDigest();
    forEachRun(source, run -> digest.update(run.data()));
    byte[] value = digest.digest();
    digests.put(source.getKey(), value);
    return value;
  }

  private void copyEntry(CacheLease source, ContentKey target) throws IOException {
    try (CacheLease lease = cache.acquireLease(target)) {
      if (lease == null) {
        throw new IOException("the cache file cannot be opened");
      }
      lease.startPin();
      lease.setPermissions(source.getPermissions() & 0700); // The target may be private.
      forEachRun(
          source, run -> lease.write(ChunkRun.of(target.version(), run.position(), run.data())));
      if (lease.hasWriteFailed()) {
        throw new IOException("the disk is full or refuses writes");
      }
      lease.commitPin();
    }
  }

  private static void forEachRun(CacheLease source, Consumer<ChunkRun> action) throws IOException {
    long size = source.getKey().size();
    for (long position = 0; position < size; ) {
      ChunkRun run = source.read(position, ChunkRun.alignUp(size));
      if (run == null) {
        throw new IOException("the entry is damaged at position " + position);
      }
      action.accept(run);
      position = run.getEnd();
    }
  }
}
