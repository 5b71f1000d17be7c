package hometree.api.desktop;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import hometree.api.access.LocalAccounts;
import hometree.api.endpoint.EntryWriter;
import hometree.api.endpoint.TreeEndpoints;
import hometree.content.ContentHandle;
import hometree.content.ReadRequest;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Query;
import hometree.http.Route;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.node.Node;
import hometree.platform.Platform;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Records;
import hometree.scan.status.VolumeStatus;
import hometree.tree.Entry;
import hometree.tree.EntryType;
import hometree.tree.Page;
import hometree.tree.TreeView;
import hometree.tree.rule.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Opens a file in its program, shows it in the file manager, and lists paths on this device's
 * disks.
 */
public final class DesktopEndpoints implements Endpoints {
  private static final String COPIES_DIRECTORY = "opened";

  private final Node node;
  private final Platform platform = Platform.detectPlatform();
  private final OpenedCopies copies;

  public DesktopEndpoints(Node node) {
    this.node = node;
    copies =
        new OpenedCopies(
            node.getStateDirectory().getPath().toAbsolutePath().resolve(COPIES_DIRECTORY),
            InstantSource.system());
    copies.deleteExpiredCopies();
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("POST", "/v1/open", this::openEntry)
            .withParameters("path", "id", "reveal", "dry_run")
            .withRequiredRole(Route.Role.OWNER),
        Route.of("GET", "/v1/disk-paths", this::sendDiskPaths)
            .withParameters("rule", "sort", "order", "limit", "cursor")
            .withRequiredRole(Route.Role.OWNER));
  }

  private void openEntry(Exchange exchange) throws IOException {
    LocalAccounts.requireOwnAccount(exchange.getConnection());
    Query query = exchange.getQuery();
    TreeView view = node.getTree().getView();
    Entry entry = view.resolveId(TreeEndpoints.resolveEntry(view, query).id());
    Path diskPath = findDiskPath(view, listAttachedRoots(), entry);
    // To open a directory would start an application bundle on macOS.
    boolean isRevealed = query.getBoolean("reveal") || entry.type() != EntryType.FILE;
    Path target =
        isRevealed ? requireDiskPath(entry, diskPath) : prepareFile(view, entry, diskPath);
    if (!query.getBoolean("dry_run")) {
      launchProgram(platform, target, isRevealed);
    }
    exchange.sendJson(json -> {
      Json.writeText(json, "disk_path", target);
      json.writeBooleanField("is_copy", !target.equals(diskPath));
      json.writeBooleanField("revealed", isRevealed);
    });
  }

  /** Gives the desktop a {@code disk_path} that {@code POST /v1/open} has checked. */
  public static void launchProgram(Platform platform, Path path, boolean isRevealed) {
    try {
      if (isRevealed) {
        platform.revealPath(path);
      } else {
        platform.openFile(path);
      }
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "cannot start a program for %s (%s): check that this computer has a desktop and a program for it"
              .formatted(path, e.getMessage()),
          e);
    }
  }

  /**
   * Returns the file itself or a read-only copy, once both its name and its content have passed.
   */
  private Path prepareFile(TreeView view, Entry file, @Nullable Path diskPath) {
    VolumePath volumePath = Records.findPath(view.getSnapshot(), file.volume(), file.recordId());
    // The name in the tree can have a suffix.
    String name = volumePath == null ? file.name() : volumePath.getName().toString();
    OpenPolicy.requirePassiveName(name);
    String treePath = Objects.requireNonNull(file.path());
    // For a file of this device, this checks that the disk still has it.
    try (ContentHandle content =
        node.getContentService().open(ReadRequest.of(file.recordId(), treePath))) {
      Path target =
          diskPath != null && Files.isRegularFile(diskPath, LinkOption.NOFOLLOW_LINKS)
              ? diskPath
              : copies.createCopy(content, platform.toLocalName(name));
      OpenPolicy.requirePassiveContent(target);
      return target;
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.STORAGE_FAILURE, "cannot open %s: %s".formatted(treePath, e.getMessage()), e);
    }
  }

  private static Path requireDiskPath(Entry entry, @Nullable Path diskPath) {
    if (diskPath == null || !Files.exists(diskPath, LinkOption.NOFOLLOW_LINKS)) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "cannot show %s in the file manager: it is not on a disk that is attached to this computer"
              .formatted(entry.path()));
    }
    return diskPath;
  }

  private void sendDiskPaths(Exchange exchange) throws IOException {
    TreeView view = node.getTree().getView();
    Map<Id, Path> roots = listAttachedRoots();
    Query query = exchange.getQuery();
    String rule =
        query.findString("cursor") == null
            ? restrictRule(view, query.requireString("rule"), roots)
            : "";
    Page<Entry> page = view.search(rule, TreeEndpoints.parsePageRequest(query));
    EntryWriter entryWriter = new EntryWriter(node.getContentService());
    exchange.sendJson(json ->
        EntryWriter.writePage(
            json,
            page,
            (item, entry) -> {
              entryWriter.writeMembers(item, entry);
              Json.writeText(item, "disk_path", findDiskPath(view, roots, entry));
            }));
  }

  /**
   * Returns the rule for each match of {@code text} in {@code roots}, also if a copy would stand
   * for it.
   */
  private static String restrictRule(TreeView view, String text, Map<Id, Path> roots) {
    String volumes =
        roots.keySet().stream()
            .map(view::findById)
            .filter(Objects::nonNull)
            .map(root -> '"' + String.valueOf(root.path()).replaceAll("[\"\\\\*?]", "\\\\$0") + '"')
            .collect(joining(","));
    return "(%s) show:copies %s"
        .formatted(Rule.parseSearch(text), volumes.isEmpty() ? "-under:/" : "under:" + volumes);
  }

  private Map<Id, Path> listAttachedRoots() {
    return node.getVolumeManager().listVolumes().stream()
        .filter(volume -> volume.message() == null)
        .collect(toMap(VolumeStatus::id, volume -> Path.of(volume.path())));
  }

  private static @Nullable Path findDiskPath(TreeView view, Map<Id, Path> roots, Entry entry) {
    Path root = roots.get(entry.volume());
    VolumePath path =
        root == null
            ? null
            : Records.findPath(view.getSnapshot(), entry.volume(), entry.recordId());
    try {
      return root == null || path == null
          ? null
          : path.isRoot() ? root : root.resolve(path.toString());
    } catch (InvalidPathException _) {
      return null; // Another host of the drive has indexed a name that is invalid on this system.
    }
  }
}
