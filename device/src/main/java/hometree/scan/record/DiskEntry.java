package hometree.scan.record;

import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.IgnoreScope;
import hometree.scan.status.IgnoreReason;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An entry that was seen on the disk. */
public record DiskEntry(Directory directory, FileName name, FileStatus status) {
  public VolumePath getPath() {
    return directory.getPath().resolve(name);
  }

  public boolean isMountPoint() {
    return status.isDirectory() && status.mountId() != directory.getStatus().mountId();
  }

  /** Returns why {@code scope} leaves this entry out, or null if it is indexed. */
  public @Nullable IgnoreReason findIgnoreReason(IgnoreScope scope) {
    return scope.findReason(name, status.isDirectory(), isMountPoint());
  }

  public boolean isBelowAny(Set<VolumePath> directories) {
    return directory.getPath().isWithinAny(directories);
  }
}
