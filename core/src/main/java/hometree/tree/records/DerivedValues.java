package hometree.tree.records;

import hometree.index.RecordTable;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.tree.column.Names;
import hometree.tree.column.RowColumns;
import hometree.tree.copies.CopyGroups;
import hometree.tree.identity.Component;
import hometree.tree.listing.LivePhotos;
import hometree.tree.listing.TreeState;
import hometree.tree.name.DeviceNamespace;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of visible rows that change without a new revision, as text. Most rows have the empty
 * text, or that of their neighbors. Not thread-safe.
 */
public final class DerivedValues {
  /** The members of a larger group share one computation. */
  private static final int MAX_UNCACHED_GROUP_SIZE = 16;

  private record GroupPosition(long stream, long distance, int index) {}

  /** A group of copies, in their order of preference. */
  private final class Group {
    final int[] members;
    int visibleCount;
    int firstVisibleRow;
    @Nullable String directories;

    Group(int[] members) {
      this.members = members;
      for (int member : members) {
        if (view.getVisibleRows().contains(member)) {
          firstVisibleRow = visibleCount == 0 ? member : firstVisibleRow;
          if (isLarge()) {
            largeGroupsByRow.put(member, this);
            indexesByRow.put(member, visibleCount);
          }
          visibleCount++;
        }
      }
    }

    boolean isLarge() {
      return members.length > MAX_UNCACHED_GROUP_SIZE;
    }

    /** Returns the index of {@code row} among the visible members. */
    int findIndex(int row) {
      if (isLarge()) {
        return indexesByRow.get(row);
      }
      int visibleIndex = 0;
      for (int index = 0; members[index] != row; index++) {
        boolean isVisible =
            visibleCount == members.length || view.getVisibleRows().contains(members[index]);
        visibleIndex += isVisible ? 1 : 0;
      }
      return visibleIndex;
    }
  }

  private final RecordView view;
  private final TreeState state;
  private final CopyGroups groups;
  private final Int2ObjectMap<Group> largeGroupsByRow = new Int2ObjectOpenHashMap<>();
  private final Int2IntMap indexesByRow = new Int2IntOpenHashMap();
  private final Int2ObjectMap<String> devicesByContainer = new Int2ObjectOpenHashMap<>();
  private final RowColumns columns;
  private final ListedNames names;
  private int recentRow;
  private @Nullable Group recentGroup;
  private long[] recentParents = {};
  private String recentDirectories = "";
  private @Nullable GroupPosition recentPosition;
  private String recentGroupText = "";

  public DerivedValues(RecordView view) {
    this.view = view;
    state = view.getState();
    groups = state.getCopyGroups();
    columns = state.getColumns();
    names = new ListedNames(state);
  }

  /** Returns {@link hometree.tree.Entry#device} of each of {@code rows}. */
  public String[] formatDevices(int[] rows) {
    long[] parents = new long[rows.length];
    state.table.readParentRecords(rows, rows.length, parents);
    String[] devices = new String[rows.length];
    int recentContainer = RecordTable.NONE;
    String recentDevice = "";
    for (int index = 0; index < rows.length; index++) {
      int row = rows[index];
      // Only a directory can be the cut of a cycle.
      int container =
          (columns.getDirectoryWord(row / Long.SIZE) >>> row & 1) != 0
              ? state.layout.getContainer(row)
              : (int) parents[index];
      if (container != recentContainer) {
        recentContainer = container;
        recentDevice = findDevice(container);
      }
      devices[index] = recentDevice;
    }
    return devices;
  }

  private String findDevice(int container) {
    String device = devicesByContainer.get(container);
    if (device == null) {
      Id volumeId = state.table.getRecordId(state.layout.findVolume(container));
      DeviceNamespace.VolumeNode volume = state.namespace.volumes().get(volumeId);
      device = volume == null ? "" : volume.deviceName();
      devicesByContainer.put(container, device);
    }
    return device;
  }

  /** Returns the number of copies unless it is 1. */
  public String formatCopyCount(int row) {
    int count = groups.getCopyCount(row);
    return count == 1 ? "" : Integer.toString(count);
  }

  /** Returns the ID that orders equal display names, a space, and the display name. */
  public String formatDisplayName(int row) {
    int nameRow = state.displayNames.getNameRow(state.snapshot, row);
    return nameRow == row ? "" : view.getId(nameRow) + " " + names.readName(row);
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
    if (!groups.isGrouped(row) || !names.isPairable(row)) {
      return "";
    }
    Group group = loadGroup(row);
    ScopeFacts scopeFacts = view.scopeFacts;
    if (scopeFacts != null) {
      return formatDirectories(
          IntStream.of(group.members)
              .filter(copy -> scopeFacts.isSharedStem(names.hashStem(row, copy)))
              .toArray());
    }
    if (group.directories == null) {
      group.directories = formatDirectories(group.members);
    }
    return group.directories;
  }

  /** The neighbors in a mirrored directory have the same result, so the recent one is kept. */
  private String formatDirectories(int[] copies) {
    long[] parents = new long[copies.length];
    state.table.readParentRecords(copies, copies.length, parents);
    Arrays.sort(parents);
    if (!Arrays.equals(parents, recentParents)) {
      recentParents = parents;
      Set<Id> directories = new TreeSet<>();
      for (long parent : parents) {
        directories.add(state.table.getRecordId((int) parent));
      }
      StringJoiner text = new StringJoiner(" ");
      directories.forEach(directory -> text.add(directory.toString()));
      recentDirectories = text.toString();
    }
    return recentDirectories;
  }

  /**
   * Returns what identifies the visible copies of {@code row}, if it has any, and its index in
   * their order of preference. The first is named by its stream and by the distance of its sequence
   * number, which is the same for the neighbors in a mirrored directory.
   */
  public String formatCopyGroup(int row) {
    Group group = loadGroup(row);
    if (group.visibleCount < 2) {
      return "";
    }
    Id first = view.getId(group.firstVisibleRow);
    GroupPosition position =
        new GroupPosition(
            first.stream(), first.sequence() - view.getId(row).sequence(), group.findIndex(row));
    if (!position.equals(recentPosition)) {
      recentPosition = position;
      recentGroupText =
          HexFormat.of().toHexDigits(position.stream())
              + " "
              + position.distance()
              + " "
              + position.index();
    }
    return recentGroupText;
  }

  private Group loadGroup(int row) {
    if (recentGroup == null || recentRow != row) {
      recentRow = row;
      recentGroup = largeGroupsByRow.get(row);
      if (recentGroup == null) {
        recentGroup = new Group(groups.getMembers(row));
      }
    }
    return recentGroup;
  }

  /** Returns the ID of the nearest visible directory above {@code row}, unless it is the parent. */
  public String formatVisibleAncestor(int row) {
    int parent = state.table.getParentRecord(row);
    for (int container = parent;
        container != RecordTable.NONE;
        container = state.layout.getParentContainer(container)) {
      int containerRow =
          state.layout.isContainer(container)
              ? state.snapshot.findRow(container)
              : RecordTable.NONE;
      if (containerRow != RecordTable.NONE && view.getVisibleRows().contains(containerRow)) {
        return container == parent ? "" : view.getId(containerRow).toString();
      }
    }
    return "";
  }
}
