package hometree.tree.listing;

import static hometree.index.RecordTable.NONE;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.tree.column.Names;
import hometree.tree.name.EntryNames;
import hometree.tree.name.TreePaths;
import hometree.tree.structure.DiskLayout;
import hometree.tree.structure.FolderRecord;
import hometree.tree.structure.FolderTree;
import hometree.tree.structure.GroupLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the children of locations, and locations by path, in one state. */
public final class Navigator {
  private final TreeState state;
  private final ListingLoader loader;

  public Navigator(TreeState state, boolean isForClient) {
    this.state = state;
    this.loader = new ListingLoader(state, isForClient);
  }

  /** Returns the location at {@code path}, or throws an error that names the missing segment. */
  public Location resolvePath(String path) {
    List<String> segments = TreePaths.splitPath(path);
    Location location = new Location.OfFolder(state.folders.root);
    for (int i = 0; i < segments.size(); i++) {
      location = findChild(location, segments.get(i));
      if (location == null) {
        // The search may have read a damaged block.
        state.table.getVerifier().requireIntact();
        String parent = TreePaths.ROOT + String.join("/", segments.subList(0, i));
        throw new HometreeException(
            ErrorCode.NOT_FOUND,
            "%s has no entry named \"%s\": %s"
                .formatted(
                    parent,
                    segments.get(i),
                    i == 0
                        ? "paths start with a virtual folder or with /Devices/DEVICE/VOLUME, not with a local directory"
                        : "list it to see its names (those that clash have a suffix)"));
      }
    }
    return location;
  }

  public @Nullable Location findLocation(List<String> segments) {
    return findDescendant(new Location.OfFolder(state.folders.root), segments);
  }

  public @Nullable Location findDescendant(Location start, List<String> segments) {
    Location location = start;
    for (int i = 0; i < segments.size() && location != null; i++) {
      location = findChild(location, segments.get(i));
    }
    return location;
  }

  public @Nullable Location findChild(Location parent, String name) {
    // Subfolders own their names, so passing through a folder need not evaluate its rule.
    Location child = findFixedSubfolder(parent, name);
    if (child == null) {
      child = findExactGroup(parent, name);
    }
    Contents contents = child == null ? findContents(parent) : null;
    if (contents == null) {
      return child;
    }
    Listing listing = contents.listing();
    if (listing == null) {
      return findByName(contents.subfolders(), name);
    }
    ListingNames names = contents.getNames(listing);
    int nameRow = names.findNameRow(name);
    return nameRow == NONE
        ? null
        : listing.createChild(
            parent,
            names.getUniqueNames(new int[] {nameRow})[0],
            state.displayNames.getEntryRow(state.snapshot, nameRow));
  }

  /** Finds a group by its own spelling, which no subfolder has, without naming its siblings. */
  private @Nullable Location findExactGroup(Location parent, String name) {
    return switch (parent) {
      case Location.OfFolder(FolderTree.Node node) when !node.getDefinition().levels().isEmpty() ->
          findExactGroup(node, loader.findKey(node), 0, "", name);
      case Location.OfGroup group ->
          findExactGroup(group.folder(), group.key(), group.depth(), group.path(), name);
      default -> null;
    };
  }

  private @Nullable Location findExactGroup(
      FolderTree.Node folder, @Nullable ListingKey key, int depth, String path, String name) {
    List<GroupLevel> levels = folder.getDefinition().levels();
    if (key == null || depth == levels.size() || !EntryNames.isValid(name)) {
      return null;
    }
    ListingKey.Partition partition = new ListingKey.Partition(key, levels.get(depth));
    return loader.loadGroups(partition).rowsByName().containsKey(name)
        ? new Location.OfGroup(
            name, folder, new ListingKey.Group(partition, name), depth + 1, path + "/" + name)
        : null;
  }

  public @Nullable Location findFixedSubfolder(Location parent, String name) {
    return findByName(getFixedSubfolders(parent), name);
  }

  /** Returns the children of {@code location}, or null if it is a file or symbolic link. */
  public @Nullable Contents findContents(Location location) {
    List<Location> subfolders = getFixedSubfolders(location);
    int container = getContainer(location);
    if (container != NONE) {
      Listing listing = loader.loadListing(new ListingKey.Directory(container));
      boolean omitsHidden = location instanceof Location.OfRow entry && entry.omitsHidden();
      return new Contents(subfolders, omitsHidden ? listing.omitHiddenRows() : listing);
    }
    return switch (location) {
      case Location.OfRow _ -> null;
      case Location.OfFolder folder ->
          getFolderContents(folder.node(), loader.findKey(folder.node()), 0, "", subfolders);
      case Location.OfGroup group ->
          getFolderContents(group.folder(), group.key(), group.depth(), group.path(), subfolders);
      default -> new Contents(subfolders, null);
    };
  }

  /** Returns the record of a volume or directory, {@link DiskLayout#LOST}, or else NONE. */
  public int getContainer(Location location) {
    return switch (location) {
      case Location.OfVolume volume -> state.table.findRecord(volume.node().id());
      case Location.OfLost _ -> DiskLayout.LOST;
      case Location.OfRow entry when state.table.getType(entry.row()) == RecordType.DIRECTORY ->
          state.table.getRecord(entry.row());
      default -> NONE;
    };
  }

  /** Returns the children that are neither groups nor disk entries. */
  List<Location> getFixedSubfolders(Location location) {
    List<Location> children = new ArrayList<>();
    switch (location) {
      case Location.OfFolder(FolderTree.Node node) -> {
        if (node.parent == null) {
          children.add(new Location.OfDevices());
        }
        node.children.forEach(child -> children.add(new Location.OfFolder(child)));
      }
      case Location.OfDevices _ -> {
        state.namespace.devices().forEach(device -> children.add(new Location.OfDevice(device)));
        state.namespace.volumes().values().stream()
            .filter(volume -> volume.volume().portable())
            .forEach(drive -> children.add(new Location.OfVolume(drive)));
        if (state.layout.hasLostEntries()) {
          children.add(new Location.OfLost());
        }
      }
      case Location.OfDevice device ->
          device.node().volumes().forEach(volume -> children.add(new Location.OfVolume(volume)));
      default -> {}
    }
    return children;
  }

  private Contents getFolderContents(
      FolderTree.Node folder,
      @Nullable ListingKey key,
      int depth,
      String path,
      List<Location> subfolders) {
    List<GroupLevel> levels = folder.getDefinition().levels();
    if (key == null || depth == levels.size()) {
      return new Contents(subfolders, key == null ? null : loader.loadListing(key));
    }
    ListingKey.Partition partition = new ListingKey.Partition(key, levels.get(depth));
    List<String> groups = List.copyOf(loader.loadGroups(partition).rowsByName().keySet());
    Set<String> taken =
        subfolders.stream().map(child -> Names.foldText(child.name())).collect(Collectors.toSet());
    List<String> names =
        groups.stream()
            .map(name ->
                taken.contains(Names.foldText(name)) || !EntryNames.isValid(name)
                    ? EntryNames.appendSuffix(name, Location.OfGroup.getSuffixId(name))
                    : name)
            .toList();
    List<Location> children = new ArrayList<>(subfolders);
    for (int i = 0; i < groups.size(); i++) {
      ListingKey.Group group = new ListingKey.Group(partition, groups.get(i));
      children.add(
          new Location.OfGroup(names.get(i), folder, group, depth + 1, path + "/" + names.get(i)));
    }
    return new Contents(children, null);
  }

  private static @Nullable Location findByName(List<Location> subfolders, String name) {
    String folded = Names.foldText(name);
    boolean hasSuffix = EntryNames.parseSuffix(name) != null;
    for (Location child : subfolders) {
      if (Names.foldText(child.name()).equals(folded)
          || (hasSuffix
              && getSuffixIds(child).stream()
                  .anyMatch(id -> EntryNames.isSuffixedForm(name, getBaseName(child), id)))) {
        return child;
      }
    }
    return null;
  }

  private static List<Id> getSuffixIds(Location location) {
    return switch (location) {
      case Location.OfFolder folder ->
          folder.node().records.stream().map(FolderRecord::id).toList();
      case Location.OfGroup group -> List.of(Location.OfGroup.getSuffixId(group.key().name()));
      case Location.OfDevice device -> List.of(device.node().getSuffixId());
      case Location.OfVolume volume -> List.of(volume.node().id());
      default -> List.of();
    };
  }

  private static String getBaseName(Location location) {
    return switch (location) {
      case Location.OfFolder folder -> folder.node().getDefinition().folder().name();
      case Location.OfGroup group -> group.key().name();
      case Location.OfDevice device -> device.node().baseName();
      case Location.OfVolume volume -> volume.node().volume().name();
      default -> location.name();
    };
  }
}
