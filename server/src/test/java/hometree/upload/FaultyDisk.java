package hometree.upload;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import hometree.platform.Platform;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.FileName;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens real directories, passes each call to an {@link Interceptor} first, and tracks what a power
 * loss would leave: only the entries and contents that were synced.
 */
final class FaultyDisk implements DirectoryHandle.Opener {
  /** The value of a directory in a map of contents by path. */
  static final String DIRECTORY = "(directory)";

  /** What the file system offers. */
  enum Features {
    RENAME_MODES,
    HARD_LINKS,
    NONE
  }

  @FunctionalInterface
  interface Interceptor {
    /** {@code name} is that of a method of {@link DirectoryHandle}, or "write" for a channel. */
    void interceptCall(String name) throws IOException;
  }

  private record Inode(Object key, boolean isDirectory) {}

  volatile Interceptor interceptor = _ -> {};
  volatile Features features = Features.RENAME_MODES;

  private final Path root;
  private final Map<DirectoryHandle, DirectoryHandle> realHandles = new ConcurrentHashMap<>();
  private final Map<Inode, Map<String, Inode>> syncedEntries = new ConcurrentHashMap<>();
  private final Map<Inode, String> syncedContents = new ConcurrentHashMap<>();

  /** An open inode keeps its number. */
  private final Map<Inode, FileChannel> pinnedInodes = new ConcurrentHashMap<>();

  FaultyDisk(Path root) {
    this.root = root;
  }

  @Override
  public DirectoryHandle openDirectory(Path directory) throws IOException {
    interceptor.interceptCall("openDirectory");
    return wrapHandle(Platform.detectPlatform().openDirectory(directory), directory);
  }

  /** Takes everything on the disk for synced. */
  void syncAll() throws IOException {
    close();
    syncedEntries.clear();
    syncedContents.clear();
    syncTree(root);
  }

  /** Returns the contents by path after a power loss that keeps only what was synced. */
  Map<String, String> readSyncedState() throws IOException {
    Map<String, String> state = new TreeMap<>();
    addSyncedEntries(readInode(root), "", state);
    return state;
  }

  /** As {@link #readSyncedState}, if the journal has also committed every change of a name. */
  Map<String, String> readJournaledState() throws IOException {
    Map<String, String> state = new TreeMap<>();
    addCurrentEntries(root, state);
    return state;
  }

  void close() throws IOException {
    for (FileChannel channel : pinnedInodes.values()) {
      channel.close();
    }
    pinnedInodes.clear();
  }

  private DirectoryHandle wrapHandle(DirectoryHandle real, Path path) {
    DirectoryHandle handle =
        (DirectoryHandle)
            Proxy.newProxyInstance(
                DirectoryHandle.class.getClassLoader(),
                new Class<?>[] {DirectoryHandle.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("close")) {
                    realHandles.remove(proxy);
                  } else if (method.getName().equals("equals")) {
                    return System.identityHashCode(proxy) == System.identityHashCode(arguments[0]);
                  } else if (method.getDeclaringClass() != Object.class) {
                    return runCall(
                        real, path, method, arguments == null ? new Object[0] : arguments);
                  }
                  return method.invoke(real, arguments);
                });
    realHandles.put(handle, real);
    return handle;
  }

  private @Nullable Object runCall(
      DirectoryHandle real, Path path, Method method, Object[] arguments) throws Throwable {
    String name = method.getName();
    if (name.equals("tryRenameEntry") && features != Features.RENAME_MODES) {
      return false;
    }
    if (name.equals("linkFile") && features == Features.NONE) {
      throw new FileSystemException(path.toString(), null, "Operation not permitted");
    }
    try {
      interceptor.interceptCall(name);
    } catch (IOException e) {
      // The real handles only log a failure of this method, which declares no exception.
      if (name.equals("denyOtherUsers")) {
        return null;
      }
      throw e;
    }
    Path entry =
        arguments.length > 0 && arguments[0] instanceof FileName child
            ? path.resolve(child.toString())
            : path;
    if (name.equals("syncEntries") || name.equals("syncFile")) {
      syncEntry(entry);
      return null;
    }
    Object result;
    try {
      result =
          method.invoke(
              real,
              Stream.of(arguments)
                  .map(value -> value instanceof DirectoryHandle ? realHandles.get(value) : value)
                  .toArray());
    } catch (InvocationTargetException e) {
      throw Objects.requireNonNull(e.getCause());
    }
    if (result instanceof FileChannel channel) {
      try {
        interceptor.interceptCall("write");
      } catch (IOException e) {
        channel.close();
      }
    }
    return result instanceof DirectoryHandle child ? wrapHandle(child, entry) : result;
  }

  private void syncTree(Path path) throws IOException {
    syncEntry(path);
    if (Files.isDirectory(path)) {
      for (Path child : listChildren(path)) {
        syncTree(child);
      }
    }
  }

  private void syncEntry(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      Map<String, Inode> entries = new HashMap<>();
      for (Path child : listChildren(path)) {
        entries.put(String.valueOf(child.getFileName()), readInode(child));
      }
      syncedEntries.put(readInode(path), entries);
    } else {
      syncedContents.put(readInode(path), Files.readString(path));
    }
  }

  private void addSyncedEntries(Inode directory, String prefix, Map<String, String> state) {
    syncedEntries
        .getOrDefault(directory, Map.of())
        .forEach((name, inode) -> {
          state.put(prefix + name, describeInode(inode));
          addSyncedEntries(inode, prefix + name + "/", state);
        });
  }

  private void addCurrentEntries(Path directory, Map<String, String> state) throws IOException {
    for (Path child : listChildren(directory)) {
      state.put(root.relativize(child).toString(), describeInode(readInode(child)));
      if (Files.isDirectory(child)) {
        addCurrentEntries(child, state);
      }
    }
  }

  private String describeInode(Inode inode) {
    return inode.isDirectory() ? DIRECTORY : syncedContents.getOrDefault(inode, "(not synced)");
  }

  /** Leaves out the staging directory, and the files that the scanner writes. */
  private List<Path> listChildren(Path directory) throws IOException {
    try (Stream<Path> listing = Files.list(directory)) {
      List<Path> children = new ArrayList<>(listing.toList());
      children.removeIf(child -> directory.endsWith(".hometree") && !child.endsWith("versions"));
      return children;
    }
  }

  private Inode readInode(Path path) throws IOException {
    BasicFileAttributes attributes =
        Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
    Inode inode = new Inode(attributes.fileKey(), attributes.isDirectory());
    if (!pinnedInodes.containsKey(inode)) {
      pinnedInodes.put(inode, FileChannel.open(path));
    }
    return inode;
  }
}
