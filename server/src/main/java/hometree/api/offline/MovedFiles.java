package hometree.api.offline;

import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.tree.Delivery;
import hometree.tree.Entry;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.TreeReader;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the new ID of a file that a limited client edited before it moved to another volume. The
 * client's description is matched only within its folders: as an anchor, it could match any file.
 */
final class MovedFiles {
  private MovedFiles() {}

  /**
   * Returns the only file of {@code view} with the name, size and mtime of {@code seen}, or null,
   * also if {@code id} was no file.
   */
  static @Nullable Id findSuccessor(TreeReader view, Id id, Delivery.SeenEntry seen) {
    Revision record = view.getSnapshot().findWinner(RecordKey.ofEntity(id));
    if (record == null || record.body().type() != RecordType.FILE) {
      return null;
    }
    String suffix = "/" + seen.path().substring(seen.path().lastIndexOf('/') + 1);
    PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, PageRequest.MAX_LIMIT);
    var page = view.search("size:" + seen.size(), request);
    List<Entry> matches =
        page.entries().stream()
            .filter(entry -> entry.modifiedMillis() == seen.modifiedMillis())
            .filter(entry -> Objects.requireNonNull(entry.path()).endsWith(suffix))
            .toList();
    return matches.size() == 1 && page.nextCursor() == null ? matches.getFirst().recordId() : null;
  }
}
