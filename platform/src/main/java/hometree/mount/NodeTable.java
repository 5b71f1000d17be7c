package hometree.mount;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.model.Sha256;
import hometree.mount.MountSource.Entry;
import hometree.mount.MountSource.OpenFile;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that the kernel knows. All handles of a node share its size and its page cache, which
 * {@code sendfile} and {@code mmap} use, so a node has one size and one content version.
 * Thread-safe.
 */
public final class NodeTable {
  public static final long ROOT_ID = 1;

  /** The kernel forgets nodes only when memory is short, and looks an evicted one up again. */
  private static final int MAX_IDLE_FILE_COUNT = 131_072;

  /** A node with a long path takes a quarter of this. */
  private static final int HEAP_BYTES_PER_IDLE_FILE = 3072;

  /** The kernel cannot look a working directory up again, so directories get more of the heap. */
  private static final int HEAP_BYTES_PER_DIRECTORY = 1536;

  /** A directory, or a version of a file, at one path. Guarded by its table. */
  public static final class Node {
    private final long id;

    /** That of a directory changes when a request below it finds that it was renamed. */
    private volatile String path;

    /** The state of the tree before a directory was last found at its {@code path}. */
    volatile @Nullable String sessionToken;

    private volatile Entry entry;

    /** Null until the first open. */
    private @Nullable String version;

    /** The directory in which the kernel last looked it up. Null for a file and for the root. */
    volatile @Nullable Node parent;

    private long lookupCount;

    /** The open and the pending files. */
    private int fileCount;

    private Node(long id, String path, Entry entry) {
      this.id = id;
      this.path = path;
      this.entry = entry;
    }

    public long getId() {
      return id;
    }

    public String getPath() {
      return path;
    }

    public Entry getEntry() {
      return entry;
    }

    public String resolvePath(String name) {
      return id == ROOT_ID ? "/" + name : path + "/" + name;
    }

    private boolean canDescribe(Entry other) {
      return entry.directory() == other.directory()
          && entry.id().equals(other.id())
          && (entry.directory()
              || OpenedAttributes.isSameVersion(entry, other.size(), other.modified()));
    }
  }

  /** The calling thread and the path of an open. */
  public record Opener(int threadId, String path) {
    /** The kernel reports the thread ID 0 for every caller outside the mount's PID namespace. */
    public boolean isAnonymous() {
      return threadId == 0;
    }
  }

  /** An opened version that waits for the kernel to repeat its open on {@code node}. */
  public record PendingFile(Opener opener, Node node, OpenFile file) {}

  private final Map<Long, Node> nodesById = new HashMap<>();
  private final Map<String, Node> currentNodesByPath = new HashMap<>();
  private final List<PendingFile> pendingFiles = new ArrayList<>();

  /** The files that are not open, least recently used first. */
  private final SequencedSet<Node> idleFiles = new LinkedHashSet<>();

  /** All but the root, least recently used first. Each precedes its ancestors. */
  private final SequencedSet<Node> directories = new LinkedHashSet<>();

  private final long maxIdleFileCount;
  private final long maxDirectoryCount;
  private long lastDirectoryId = ROOT_ID - 1;

  public NodeTable(long heapBytes) {
    maxIdleFileCount = Math.min(MAX_IDLE_FILE_COUNT, heapBytes / HEAP_BYTES_PER_IDLE_FILE);
    maxDirectoryCount = heapBytes / HEAP_BYTES_PER_DIRECTORY;
    createNode("/", new Entry("", "", true, 0, Instant.EPOCH));
  }

  public synchronized @Nullable Node findNode(long id) {
    Node node = nodesById.get(id);
    markDirectoryUsed(node);
    return node;
  }

  /** Counts a lookup of the node that describes {@code entry} at {@code path}, and returns it. */
  public synchronized Node addLookup(String path, Entry entry) {
    Node node = currentNodesByPath.get(path);
    if (node != null && node.canDescribe(entry)) {
      node.entry = entry;
    } else {
      node = createNode(path, entry);
    }
    node.lookupCount++;
    updateRetention(node);
    return node;
  }

  /** Counts a lookup of a new node with {@code file}, which no other lookup returns. */
  public synchronized Node addExclusiveLookup(String path, Entry opened, OpenFile file) {
    Node node = createNode(path, opened);
    retireNode(node);
    node.lookupCount++;
    tryAttachFile(node, opened, file);
    return node;
  }

  public synchronized void forgetLookups(long id, long count) {
    Node node = nodesById.get(id);
    if (node != null && id != ROOT_ID) {
      node.lookupCount -= count;
      updateRetention(node);
    }
  }

  /** Counts {@code file} as open on {@code node}, unless that describes another version. */
  public synchronized boolean tryAttachFile(Node node, Entry opened, OpenFile file) {
    // A large listing may have evicted the node during a slow open.
    if (!node.equals(nodesById.get(node.id))
        || !node.canDescribe(opened)
        || (node.version != null && !node.version.equals(file.getVersion()))) {
      return false;
    }
    node.version = file.getVersion();
    node.fileCount++;

    updateRetention(node);
    return true;
  }

  /** Makes the next lookup of the path of {@code node} create another node. */
  public synchronized void retireNode(Node node) {
    currentNodesByPath.remove(node.path, node);
  }

  /** Makes the next lookup of the path of {@code directory} return it, which moves it there. */
  public synchronized void restoreNode(Node directory) {
    if (directory.equals(nodesById.get(directory.id))) {
      currentNodesByPath.put(directory.path, directory);
    }
  }

  /** Records that a lookup in {@code parent} has returned {@code node}. */
  public synchronized void setParent(Node node, Node parent) {
    // The kernel refuses to move a directory below itself.
    for (Node each = parent; node.entry.directory() && each != null; each = each.parent) {
      if (each.equals(node)) {
        return;
      }
    }
    if (node.entry.directory()) {
      node.parent = parent;
    }
  }

  /** A lookup of {@code newPath} creates another node: the kernel allows a directory one name. */
  synchronized void moveDirectory(Node node, String newPath) {
    retireNode(node);
    node.path = newPath;
  }

  public synchronized void detachFile(Node node) {
    node.fileCount--;
    updateRetention(node);
  }

  /**
   * Keeps {@code file} for {@code opener} alone: another open may have started after its version
   * was replaced.
   */
  public synchronized void addPendingFile(Opener opener, Entry opened, OpenFile file) {
    Node node = currentNodesByPath.get(opener.path());
    while (node == null || !tryAttachFile(node, opened, file)) {
      node = createNode(opener.path(), opened);
    }
    pendingFiles.add(new PendingFile(opener, node, file));
  }

  /** Counts a lookup of the node of the pending file of {@code opener}, and returns it or null. */
  public synchronized @Nullable Node addPendingLookup(Opener opener) {
    PendingFile pending = findPendingFile(opener);
    if (pending == null) {
      return null;
    }
    pending.node().lookupCount++;
    return pending.node();
  }

  /** Returns the pending file of {@code opener}, which stays attached to its node, or null. */
  public synchronized @Nullable PendingFile takePendingFile(Opener opener) {
    PendingFile pending = findPendingFile(opener);
    pendingFiles.remove(pending);
    return pending;
  }

  /** Returns whether {@code file} was still pending, so that the caller must close it. */
  public synchronized boolean cancelPendingFile(OpenFile file) {
    PendingFile pending =
        pendingFiles.stream().filter(each -> each.file().equals(file)).findAny().orElse(null);
    if (pending != null) {
      pendingFiles.remove(pending);
      detachFile(pending.node());
    }
    return pending != null;
  }

  private @Nullable PendingFile findPendingFile(Opener opener) {
    return pendingFiles.stream()
        .filter(each -> each.opener().equals(opener))
        .findAny()
        .orElse(null);
  }

  private Node createNode(String path, Entry entry) {
    long id = entry.directory() ? ++lastDirectoryId : computeFileId(path, entry);
    while (nodesById.containsKey(id)) {
      id++;
    }
    Node node = new Node(id, path, entry);
    if (entry.directory()) {
      node.parent = currentNodesByPath.get(path.substring(0, path.lastIndexOf('/')));
    }
    nodesById.put(node.id, node);
    currentNodesByPath.put(path, node);
    return node;
  }

  /**
   * An evicted file gets its ID again: the kernel would drop its inode otherwise, and then
   * distrusts all attributes in the same reply. The sign bit keeps these IDs apart from those of
   * directories.
   */
  private static long computeFileId(String path, Entry entry) {
    String key =
        path + "/" + entry.id() + "/" + entry.size() + "/" + entry.modified().getEpochSecond();
    return ByteBuffer.wrap(Sha256.computeDigest(key.getBytes(UTF_8))).getLong() | Long.MIN_VALUE;
  }

  private void updateRetention(Node node) {
    if (node.fileCount > 0) {
      idleFiles.remove(node);
    } else if (node.lookupCount <= 0) {
      removeNode(node);
    } else if (!node.entry.directory()) {
      idleFiles.addLast(node);
      if (idleFiles.size() > maxIdleFileCount) {
        removeNode(idleFiles.getFirst());
      }
    } else {
      directories.add(node);
      markDirectoryUsed(node);
      if (directories.size() > maxDirectoryCount) {
        removeNode(directories.getFirst());
      }
    }
  }

  /** A traversal returns to the ancestors through "..", which the kernel does not look up. */
  private void markDirectoryUsed(@Nullable Node node) {
    for (Node each = node; each != null && directories.contains(each); each = each.parent) {
      directories.addLast(each);
    }
  }

  private void removeNode(Node node) {
    idleFiles.remove(node);
    directories.remove(node);
    nodesById.remove(node.id);
    currentNodesByPath.remove(node.path, node);
  }
}
