package hometree.http;

import hometree.model.HometreeException;
import hometree.tree.Entry;
import java.util.List;

/**
 * The limits of one client, in addition to those of its {@link Route.Role}.
 *
 * @param folderIds the encoded {@link hometree.tree.GrantedFolder}s that it is limited to; empty
 *     for the whole tree
 */
public record Grant(List<String> folderIds, boolean isReadOnly) {
  public static final Grant UNLIMITED = new Grant(List.of(), false);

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
