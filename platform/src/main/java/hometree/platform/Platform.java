package hometree.platform;

import hometree.media.thumbnail.ProgramRunner;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.mount.Mount;
import hometree.mount.MountSource;
import hometree.platform.disk.NativePaths;
import hometree.platform.linux.LinuxPlatform;
import hometree.platform.macos.MacOsPlatform;
import hometree.platform.windows.WindowsNames;
import hometree.platform.windows.WindowsPlatform;
import hometree.runtime.PageMemory;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumeFileSystem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The operating system. Supporting another one means implementing this interface. Thread-safe.
 *
 * <p>A feature that the system lacks throws a {@link hometree.model.HometreeException} that names
 * the alternative.
 */
public interface Platform {
  static Platform detectPlatform() {
    String name = System.getProperty("os.name");
    if (name.startsWith("Windows")) {
      return new WindowsPlatform();
    }
    return name.startsWith("Mac") ? new MacOsPlatform() : new LinuxPlatform();
  }

  /** Prepares a process that starts in {@code mainClass}, and returns its arguments as typed. */
  default String[] initializeProcess(Class<?> mainClass, String[] arguments) {
    return arguments;
  }

  /** Denies other users access to the file or directory {@code path}. */
  default void restrictToOwner(Path path) throws IOException {
    var expected =
        PosixFilePermissions.fromString(Files.isDirectory(path) ? "rwx------" : "rw-------");
    // A full btrfs refuses even a change of mode.
    if (!Files.getPosixFilePermissions(path).equals(expected)) {
      Files.setPosixFilePermissions(path, expected);
    }
  }

  /** Returns the name of a local copy of an entry whose {@code name} is valid on POSIX. */
  default String toLocalName(String name) {
    return name;
  }

  /** As {@link #toLocalName}, for a file system with the rules of Windows, such as exFAT. */
  default String toPortableName(String name) {
    return WindowsNames.replaceForbidden(name);
  }

  /**
   * Returns the child {@code name} of {@code directory}.
   *
   * @throws IllegalArgumentException if no path of this system has that name
   */
  default Path resolveName(Path directory, FileName name) {
    if (FileName.of(name.toString()).equals(name)) {
      return directory.resolve(name.toString());
    }
    Path path = NativePaths.resolve(directory, List.of(name));
    if (!NativePaths.getName(path).equals(name)) {
      throw new IllegalArgumentException("the name " + name + " is not UTF-8");
    }
    return path;
  }

  /** Returns an ASCII path that names the existing {@code directory} until the process ends. */
  default Path getAsciiAlias(Path directory) throws IOException {
    throw new HometreeException(
        ErrorCode.INVALID_PATH,
        "the name of %s has a character above U+FFFF, which the store cannot open on this system: give another directory as --home"
            .formatted(directory));
  }

  /** Returns the directory in which the user's programs keep their data. */
  Path getUserDataDirectory(UserEnvironment environment);

  /** Returns the file system of the volume at the absolute path {@code root}, present or not. */
  VolumeFileSystem openVolume(Path root);

  /** Returns the ctime, which no program can set back, or null if the JDK reports none here. */
  default @Nullable FileTime readChangeTime(Path file) throws IOException {
    return file.getFileSystem().supportedFileAttributeViews().contains("unix")
        ? (FileTime) Files.getAttribute(file, "unix:ctime")
        : null;
  }

  /** Opens {@code directory} for writing below it. */
  DirectoryHandle openDirectory(Path directory) throws IOException;

  /** Runs {@code task} on the calling thread, with the lowest disk priority if there is one. */
  default void runWithIdleIoPriority(Runnable task) {
    task.run();
  }

  /**
   * Runs {@code listener} when a network link or route changes, if the system reports that, until
   * the result is closed.
   */
  default AutoCloseable watchRoutes(Runnable listener) throws IOException {
    return () -> {};
  }

  /** Returns the next hop of the preferred IPv4 default route that has one. May block. */
  Optional<InetAddress> findDefaultGateway() throws IOException;

  /** Returns whether the system reports the network of the default route as metered. May block. */
  default boolean isNetworkMetered() {
    return false;
  }

  default PageMemory getPageMemory() {
    return PageMemory.PORTABLE;
  }

  /** Mounts {@code source} on the empty directory {@code mountPoint}, creating it if necessary. */
  Mount mountTree(MountSource source, Path mountPoint) throws IOException;

  /** Starts the user's browser on {@code url}, without waiting for it. */
  void openBrowser(String url) throws IOException;

  /** Starts the program that the desktop associates with the regular {@code file}. */
  default void openFile(Path file) throws IOException {
    openBrowser(file.toAbsolutePath().toString());
  }

  /** Shows {@code path} in its parent directory in the file manager, and never opens it. */
  void revealPath(Path path) throws IOException;

  /**
   * Starts the script {@code launcher} so that it outlives this process and its terminal.
   *
   * @return completes with the exit status of the launcher
   */
  CompletableFuture<Integer> startDetached(String launcher, List<String> arguments)
      throws IOException;

  UserService getUserService(UserEnvironment environment);

  /** Returns the runner of the optional programs on this process's search path. */
  default ProgramRunner getProgramRunner() {
    return new LimitedProgramRunner();
  }

  /** Returns whether a selector must be closed by the only thread that has selected with it. */
  default boolean confinesSelectorsToOneThread() {
    return false;
  }

  /** Returns whether every browser of this system resolves the names below {@code localhost}. */
  default boolean resolvesLocalhostSubdomains() {
    return true;
  }

  /**
   * Returns who owns the end {@code client} of a connection, or null if the system does not tell.
   */
  @Nullable LocalAccount findClientAccount(InetSocketAddress server, InetSocketAddress client);
}
