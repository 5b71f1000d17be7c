package hometree.tree.copies;

import static hometree.index.RecordTable.NONE;

import hometree.index.DerivedState;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.index.RowCursor;
import hometree.model.Fields;
import hometree.model.RecordType;
import hometree.tree.column.ParallelBlocks;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.identity.Component;
import hometree.tree.order.SharedBitmaps;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Derives the {@link CopyGroups} of any snapshot of one table from the newest ones that it has
 * derived, by regrouping only the fingerprints that the rows between the two affect. The index
 * image stores the newest groups, so a start continues from them. Thread-safe.
 */
public final class CopyIndex {
  /** A chain costs dozens of cache misses, so even one batch of changes is worth sharing. */
  private static final int CHAINS_PER_BLOCK = 256;

  /** A chain can have as many nodes as the tree has files. */
  private static final int MAX_LISTED_NODES = 1024;

  private final RecordTable table;
  private final Executor executor;
  private final FingerprintChains chains;
  private final ReentrantLock lock = new ReentrantLock();
  private volatile @Nullable CopyGroups newest;
  private boolean isNewestExtensible;

  /** The groups in the index image, until the first derivation. */
  private @Nullable DerivedState restored;

  /** Creates the index. {@code executor} helps with large updates and may be direct. */
  public CopyIndex(RecordTable table, Executor executor) {
    this.table = table;
    this.executor = executor;
    restored = table.getDerivedStates().takeRestoredState();
    chains =
        restored == null
            ? new FingerprintChains(table, table.getDerivedStates().createColumn(), 0)
            : new FingerprintChains(table, restored.prefixes().getLast(), restored.rowCount());
  }

  /** Loads what the first change of a compared file needs, without blocking other derivations. */
  public void prepareUpdates() {
    chains.loadHeads();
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
      CopyGroups known = isNewestExtensible ? newest : null;
      if (known != null && known.getSnapshot().getRowCount() == rowCount) {
        return known;
      }
      chains.extendTo(rowCount);
      boolean isNewest = known == null || known.getSnapshot().getRowCount() < rowCount;
      // A failure leaves a part of its changes in the logs of the newest groups.
      isNewestExtensible = false;
      CopyGroups groups = computeGroups(takeBaseline(known, context), context, isNewest);
      newest = isNewest ? groups : known;
      isNewestExtensible = true;
      if (isNewest && !chains.isEmpty() && chains.getRowCount() == rowCount) {
        table
            .getDerivedStates()
            .publishState(GroupBaseline.encodeState(groups, chains.getNodePrefix()));
      }
      return groups;
    } finally {
      lock.unlock();
    }
  }

  /** Returns the newest rows of {@code snapshot} in the chain of {@code fingerprintRow}. */
  IntStream listChainRows(int fingerprintRow, ReplicaSnapshot snapshot) {
    lock.lock();
    try {
      IntStream.Builder rows = IntStream.builder();
      int node = chains.findHead(fingerprintRow);
      for (int count = 0; node != NONE && count < MAX_LISTED_NODES; count++) {
        int row = chains.getRow(node);
        if (row < snapshot.getRowCount() && snapshot.isLive(row)) {
          rows.add(row);
        }
        node = chains.getPreviousNode(node);
      }
      return rows.build();
    } finally {
      lock.unlock();
    }
  }

  private @Nullable GroupBaseline takeBaseline(
      @Nullable CopyGroups known, GroupingContext context) {
    DerivedState state = restored;
    restored = null;
    if (known != null) {
      return GroupBaseline.ofGroups(known, context);
    }
    return state == null ? null : GroupBaseline.decodeState(state, context);
  }

  private CopyGroups computeGroups(
      @Nullable GroupBaseline known, GroupingContext context, boolean isNewest) {
    RowMap.Editor links =
        (known == null ? new RowMap(table) : known.links()).createEditor(isNewest);
    RowMap.Editor storageRows =
        (known == null ? new RowMap(table) : known.storageRows()).createEditor(isNewest);
    Supplier<GroupWriter> createWriter =
        () -> new GroupWriter(context.snapshot, links, storageRows);
    int[] heads =
        known == null || chains.isEmpty()
            ? new int[0]
            : removeChangedFiles(createWriter.get(), context, known);
    regroupChains(
        known != null && known.hasSameHolders() ? heads : chains.listHeads(),
        context,
        createWriter);
    return new CopyGroups(context, links.buildMap(), storageRows.buildMap(), executor, this);
  }

  /** Ungroups the files that differ in {@code other}, and returns their chains' heads. */
  private int[] removeChangedFiles(
      GroupWriter writer, GroupingContext context, GroupBaseline other) {
    int otherRowCount = other.rowCount();
    ReplicaSnapshot snapshot = context.snapshot;
    RoaringBitmap heads = new RoaringBitmap();
    RoaringBitmap editedRecords = new RoaringBitmap();
    int end = Math.max(otherRowCount, snapshot.getRowCount());
    RowCursor rows = new RowCursor(table, Math.min(otherRowCount, snapshot.getRowCount()), end);
    while (rows.moveToNextRow()) {
      int row = rows.getRow();
      int previous = rows.getPreviousRow();
      int record = rows.getRecord();
      if (rows.getType() == RecordType.PROPERTY) {
        String field = rows.getField();
        if (field.equals(Fields.FINGERPRINT)) {
          addHead(heads, row);
          addHead(heads, previous);
          int fileRow = snapshot.findRow(table.getParentRecord(row));
          if (fileRow != NONE && Fingerprint.findCurrent(snapshot, fileRow) == null) {
            writer.removeRow(fileRow);
          }
        } else if (field.equals(Fields.SHA256)
            || field.equals(Fields.BIRTH_TIME)
            || AnnotationIndex.isIndexedField(field)) {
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
    editedRecords.forEach(
        (int record) -> addHead(heads, snapshot.findPropertyRow(record, Fields.FINGERPRINT)));
    Component.forEachComponent(
        snapshot,
        context.selectRecordsWithEdges(editedRecords),
        component -> component.streamMemberRows().forEach(addFile));
    SharedBitmaps.subtract(other.renamedRows(), context.renamedRows).stream().forEach(addFile);
    SharedBitmaps.subtract(context.renamedRows, other.renamedRows()).stream().forEach(addFile);
    writer.flushGroups();
    return heads.toArray();
  }

  private void addHead(RoaringBitmap heads, int fingerprintRow) {
    int head = chains.findHead(fingerprintRow);
    if (head != NONE) {
      heads.add(head);
    }
  }

  private void regroupChains(
      int[] heads, GroupingContext context, Supplier<GroupWriter> createWriter) {
    ParallelBlocks.processRange(
        executor,
        0,
        heads.length,
        CHAINS_PER_BLOCK,
        () -> {
          GroupWriter writer = createWriter.get();
          ChainGrouper grouper = new ChainGrouper(chains, context, writer);
          return (from, to) -> {
            grouper.regroupChains(Arrays.copyOfRange(heads, from, to));
            writer.flushGroups();
          };
        });
  }
}
