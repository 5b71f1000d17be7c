package hometree.tree;

import hometree.model.Folder;
import hometree.model.Id;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything known of one entry.
 *
 * @param path the canonical path: under {@code /Devices} for a disk entry
 * @param attributes the fields that are set, as text: {@code rating} is a digit and {@code hidden}
 *     is {@code true} or {@code false}
 * @param revisions the winner of every field that was ever written, for {@link Edit#baseRevisions}
 * @param linkFolderIds the folders that the entry is linked into, by path
 * @param folder the definition, if the entry is a virtual folder
 * @param conflicts the losing revisions of the entry and its attributes, greatest first
 * @param history their current and retained superseded revisions, greatest first
 * @param annotatedCopies the details of the other copies of the file that have annotations. Those
 *     of an entry of a virtual folder or search are also part of its attributes, tags and links
 */
public record EntryDetails(
    Entry entry,
    String path,
    Map<String, String> attributes,
    Map<String, Id> revisions,
    List<String> tags,
    Map<String, Id> linkFolderIds,
    @Nullable Folder folder,
    List<RevisionInfo> conflicts,
    List<RevisionInfo> history,
    List<EntryDetails> annotatedCopies) {
  /** The limit of the copies that are listed for one value, and of the values of one field. */
  public static final int MAX_ANNOTATED_COPIES = 100;

  /** Returns the sorted paths of {@link #linkFolderIds}. */
  public List<String> links() {
    return linkFolderIds.keySet().stream().sorted().toList();
  }
}
