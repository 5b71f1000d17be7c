package hometree.platform.windows;

import hometree.media.thumbnail.ProgramRunner;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.mount.Mount;
import hometree.mount.MountSource;
import hometree.platform.LocalAccount;
import hometree.platform.Platform;
import hometree.platform.UserEnvironment;
import hometree.platform.UserService;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.VolumeFileSystem;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** 64-bit Windows, which has no mount. */
public final class WindowsPlatform implements Platform {
  private static final int SHOW_NORMAL = 1;
  private static final int MAX_SHELL_ERROR_CODE = 32;

  @Override
  public String[] initializeProcess(Class<?> mainClass, String[] arguments) {
    if (System.getenv(StartupService.SERVICE_VARIABLE) != null) {
      StopEvent.exitOnEvent();
    }
    UnicodeConsole.enableUtf8Output();
    return UnicodeConsole.readArguments(mainClass.getName()).toArray(String[]::new);
  }

  /** Not the roaming profile, which would copy one device's key to other computers. */
  @Override
  public Path getUserDataDirectory(UserEnvironment environment) {
    return environment.getDirectory("LOCALAPPDATA", "AppData/Local");
  }

  @Override
  public void restrictToOwner(Path path) throws IOException {
    AccessControl.restrictToUser(path);
  }

  @Override
  public String toLocalName(String name) {
    return WindowsNames.replaceForbidden(name);
  }

  @Override
  public VolumeFileSystem openVolume(Path root) {
    return new WindowsFileSystem(root);
  }

  @Override
  public DirectoryHandle openDirectory(Path directory) throws IOException {
    return WindowsDirectoryHandle.openDirectory(directory);
  }

  @Override
  public Optional<InetAddress> findDefaultGateway() throws IOException {
    return WindowsRouteTable.findDefaultGateway();
  }

  @Override
  public Mount mountTree(MountSource source, Path mountPoint) {
    throw new HometreeException(
        ErrorCode.INVALID_REQUEST,
        "\"mount\" needs Linux: on Windows, use the address that \"hometree webdav\" prints");
  }

  @Override
  public void openBrowser(String url) throws IOException {
    executeInShell(url, "");
  }

  @Override
  public void revealPath(Path path) throws IOException {
    executeInShell(System.getenv("SystemRoot") + "\\explorer.exe", "/select,\"" + path + "\"");
  }

  @Override
  public CompletableFuture<Integer> startDetached(String launcher, List<String> arguments)
      throws IOException {
    return StartupService.startOnce(launcher, arguments);
  }

  private static void executeInShell(String target, String parameters) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long code =
          Win32.ShellExecuteW.invoke(
                  0,
                  0,
                  Win32.allocateString(arena, target),
                  parameters.isEmpty() ? 0 : Win32.allocateString(arena, parameters),
                  0,
                  SHOW_NORMAL)
              .value();
      if (code <= MAX_SHELL_ERROR_CODE) {
        throw new IOException("ShellExecuteW failed with code " + code);
      }
    }
  }

  @Override
  public UserService getUserService(UserEnvironment environment) {
    return new StartupService(
        environment
            .getDirectory("APPDATA", "AppData/Roaming")
            .resolve("Microsoft/Windows/Start Menu/Programs/Startup"),
        environment.getDirectory("USERPROFILE", "").toString());
  }

  /**
   * The JDK frees a closed selector's pending polls at once, and Wine writes the status of another
   * thread's cancelled poll later.
   */
  @Override
  public boolean confinesSelectorsToOneThread() {
    return true;
  }

  @Override
  public ProgramRunner getProgramRunner() {
    return new WindowsProgramRunner();
  }

  @Override
  public LocalAccount findClientAccount(InetSocketAddress server, InetSocketAddress client) {
    return WindowsSocketOwners.findClientAccount(server, client);
  }
}
