package hometree.tree.copies;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.tree.order.RowSelection;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * The groups of compared copies in one snapshot. Immutable. A row is that of a live file.
 *
 * <p>Files are in one group if the sizes and the digests of their current content are equal, or if
 * they are hard links. A member <i>adds a copy</i> unless its device is retired or another member
 * stands for its storage. Files with equal samples can share storage without being in one group.
 */
public final class CopyGroups {

  /** A lookup in a compressed bitmap costs about as much as decompressing this many rows. */
  private static final int ROWS_PER_LOOKUP = 1024;

  final GroupingContext context;

  /** For each file whose storage has several names: the row that stands for it, plus one. */
  final RowMap storageRows;

  /** For each member: see {@link GroupLinks}. */
  private final RowMap links;

  private final Executor executor;

  private final CopyIndex copyIndex;

  CopyGroups(
      GroupingContext context,
      RowMap links,
      RowMap storageRows,
      Executor executor,
      CopyIndex copyIndex) {
    this.copyIndex = copyIndex;
    this.executor = executor;
    this.context = context;
    this.links = links;
    this.storageRows = storageRows;
  }

  public ReplicaSnapshot getSnapshot() {
    return context.snapshot;
  }

  /** Returns the argument of {@link #findChangedRows}, which does not retain the snapshot. */
  public RowMap getVersion() {
    return links;
  }

  /**
   * Returns the rows, of either snapshot, whose link or counts differ in {@code version}. They
   * include a member of each group that differs.
   */
  public RoaringBitmap findChangedRows(RowMap version) {
    return links.findDifferences(version);
  }

  /** Returns a bound on the cardinality of {@link #findChangedRows}, in constant time. */
  public int countChanges(RowMap version) {
    return links.countDifferences(version);
  }

  /** Returns true only if there is no group. */
  public boolean isEmpty() {
    return links.isEmpty();
  }

  /** Visits {@link #getMembers} of each of {@code rows}, which may be any rows, once per group. */
  public void forEachGroupOf(RoaringBitmap rows, Consumer<int[]> action) {
    RoaringBitmap visited = new RoaringBitmap();
    rows.forEach((int row) -> {
      if (!visited.contains(row)) {
        int[] members = getMembers(row);
        if (members.length > 1) {
          visited.add(members);
        }
        action.accept(members);
      }
    });
  }

  /** Returns {@code rows} without those to which another of them in the same group is preferred. */
  public RoaringBitmap selectPreferredRows(RoaringBitmap rows) {
    IntPredicate isMember =
        rows.cardinalityExceeds(getSnapshot().getRowCount() / ROWS_PER_LOOKUP)
            ? BitSet.valueOf(BitSetUtil.toLongArray(rows))::get
            : rows::contains;
    return RowSelection.selectRows(rows, executor, () -> new PreferredRowSelector(links, isMember));
  }

  public boolean isGrouped(int row) {
    return links.getValue(row) != 0;
  }

  public boolean isAnnotated(int row) {
    return context.isAnnotated(row);
  }

  /** Returns whether the device that holds {@code row} is not retired. */
  public boolean isOnActiveDevice(int row) {
    GroupingContext.Holder holder = context.findHolders(row)[0];
    return holder != null && holder.isActive();
  }

  /** Returns those of the files {@code rows} that {@link #isOnActiveDevice} accepts. */
  public RoaringBitmap selectActiveRows(RoaringBitmap rows) {
    return RowSelection.selectRows(
        rows,
        executor,
        () ->
            (batch, length) -> {
              var holders = context.findHolders(Arrays.copyOf(batch, length));
              int count = 0;
              for (int index = 0; index < length; index++) {
                GroupingContext.Holder holder = holders[index];
                if (holder != null && holder.isActive()) {
                  batch[count++] = batch[index];
                }
              }
              return count;
            });
  }

  /** Returns how many members of the group of {@code row} add a copy; at least 1. */
  public int getCopyCount(int row) {
    return Math.max(1, GroupLinks.getCopyCount(links.getValue(row)));
  }

  /** Returns the number of devices and portable drives that hold those members; at least 1. */
  public int getDeviceCount(int row) {
    return Math.max(1, GroupLinks.getDeviceCount(links.getValue(row)));
  }

  /** Returns the row that stands for the storage of {@code row}, or NONE if no other shares it. */
  public int findStorageRow(int row) {
    long value = storageRows.getValue(row);
    return value == 0 ? NONE : (int) value - 1;
  }

  /** Returns at least the rows for which {@link #findStorageRow} has a result. */
  public RoaringBitmap listSharedRows() {
    return storageRows.listRows();
  }

  /** Returns the group of {@code row}, which may be that row alone, in the order of preference. */
  public int[] getMembers(int row) {
    if (!isGrouped(row)) {
      return new int[] {row};
    }
    IntArrayList ring = new IntArrayList();
    int firstIndex = 0;
    int member = row;
    do {
      long link = links.getValue(member);
      firstIndex = GroupLinks.isFirst(link) ? ring.size() : firstIndex;
      ring.add(member);
      member = GroupLinks.getPreviousRow(link);
      context.snapshot.getTable().getVerifier().requireIntact();
    } while (member != row);
    int[] members = new int[ring.size()];
    for (int index = 0; index < members.length; index++) {
      members[index] = ring.getInt(Math.floorMod(firstIndex - index, members.length));
    }
    return members;
  }

  /** Returns up to {@code limit} members of the group of {@code row} besides it, in no order. */
  public int[] getOtherMembers(int row, int limit) {
    IntArrayList others = new IntArrayList();
    for (int other = GroupLinks.getPreviousRow(links.getValue(row));
        other != NONE && other != row && others.size() < limit;
        other = GroupLinks.getPreviousRow(links.getValue(other))) {
      others.add(other);
    }
    return others.toIntArray();
  }

  /** Returns whether {@code otherRow} has the size and last recorded digest of {@code row}. */
  public boolean areConfirmed(int row, int otherRow) {
    RecordTable table = getSnapshot().getTable();
    Fingerprint fingerprint = VanishedFiles.findLastFingerprint(getSnapshot(), row);
    return fingerprint != null
        && table.getSize(row) == table.getSize(otherRow)
        && fingerprint.isConfirmedBy(Fingerprint.findCurrent(getSnapshot(), otherRow));
  }

  /** Returns up to {@code limit} files that only a missing digest keeps out of this row's group. */
  public int[] listLikelyCopies(int row, int limit) {
    return streamEqualSamples(row).filter(other -> isLikelyCopy(row, other)).limit(limit).toArray();
  }

  /** Returns the confirmed copies of a {@linkplain VanishedFiles vanished} file. May wait. */
  public int[] listCopiesOfVanishedFile(int row) {
    return streamEqualSamples(row).filter(other -> areConfirmed(row, other)).toArray();
  }

  /** Returns the newest other files whose samples may be those of {@code row}. */
  private IntStream streamEqualSamples(int row) {
    ReplicaSnapshot snapshot = getSnapshot();
    RecordTable table = snapshot.getTable();
    return copyIndex
        .listChainRows(snapshot.findPropertyRow(table.getRecord(row), Fields.FINGERPRINT), snapshot)
        .map(propertyRow -> snapshot.findRow(table.getParentRecord(propertyRow)))
        .filter(other -> other != NONE && snapshot.isLive(other) && other != row);
  }

  /** Returns whether two files have equal sizes and samples, and one of them awaits its digest. */
  public boolean isLikelyCopy(int row, int otherRow) {
    RecordTable table = getSnapshot().getTable();
    if (row == otherRow
        || !(needsDigest(row) || needsDigest(otherRow))
        || table.getSize(row) != table.getSize(otherRow)) {
      return false;
    }
    Fingerprint fingerprint = Fingerprint.findCurrent(getSnapshot(), row);
    Fingerprint other = Fingerprint.findCurrent(getSnapshot(), otherRow);
    return fingerprint != null && other != null && fingerprint.sampleHash() == other.sampleHash();
  }

  /** Returns whether {@link #forEachUnconfirmedRow} visits {@code row}. */
  public boolean needsDigest(int row) {
    return (links.getValue(row) & GroupLinks.NEEDS_DIGEST) != 0;
  }

  /** Visits the first member of each group. */
  public void forEachGroup(IntConsumer action) {
    forEachFlaggedRow(GroupLinks.IS_FIRST, action);
  }

  /** Visits the files that lack a digest and have the samples of another file. */
  public void forEachUnconfirmedRow(IntConsumer action) {
    forEachFlaggedRow(GroupLinks.NEEDS_DIGEST, action);
  }

  private void forEachFlaggedRow(long flag, IntConsumer action) {
    for (int row = 0; !links.isEmpty() && row < getSnapshot().getRowCount(); row++) {
      if ((links.getValue(row) & flag) != 0) {
        action.accept(row);
      }
    }
  }
}
