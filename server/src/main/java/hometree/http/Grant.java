package hometree.http;

import hometree.model.HometreeException;
import hometree.tree.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The limits of one client, in addition to those of its {@link Route.Role}.
 *
 * @param folderIds the encoded {@link hometree.tree.GrantedFolder}s that it is limited to; empty
 *     for the whole tree
 * @param isReadOnly whether it may not edit annotations and folders
 * @param upload where it may write files, or null if nowhere
 */
public record Grant(List<String> folderIds, boolean isReadOnly, @Nullable UploadGrant upload) {
  /** Reads and edits the whole tree, and uploads nothing. */
  public static final Grant UNLIMITED = new Grant(List.of(), false, null);

  public static final Grant OWNER = new Grant(List.of(), false, UploadGrant.EVERYWHERE);

  /** Returns whether this equals {@code earlier}, or differs only by a higher quota. */
  public boolean continuesGrant(Grant earlier) {
    return equals(earlier)
        || (upload != null
            && earlier.upload() != null
            && upload.quotaBytes() > earlier.upload().quotaBytes()
            && upload.directoryId().equals(earlier.upload().directoryId())
            && folderIds.equals(earlier.folderIds())
            && isReadOnly == earlier.isReadOnly());
  }

  public boolean isScoped() {
    return !folderIds.isEmpty();
  }

  /**
   * Returns what this client may learn of the {@code failure} to read {@code file} at {@code path}.
   * The messages of the read path can name the file's disk path, or that of a copy.
   */
  public HometreeException redactReadFailure(Entry file, String path, HometreeException failure) {
    String reason =
        switch (failure.getCode()) {
          case OWNER_UNREACHABLE ->
              "device \"" + file.device() + "\" is unreachable, or cannot read it";
          case REVISION_CHANGED -> "it has changed; read it again from the start";
          case NOT_FOUND, NOT_A_FILE -> "it is no longer a file in this client's folders";
          default -> null;
        };
    return isScoped() && reason != null
        ? new HometreeException(failure.getCode(), "cannot read " + path + ": " + reason, failure)
        : failure;
  }
}
