package hometree.platform.fuse;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;

import hometree.mount.ChangingFiles;
import hometree.mount.DirectoryHandle;
import hometree.mount.DirectoryPaths;
import hometree.mount.MountSource;
import hometree.mount.MountSource.Entry;
import hometree.mount.MountSource.OpenFile;
import hometree.mount.NodeTable;
import hometree.mount.NodeTable.Node;
import hometree.mount.NodeTable.Opener;
import hometree.mount.NodeTable.PendingFile;
import hometree.mount.OpenedAttributes;
import hometree.mount.PathLookups;
import hometree.runtime.ResourceBudget;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operations of libfuse's low-level API, which unlike the path-based one lets each content
 * version have a node of its own.
 *
 * <p>The kernel caches no listings or absent names. It caches names and attributes for {@link
 * EntryParameters#TIMEOUT_SECONDS}, without which readdirplus would save nothing.
 */
final class TreeFileSystem {
  private static final Logger logger = LoggerFactory.getLogger(TreeFileSystem.class);

  /** How long the kernel may take to repeat an open on the right node. */
  private static final Duration REOPEN_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_OPEN_ATTEMPTS = 2;
  private static final int DOT_ENTRY_COUNT = 2;
  private static final int BLOCK_BYTES = 4096;

  private static final int ENOENT = 2;
  private static final int EINTR = 4;
  private static final int EIO = 5;
  private static final int ENOTSUP = 95;

  /** Makes the kernel repeat a call that has a path once, with new lookups. */
  private static final int ESTALE = 116;

  // Indexes in struct fuse_lowlevel_ops.
  private static final int LOOKUP = 2;
  private static final int FORGET = 3;
  private static final int GETATTR = 4;
  private static final int OPEN = 14;
  private static final int READ = 15;
  private static final int RELEASE = 18;
  private static final int OPENDIR = 20;
  private static final int RELEASEDIR = 22;
  private static final int STATFS = 24;
  private static final int GETXATTR = 26;
  private static final int READDIRPLUS = 41;

  // Offsets in struct fuse_ctx, struct fuse_file_info and struct statvfs.
  private static final int CTX_PID = 8;
  private static final int FI_FLAGS = 4;
  private static final int FI_HANDLE = 16;
  private static final int DIRECT_IO_FLAG = 2;
  private static final int F_BSIZE = 0;
  private static final int F_FRSIZE = 8;
  private static final int F_BLOCKS = 16;
  private static final int F_NAMEMAX = 80;
  private static final int STATVFS_BYTES = 112;

  /** A request about {@code node}, with the rest of its operation's arguments. */
  private record Request(
      long address, Node node, long third, long fourth, long fifth, Arena arena) {}

  private record Located(String path, Entry entry) {}

  /** Replies to {@code request} and returns 0, or returns an error number. */
  private interface Handler {
    int handleRequest(Request request);
  }

  private final MountSource source;
  private final Libfuse library;
  private final KillableWaits waits;
  private final PathLookups lookups;
  private final DirectoryPaths directoryPaths;
  private final MovedDirectories movedDirectories;
  private final NodeTable nodes = new NodeTable(ResourceBudget.PROCESS.getHeapBytes());
  private final OpenedAttributes openedAttributes = new OpenedAttributes(System::nanoTime);
  private final AtomicLong lastHandle = new AtomicLong();
  private final Map<Long, OpenFile> files = new ConcurrentHashMap<>();
  private final Map<Long, DirectoryHandle> directories = new ConcurrentHashMap<>();

  /** The opens of files that kept changing, until the kernel has repeated them. */
  private final Set<Opener> refusedOpeners = ConcurrentHashMap.newKeySet();

  /** The files whose opens the kernel may be repeating for an anonymous caller. */
  private final ChangingFiles changingFiles = new ChangingFiles(System::nanoTime);

  /** The files that {@link #preopenFile} has attached to their nodes, until they are opened. */
  private final Map<Node, OpenFile> preopenedFiles = new ConcurrentHashMap<>();

  TreeFileSystem(MountSource source, Libfuse library, Path mountPoint) {
    this.source = source;
    this.library = library;
    this.waits = new KillableWaits(library);
    this.directoryPaths = new DirectoryPaths(source, nodes);
    this.movedDirectories = new MovedDirectories(mountPoint, nodes, directoryPaths);
    this.lookups = new PathLookups(source::findEntry, Thread::startVirtualThread, System::nanoTime);
  }

  /** Returns the members of a {@code struct fuse_lowlevel_ops}. */
  long[] createOperations() {
    Map<Integer, Handler> handlers =
        Map.of(
            LOOKUP, this::lookUpEntry,
            GETATTR, this::readAttributes,
            OPEN, this::openFile,
            READ, this::readFile,
            RELEASE, this::releaseFile,
            OPENDIR, this::openDirectory,
            READDIRPLUS, this::readDirectory,
            STATFS, this::readTotals,
            // Without this the kernel reports "no ACL" for each file, and "ls -l" goes on asking.
            GETXATTR, _ -> ENOTSUP);
    long[] operations = new long[READDIRPLUS + 1];
    handlers.forEach(
        (index, handler) -> operations[index] = Libfuse.createUpcall(createOperation(handler)));
    operations[FORGET] =
        Libfuse.createUpcall((request, nodeId, count, _, _) -> {
          closePreopenedFile(nodes.findNode(nodeId));
          nodes.forgetLookups(nodeId, count);
          library.callFunction("fuse_reply_none", request);
        });
    operations[RELEASEDIR] =
        Libfuse.createUpcall((request, _, fileInfo, _, _) -> releaseDirectory(request, fileInfo));
    return operations;
  }

  private Libfuse.Operation createOperation(Handler handler) {
    return (address, nodeId, third, fourth, fifth) -> {
      Node node = nodes.findNode(nodeId);
      int error = ESTALE;
      if (node != null) {
        try (Arena arena = Arena.ofConfined()) {
          error = handler.handleRequest(new Request(address, node, third, fourth, fifth, arena));
        } catch (CancellationException e) {
          error = EINTR;
        } catch (RuntimeException e) {
          // An exception that reaches libfuse would end the process.
          logger.warn("{}: {}", node.getPath(), e.getMessage());
          error = source.isFileChange(e) ? ESTALE : EIO;
        }
      }
      if (error != 0) {
        library.callFunction("fuse_reply_err", address, error);
      }
    };
  }

  private int lookUpEntry(Request request) {
    Located child = findBelow(request.node(), Libfuse.readString(request.third()));
    if (child == null) {
      return ENOENT;
    }
    String path = child.path();
    Entry entry = child.entry();
    Opener opener = new Opener(readThreadId(request), path);
    EntryParameters parameters = new EntryParameters(request.arena());
    Node node = nodes.addPendingLookup(opener);
    if (opener.isAnonymous() && !entry.directory() && changingFiles.containsPath(path)) {
      node = preopenFile(opener, entry);
      parameters.setTimeout(0); // Every other caller then needs a lookup of its own.
    }
    if (node == null) {
      node = nodes.addLookup(path, openedAttributes.resolveEntry(entry));
      nodes.setParent(node, request.node());
    }
    parameters.writeNode(node, node.getEntry());
    if (!sendReply("fuse_reply_entry", request, parameters.getAddress())) {
      nodes.forgetLookups(node.getId(), 1);
    }
    return 0;
  }

  /**
   * Opens the newest version for the open that may follow a lookup, so that the file cannot change
   * between the two. Returns its node, or null after a failure, which that open reports.
   */
  private @Nullable Node preopenFile(Opener opener, Entry entry) {
    OpenFile file;
    try {
      file = openWithRetry(opener, entry);
    } catch (RuntimeException e) {
      logger.warn("{}: {}", opener.path(), e.getMessage());
      return null;
    }
    Entry opened = openedAttributes.recordOpen(entry, file.getSize(), file.getModified());
    Node node = nodes.addExclusiveLookup(opener.path(), opened, file);
    preopenedFiles.put(node, file);
    changingFiles.recordVersion(opener.path(), file.getVersion());
    runAfterDelay(ChangingFiles.RETENTION, () -> closePreopenedFile(node));
    return node;
  }

  private void closePreopenedFile(@Nullable Node node) {
    OpenFile file = node == null ? null : preopenedFiles.remove(node);
    if (node != null && file != null) {
      nodes.detachFile(node);
      file.close();
    }
  }

  /** A file's node never changes: the kernel finds its successor when the name expires. */
  private int readAttributes(Request request) {
    Node node = request.node();
    Entry entry = node.getEntry();
    if (entry.directory()) {
      Located directory = findBelow(node, null);
      // A deleted directory keeps its attributes, without which ".." would fail in it.
      if (directory != null && directory.entry().directory()) {
        entry = directory.entry();
        movedDirectories.updateParent(node);
      }
    }
    EntryParameters parameters = new EntryParameters(request.arena());
    parameters.writeNode(node, entry);
    library.replyWithAttributes(
        request.address(), parameters.getStatAddress(), EntryParameters.TIMEOUT_SECONDS);
    return 0;
  }

  /**
   * Returns the entry {@code name} of {@code directory}, or without a name the directory itself,
   * wherever that is now. Returns null if there is none.
   */
  private @Nullable Located findBelow(Node directory, @Nullable String name) {
    String directoryPath = directory.getPath();
    while (directoryPath != null) {
      String path = name == null ? directoryPath : directory.resolvePath(name);
      Entry entry = findEntry(path);
      String currentPath = directoryPaths.findCurrentPath(directory);
      if (directoryPath.equals(currentPath)) {
        return entry == null ? null : new Located(path, entry);
      }
      directoryPath = currentPath;
    }
    return null;
  }

  private @Nullable Entry findEntry(String path) {
    return lookups.findEntry(
        path, directories.values().stream().map(DirectoryHandle::getPath).toList());
  }

  private int readTotals(Request request) {
    long status = request.arena().allocate(STATVFS_BYTES, Long.BYTES).address();
    Libfuse.wrapMemory(status, STATVFS_BYTES)
        .putLong(F_BSIZE, BLOCK_BYTES)
        .putLong(F_FRSIZE, BLOCK_BYTES)
        .putLong(F_BLOCKS, Math.ceilDiv(source.getTotalBytes(), BLOCK_BYTES))
        .putLong(F_NAMEMAX, DirectoryHandle.MAX_NAME_BYTES);
    sendReply("fuse_reply_statfs", request, status);
    return 0;
  }

  private int openDirectory(Request request) {
    long handle = lastHandle.incrementAndGet();
    directories.put(handle, new DirectoryHandle(source, request.node().getPath()));
    wrapFileInfo(request.third()).putLong(FI_HANDLE, handle);
    if (!sendReply("fuse_reply_open", request, request.third())) {
      directories.remove(handle);
    }
    return 0;
  }

  private int readDirectory(Request request) {
    DirectoryHandle directory = requireNonNull(directories.get(readHandle(request.fifth())));
    long position = request.fourth();
    // The listing of a path that the directory has left would fail.
    if (position == 0 && findBelow(request.node(), null) == null) {
      return ENOENT;
    }
    // A request can reveal a rename, and is then repeated on the new path.
    String path = request.node().getPath();
    do {
      directory.setPath(path);
      try {
        if (position == 0) {
          directory.rewindListing();
        }
      } catch (RuntimeException e) {
        String currentPath =
            source.isFileChange(e) ? directoryPaths.locateDirectory(request.node()) : path;
        if (currentPath == null) {
          return ENOENT;
        }
        if (currentPath.equals(path)) {
          throw e;
        }
        path = currentPath;
        continue;
      }
      directory.refreshAttributes(Math.max(0, position - DOT_ENTRY_COUNT));
      path = directoryPaths.findCurrentPath(request.node());
      if (path == null) {
        return ENOENT;
      }
    } while (!path.equals(directory.getPath()));
    if (position == 0) {
      movedDirectories.updateParent(request.node());
    }
    ReaddirReply reply =
        new ReaddirReply(library, request.address(), request.third(), request.arena());
    while (fillEntry(directory, request.node(), position, reply)) {
      position++;
    }
    reply.sendReply();
    return 0;
  }

  /** Returns false at the end of the listing or of the kernel's buffer. */
  private boolean fillEntry(
      DirectoryHandle directory, Node parent, long position, ReaddirReply reply) {
    if (position < DOT_ENTRY_COUNT) {
      reply.getParameters().writeDotEntry();
      return reply.addEntry(position == 0 ? "." : "..", position + 1);
    }
    Entry listed = directory.findEntry(position - DOT_ENTRY_COUNT);
    if (listed == null) {
      return false;
    }
    Entry current = directory.findCurrentEntry(listed);
    Entry entry = current == null ? listed : current;
    reply.getParameters().setTimeout(current == null ? 0 : EntryParameters.TIMEOUT_SECONDS);

    Node node =
        nodes.addLookup(parent.resolvePath(entry.name()), openedAttributes.resolveEntry(entry));
    nodes.setParent(node, parent);
    reply.getParameters().writeNode(node, node.getEntry());
    boolean isAdded = reply.addEntry(entry.name(), position + 1);
    if (!isAdded) {
      nodes.forgetLookups(node.getId(), 1);
    }
    return isAdded;
  }

  /** Needs no node, which the kernel may have forgotten before this asynchronous request. */
  private void releaseDirectory(long request, long fileInfoAddress) {
    DirectoryHandle directory = directories.remove(readHandle(fileInfoAddress));
    if (directory != null) {
      directory.closeListing();
    }
    library.callFunction("fuse_reply_err", request, 0);
  }

  private int openFile(Request request) {
    Node node = request.node();
    Opener opener = new Opener(readThreadId(request), node.getPath());
    PendingFile pending = nodes.takePendingFile(opener);
    OpenFile preopened = opener.isAnonymous() ? preopenedFiles.remove(node) : null;
    OpenFile file;
    if (preopened != null) {
      file = preopened;
    } else if (pending != null) {
      file = pending.file();
      if (!pending.node().equals(node)) {
        // An open through /proc/PID/fd is repeated without a lookup.
        nodes.detachFile(pending.node());
        file.close();
        return ESTALE;
      }
    } else if (refusedOpeners.remove(opener)) {
      return ESTALE;
    } else {
      Entry entry = source.findEntry(node.getPath());
      if (entry == null) {
        // An ancestor may have been renamed. The repeated lookup follows it, or gives ENOENT.
        return ESTALE;
      }
      file =
          waits.awaitResult(
              request.address(),
              opener.threadId(),
              () -> openWithRetry(opener, entry),
              OpenFile::close);
      Entry opened = openedAttributes.recordOpen(entry, file.getSize(), file.getModified());
      if (!nodes.tryAttachFile(node, opened, file)) {
        if (opener.isAnonymous()) {
          // Its repetition looks like a later open, which must not get this version.
          nodes.retireNode(node);
          changingFiles.recordVersion(opener.path(), file.getVersion());
          file.close();
        } else {
          keepForReopen(opener, opened, file);
        }
        return ESTALE;
      }
    }
    long handle = lastHandle.incrementAndGet();
    files.put(handle, file);
    ByteBuffer fileInfo = wrapFileInfo(request.third());
    fileInfo
        .putLong(FI_HANDLE, handle)
        .putInt(FI_FLAGS, fileInfo.getInt(FI_FLAGS) | DIRECT_IO_FLAG);
    if (!sendReply("fuse_reply_open", request, request.third())) {
      closeFile(node, handle);
    }
    return 0;
  }

  /** Retries here, because the kernel's only repetition is needed to reach a newer version. */
  private OpenFile openWithRetry(Opener opener, Entry entry) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return source.openFile(opener.path(), entry);
      } catch (RuntimeException e) {
        if (!source.isFileChange(e)) {
          throw e;
        }
        if (attemptCount == MAX_OPEN_ATTEMPTS) {
          if (!opener.isAnonymous()) {
            refusedOpeners.add(opener);
            runAfterDelay(REOPEN_TIMEOUT, () -> refusedOpeners.remove(opener));
          }
          throw e;
        }
      }
    }
  }

  private static void runAfterDelay(Duration delay, Runnable task) {
    CompletableFuture.delayedExecutor(
            delay.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
        .execute(task);
  }

  /** The kernel repeats an open only once, and a file that grows could have changed again. */
  private void keepForReopen(Opener opener, Entry opened, OpenFile file) {
    nodes.addPendingFile(opener, opened, file);
    runAfterDelay(
        REOPEN_TIMEOUT,
        () -> {
          if (nodes.cancelPendingFile(file)) {
            file.close();
          }
        });
  }

  private int readFile(Request request) {
    OpenFile file = requireNonNull(files.get(readHandle(request.fifth())));
    long position = request.fourth();
    byte[] bytes = new byte[Math.clamp(file.getSize() - position, 0, (int) request.third())];
    waits.awaitResult(
        request.address(),
        readThreadId(request),
        () -> {
          file.readFully(position, bytes, bytes.length);
          return bytes;
        },
        _ -> {});
    long address = request.arena().allocateFrom(JAVA_BYTE, bytes).address();
    library.callFunction("fuse_reply_buf", request.address(), address, bytes.length);
    return 0;
  }

  private int releaseFile(Request request) {
    closeFile(request.node(), readHandle(request.third()));
    sendReply("fuse_reply_err", request, 0);
    return 0;
  }

  private void closeFile(Node node, long handle) {
    nodes.detachFile(node);
    requireNonNull(files.remove(handle)).close();
  }

  /** Returns false if the kernel has abandoned the request. */
  private boolean sendReply(String function, Request request, long argument) {
    return (int) library.callFunction(function, request.address(), argument) == 0;
  }

  private int readThreadId(Request request) {
    long context = library.callFunction("fuse_req_ctx", request.address());
    return Libfuse.wrapMemory(context, CTX_PID + Integer.BYTES).getInt(CTX_PID);
  }

  private static long readHandle(long fileInfoAddress) {
    return wrapFileInfo(fileInfoAddress).getLong(FI_HANDLE);
  }

  private static ByteBuffer wrapFileInfo(long address) {
    return Libfuse.wrapMemory(address, FI_HANDLE + Long.BYTES);
  }
}
