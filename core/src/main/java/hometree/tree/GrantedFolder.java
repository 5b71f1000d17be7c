package hometree.tree;

import hometree.tree.name.TreePaths;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the folders that a client is limited to.
 *
 * @param id the {@link Entry#id} of the folder or directory
 * @param viaFolderId the virtual folder or group through which a disk directory was named, or null.
 *     That directory is granted only as far as the folder lists it
 */
public record GrantedFolder(String id, @Nullable String viaFolderId) {
  private static final char SEPARATOR = '@';

  /** Returns the grant of what {@code view} lists at {@code path}. */
  public static GrantedFolder ofPath(TreeView view, String path) {
    Entry entry = view.resolve(path);
    List<String> segments = TreePaths.splitPath(path);
    Entry folder = entry;
    for (int count = segments.size() - 1; !folder.volume().isNone(); count--) {
      folder = view.resolve("/" + String.join("/", segments.subList(0, count)));
    }
    boolean isInVirtualFolder =
        !entry.volume().isNone()
            && !view.resolve("/" + segments.getFirst())
                .id()
                .equals(view.resolve(TreePaths.DEVICES).id());
    return new GrantedFolder(entry.id(), isInVirtualFolder ? folder.id() : null);
  }

  /** Parses the result of {@link #encodeText}. Only the names in a group's ID can have an "@". */
  public static GrantedFolder parseText(String text) {
    int index = text.indexOf(SEPARATOR);
    return index < 0 || text.lastIndexOf('/', index) >= 0
        ? new GrantedFolder(text, null)
        : new GrantedFolder(text.substring(0, index), text.substring(index + 1));
  }

  public String encodeText() {
    return viaFolderId == null ? id : id + SEPARATOR + viaFolderId;
  }
}
