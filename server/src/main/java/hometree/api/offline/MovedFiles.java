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
import hometree.tree.name.EntryNames;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the new ID of a file that a limited client edited before it moved to another volume. The
 * client's description is matched only within its folders: as an anchor, it could match any file.
 */
final class MovedFiles {
  private MovedFiles() {}

  /**
   * Returns the only file of {@code view} with the name, size and mtime of {@code seen}, or null,
   * also if {@code id} was no file. A virtual folder may have listed it by a display name, or with
   * a suffix.
   */
  static @Nullable Id findSuccessor(TreeReader view, Id id, Delivery.SeenEntry seen) {
    Revision record = view.getSnapshot().findWinner(RecordKey.ofEntity(id));
    if (record == null || record.body().type() != RecordType.FILE) {
      return null;
    }
    String seenName = seen.path().substring(seen.path().lastIndexOf('/') + 1);
    PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, PageRequest.MAX_LIMIT);
    var page = view.search("size:" + seen.size(), request);
    List<Entry> matches =
        page.entries().stream()
            .filter(entry -> entry.modifiedMillis() == seen.modifiedMillis())
            .filter(entry ->
                Stream.of(entry.name(), view.resolveId(entry.id()).name())
                    .anyMatch(name ->
                        name.equals(seenName) || EntryNames.isSuffixedForm(seenName, name, id)))
            .toList();
    return matches.size() == 1 && page.nextCursor() == null ? matches.getFirst().recordId() : null;
  }
}
