package hometree.tree.structure;

import static hometree.index.RecordTable.HOUSEHOLD_RECORD;
import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.RecordType;
import hometree.tree.order.Bitmaps;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Positions every live disk entry of one snapshot, whatever combination of winners it holds.
 * Immutable.
 *
 * <ul>
 *   <li>A deleted directory with live descendants is <i>revived</i>: shown where it was.
 *   <li>A cycle of directories is <i>cut</i> at its least ID, which moves to {@link #LOST}.
 *   <li>An entry whose parent is neither a directory nor a volume moves to {@link #LOST}.
 * </ul>
 */
public final class DiskLayout {
  /** The container, and the volume, of entries that no volume contains. */
  public static final int LOST = HOUSEHOLD_RECORD;

  private final ReplicaSnapshot snapshot;
  private final RecordTable table;

  /** The records with live children that are not live directories or volumes. */
  private final IntSet invalidParents;

  private final IntSet cutRecords;

  /** By container: the rows that it shows although they are not its live children. */
  private final Map<Integer, RoaringBitmap> adoptedRows;

  private DiskLayout(
      ReplicaSnapshot snapshot,
      IntSet invalidParents,
      IntSet cutRecords,
      Map<Integer, RoaringBitmap> adoptedRows) {
    this.snapshot = snapshot;
    this.table = snapshot.getTable();
    this.invalidParents = invalidParents;
    this.cutRecords = cutRecords;
    this.adoptedRows = adoptedRows;
  }

  /** Returns the layout of {@code snapshot}, given the layout before {@code changes}. */
  public static DiskLayout derive(
      @Nullable DiskLayout old, ReplicaSnapshot snapshot, Changes changes) {
    DiskLayout layout =
        new DiskLayout(snapshot, new IntOpenHashSet(), new IntOpenHashSet(), new HashMap<>());
    if (old != null) {
      old.cutRecords.forEach(layout::cutCycle);
      layout.invalidParents.addAll(old.invalidParents);
    }
    changes.cycleCandidates.forEach(layout::cutCycle);
    changes.parentCandidates.forEach(layout::checkParent);
    layout.invalidParents.forEach(layout::adoptChildren);
    layout.cutRecords.forEach(record -> {
      if (snapshot.isLive(snapshot.findRow(record))) {
        layout.adoptRow(snapshot.findRow(record));
      }
    });
    return layout;
  }

  /** Returns whether {@code record} is a volume, or a directory that is not deleted. */
  static boolean isValidParent(ReplicaSnapshot snapshot, int record) {
    int row = snapshot.findRow(record);
    RecordType type = row == NONE ? null : snapshot.getTable().getType(row);
    return type == RecordType.VOLUME || (type == RecordType.DIRECTORY && snapshot.isLive(row));
  }

  boolean isInvalidParent(int record) {
    return invalidParents.contains(record);
  }

  public boolean hasInvalidParents() {
    return !invalidParents.isEmpty();
  }

  /** Returns whether a directory of {@code old} may be on another volume in this layout. */
  public boolean hasVolumeChanges(DiskLayout old, Changes changes) {
    return changes.hasTypeChange
        || !cutRecords.equals(old.cutRecords)
        || changes.reparentedRecords.intStream().anyMatch(r -> findVolume(r) != old.findVolume(r));
  }

  /** Returns the container that shows the disk entry {@code row}. */
  public int getContainer(int row) {
    int parent = table.getParentRecord(row);
    boolean isCut = !cutRecords.isEmpty() && cutRecords.contains(table.getRecord(row));
    return isCut || !isContainer(parent) ? LOST : parent;
  }

  /**
   * Returns the container that shows {@code record}, or NONE for a volume and for LOST.
   *
   * @throws hometree.index.DamagedIndexException if the index is damaged, which may form a cycle
   */
  public int getParentContainer(int record) {
    table.getVerifier().requireIntact();
    if (record == LOST) {
      return NONE;
    }
    int row = snapshot.findRow(record);
    RecordType type = row == NONE ? null : table.getType(row);
    if (type == RecordType.DIRECTORY) {
      return getContainer(row);
    }
    return type == RecordType.VOLUME ? NONE : LOST;
  }

  /** Returns the volume that is or contains {@code container}, or {@link #LOST}. */
  public int findVolume(int container) {
    int record = container;
    for (int next; (next = climbToVolume(record, snapshot.findRow(record))) != record; ) {
      record = next;
    }
    return record;
  }

  /**
   * Replaces each of {@code containers} with its {@link #findVolume}, and returns them. All of them
   * climb one level at a time, in short loops whose cache misses overlap.
   */
  public int[] findVolumes(int[] containers) {
    int[] climbing = new int[containers.length];
    Arrays.setAll(climbing, index -> index);
    int[] rows = new int[containers.length];
    for (int count = containers.length; count > 0; ) {
      for (int i = 0; i < count; i++) {
        rows[i] = snapshot.findRow(containers[climbing[i]]);
      }
      int keptCount = 0;
      for (int i = 0; i < count; i++) {
        int index = climbing[i];
        int next = climbToVolume(containers[index], rows[i]);
        if (next != containers[index]) {
          containers[index] = next;
          climbing[keptCount++] = index;
        }
      }
      count = keptCount;
    }
    return containers;
  }

  /** Returns whether the current row {@code row} is a live or revived disk entry. */
  public boolean isPresent(int row) {
    if (!table.getType(row).isDiskEntry()) {
      return false;
    }
    if (snapshot.isLive(row)) {
      return true;
    }
    RoaringBitmap adopted = adoptedRows.get(getContainer(row));
    return adopted != null && adopted.contains(row);
  }

  RoaringBitmap listInvalidParents() {
    return RoaringBitmap.bitmapOfUnordered(invalidParents.toIntArray());
  }

  /** Returns the directories at which cycles are cut. */
  public RoaringBitmap listCutRecords() {
    return RoaringBitmap.bitmapOfUnordered(cutRecords.toIntArray());
  }

  public boolean hasLostEntries() {
    return adoptedRows.containsKey(LOST);
  }

  /** Returns the rows that {@code container} shows, given the live rows that name it as parent. */
  public RoaringBitmap adjustChildren(int container, RoaringBitmap children) {
    RoaringBitmap result = children;
    for (int record : cutRecords) {
      int row = snapshot.findRow(record);
      if (result.contains(row)) {
        result = RoaringBitmap.remove(result, row, row + 1L);
      }
    }
    RoaringBitmap adopted = adoptedRows.get(container);
    return adopted == null ? result : RoaringBitmap.or(result, adopted);
  }

  /** Returns the revived directories that {@code container} shows, among other rows. */
  public RoaringBitmap getAdoptedRows(int container) {
    return adoptedRows.getOrDefault(container, Bitmaps.EMPTY);
  }

  /** Returns all {@link #getAdoptedRows} that are not empty. */
  public Map<Integer, RoaringBitmap> getAdoptedRowsByContainer() {
    return Collections.unmodifiableMap(adoptedRows);
  }

  public boolean isContainer(int record) {
    int row = snapshot.findRow(record);
    RecordType type = row == NONE ? null : table.getType(row);
    return type == RecordType.DIRECTORY || type == RecordType.VOLUME;
  }

  /** Returns the next record on the way up from {@code record}; a volume and LOST end the way. */
  private int climbToVolume(int record, int row) {
    table.getVerifier().requireIntact();
    RecordType type = row == NONE ? null : table.getType(row);
    if (type == RecordType.DIRECTORY && !cutRecords.contains(record)) {
      return table.getParentRecord(row);
    }
    return type == RecordType.VOLUME ? record : LOST;
  }

  private void cutCycle(int start) {
    int cut = Cycles.findLeastMember(table, start, this::findParentOfDirectory);
    if (cut != NONE) {
      cutRecords.add(cut);
    }
  }

  private int findParentOfDirectory(int record) {
    int row = snapshot.findRow(record);
    boolean isDirectory = row != NONE && table.getType(row) == RecordType.DIRECTORY;
    return isDirectory ? table.getParentRecord(row) : NONE;
  }

  private void checkParent(int record) {
    invalidParents.remove(record);
    if (!isValidParent(snapshot, record)) {
      snapshot.forEachChild(
          record,
          row -> {
            if (table.getType(row).isDiskEntry()) {
              invalidParents.add(record);
            }
          });
    }
  }

  private void adoptChildren(int invalidParent) {
    if (!isContainer(invalidParent)) {
      snapshot.forEachChild(
          invalidParent,
          row -> {
            if (table.getType(row).isDiskEntry()) {
              adoptRow(row);
            }
          });
      return;
    }
    if (!cutRecords.isEmpty() && hasOnlyCutChildren(invalidParent)) {
      return;
    }
    int record = invalidParent;
    while (record != LOST
        && !isValidParent(snapshot, record)
        && adoptRow(snapshot.findRow(record))) {
      record = getParentContainer(record);
    }
  }

  private boolean hasOnlyCutChildren(int parent) {
    IntSet containers = new IntOpenHashSet();
    snapshot.forEachChild(parent, row -> containers.add(getContainer(row)));
    return !containers.contains(parent);
  }

  private boolean adoptRow(int row) {
    return adoptedRows.computeIfAbsent(getContainer(row), _ -> new RoaringBitmap()).checkedAdd(row);
  }
}
