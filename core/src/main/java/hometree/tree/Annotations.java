package hometree.tree;

import hometree.model.Id;
import java.util.List;
import java.util.Map;

/** The members of {@link EntryDetails} that an entry's records alone decide. */
public record Annotations(
    Map<String, String> attributes,
    Map<String, Id> revisions,
    List<String> tags,
    Map<String, Id> linkFolderIds,
    List<RevisionInfo> conflicts,
    List<RevisionInfo> history) {
  public static Annotations ofDetails(EntryDetails details) {
    return new Annotations(
        details.attributes(),
        details.revisions(),
        details.tags(),
        details.linkFolderIds(),
        details.conflicts(),
        details.history());
  }
}
