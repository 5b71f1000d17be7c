package hometree.node;

import hometree.index.RecordTable;
import hometree.replica.Replica;
import java.lang.ref.WeakReference;
import java.time.Duration;

/**
 * Frees the pages of an index that compaction has replaced. They are outside the heap, so they
 * cause no collection by themselves, and would double the memory and disk use until the next one.
 */
final class ReplacedIndexCollector implements Runnable {
  /** Cursors keep the old index for a while, so the collection is repeated. */
  private static final Duration COLLECTION_INTERVAL = Duration.ofSeconds(9);

  private final Replica replica;
  private WeakReference<RecordTable> current;
  private WeakReference<RecordTable> replaced = new WeakReference<>(null);
  private long nextCollectionNanos;

  ReplacedIndexCollector(Replica replica) {
    this.replica = replica;
    current = new WeakReference<>(replica.getSnapshot().getTable());
  }

  @Override
  public void run() {
    RecordTable table = replica.getSnapshot().getTable();
    if (!current.refersTo(table)) {
      replaced = current;
      current = new WeakReference<>(table);
      nextCollectionNanos = System.nanoTime();
    } else if (!replaced.refersTo(null) && System.nanoTime() - nextCollectionNanos >= 0) {
      nextCollectionNanos = System.nanoTime() + COLLECTION_INTERVAL.toNanos();
      System.gc();
    }
  }
}
