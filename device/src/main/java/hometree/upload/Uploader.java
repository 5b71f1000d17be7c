package hometree.upload;

import hometree.model.Id;
import hometree.scan.disk.VolumePath;

/**
 * Where a client may write. The member that has authenticated the client states it, and the host
 * enforces it.
 *
 * @param directory the client changes only entries below it, and learns of no others
 * @param quotaBytes the most that {@code directory} may hold, with its versions and unfinished
 *     uploads
 */
public record Uploader(Id volume, VolumePath directory, long quotaBytes) {
  public static final long NO_QUOTA = Long.MAX_VALUE;

  /** Returns whether {@code path} is below {@link #directory}. */
  public boolean containsPath(VolumePath path) {
    return UploadPaths.isBelow(path, directory);
  }

  boolean isLimited() {
    return quotaBytes != NO_QUOTA;
  }
}
