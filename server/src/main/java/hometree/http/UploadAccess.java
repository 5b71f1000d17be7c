package hometree.http;

import hometree.index.ReplicaSnapshot;
import hometree.managed.ManagedDirectory;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.node.Node;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Records;
import hometree.scan.volume.ManagedFlag;
import hometree.tree.Entry;
import hometree.tree.TreeReader;
import hometree.tree.column.Names;
import hometree.tree.name.EntryNames;
import hometree.tree.name.TreePaths;
import hometree.upload.Operation;
import hometree.upload.Outcome;
import hometree.upload.Reply;
import hometree.upload.Requester;
import hometree.upload.Uploader;
import java.io.IOException;
import java.io.InputStream;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Maps the tree paths of one request to the managed volumes in which its client may write. */
public final class UploadAccess {
  /** Each attempt waits 1.5 s. */
  private static final int MAX_REPLICATION_WAITS = 15;

  /** A path in a managed volume, which need not exist. */
  public record Target(Uploader uploader, VolumePath path) {
    /** Returns the target at {@code relativePath}, whose names are separated by "/". */
    public Target resolve(String relativePath) {
      return new Target(uploader, appendNames(path, TreePaths.splitPath(relativePath)));
    }
  }

  private final Node node;
  private final TreeReader view;
  private final Requester requester;
  private final @Nullable UploadGrant grant;
  private final Map<String, Target> parentTargets = new HashMap<>();

  public UploadAccess(Node node, Exchange exchange) {
    this.node = node;
    view = exchange.openTree(node.getTree());
    requester = exchange.createClientConnection();
    grant = exchange.getGrant().upload();
  }

  /** Returns the tree as the client saw it when the request began. */
  public TreeReader getView() {
    return view;
  }

  /** Returns the directories below which the client may write, with their paths. */
  public List<Entry> listDirectories() {
    ReplicaSnapshot snapshot = view.getSnapshot();
    List<Id> ids =
        grant == null
            ? List.of()
            : grant.directoryId().isNone()
                ? List.copyOf(snapshot.getHousehold().volumes().keySet())
                : List.of(grant.directoryId());
    List<Entry> directories = new ArrayList<>();
    for (Id id : ids) {
      if (findManagedLocation(id) != null) {
        directories.add(view.resolveId(id.toString()));
      }
    }
    return directories;
  }

  /**
   * Returns the target of {@code treePath}, which is or is below a directory of {@link
   * #listDirectories}.
   *
   * @throws HometreeException with {@code FORBIDDEN}, whether or not the path exists
   */
  public Target resolveTarget(String treePath) {
    Target target = findTarget(treePath);
    if (target == null) {
      throw new HometreeException(ErrorCode.FORBIDDEN, describeRefusal(treePath));
    }
    return target;
  }

  /**
   * Returns the target of a file to be added at {@code relativePath} below {@code directory}. Its
   * existing parents keep their spelling, and its own name stays as given.
   */
  public Target resolveNewFile(String directory, String relativePath) {
    int separator = relativePath.lastIndexOf('/');
    return parentTargets
        .computeIfAbsent(
            directory + "/" + relativePath.substring(0, separator + 1), this::resolveTarget)
        .resolve(relativePath.substring(separator + 1));
  }

  /** As {@link #resolveTarget}, but returns null instead of refusing. */
  public @Nullable Target findTarget(String treePath) {
    List<String> names = TreePaths.splitPath(treePath);
    Entry ancestor = null;
    int count = 0;
    for (; count < names.size() && (ancestor == null || ancestor.isDirectory()); count++) {
      Entry child = view.find("/" + String.join("/", names.subList(0, count + 1)));
      if (child == null) {
        break;
      }
      ancestor = child;
    }
    // An entry of a rule folder is not where its path says.
    Records.Location location =
        ancestor == null || !names.getFirst().equalsIgnoreCase(TreePaths.DEVICES_NAME)
            ? null
            : findManagedLocation(ancestor.recordId());
    if (grant == null || location == null) {
      return null;
    }
    Records.Location top =
        findManagedLocation(grant.directoryId().isNone() ? location.volume() : grant.directoryId());
    if (top == null || !top.volume().equals(location.volume())) {
      return null;
    }
    Uploader uploader = new Uploader(top.volume(), top.path(), grant.quotaBytes());
    return location.equals(top) || uploader.containsPath(location.path())
        ? new Target(uploader, appendNames(location.path(), names.subList(count, names.size())))
        : null;
  }

  /**
   * Returns the path of {@code target} with the letter case that {@code treePath}, which leads to
   * it, has below the client's directory.
   */
  public static VolumePath applySpelling(Target target, String treePath) {
    List<String> requested = TreePaths.splitPath(treePath);
    List<FileName> names = target.path().getNames();
    VolumePath path = target.uploader().directory();
    for (int index = path.getNames().size(); index < names.size(); index++) {
      String listed = names.get(index).toString();
      String text = requested.get(requested.size() - names.size() + index);
      // Clients change the Unicode form of the names that they are given.
      boolean isOtherCase =
          Names.foldText(text).equals(Names.foldText(listed))
              && !Normalizer.normalize(text, Normalizer.Form.NFC)
                  .equals(Normalizer.normalize(listed, Normalizer.Form.NFC));
      path = path.resolve(isOtherCase ? FileName.of(text) : names.get(index));
    }
    return path;
  }

  public String describeRefusal(String treePath) {
    String remedy;
    if (grant == null) {
      remedy =
          "this client may not upload; allow it with \"hometree lan pair NAME --upload DIRECTORY\"";
    } else {
      List<String> paths =
          listDirectories().stream().map(Entry::path).map(String::valueOf).toList();
      remedy =
          !paths.isEmpty()
              ? "files can be written only below " + String.join(" or ", paths)
              : grant.directoryId().isNone()
                  ? "hometree writes only in a managed volume; add one with \"hometree volume add PATH --name NAME --managed\""
                  : "this client's upload directory was deleted; pair it again with --upload";
    }
    return "cannot write " + treePath + ": " + remedy;
  }

  /** Returns the path in the tree of {@code path}, which is in the volume of {@code target}. */
  public String formatPath(Target target, VolumePath path) {
    String root =
        Objects.requireNonNull(view.resolveId(target.uploader().volume().toString()).path());
    return path.isRoot() ? root : root + "/" + path;
  }

  /** Returns the path under which the tree lists the stored file of {@code outcome}. */
  public String formatListedPath(Target target, Outcome outcome) {
    // The tree adds a suffix to a name that already looks like one of its suffixed names.
    Entry listed =
        EntryNames.requiresSuffix(outcome.path().getName().toString())
            ? node.getTree().getView().findById(outcome.id())
            : null;
    return listed == null
        ? formatPath(target, outcome.path())
        : Objects.requireNonNull(listed.path());
  }

  public Reply execute(Target target, Operation operation) throws IOException {
    // This reads an unexpected body, which would otherwise delay the host's other requests.
    var _ = requester.isConnected();
    return execute(target, operation, InputStream.nullInputStream());
  }

  /**
   * Returns the host's reply once this device shows it, so that the response's session covers it.
   */
  public Reply execute(Target target, Operation operation, InputStream body) throws IOException {
    Reply reply = node.getUploadService().execute(target.uploader(), operation, body, requester);
    int waitCount = 0;
    for (Id revision : reply.revisions()) {
      while (!node.getReplica().getSnapshot().covers(revision)) {
        try {
          node.getSessionGate().awaitRevision(revision);
        } catch (HometreeException e) {
          if (++waitCount == MAX_REPLICATION_WAITS) {
            throw new HometreeException(
                ErrorCode.REPLICA_BEHIND,
                "the host has stored the change, but its record has not reached this device; try again",
                e);
          }
        }
      }
    }
    return reply;
  }

  private Records.@Nullable Location findManagedLocation(Id id) {
    ReplicaSnapshot snapshot = view.getSnapshot();
    Records.Location location =
        id.isNone() || Records.isDeleted(snapshot, id) ? null : Records.findLocation(snapshot, id);
    return location != null
            && ManagedFlag.isManaged(snapshot, location.volume())
            && !snapshot.getHousehold().retiredVolumes().contains(location.volume())
        ? location
        : null;
  }

  private static VolumePath appendNames(VolumePath directory, List<String> names) {
    VolumePath path = directory;
    for (String name : names) {
      if (name.chars().anyMatch(Character::isISOControl)) {
        throw new HometreeException(
            ErrorCode.INVALID_PATH,
            "the name \"%s\" has a control character; choose another"
                .formatted(name.replaceAll("\\p{Cc}", "?")));
      }
      path = path.resolve(FileName.of(name));
      ManagedDirectory.requireValidPath(path);
    }
    return path;
  }
}
