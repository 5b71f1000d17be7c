package hometree.mount;

import hometree.mount.MountSource.Entry;
import hometree.mount.NodeTable.Node;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the node of a directory on that directory through renames. Thread-safe. */
public final class DirectoryPaths {
  private final MountSource source;
  private final NodeTable nodes;

  public DirectoryPaths(MountSource source, NodeTable nodes) {
    this.source = source;
    this.nodes = nodes;
  }

  /**
   * Returns the path of {@code directory} in a state of the tree no older than the last lookup, or
   * null if it was deleted. Sends no request while the tree is unchanged.
   */
  public @Nullable String findCurrentPath(Node directory) {
    String sessionToken = source.getSessionToken();
    if (directory.getId() == NodeTable.ROOT_ID
        || (sessionToken != null && sessionToken.equals(directory.sessionToken))) {
      return directory.getPath();
    }
    return locateDirectory(directory);
  }

  /** As {@link #findCurrentPath}, but always asks the source, as a failed request requires. */
  public @Nullable String locateDirectory(Node directory) {
    String sessionToken = source.getSessionToken();
    // The path comes first, because a directory in a virtual folder has several.
    String path = directory.getPath();
    if (!isAtPath(directory, path)) {
      path = findNewPath(directory, path);
      if (path == null) {
        return null;
      }
      nodes.moveDirectory(directory, path);
    }
    directory.sessionToken = sessionToken;
    return path;
  }

  /** Returns whether the kernel has {@code directory} in another parent than that of its path. */
  public boolean hasLeftParent(Node directory) {
    Node parent = directory.parent;
    String path = directory.getPath();
    return parent != null
        && (findCurrentPath(parent) == null
            || !path.equals(parent.resolvePath(path.substring(path.lastIndexOf('/') + 1))));
  }

  /** Prefers a path below an ancestor, because the canonical one also lists hidden entries. */
  private @Nullable String findNewPath(Node directory, String oldPath) {
    String canonicalPath = source.findPath(directory.getEntry().id());
    List<String> relativePaths = new ArrayList<>();
    relativePaths.add(oldPath.substring(oldPath.lastIndexOf('/') + 1));
    if (canonicalPath != null) {
      for (int index = canonicalPath.lastIndexOf('/');
          index > 0;
          index = canonicalPath.lastIndexOf('/', index - 1)) {
        relativePaths.add(canonicalPath.substring(index + 1));
      }
    }
    Node parent = directory.parent;
    if (parent != null && findCurrentPath(parent) != null) {
      for (String ancestor = parent.getPath();
          !ancestor.isEmpty();
          ancestor = ancestor.substring(0, ancestor.lastIndexOf('/'))) {
        if (canonicalPath != null && canonicalPath.startsWith(ancestor + "/")) {
          break;
        }
        for (String relativePath : relativePaths) {
          if (isAtPath(directory, ancestor + "/" + relativePath)) {
            return ancestor + "/" + relativePath;
          }
        }
      }
    }
    return canonicalPath;
  }

  private boolean isAtPath(Node directory, String path) {
    Entry entry = source.findEntry(path);
    return entry != null && entry.id().equals(directory.getEntry().id());
  }
}
