package hometree.scan.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Creates hometree's directories on a volume, whose hosts may have different user IDs. */
public final class MarkerDirectories {
  private MarkerDirectories() {}

  /** Creates {@code directory} with its parent's group and permissions, if the disk allows that. */
  public static void createDirectory(Path directory) throws IOException {
    Files.createDirectory(directory);
    try {
      PosixFileAttributes parent =
          Files.readAttributes(requireNonNull(directory.getParent()), PosixFileAttributes.class);
      PosixFileAttributeView view =
          Files.getFileAttributeView(directory, PosixFileAttributeView.class, NOFOLLOW_LINKS);
      Set<PosixFilePermission> permissions =
          EnumSet.copyOf(PosixFilePermissions.fromString("rwx------"));
      permissions.addAll(parent.permissions());
      if (!permissions.contains(PosixFilePermission.OTHERS_WRITE)) {
        view.setGroup(parent.group());
      }
      view.setPermissions(permissions);
    } catch (IOException | UnsupportedOperationException e) {
      LoggerFactory.getLogger(MarkerDirectories.class)
          .debug("{} keeps its default permissions: {}", directory, e.toString());
    }
  }
}
