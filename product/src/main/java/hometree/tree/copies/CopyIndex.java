package hometree.tree.copies;

import static hometree.store.index.RecordTable.NONE;

import hometree.model.Fields;
import hometree.model.RecordType;
import hometree.store.index.RecordTable;
import hometree.store.index.ReplicaSnapshot;
import hometree.tree.column.ParallelBlocks;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Derives the {@link CopyGroups} of any snapshot of one table from the newest ones that it has
 * derived, by regrouping only the fingerprints that the rows between the two affect. Thread-safe.
 */
public final class CopyIndex {
  private final RecordTable table;
  private final Executor executor;
  private final FingerprintChains chains;
  private final ReentrantLock lock = new ReentrantLock();
  private volatile @Nullable CopyGroups newest;

  /** Creates an empty index. {@code executor} helps with large updates and may be direct. */
  public CopyIndex(RecordTable table, Executor executor) {
    this.table = table;
    this.executor = executor;
    this.chains = new FingerprintChains(table);
  }

  /** Returns the newest groups that have been derived, or null. Never waits. */
  public @Nullable CopyGroups findNewestGroups() {
    return newest;
  }

  /** Returns the groups of the snapshot that {@code placement} describes. */
  public CopyGroups deriveGroups(Placement placement) {
    lock.lock();
    try {
      int rowCount = placement.snapshot.getRowCount();
      CopyGroups known = newest;
      if (known != null && known.getSnapshot().getRowCount() == rowCount) {
        return known;
      }
      chains.extendTo(rowCount);
      CopyGroups groups = computeGroups(known, placement);
      if (known == null || known.getSnapshot().getRowCount() < rowCount) {
        newest = groups;
      }
      return groups;
    } finally {
      lock.unlock();
    }
  }

  private CopyGroups computeGroups(@Nullable CopyGroups known, Placement placement) {
    CopyGroups empty = new CopyGroups(placement, RowMap.EMPTY, RowMap.EMPTY);
    if (chains.getNodeCount() == 0) {
      return empty;
    }
    if (known == null || !known.placement.agreesWith(placement)) {
      GroupWriter writer = new GroupWriter(known == null ? empty : known, placement, true);
      regroupChains(writer, chains.getNodeCount(), node -> chains.isHead(node) ? node : NONE);
      return writer.buildGroups();
    }
    GroupWriter writer = new GroupWriter(known, placement, false);
    int[] heads = removeChangedFiles(writer, known.getSnapshot().getRowCount()).toArray();
    regroupChains(writer, heads.length, index -> heads[index]);
    return writer.buildGroups();
  }

  /** Ungroups the files that differ at {@code otherRowCount}, and returns their chains' heads. */
  private RoaringBitmap removeChangedFiles(GroupWriter writer, int otherRowCount) {
    ReplicaSnapshot snapshot = writer.placement.snapshot;
    RoaringBitmap heads = new RoaringBitmap();
    int end = Math.max(otherRowCount, snapshot.getRowCount());
    for (int row = Math.min(otherRowCount, snapshot.getRowCount()); row < end; row++) {
      int previous = table.getPreviousRow(row);
      int file = table.getRecord(row);
      if (table.getType(row) == RecordType.PROPERTY) {
        String field = table.getField(file);
        if (field.equals(Fields.FINGERPRINT)) {
          addHead(heads, row);
          addHead(heads, previous);
          writer.removeRow(snapshot.findRow(table.getParentRecord(row)));
        } else if (field.equals(Fields.SHA256)) {
          addHead(heads, snapshot.findPropertyRow(table.getParentRecord(row), Fields.FINGERPRINT));
        }
      } else if (previous != NONE) {
        addHead(heads, snapshot.findPropertyRow(file, Fields.FINGERPRINT));
        writer.removeRow(previous);
      }
      if (row >= snapshot.getRowCount()) {
        writer.removeRow(row);
      }
    }
    return heads;
  }

  private void addHead(RoaringBitmap heads, int fingerprintRow) {
    int head = chains.findHead(fingerprintRow);
    if (head != NONE) {
      heads.add(head);
    }
  }

  /** Regroups the chain at {@code getHead} of each index below {@code count}, unless it is NONE. */
  private void regroupChains(GroupWriter writer, int count, IntUnaryOperator getHead) {
    ParallelBlocks.processRange(
        executor,
        0,
        count,
        () -> {
          ChainGrouper grouper = new ChainGrouper(chains, writer);
          return (from, to) -> {
            for (int index = from; index < to; index++) {
              grouper.regroupChain(getHead.applyAsInt(index));
            }
          };
        });
  }
}
