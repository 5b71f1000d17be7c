package hometree.platform.fuse;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.mount.Mount;
import hometree.mount.MountSource;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A tree that is mounted through libfuse 3. */
public final class FuseMount implements Mount {
  private static final List<String> LIBRARY_DIRECTORIES =
      List.of("/usr/lib/x86_64-linux-gnu", "/usr/lib/aarch64-linux-gnu", "/usr/lib64", "/usr/lib");
  private static final List<String> LIBRARY_NAMES = List.of("libfuse3.so.3", "libfuse3.so.4");

  /**
   * auto_unmount also removes the mount if this process is killed. With default_permissions, the
   * kernel asks for a directory's attributes before it follows "..": see {@link MovedDirectories}.
   */
  private static final String OPTIONS =
      "-oro,auto_unmount,default_permissions,fsname=hometree,subtype=hometree";

  private static final int MAX_THREAD_COUNT = 128;
  static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final Libfuse library;
  private final long session;
  private final Path realMountPoint;
  private final Thread loopThread;

  private FuseMount(Libfuse library, long session, Path realMountPoint) {
    this.library = library;
    this.session = session;
    this.realMountPoint = realMountPoint;
    loopThread = Thread.ofPlatform().daemon().name("fuse").start(this::runLoop);
  }

  /** Mounts {@code source} on the empty directory {@code mountPoint}, creating it if necessary. */
  public static Mount mountTree(MountSource source, Path mountPoint) throws IOException {
    Libfuse library = new Libfuse(findLibrary());
    try (DirectoryStream<Path> children =
        Files.newDirectoryStream(Files.createDirectories(mountPoint))) {
      if (children.iterator().hasNext()) {
        throw createFailure(mountPoint + " is not empty: choose an empty or new directory");
      }
    }
    Path realMountPoint = mountPoint.toRealPath();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment operations =
          arena.allocateFrom(
              JAVA_LONG, new TreeFileSystem(source, library, realMountPoint).createOperations());
      long[] arguments = {
        arena.allocateFrom("hometree").address(), arena.allocateFrom(OPTIONS).address(), 0
      };
      // A struct fuse_args: the count, the vector, and whether libfuse has allocated that.
      MemorySegment argumentList =
          arena.allocateFrom(
              JAVA_LONG,
              arguments.length - 1L,
              arena.allocateFrom(JAVA_LONG, arguments).address(),
              0);
      long session =
          library.callFunction(
              "fuse_session_new",
              argumentList.address(),
              operations.address(),
              operations.byteSize(),
              0);
      long path = arena.allocateFrom(realMountPoint.toString()).address();
      if (session == 0 || (int) library.callFunction("fuse_session_mount", session, path) != 0) {
        throw createFailure(
            mountPoint + ": check that the fuse3 package is installed and /dev/fuse is accessible");
      }
      return new FuseMount(library, session, realMountPoint);
    }
  }

  /** Reads the mount table, because the loop outlives a lazy unmount by another program. */
  @Override
  public boolean isMounted() throws IOException {
    String escapedPath =
        realMountPoint
            .toString()
            .replace("\\", "\\134")
            .replace(" ", "\\040")
            .replace("\t", "\\011")
            .replace("\n", "\\012");
    return new String(Files.readAllBytes(Path.of("/proc/self/mounts")), UTF_8)
        .contains(" " + escapedPath + " fuse.hometree ");
  }

  private void runLoop() {
    try (Arena arena = Arena.ofConfined()) {
      library.callFunction("fuse_session_loop_mt", session, createLoopConfig(arena));
    }
  }

  /**
   * Since version 3.12 libfuse runs at most 10 threads by default, so ten reads that wait for the
   * network would block every other call. Older versions have no limit, and another structure.
   */
  private long createLoopConfig(Arena arena) {
    if (!library.hasFunction("fuse_loop_cfg_create")) {
      // The members are clone_fd and max_idle_threads.
      return arena.allocateFrom(JAVA_INT, 0, MAX_THREAD_COUNT).address();
    }
    long config = library.callFunction("fuse_loop_cfg_create");
    library.callFunction("fuse_loop_cfg_set_max_threads", config, MAX_THREAD_COUNT);
    return config;
  }

  private static Path findLibrary() {
    for (String directory : LIBRARY_DIRECTORIES) {
      for (String name : LIBRARY_NAMES) {
        Path library = Path.of(directory, name);
        if (Files.exists(library) && Files.exists(Path.of("/dev/fuse"))) {
          return library;
        }
      }
    }
    throw createFailure(
        "this system has no FUSE 3: install it (apt install fuse3), or connect to the device's"
            + " WebDAV address, /dav/");
  }

  private static HometreeException createFailure(String cause) {
    return new HometreeException(ErrorCode.INVALID_REQUEST, "cannot mount: " + cause);
  }

  @Override
  public void close() {
    library.callFunction("fuse_session_exit", session);
    library.callFunction("fuse_session_unmount", session);
    try {
      // The loop uses the session for as long as a program has a file or directory open.
      if (loopThread.join(CLOSE_TIMEOUT)) {
        library.callFunction("fuse_session_destroy", session);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
