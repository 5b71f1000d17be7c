package hometree.tree.listing;

import hometree.model.Id;
import hometree.tree.name.DeviceNamespace.DeviceNode;
import hometree.tree.name.DeviceNamespace.VolumeNode;
import hometree.tree.name.TreePaths;
import hometree.tree.structure.FolderTree;

/** One entry of one state, before its {@code Entry} is built. */
public sealed interface Location {
  /** Returns the unique name in the listing through which the entry was reached. */
  String name();

  /** A virtual folder or the root. */
  record OfFolder(FolderTree.Node node) implements Location {
    @Override
    public String name() {
      return node.name;
    }
  }

  /**
   * A group of a folder's entries.
   *
   * @param depth the number of the folder's grouping levels that have been applied
   * @param path the unique names of the groups below the folder, each preceded by a slash
   */
  record OfGroup(String name, FolderTree.Node folder, ListingKey.Group key, int depth, String path)
      implements Location {
    /** Returns the ID from which the suffix of the group {@code name} is derived. */
    public static Id getSuffixId(String name) {
      return new Id(name.hashCode(), 1);
    }
  }

  record OfDevices() implements Location {
    @Override
    public String name() {
      return TreePaths.DEVICES_NAME;
    }
  }

  record OfDevice(DeviceNode node) implements Location {
    @Override
    public String name() {
      return node.name();
    }
  }

  record OfVolume(VolumeNode node) implements Location {
    @Override
    public String name() {
      return node.name();
    }
  }

  /** The container {@code DiskLayout#LOST}. */
  record OfLost() implements Location {
    @Override
    public String name() {
      return TreePaths.LOST_NAME;
    }
  }

  /**
   * A file, directory or symbolic link.
   *
   * @param isInFolder whether it was reached as a member of a virtual folder or group
   * @param omitsHidden whether its listing, and those below it, leave out hidden entries
   */
  record OfRow(String name, int row, boolean isInFolder, boolean omitsHidden) implements Location {
    public OfRow(String name, int row, boolean isInFolder) {
      this(name, row, isInFolder, false);
    }
  }
}
