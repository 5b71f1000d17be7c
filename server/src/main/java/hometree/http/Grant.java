package hometree.http;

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
}
