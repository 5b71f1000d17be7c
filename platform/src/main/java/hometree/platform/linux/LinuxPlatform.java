package hometree.platform.linux;

import hometree.mount.Mount;
import hometree.mount.MountSource;
import hometree.platform.LocalAccount;
import hometree.platform.Platform;
import hometree.platform.Programs;
import hometree.platform.UserEnvironment;
import hometree.platform.UserService;
import hometree.platform.disk.NioFileSystem;
import hometree.platform.disk.PathDirectoryHandle;
import hometree.platform.fuse.FuseMount;
import hometree.runtime.PageMemory;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.VolumeFileSystem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Linux. On other Unix systems, the features that they share with it work. */
public final class LinuxPlatform implements Platform {
  @Override
  public Path getUserDataDirectory(UserEnvironment environment) {
    return environment.getDirectory("XDG_DATA_HOME", ".local/share");
  }

  @Override
  public Path getAsciiAlias(Path directory) throws IOException {
    return DirectoryAliases.getAlias(directory);
  }

  @Override
  public VolumeFileSystem openVolume(Path root) {
    return hasKnownSyscallNumbers() && LinuxFileSystem.hasSystemCalls()
        ? new LinuxFileSystem(root)
        : new NioFileSystem(root, /* hasBirthTimes= */ false);
  }

  @Override
  public DirectoryHandle openDirectory(Path directory) throws IOException {
    return hasKnownSyscallNumbers()
        ? LinuxDirectoryHandle.openDirectory(directory)
        : new PathDirectoryHandle(directory);
  }

  @Override
  public void runWithIdleIoPriority(Runnable task) {
    if (hasKnownSyscallNumbers()) {
      IoPriority.runIdle(task);
    } else {
      task.run();
    }
  }

  @Override
  public AutoCloseable watchRoutes(Runnable listener) throws IOException {
    return hasKnownSyscallNumbers() ? RouteWatcher.watchRoutes(listener) : () -> {};
  }

  @Override
  public boolean isNetworkMetered() {
    return NetworkManager.isNetworkMetered();
  }

  @Override
  public PageMemory getPageMemory() {
    return hasKnownSyscallNumbers() ? new LinuxPageMemory() : PageMemory.PORTABLE;
  }

  @Override
  public Optional<InetAddress> findDefaultGateway() throws IOException {
    return LinuxRouteTable.findDefaultGateway();
  }

  @Override
  public Mount mountTree(MountSource source, Path mountPoint) throws IOException {
    return FuseMount.mountTree(source, mountPoint);
  }

  @Override
  public void openBrowser(String url) throws IOException {
    runXdgOpen(url);
  }

  @Override
  public void revealPath(Path path) throws IOException {
    try {
      Programs.runOpener(
          "dbus-send",
          "--session",
          "--print-reply",
          "--dest=org.freedesktop.FileManager1",
          "/org/freedesktop/FileManager1",
          "org.freedesktop.FileManager1.ShowItems",
          "array:string:" + path.toUri().toString().replace(",", "%2C").replaceFirst("/$", ""),
          "string:");
    } catch (IOException _) {
      // Not every file manager can select an entry.
      runXdgOpen(Objects.requireNonNullElse(path.getParent(), path).toString());
    }
  }

  /**
   * A service starts before the desktop, so it has no display, and its stop would kill the program.
   * A unit of its own gets the session's current environment.
   */
  private static void runXdgOpen(String target) throws IOException {
    if (!String.valueOf(ProcessHandle.current().pid()).equals(System.getenv("SYSTEMD_EXEC_PID"))) {
      Programs.runOpener("xdg-open", target);
      return;
    }
    // systemd expands variables in arguments.
    Programs.runOpener(
        "systemd-run",
        "--user",
        "--collect",
        "--wait",
        "--property=KillMode=process",
        "--",
        "xdg-open",
        target.replace("$", "$$"));
  }

  @Override
  public CompletableFuture<Integer> startDetached(String launcher, List<String> arguments)
      throws IOException {
    return Programs.startWrapped("setsid", launcher, arguments);
  }

  @Override
  public UserService getUserService(UserEnvironment environment) {
    return new SystemdService(
        environment.getDirectory("XDG_CONFIG_HOME", ".config").resolve("systemd/user"));
  }

  private static boolean hasKnownSyscallNumbers() {
    return System.getProperty("os.name").equals("Linux")
        && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"));
  }

  @Override
  public @Nullable LocalAccount findClientAccount(
      InetSocketAddress server, InetSocketAddress client) {
    return hasKnownSyscallNumbers() ? SocketOwners.findClientAccount(server, client) : null;
  }
}
