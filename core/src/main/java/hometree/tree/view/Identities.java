package hometree.tree.view;

import static hometree.index.RecordTable.NONE;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.tree.EntryFactory;
import hometree.tree.column.Names;
import hometree.tree.identity.Component;
import hometree.tree.identity.Edges;
import hometree.tree.listing.Location;
import hometree.tree.listing.Navigator;
import hometree.tree.listing.TreeState;
import hometree.tree.name.DeviceNamespace;
import hometree.tree.name.EntryNames;
import hometree.tree.name.TreePaths;
import hometree.tree.structure.FolderTree;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds locations by ID. The name of a disk entry found this way has no suffix. */
public final class Identities {
  private Identities() {}

  /** Returns the location whose {@code Entry#id}, or an alias of it, is {@code text}, or null. */
  static @Nullable Location findLocation(TreeState state, String text) {
    Navigator navigator = new Navigator(state, true);
    if (text.startsWith(EntryFactory.DEVICE_ID_PREFIX)) {
      return state.namespace.devices().stream()
          .filter(device -> text.equals(EntryFactory.DEVICE_ID_PREFIX + device.id()))
          .findFirst()
          .map(Location.OfDevice::new)
          .orElse(null);
    }
    return switch (text) {
      case EntryFactory.ROOT_ID -> navigator.findLocation(List.of());
      case EntryFactory.DEVICES_ID -> new Location.OfDevices();
      case EntryFactory.LOST_ID -> state.layout.hasLostEntries() ? new Location.OfLost() : null;
      default -> {
        int slash = text.indexOf('/');
        Location location =
            findLocation(state, Id.parse(slash < 0 ? text : text.substring(0, slash)));
        if (slash < 0 || location == null) {
          yield location;
        }
        for (String name : TreePaths.splitPath(text.substring(slash))) {
          location = location == null ? null : findGroup(navigator, location, name);
        }
        yield location instanceof Location.OfGroup ? location : null;
      }
    };
  }

  /** Returns the group {@code name} of {@code parent}, also after a subfolder took that name. */
  private static @Nullable Location findGroup(Navigator navigator, Location parent, String name) {
    Location child = navigator.findChild(parent, name);
    return child instanceof Location.OfGroup
        ? child
        : navigator.findChild(
            parent, EntryNames.appendSuffix(name, Location.OfGroup.getSuffixId(name)));
  }

  static @Nullable Location findLocation(TreeState state, Id id) {
    FolderTree.Node folder = state.folders.findNode(id);
    if (folder != null) {
      return new Location.OfFolder(folder);
    }
    DeviceNamespace.VolumeNode volume = state.namespace.volumes().get(id);
    if (volume != null) {
      return new Location.OfVolume(volume);
    }
    int row = findDiskEntry(state, id);
    return row == NONE
        ? null
        : new Location.OfRow(Names.decodeName(state.table.readData(row)), row, false);
  }

  /**
   * Returns the row of the shown disk entry that {@code id} names: its own, that of its component's
   * primary member, or that of its alias's target. Returns NONE if there is none.
   */
  public static int findDiskEntry(TreeState state, Id id) {
    Set<Id> visited = new HashSet<>();
    for (Id next = id;
        next != null && !next.isNone() && visited.add(next);
        next = Edges.findAliasTarget(state.snapshot, next)) {
      int row = state.snapshot.findRow(state.table.findRecord(next));
      int shownRow =
          state.isShown(row)
              ? row
              : Component.of(state.snapshot, next).findPrimaryRow(state::isShown);
      if (shownRow != NONE) {
        return shownRow;
      }
    }
    return NONE;
  }

  /** Returns whether {@code record} is a deleted entry that version 0.1.0 redirected to another. */
  public static boolean isAlias(TreeState state, int record) {
    return Edges.findAliasTarget(state.snapshot, state.table.getRecordId(record)) != null
        && !state.isShown(state.snapshot.findRow(record))
        && Component.ofRecord(state.snapshot, record).getMemberCount() == 1;
  }

  /** Returns the current ID of the disk entry that {@code id} names. */
  public static Id resolveDiskEntry(TreeState state, Id id) {
    int row = findDiskEntry(state, id);
    if (row != NONE) {
      return state.table.getRecordId(state.table.getRecord(row));
    }
    if (findLocation(state, id) != null) {
      throw new HometreeException(
          ErrorCode.NOT_A_FILE,
          id
              + " is a virtual folder or volume: only files, directories and symbolic links have attributes and links");
    }
    throw createNotFoundError(id.toString());
  }

  static HometreeException createNotFoundError(String id) {
    return new HometreeException(
        ErrorCode.NOT_FOUND,
        "no entry has the ID " + id + ": it was deleted, or has not reached this device yet");
  }
}
