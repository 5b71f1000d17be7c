package hometree.content.cache;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.RecordType;
import hometree.replica.Replica;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.tree.identity.Exclusions;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Deletes the cached and pinned content of files that their owners have stopped sharing. */
public final class ExcludedContentEvictor implements AutoCloseable {
  /** Lets snapshots coalesce. */
  private static final Duration DELAY = Duration.ofMillis(200);

  private final Replica replica;
  private final List<ContentCache> caches;
  private final Job job;
  private final Consumer<ReplicaSnapshot> listener;

  /** Weak, so that a compaction can free the table. */
  private WeakReference<@Nullable RecordTable> checkedTable = new WeakReference<>(null);

  private int checkedRowCount;

  /** Sweeps {@code caches} now, and after each exclusion that reaches {@code replica}. */
  public ExcludedContentEvictor(Replica replica, List<ContentCache> caches, Scheduler scheduler) {
    this.replica = replica;
    this.caches = caches;
    caches.forEach(cache ->
        cache.setExclusionTest(file -> Exclusions.isExcluded(replica.getSnapshot(), file)));
    job =
        scheduler.createJob(
            "deleting excluded files from the cache", WorkClass.BLOCKING, this::evictEntries);
    listener = _ -> job.signalAfter(DELAY);
    replica.addListener(listener);
    job.signalAfter(DELAY);
  }

  private void evictEntries() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    if (!snapshot.getTable().equals(checkedTable.get()) || hasNewExclusion(snapshot)) {
      caches.forEach(ContentCache::removeExcludedEntries);
    }
    checkedTable = new WeakReference<>(snapshot.getTable());
    checkedRowCount = snapshot.getRowCount();
  }

  private boolean hasNewExclusion(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    return IntStream.range(checkedRowCount, snapshot.getRowCount())
        .anyMatch(row ->
            snapshot.isLive(row)
                ? table.getType(row) == RecordType.PROPERTY
                    && table.getField(table.getRecord(row)).equals(Fields.EXCLUDED)
                : table.getType(row).isDiskEntry()
                    && Exclusions.isExcluded(snapshot, table.getRecordId(table.getRecord(row))));
  }

  @Override
  public void close() {
    replica.removeListener(listener);
    job.close();
  }
}
