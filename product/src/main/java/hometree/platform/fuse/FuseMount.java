package hometree.platform.fuse;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.mount.Mount;
import hometree.mount.MountSource;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.cryptomator.jfuse.api.Fuse;
import org.cryptomator.jfuse.api.FuseBuilder;
import org.cryptomator.jfuse.api.FuseMountFailedException;

/** A tree that is mounted through libfuse 3. */
public final class FuseMount implements Mount {
  private static final List<String> LIBRARY_DIRECTORIES =
      List.of("/usr/lib/x86_64-linux-gnu", "/usr/lib/aarch64-linux-gnu", "/usr/lib64", "/usr/lib");
  private static final List<String> LIBRARY_NAMES = List.of("libfuse3.so.3", "libfuse3.so.4");

  /** auto_unmount also removes the mount if this process is killed. */
  private static final String OPTIONS =
      "ro,auto_unmount,fsname=hometree,subtype=hometree,negative_timeout=0,entry_timeout=%1$s,attr_timeout=%1$s"
          .formatted(TreeFileSystem.ATTRIBUTE_TIMEOUT.toMillis() / 1000.0);

  private final Fuse fuse;
  private final Path realMountPoint;

  private FuseMount(Fuse fuse, Path realMountPoint) {
    this.realMountPoint = realMountPoint;
    this.fuse = fuse;
  }

  /** Mounts {@code source} on the empty directory {@code mountPoint}, creating it if necessary. */
  public static Mount mountTree(MountSource source, Path mountPoint) throws IOException {
    FuseBuilder builder = createBuilder();
    try (DirectoryStream<Path> children =
        Files.newDirectoryStream(Files.createDirectories(mountPoint))) {
      if (children.iterator().hasNext()) {
        throw createFailure(mountPoint + " is not empty: choose an empty or new directory");
      }
    }
    Path realMountPoint = mountPoint.toRealPath();
    Fuse fuse = builder.build(new TreeFileSystem(source, builder.errno()));
    try {
      fuse.mount("hometree", mountPoint, "-o", OPTIONS);
    } catch (FuseMountFailedException e) {
      throw createFailure(
          "%s (%s): check that the fuse3 package is installed and /dev/fuse is accessible"
              .formatted(mountPoint, e.getMessage()));
    }
    return new FuseMount(fuse, realMountPoint);
  }

  /** Reads the mount table, because jfuse does not report an unmount by another program. */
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

  private static FuseBuilder createBuilder() {
    for (String directory : LIBRARY_DIRECTORIES) {
      for (String name : LIBRARY_NAMES) {
        Path library = Path.of(directory, name);
        if (Files.exists(library) && Files.exists(Path.of("/dev/fuse"))) {
          FuseBuilder builder = Fuse.builder();
          builder.setLibraryPath(library.toString());
          return builder;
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
  public void close() throws TimeoutException {
    fuse.close();
  }
}
