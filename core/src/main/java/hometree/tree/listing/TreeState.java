package hometree.tree.listing;

import static hometree.index.RecordTable.NONE;

import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.index.RowMapping;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.HouseholdZone;
import hometree.model.RecordType;
import hometree.tree.clutter.Clutter;
import hometree.tree.column.ExtensionCodes;
import hometree.tree.column.Kind;
import hometree.tree.column.Names;
import hometree.tree.column.RowColumns;
import hometree.tree.copies.CopyGroups;
import hometree.tree.copies.CopyIndex;
import hometree.tree.copies.GroupingContext;
import hometree.tree.copies.RowMap;
import hometree.tree.derived.IndexSource;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.identity.Component;
import hometree.tree.identity.Exclusions;
import hometree.tree.name.DeviceNamespace;
import hometree.tree.name.DisplayNames;
import hometree.tree.order.Segments;
import hometree.tree.structure.Changes;
import hometree.tree.structure.DiskLayout;
import hometree.tree.structure.FolderTree;
import hometree.tree.structure.Links;
import hometree.tree.structure.StoredFolders;
import hometree.tree.structure.StoredLayout;
import hometree.tree.usage.PossibleLinks;
import hometree.tree.usage.StorageRows;
import hometree.tree.usage.SubtreeSums;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The structure of the tree in one snapshot, derived from the previous state in time linear in the
 * number of new rows. It holds nothing per file. Immutable.
 */
public final class TreeState {
  /** A report catches up on this many rows in a few tens of milliseconds. */
  private static final int MAX_USAGE_LAG_ROWS = 65_536;

  public final ReplicaSnapshot snapshot;
  public final RecordTable table;
  public final Household household;
  private final @Nullable DeviceId viewer;
  private final RowColumns columns;
  final Segments segments;
  public final ListingCache cache;
  public final DiskLayout layout;
  public final DeviceNamespace namespace;
  public final AnnotationIndex annotations;
  public final DisplayNames displayNames;
  public final Links links;
  public final FolderTree folders;

  /**
   * Increases whenever an existing directory may have changed its volume, or a volume its path, and
   * when a device is retired.
   */
  public final int placementEpoch;

  /** Increases whenever an existing directory may have changed its volume. */
  private final int layoutEpoch;

  public final CopyIndex copyIndex;
  private volatile @Nullable CopyGroups copyGroups;
  private final DerivedIndexes indexes;
  private volatile @Nullable Clutter clutter;
  private volatile @Nullable RowEdits recentEdits;
  private final AtomicInteger uncomparedCount = new AtomicInteger(-1);
  private volatile Map.@Nullable Entry<RowMap, RoaringBitmap> recentRegroupedRows;
  private volatile @Nullable RoaringBitmap hiddenGroupRows;
  private final boolean hasDeletedVolume;
  private final long hiddenFileCount;

  /**
   * Derives the state of {@code snapshot}; {@code old} is null or an earlier state of its table.
   * {@code viewer} is the device that shows it, if any.
   */
  @SuppressWarnings("ReferenceEquality") // A household instance is shared until it changes.
  public TreeState(
      @Nullable TreeState old,
      ReplicaSnapshot snapshot,
      Segments segments,
      ListingCache cache,
      @Nullable DeviceId viewer) {
    this.viewer = viewer;
    this.snapshot = snapshot;
    this.table = snapshot.getTable();
    this.household = snapshot.getHousehold();
    this.columns = segments.getColumns();
    this.cache = cache;
    this.segments = segments.withZone(getZone());
    copyIndex = old == null ? new CopyIndex(table, columns.getExecutor()) : old.copyIndex;

    indexes = old == null ? new DerivedIndexes(table) : old.indexes;
    Changes changes =
        new Changes(
            old == null
                ? null
                : new Changes.Previous(old.snapshot, old.layout, old.folders, old.annotations),
            snapshot,
            columns);
    layout = DiskLayout.derive(old == null ? null : old.layout, snapshot, changes);
    StoredLayout.publishLayout(snapshot, layout);
    namespace =
        old != null && old.household == household
            ? old.namespace
            : DeviceNamespace.derive(household);
    if (old == null) {
      links = Links.EMPTY.advance(snapshot, changes);
      folders = FolderTree.EMPTY.advance(snapshot, changes, links);
      placementEpoch = 0;
      layoutEpoch = 0;
    } else {
      links = old.links.advance(snapshot, changes);
      folders = old.folders.advance(snapshot, changes, links);
      layoutEpoch = old.layoutEpoch + (layout.hasVolumeChanges(old.layout, changes) ? 1 : 0);
      boolean isMoved =
          !namespace.volumes().equals(old.namespace.volumes())
              || layoutEpoch != old.layoutEpoch
              || !household.retiredDevices().equals(old.household.retiredDevices());
      placementEpoch = old.placementEpoch + (isMoved ? 1 : 0);
    }
    annotations =
        (old == null ? AnnotationIndex.EMPTY : old.annotations)
            .advance(snapshot, changes.annotationRows);
    hasDeletedVolume = changes.hasDeletedVolume || (old != null && old.hasDeletedVolume);
    // This calls isShown, which reads the fields above.
    displayNames = deriveDisplayNames(old, changes);
    hiddenFileCount =
        countHiddenFiles(old != null && old.placementEpoch == placementEpoch ? old : null);
  }

  public StoredFolders openStoredFolders() {
    return new StoredFolders(snapshot, links, folders.records, folders.aliases);
  }

  /**
   * Returns the columns, which are derived on first use so that counts and folders need not wait.
   */
  public RowColumns getColumns() {
    columns.extendTo(getRowCount());
    return columns;
  }

  /**
   * Returns columns that cover {@code rows}. During a backlog, a listing without new members
   * therefore need not wait for the new rows.
   */
  RowColumns getColumnsFor(RoaringBitmap rows) {
    return rows.isEmpty() || columns.covers(rows.last()) ? columns : getColumns();
  }

  /** Returns the segments, with columns that cover {@code rows}. */
  Segments getSegmentsFor(RoaringBitmap rows) {
    getColumnsFor(rows);
    return segments;
  }

  /** Seals up to {@code maxCount} segments, and returns whether no complete one is left. */
  public boolean sealSegments(int maxCount) {
    return segments.sealSegments(getRowCount(), maxCount);
  }

  /** Derives what every rule needs, and the members of the listings {@code keys}. */
  public void prepareListings(List<ListingKey> keys) {
    StoredMatches stored = cache.findStoredMatches();
    // Stored matches need the values of their own state, which are cheaper to derive first.
    for (TreeState state : stored == null ? List.of(this) : List.of(stored.state(), this)) {
      state.getColumns();
      state.getCopyGroups();
      state.getClutter();
    }
    keys.forEach(new ListingLoader(this, false)::loadListing);
  }

  /** Returns the kind of the file {@code row}, without waiting for the columns to cover it. */
  public Kind classifyFile(int row) {
    return columns.covers(row)
        ? columns.getKind(row)
        : ExtensionCodes.classifyFile(Names.decodeName(table.readData(row)), table.getSize(row));
  }

  /** Returns the groups of copies, which are also derived on first use. */
  public CopyGroups getCopyGroups() {
    CopyGroups groups = copyGroups;
    if (groups == null) {
      groups =
          copyIndex.deriveGroups(
              new GroupingContext(
                  snapshot,
                  layout::findVolumes,
                  layoutEpoch,
                  annotations,
                  displayNames.getRenamedRows()));
      copyGroups = groups;
    }
    return groups;
  }

  /** Returns the classification of the entries, which is also derived on first use. */
  public Clutter getClutter() {
    Clutter result = clutter;
    if (result == null) {
      IndexSource source = getIndexSource();
      result = new Clutter(source, indexes.clutter().deriveValue(source));
      clutter = result;
    }
    return result;
  }

  public IndexSource getIndexSource() {
    return new IndexSource(snapshot, getColumns(), layout, new ContainerResolver(this));
  }

  public SubtreeSums deriveSubtreeSums() {
    return indexes.sums().deriveValue(getIndexSource());
  }

  public PossibleLinks derivePossibleLinks() {
    return indexes.links().deriveValue(getIndexSource());
  }

  public boolean hasUncomparedCount() {
    return uncomparedCount.get() >= 0;
  }

  /** Returns the number of files that await a comparison, from {@code count} unless it is known. */
  public int getUncomparedCount(IntSupplier count) {
    if (!hasUncomparedCount()) {
      uncomparedCount.set(count.getAsInt());
    }
    return uncomparedCount.get();
  }

  public StorageRows getStorageRows() {
    return indexes.storageRows();
  }

  /** Returns whether the indexes of disk usage lag so much that a report would wait for them. */
  public boolean isUsageOutdated() {
    return getRowCount() - indexes.sums().getCoveredRowCount() > MAX_USAGE_LAG_ROWS;
  }

  /**
   * Continues the indexes of {@code current}. This must be the state of the copy that {@code
   * mapping} describes.
   */
  public void adoptIndexes(TreeState current, RowMapping mapping) {
    ReplicaSnapshot source = mapping.getSourceSnapshot();
    TreeState sourceState =
        source.getRowCount() >= current.getRowCount()
            ? current.advanceTo(source)
            : new TreeState(null, source, current.segments, current.cache, viewer);
    indexes.adoptValues(current.indexes, sourceState.getIndexSource(), mapping);
  }

  /** Most cached rules are at the same {@code rowCount}, so the recent result is kept. */
  RowEdits loadEditsSince(int rowCount) {
    RowEdits edits = recentEdits;
    if (edits == null || edits.otherRowCount != rowCount) {
      edits = new RowEdits(this, rowCount);
      recentEdits = edits;
    }
    return edits;
  }

  /**
   * Returns all members of the groups of copies that differ in {@code version}, and the rows that
   * have left a group. Most cached rules have the same version, so the recent result is kept.
   */
  public RoaringBitmap loadRegroupedRows(RowMap version) {
    Map.Entry<RowMap, RoaringBitmap> recent = recentRegroupedRows;
    if (recent == null || !recent.getKey().equals(version)) {
      RoaringBitmap rows = getCopyGroups().findChangedRows(version);
      rows.remove(getRowCount(), (long) Integer.MAX_VALUE);
      recent = Map.entry(version, addCopies(rows));
      recentRegroupedRows = recent;
    }
    return recent.getValue();
  }

  /** Returns the members of the groups of copies that have a hidden file. */
  RoaringBitmap getHiddenGroupRows() {
    RoaringBitmap rows = hiddenGroupRows;
    if (rows == null) {
      rows = addCopies(findRows(annotations.getHiddenRecords()));
      hiddenGroupRows = rows;
    }
    return rows;
  }

  /** Adds the copies of {@code rows} to them, and returns them. */
  public RoaringBitmap addCopies(RoaringBitmap rows) {
    CopyGroups groups = getCopyGroups();
    groups.forEachGroupOf(
        RoaringBitmap.bitmapOf(rows.stream().filter(groups::isGrouped).toArray()), rows::add);
    return rows;
  }

  /** Returns the current rows of those of {@code records} that have one. */
  public RoaringBitmap findRows(RoaringBitmap records) {
    return RoaringBitmap.bitmapOfUnordered(
        records.stream().map(snapshot::findRow).filter(row -> row != NONE).toArray());
  }

  /** Derives the state of a later snapshot of the same table. */
  public TreeState advanceTo(ReplicaSnapshot later) {
    return new TreeState(this, later, segments, cache, viewer);
  }

  /**
   * Returns whether the entry {@code row}, which may be NONE, is excluded and must not be shown.
   * Only the host shows it, and not to a guest such as a phone.
   */
  public boolean isWithheld(int row, boolean isForGuest) {
    return row != RecordTable.NONE
        && Exclusions.isWithheld(snapshot, table.getRecord(row), isForGuest ? null : viewer);
  }

  /** Returns whether no member of {@code component} is shown, and the last to go is withheld. */
  public boolean isWithheld(Component component, boolean isForGuest) {
    return component
            .streamMemberRows()
            .noneMatch(row -> isShown(row) || isExcludedHere(row, isForGuest))
        && component.streamMemberRows().anyMatch(row -> isWithheld(row, isForGuest))
        && isWithheld(component.findLastRow(), isForGuest);
  }

  /** If two devices exclude their copies, each lists the shared annotations. */
  private boolean isExcludedHere(int row, boolean isForGuest) {
    return row != RecordTable.NONE
        && Exclusions.isExcluded(snapshot, table.getRecordId(table.getRecord(row)))
        && !isWithheld(row, isForGuest);
  }

  public int getRowCount() {
    return snapshot.getRowCount();
  }

  public HouseholdZone getZone() {
    return household.timeZone();
  }

  public long getFileCount() {
    return snapshot.getFileCount() - hiddenFileCount;
  }

  /** Returns whether the tree shows {@code volume}, a result of {@link DiskLayout#findVolume}. */
  boolean isVolumeShown(int volume) {
    return volume == DiskLayout.LOST || namespace.volumes().containsKey(table.getRecordId(volume));
  }

  /** Returns whether the current row {@code row} is a disk entry under {@code /Devices}. */
  public boolean isShown(int row) {
    return row != NONE
        && layout.isPresent(row)
        && (showsAllVolumes() || isVolumeShown(layout.findVolume(layout.getContainer(row))));
  }

  boolean showsAllVolumes() {
    return !hasDeletedVolume && household.retiredVolumes().isEmpty();
  }

  /**
   * Returns whether the shown entry {@code row} or one of its ancestors is {@link Fields#HIDDEN}.
   */
  boolean isHidden(int row) {
    RoaringBitmap directories = annotations.getHiddenDirectories();
    int container = directories.isEmpty() ? NONE : layout.getContainer(row);
    while (container != NONE && !directories.contains(container)) {
      container = layout.getParentContainer(container);
    }
    return container != NONE || annotations.getHiddenRecords().contains(table.getRecord(row));
  }

  private DisplayNames deriveDisplayNames(@Nullable TreeState old, Changes changes) {
    RoaringBitmap candidates = annotations.getCandidates(Fields.DISPLAY_NAME);
    if (old == null) {
      return DisplayNames.EMPTY.advance(snapshot, 0, candidates, this::isShown);
    }
    return old.displayNames.advance(
        snapshot,
        old.getRowCount(),
        old.placementEpoch == placementEpoch
            ? RoaringBitmap.and(candidates, changes.renamedRecords)
            : candidates,
        this::isShown);
  }

  private long countHiddenFiles(@Nullable TreeState old) {
    if (showsAllVolumes()) {
      return 0;
    }
    Int2IntOpenHashMap isParentHidden = new Int2IntOpenHashMap();
    long count = old == null ? 0 : old.hiddenFileCount;
    for (int row = old == null ? 0 : old.getRowCount(); row < getRowCount(); row++) {
      if (snapshot.isLive(row) && isHiddenFile(row, isParentHidden)) {
        count++;
      }
      int previous = table.getPreviousRow(row);
      if (old != null
          && previous != NONE
          && old.snapshot.isLive(previous)
          && isHiddenFile(previous, isParentHidden)) {
        count--;
      }
    }
    return count;
  }

  private boolean isHiddenFile(int row, Int2IntOpenHashMap isParentHidden) {
    return table.getType(row) == RecordType.FILE
        && isParentHidden.computeIfAbsent(
                table.getParentRecord(row),
                (int parent) -> isVolumeShown(layout.findVolume(parent)) ? 0 : 1)
            != 0;
  }
}
