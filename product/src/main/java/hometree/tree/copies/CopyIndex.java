package hometree.tree.copies;

import static hometree.store.index.RecordTable.NONE;

import hometree.model.Fields;
import hometree.model.RecordType;
import hometree.store.index.RecordTable;
import hometree.store.index.ReplicaSnapshot;
import hometree.tree.column.ParallelBlocks;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.identity.Component;
import hometree.tree.order.SharedBitmaps;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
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

  /** Returns the groups of the snapshot that {@code context} describes. */
  public CopyGroups deriveGroups(GroupingContext context) {
    lock.lock();
    try {
      int rowCount = context.snapshot.getRowCount();
      CopyGroups known = newest;
      if (known != null && known.getSnapshot().getRowCount() == rowCount) {
        return known;
      }
      chains.extendTo(rowCount);
      CopyGroups groups = computeGroups(known, context);
      if (known == null || known.getSnapshot().getRowCount() < rowCount) {
        newest = groups;
      }
      return groups;
    } finally {
      lock.unlock();
    }
  }

  private CopyGroups computeGroups(@Nullable CopyGroups known, GroupingContext context) {
    CopyGroups empty = new CopyGroups(context, RowMap.EMPTY, RowMap.EMPTY);
    if (chains.getNodeCount() == 0) {
      return empty;
    }
    if (known == null || !known.context.agreesWith(context)) {
      GroupWriter writer = new GroupWriter(known == null ? empty : known, context, true);
      regroupChains(writer, chains.getNodeCount(), node -> chains.isHead(node) ? node : NONE);
      return writer.buildGroups();
    }
    GroupWriter writer = new GroupWriter(known, context, false);
    int[] heads = removeChangedFiles(writer, known.context).toArray();
    regroupChains(writer, heads.length, index -> heads[index]);
    return writer.buildGroups();
  }

  /** Ungroups the files that differ in {@code other}, and returns their chains' heads. */
  private RoaringBitmap removeChangedFiles(GroupWriter writer, GroupingContext other) {
    int otherRowCount = other.snapshot.getRowCount();
    ReplicaSnapshot snapshot = writer.context.snapshot;
    RoaringBitmap heads = new RoaringBitmap();
    RoaringBitmap editedRecords = new RoaringBitmap();
    int end = Math.max(otherRowCount, snapshot.getRowCount());
    for (int row = Math.min(otherRowCount, snapshot.getRowCount()); row < end; row++) {
      int previous = table.getPreviousRow(row);
      int record = table.getRecord(row);
      if (table.getType(row) == RecordType.PROPERTY) {
        String field = table.getField(record);
        if (field.equals(Fields.FINGERPRINT)) {
          addHead(heads, row);
          addHead(heads, previous);
          writer.removeRow(snapshot.findRow(table.getParentRecord(row)));
        } else if (field.equals(Fields.SHA256) || AnnotationIndex.isIndexedField(field)) {
          AnnotationIndex.addSubjects(table, row, field, editedRecords);
        }
      } else if (previous != NONE) {
        addHead(heads, snapshot.findPropertyRow(record, Fields.FINGERPRINT));
        writer.removeRow(previous);
      }
      if (row >= snapshot.getRowCount()) {
        writer.removeRow(row);
      }
    }
    IntConsumer addFile =
        row -> addHead(heads, snapshot.findPropertyRow(table.getRecord(row), Fields.FINGERPRINT));
    Component.forEachComponent(
        snapshot, editedRecords, component -> component.streamMemberRows().forEach(addFile));
    SharedBitmaps.subtract(other.renamedRows, writer.context.renamedRows).stream().forEach(addFile);
    SharedBitmaps.subtract(writer.context.renamedRows, other.renamedRows).stream().forEach(addFile);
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
