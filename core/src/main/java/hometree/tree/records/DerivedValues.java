package hometree.tree.records;

import hometree.index.RecordTable;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.tree.column.Kind;
import hometree.tree.column.Names;
import hometree.tree.copies.CopyGroups;
import hometree.tree.identity.Component;
import hometree.tree.listing.LivePhotos;
import hometree.tree.listing.TreeState;
import hometree.tree.name.DeviceNamespace;
import hometree.tree.order.Bitmaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of visible rows that change without a new revision, as text. Most rows have the empty
 * text, or that of their neighbors. Not thread-safe.
 */
public final class DerivedValues {
  /** The members of a larger group share one computation. */
  private static final int MAX_UNCACHED_GROUP_SIZE = 16;

  private final RecordView view;
  private final TreeState state;
  private final CopyGroups groups;
  private final Int2ObjectMap<String> directoriesByRow = new Int2ObjectOpenHashMap<>();

  /** For a limited client: the results of {@link #hashStem} that several of its files have. */
  private final @Nullable LongSet sharedStemHashes;

  private int recentContainer = RecordTable.NONE;
  private String recentDevice = "";

  public DerivedValues(RecordView view) {
    this.view = view;
    state = view.getState();
    groups = state.getCopyGroups();
    sharedStemHashes = view.source.scopeRows() == null ? null : findSharedStemHashes();
  }

  /** Returns {@link hometree.tree.Entry#device}. */
  public String formatDevice(int row) {
    int container = state.layout.getContainer(row);
    if (container != recentContainer) {
      Id volumeId = state.table.getRecordId(state.layout.findVolume(container));
      DeviceNamespace.VolumeNode volume = state.namespace.volumes().get(volumeId);
      recentContainer = container;
      recentDevice = volume == null ? "" : volume.deviceName();
    }
    return recentDevice;
  }

  /** Returns the number of copies unless it is 1. */
  public String formatCopyCount(int row) {
    int count = groups.getCopyCount(row);
    return count == 1 ? "" : Integer.toString(count);
  }

  /** Returns the ID that orders equal display names, a space, and the display name. */
  public String formatDisplayName(int row) {
    int nameRow = state.displayNames.getNameRow(state.snapshot, row);
    return nameRow == row ? "" : view.getId(nameRow) + " " + readListedName(row);
  }

  /**
   * Returns the display name that a search matches although the entry is not listed under it,
   * because another member of its component is.
   */
  public String formatInheritedName(int row) {
    int record = state.table.getRecord(row);
    if (!state.annotations.getCandidates(Fields.DISPLAY_NAME).contains(record)
        || state.displayNames.getRenamedRows().contains(row)) {
      return "";
    }
    int nameRow = Component.ofRecord(state.snapshot, record).findValueRow(Fields.DISPLAY_NAME);
    return nameRow == RecordTable.NONE ? "" : Names.decodeName(state.table.readData(nameRow));
  }

  /**
   * Returns the IDs of the directories that hold the copies of a file which can be part of a {@link
   * LivePhotos Live Photo}, separated by spaces. A limited client gets only those that make two of
   * its files adjacent.
   */
  public String formatCopyDirectories(int row) {
    if (!groups.isGrouped(row) || !isPairable(row)) {
      return "";
    }
    String cached = directoriesByRow.get(row);
    if (cached != null) {
      return cached;
    }
    int[] members = groups.getMembers(row);
    Set<Id> directories = new TreeSet<>();
    for (int copy : members) {
      if (sharedStemHashes == null || sharedStemHashes.contains(hashStem(row, copy))) {
        directories.add(state.table.getRecordId(state.table.getParentRecord(copy)));
      }
    }
    String text = directories.stream().map(Id::toString).collect(Collectors.joining(" "));
    if (sharedStemHashes == null && members.length > MAX_UNCACHED_GROUP_SIZE) {
      IntStream.of(members).forEach(member -> directoriesByRow.put(member, text));
    }
    return text;
  }

  private LongSet findSharedStemHashes() {
    LongSet seenHashes = new LongOpenHashSet();
    LongSet sharedHashes = new LongOpenHashSet();
    for (int row : groups.isEmpty() ? Bitmaps.EMPTY : view.getVisibleRows()) {
      if (isPairable(row)) {
        IntStream.of(groups.getMembers(row))
            .mapToLong(copy -> hashStem(row, copy))
            .distinct()
            .filter(hash -> !seenHashes.add(hash))
            .forEach(sharedHashes::add);
      }
    }
    return sharedHashes;
  }

  /** Hashes the stem of the name of {@code row} with the directory of {@code copy}. */
  private long hashStem(int row, int copy) {
    String name = readListedName(row);
    byte[] stem = Names.foldToBytes(name.substring(0, Names.findExtensionDot(name)));
    return Names.computeLongHash(stem, 0, stem.length) + state.table.getParentRecord(copy);
  }

  private boolean isPairable(int row) {
    Kind kind = state.classifyFile(row);
    return (kind == Kind.PHOTO
            || kind == Kind.VIDEO
            || state.displayNames.getRenamedRows().contains(row))
        && LivePhotos.hasPairableExtension(readListedName(row));
  }

  private String readListedName(int row) {
    return Names.decodeName(
        state.table.readData(state.displayNames.getNameRow(state.snapshot, row)));
  }
}
