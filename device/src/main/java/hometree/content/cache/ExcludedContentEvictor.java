package hometree.content.cache;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.replica.Replica;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.tree.identity.Component;
import hometree.tree.identity.Exclusions;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the stored bytes of files that their owner has stopped sharing. A tombstone does not say
 * which directory its file was in, so each exclusion also withdraws the files deleted before it.
 */
public final class ExcludedContentEvictor implements AutoCloseable {
  /** Coalesces the commits of a busy replica. */
  private static final Duration DELAY = Duration.ofMillis(500);

  /**
   * The search for exclusions among the first {@code rowCount} rows of {@code table}.
   *
   * @param table weak, so that a compaction can free it
   * @param withdrawnRowCount every exclusion that was found lies before this row
   */
  private record Search(
      WeakReference<@Nullable RecordTable> table, int rowCount, int withdrawnRowCount) {
    boolean isForTableOf(ReplicaSnapshot snapshot) {
      return snapshot.getTable().equals(table.get());
    }
  }

  private final Replica replica;
  private final List<ContentCache> caches;
  private final Job job;
  private final Consumer<ReplicaSnapshot> listener;
  private volatile Search search = new Search(new WeakReference<>(null), 0, 0);
  private volatile boolean isSweepDue;

  /** Sweeps {@code caches} now, and after each exclusion that reaches {@code replica}. */
  public ExcludedContentEvictor(Replica replica, List<ContentCache> caches, Scheduler scheduler) {
    this.replica = replica;
    this.caches = caches;
    caches.forEach(cache -> cache.setExclusionTest(this::isWithdrawn));
    job =
        scheduler.createJob(
            "deleting excluded files from the cache", WorkClass.BLOCKING, this::evictEntries);
    listener = _ -> job.signalAfter(DELAY);
    replica.addListener(listener);
    job.signalAfter(DELAY);
  }

  /** Returns those of {@code files} whose bytes no client may keep. */
  public List<Id> selectWithdrawn(List<Id> files) {
    searchNewRows();
    return files.stream().filter(this::isWithdrawn).toList();
  }

  private void evictEntries() {
    searchNewRows();
    if (isSweepDue) {
      isSweepDue = false;
      caches.forEach(ContentCache::removeExcludedEntries);
    }
  }

  /** A file that has moved to another volume has another ID there, in the same component. */
  private boolean isWithdrawn(Id file) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    int row = snapshot.findRow(snapshot.getTable().findRecord(file));
    return row != RecordTable.NONE
        && !snapshot.isLive(row)
        && snapshot.getTable().hasField(Fields.EXCLUDED)
        && Component.of(snapshot, file).listMembers().stream()
            .anyMatch(member -> isMemberWithdrawn(snapshot, member));
  }

  private boolean isMemberWithdrawn(ReplicaSnapshot snapshot, Id file) {
    Search latest = search;
    RecordTable table = snapshot.getTable();
    int row = snapshot.findRow(table.findRecord(file));
    return row != RecordTable.NONE
        && !snapshot.isLive(row)
        && (Exclusions.isExcluded(snapshot, file)
            || (table.readWinner(row).body().parent().isNone()
                && latest.isForTableOf(snapshot)
                && row < latest.withdrawnRowCount));
  }

  private synchronized void searchNewRows() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Search previous =
        search.isForTableOf(snapshot)
            ? search
            : new Search(new WeakReference<>(snapshot.getTable()), 0, 0);
    int rowCount = snapshot.getRowCount();
    boolean isFound =
        snapshot.getTable().hasField(Fields.EXCLUDED)
            && IntStream.range(previous.rowCount, rowCount)
                .anyMatch(row -> isExclusion(snapshot, row));
    search = new Search(previous.table, rowCount, isFound ? rowCount : previous.withdrawnRowCount);
    if (isFound) {
      isSweepDue = true;
    }
  }

  private static boolean isExclusion(ReplicaSnapshot snapshot, int row) {
    RecordTable table = snapshot.getTable();
    return snapshot.isLive(row)
        ? table.getType(row) == RecordType.PROPERTY
            && table.getField(table.getRecord(row)).equals(Fields.EXCLUDED)
        : table.getType(row).isDiskEntry()
            && Exclusions.isExcluded(snapshot, table.getRecordId(table.getRecord(row)));
  }

  @Override
  public void close() {
    replica.removeListener(listener);
    job.close();
  }
}
