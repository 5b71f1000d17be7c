package hometree.tree;

import hometree.index.RecordTable;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.tree.column.Kind;
import hometree.tree.column.LocalTimes;
import hometree.tree.listing.Location;
import hometree.tree.listing.TreeState;
import hometree.tree.name.DeviceNamespace.VolumeNode;
import hometree.tree.structure.FolderTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Builds the entries of one state. */
public final class EntryFactory {
  public static final String ROOT_ID = "root";
  public static final String DEVICES_ID = "devices";
  public static final String LOST_ID = "lost";
  public static final String DEVICE_ID_PREFIX = "device-";

  private final TreeState state;
  private final RecordTable table;
  private final LocalTimes localTimes;

  public EntryFactory(TreeState state) {
    this.state = state;
    this.table = state.table;
    this.localTimes = new LocalTimes(state.getZone());
  }

  public Entry createEntry(Location location) {
    String name = location.name();
    return switch (location) {
      case Location.OfRow entry when entry.isInFolder() ->
          createDiskEntry(entry.row(), name, null)
              .withCopyCount(state.getCopyGroups().getCopyCount(entry.row()));
      case Location.OfRow entry -> createDiskEntry(entry.row(), name, null);
      case Location.OfFolder(FolderTree.Node node) when node.parent == null ->
          createSynthetic(ROOT_ID, name, null);
      case Location.OfFolder(FolderTree.Node node) ->
          createContainer(node.getDefinition().id(), name, null);
      case Location.OfGroup group ->
          createSynthetic(group.folder().getDefinition().id() + group.path(), name, null);
      case Location.OfDevices _ -> createSynthetic(DEVICES_ID, name, null);
      case Location.OfLost _ -> createSynthetic(LOST_ID, name, null);
      case Location.OfDevice device ->
          createSynthetic(DEVICE_ID_PREFIX + device.node().id(), name, device.node().id());
      case Location.OfVolume volume -> createContainer(volume.node().id(), name, volume.node());
    };
  }

  public Entry createDiskEntry(int row, String name, @Nullable String path) {
    return createDiskEntries(new int[] {row}, _ -> name, _ -> path).getFirst();
  }

  /** Builds the entries of {@code rows}; the functions take an index into it. */
  public List<Entry> createDiskEntries(
      int[] rows, IntFunction<String> getName, IntFunction<@Nullable String> getPath) {
    Revision[] winners = readWinners(rows);
    EntryType[] types = new EntryType[rows.length];
    Arrays.setAll(types, i -> getEntryType(winners[i].body().type()));
    @Nullable VolumeNode[] volumes = findVolumes(rows, types);
    List<Entry> entries = new ArrayList<>(rows.length);
    for (int i = 0; i < rows.length; i++) {
      VolumeNode volume = volumes[i];
      Id id = winners[i].key().subject();
      Body body = winners[i].body();
      entries.add(
          new Entry(
              id.toString(),
              id,
              getName.apply(i),
              types[i],
              types[i] == EntryType.FILE ? state.classifyFile(rows[i]) : Kind.OTHER,
              body.size(),
              body.modifiedMillis(),
              body.takenSeconds() == Body.NO_DATE
                  ? localTimes.toLocalSeconds(body.modifiedMillis())
                  : body.takenSeconds(),
              winners[i].id(),
              types[i] == EntryType.DIRECTORY ? Id.NONE : winners[i].contentVersion(),
              volume == null ? Id.NONE : volume.id(),
              volume == null ? null : volume.volume().host(),
              volume == null ? "" : volume.deviceName(),
              0,
              getPath.apply(i)));
    }
    return entries;
  }

  /** No entry leaves the tree with a name, size or date that differs from its revision. */
  private Revision[] readWinners(int[] rows) {
    Revision[] winners = new Revision[rows.length];
    Arrays.setAll(winners, i -> table.verifyRow(rows[i]));
    for (int row : rows) {
      int nameRow = state.displayNames.getNameRow(state.snapshot, row);
      if (nameRow != row) {
        table.verifyRow(nameRow);
      }
    }
    return winners;
  }

  private static EntryType getEntryType(RecordType type) {
    return switch (type) {
      case DIRECTORY -> EntryType.DIRECTORY;
      case SYMLINK -> EntryType.SYMLINK;
      default -> EntryType.FILE;
    };
  }

  /** Returns the volume of each of {@code rows}; neighbors mostly share a container. */
  private @Nullable VolumeNode[] findVolumes(int[] rows, EntryType[] types) {
    int[] containers = new int[rows.length];
    for (int i = 0; i < rows.length; i++) {
      // A directory may be the cut of a cycle; a file is always on the volume of its parent.
      containers[i] =
          types[i] == EntryType.DIRECTORY
              ? state.layout.getContainer(rows[i])
              : table.getParentRecord(rows[i]);
    }
    IntArrayList distinct = new IntArrayList();
    for (int i = 0; i < rows.length; i++) {
      if (i == 0 || containers[i] != containers[i - 1]) {
        distinct.add(containers[i]);
      }
    }
    int[] records = state.layout.findVolumes(distinct.toIntArray());
    @Nullable VolumeNode[] volumes = new VolumeNode[rows.length];
    for (int i = 0, next = 0; i < rows.length; i++) {
      volumes[i] =
          i > 0 && containers[i] == containers[i - 1]
              ? volumes[i - 1]
              : state.namespace.volumes().get(table.getRecordId(records[next++]));
    }
    return volumes;
  }

  private Entry createContainer(Id id, String name, @Nullable VolumeNode volume) {
    return new Entry(
        id.toString(),
        id,
        name,
        EntryType.DIRECTORY,
        Kind.OTHER,
        0,
        0,
        0,
        // A drive's record is revised by each host that it is plugged into, which the tree omits.
        volume != null && volume.volume().portable()
            ? id
            : table.getRevisionId(state.snapshot.findRow(table.findRecord(id))),
        Id.NONE,
        volume == null ? Id.NONE : id,
        volume == null ? null : volume.volume().host(),
        volume == null ? "" : volume.deviceName(),
        0,
        null);
  }

  private static Entry createSynthetic(String id, String name, @Nullable DeviceId device) {
    return new Entry(
        id,
        Id.NONE,
        name,
        EntryType.DIRECTORY,
        Kind.OTHER,
        0,
        0,
        0,
        Id.NONE,
        Id.NONE,
        Id.NONE,
        device,
        device == null ? "" : name,
        0,
        null);
  }
}
