package hometree.api.endpoint;

import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Route;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.node.Node;
import hometree.platform.Platform;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ExcludedDirectory;
import hometree.scan.ignore.ExclusionList;
import hometree.scan.ignore.ExclusionList.Location;
import hometree.scan.ignore.IgnoreFile;
import hometree.scan.ignore.IncludedPaths;
import hometree.scan.record.Records;
import hometree.scan.status.VolumeStatus;
import hometree.tree.Entry;
import hometree.tree.TreeReader;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import hometree.tree.name.EntryNames;
import hometree.tree.name.TreePaths;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Stops and resumes sharing a directory, and tells phones which stored files to delete. */
public final class ExclusionEndpoints implements Endpoints {
  private static final int MAX_ID_COUNT = 10_000;

  private final Node node;

  public ExclusionEndpoints(Node node) {
    this.node = node;
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("POST", "/v1/volumes/exclude", this::excludeDirectory)
            .withParameters("path")
            .withRequiredRole(Route.Role.OWNER),
        Route.of("POST", "/v1/volumes/include", this::includeDirectory)
            .withParameters("path")
            .withRequiredRole(Route.Role.OWNER),
        Route.of("POST", "/v1/offline/excluded", this::sendExcludedIds));
  }

  private void excludeDirectory(Exchange exchange) throws IOException {
    String treePath = exchange.getQuery().requireString("path");
    TreeView view = node.getTree().getView();
    Entry entry = view.resolve(treePath);
    VolumeStatus volume = getAttachedVolume(entry, treePath);
    VolumePath path = Records.findPath(view.getSnapshot(), volume.id(), entry.recordId());
    if (path == null || path.isRoot() || !entry.isDirectory()) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          entry.isDirectory()
              ? "%s is a volume: use `hometree volume remove`".formatted(treePath)
              : "%s is not a directory: name it in a %s".formatted(treePath, IgnoreFile.NAME));
    }
    ExcludedDirectory directory = ExcludedDirectory.of(path, readStatus(volume, path));
    updateDirectories(volume, List.of(), directories -> directories.add(directory));
    exchange.sendSuccess();
  }

  private void includeDirectory(Exchange exchange) throws IOException {
    String treePath = exchange.getQuery().requireString("path");
    List<String> names = TreePaths.splitPath(treePath);
    TreeView view = node.getTree().getView();
    // The directory is not in the tree, so only the path of its volume resolves.
    Entry root = view.resolve("/");
    int depth = 0;
    while (root.volume().isNone() && depth < names.size()) {
      root = view.resolve("/" + String.join("/", names.subList(0, ++depth)));
    }
    VolumeStatus volume = getAttachedVolume(root, treePath);
    String typedPath = String.join("/", names.subList(depth, names.size()));
    Path rootPath = Path.of(volume.path());
    List<Location> locations =
        new ExclusionList(
                node.getReplica(),
                volume.id(),
                rootPath,
                Platform.detectPlatform().openVolume(rootPath))
            .listLocations();
    String diskPath =
        names.stream().skip(depth).map(EntryNames::removeSuffix).collect(Collectors.joining("/"));
    List<Location> included =
        Stream.of(
                selectLocations(locations, typedPath, UnaryOperator.identity()),
                selectLocations(locations, diskPath, UnaryOperator.identity()),
                selectLocations(locations, typedPath, Names::foldText))
            .filter(matches -> !matches.isEmpty())
            .findFirst()
            .orElse(List.of());
    if (included.isEmpty()) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND,
          "%s was not excluded by `hometree volume exclude`; the excluded paths of volume \"%s\" are %s"
              .formatted(
                  treePath,
                  volume.name(),
                  locations.stream()
                      .map(location -> location.current().path())
                      .distinct()
                      .toList()));
    }
    Set<ExcludedDirectory> causes =
        included.stream().map(Location::cause).collect(Collectors.toSet());
    // After "mv Private Old; mkdir Private", one entry excludes two directories.
    List<ExcludedDirectory> retained =
        locations.stream()
            .filter(other ->
                other.isFound()
                    && causes.contains(other.cause())
                    && !included.contains(other)
                    && included.stream().anyMatch(Location::isFound))
            .map(Location::current)
            .toList();
    updateDirectories(
        volume,
        locations.stream().filter(location -> causes.contains(location.cause())).toList(),
        directories -> {
          directories.removeAll(causes);
          directories.addAll(retained);
        });
    exchange.sendSuccess();
  }

  private static List<Location> selectLocations(
      List<Location> locations, String path, UnaryOperator<String> normalize) {
    return locations.stream()
        .filter(location ->
            normalize.apply(location.current().path().toString()).equals(normalize.apply(path)))
        .toList();
  }

  private void sendExcludedIds(Exchange exchange) throws IOException {
    List<Id> ids =
        exchange.readJson("ids").requireStrings("ids", MAX_ID_COUNT).stream()
            .map(Id::parse)
            .toList();
    // A limited client learns nothing about other entries, and keeps only those of its folders.
    TreeReader reader = exchange.openTree(node.getTree());
    List<Id> withdrawn =
        exchange.getGrant().isScoped()
            ? ids.stream().filter(id -> !isReadable(reader, id)).toList()
            : node.getEvictor().selectWithdrawn(ids);
    List<String> excludedIds = withdrawn.stream().map(Id::toString).toList();
    exchange.sendJson(json -> Json.writeStrings(json, "ids", excludedIds));
  }

  private static boolean isReadable(TreeReader reader, Id id) {
    try {
      reader.resolveId(id.toString());
      return true;
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  private VolumeStatus getAttachedVolume(Entry entry, String treePath) {
    return node.getVolumeManager().listVolumes().stream()
        .filter(volume -> volume.id().equals(entry.volume()))
        .findFirst()
        .map(ExclusionEndpoints::requireCurrentDisk)
        .orElseThrow(() ->
            new HometreeException(
                ErrorCode.INVALID_REQUEST,
                "%s is not on a volume of this device: run the command on the device that has the directory"
                    .formatted(treePath)));
  }

  /** A restored device waits with the right disk, and asks for the commands that it has lost. */
  private static VolumeStatus requireCurrentDisk(VolumeStatus volume) {
    return volume.state() == VolumeStatus.State.WAITING
        ? volume
        : VolumeEndpoints.requireScanned(volume);
  }

  /** Returns once the tree shows the result; for a waiting volume, once reads observe it. */
  private void updateDirectories(
      VolumeStatus volume, List<Location> removed, Consumer<Set<ExcludedDirectory>> update) {
    node.getReplica()
        .write(transaction -> {
          IncludedPaths.recordMoves(transaction, volume.id(), removed);
          return ExcludedDirectory.updateAll(transaction, volume.id(), update);
        });
    requireCurrentDisk(node.getVolumeManager().rescanVolume(volume.id().toString()));
  }

  private static FileStatus readStatus(VolumeStatus volume, VolumePath path) {
    FileStatus status =
        Platform.detectPlatform().openVolume(Path.of(volume.path())).tryReadStatus(path);
    if (status == null) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND,
          "cannot find \"%s\" on the disk of volume \"%s\"".formatted(path, volume.name()));
    }
    return status;
  }
}
