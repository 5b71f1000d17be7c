package hometree.platform.macos;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.mount.Mount;
import hometree.mount.MountSource;
import hometree.platform.LocalAccount;
import hometree.platform.Platform;
import hometree.platform.Programs;
import hometree.platform.UserEnvironment;
import hometree.platform.UserService;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.VolumeFileSystem;
import java.io.IOException;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** macOS, which has no mount. */
public final class MacOsPlatform implements Platform {
  private final SymbolLookup systemLibrary;

  public MacOsPlatform() {
    this(name -> Linker.nativeLinker().defaultLookup().find(name));
  }

  MacOsPlatform(SymbolLookup systemLibrary) {
    this.systemLibrary = systemLibrary;
  }

  @Override
  public Path getUserDataDirectory(UserEnvironment environment) {
    return environment.getUserHome().resolve("Library/Application Support");
  }

  @Override
  public VolumeFileSystem openVolume(Path root) {
    DatalessFiles.disableDownloads(systemLibrary);
    return new MacOsFileSystem(root);
  }

  @Override
  public DirectoryHandle openDirectory(Path directory) throws IOException {
    return MacOsDirectoryHandle.openDirectory(directory, MacOsDirectoryHandle.OpenFlags.DARWIN);
  }

  @Override
  public Optional<InetAddress> findDefaultGateway() throws IOException {
    return MacOsRouteTable.findDefaultGateway();
  }

  @Override
  public Mount mountTree(MountSource source, Path mountPoint) {
    throw new HometreeException(
        ErrorCode.INVALID_REQUEST,
        "\"mount\" needs Linux: on macOS, connect Finder to the address that \"hometree webdav\" prints");
  }

  @Override
  public void openBrowser(String url) throws IOException {
    Programs.runOpener("open", url);
  }

  @Override
  public void revealPath(Path path) throws IOException {
    Programs.runOpener("open", "-R", path.toString());
  }

  @Override
  public CompletableFuture<Integer> startDetached(String launcher, List<String> arguments)
      throws IOException {
    return Programs.startWrapped("nohup", launcher, arguments);
  }

  @Override
  public UserService getUserService(UserEnvironment environment) {
    return new LaunchdService(environment);
  }

  /** Safari leaves them to the system's resolver, which does not on all supported versions. */
  @Override
  public boolean resolvesLocalhostSubdomains() {
    return false;
  }

  @Override
  public @Nullable LocalAccount findClientAccount(
      InetSocketAddress server, InetSocketAddress client) {
    return MacOsSocketOwners.findClientAccount(server, client);
  }
}
