package hometree.scan.diff;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.baseline.BaselineTable;
import hometree.scan.record.Directory;
import hometree.scan.record.DiskEntry;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells new hard links from moved files where a lookup cannot: the index by identity has no room
 * for all links, or the directory of a link has moved. One pass matches the new names of such an
 * inode only after its listings have shown which records are missing.
 */
final class UnindexedLinks {
  /** Bounds the heap for the first crawl of a large backup. */
  private static final int MAX_DEFERRED_DIRECTORIES = 32_768;

  private final ScanContext context;
  private final Set<Directory> deferredDirectories = new LinkedHashSet<>();
  private final Map<Long, Set<Id>> missingIdsByIdentity = new HashMap<>();
  private boolean areMissingIdsKnown;

  UnindexedLinks(ScanContext context) {
    this.context = context;
  }

  /**
   * Returns whether {@code entry}, which has {@code indexedCount} records, is listed again later.
   */
  boolean tryDeferEntry(DiskEntry entry, int indexedCount) {
    return indexedCount >= BaselineTable.MAX_IDENTITY_MATCHES && tryDeferFile(entry);
  }

  /**
   * Returns whether {@code entry} is listed again later because the directory of {@code source},
   * the record of its inode, has left its path. The file may still be in that directory.
   */
  boolean tryDeferMove(DiskEntry entry, Revision source) {
    return !areMissingIdsKnown
        && !source.body().deleted()
        && context.openDirectory(source.body().parent()) == null
        && tryDeferFile(entry);
  }

  private boolean tryDeferFile(DiskEntry entry) {
    boolean isDeferred =
        !areMissingIdsKnown
            && !entry.status().isDirectory()
            && deferredDirectories.size() < MAX_DEFERRED_DIRECTORIES;
    if (isDeferred) {
      deferredDirectories.add(entry.directory());
    }
    return isDeferred;
  }

  boolean hasDeferredEntries() {
    return !deferredDirectories.isEmpty();
  }

  void queueDeferredListings(Findings findings) {
    context.batch().commit();
    findings
        .streamMissing()
        .forEach(id -> {
          Baseline baseline = context.baselines().find(id);
          if (baseline != null
              && !context.baselines().findByIdentity(baseline.identity()).contains(id)) {
            missingIdsByIdentity
                .computeIfAbsent(baseline.identity(), _ -> new LinkedHashSet<>())
                .add(id);
          }
        });
    areMissingIdsKnown = true;
    deferredDirectories.forEach(
        directory -> findings.listings.push(new Findings.Listing(directory, false)));
    deferredDirectories.clear();
  }

  /** Returns the indexed records with {@code identity}, and the first few missing ones. */
  List<Id> findByIdentity(long identity) {
    List<Id> indexedIds = context.baselines().findByIdentity(identity);
    Set<Id> missingIds = missingIdsByIdentity.get(identity);
    return missingIds == null
        ? indexedIds
        : Stream.concat(
                indexedIds.stream(), missingIds.stream().limit(BaselineTable.MAX_IDENTITY_MATCHES))
            .toList();
  }

  void removeMissingId(long identity, Id id) {
    Set<Id> missingIds = missingIdsByIdentity.get(identity);
    if (missingIds != null) {
      missingIds.remove(id);
    }
  }
}
