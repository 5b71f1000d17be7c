package hometree.tree;

import hometree.model.Id;
import hometree.model.RecordType;
import hometree.tree.identity.Anchor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Annotations that no entry of the tree shows.
 *
 * @param id the member of the component that was recorded last
 * @param lastPath null, like {@code anchor}, if no record retains the entry's name
 * @param successorPath for {@link Reason#NOT_TRANSFERRED}, the entry that {@code id} resolves to
 * @param values greatest first; a field with an open conflict has several
 * @param suggestions the best first; empty unless the {@link MissingQuery} includes them
 */
public record MissingEntry(
    Id id,
    RecordType type,
    Reason reason,
    @Nullable String lastPath,
    @Nullable Anchor anchor,
    @Nullable String successorPath,
    List<RevisionInfo> values,
    List<Suggestion> suggestions) {

  /** Why the annotations are not shown. */
  public enum Reason {
    /** The entry was deleted, or moved out of every volume. */
    DELETED,
    VOLUME_REMOVED,
    /** It is still on its disk, but excluded or ignored. */
    NOT_SHARED,
    /** The ID is an alias, and these values never reached its target. */
    NOT_TRANSFERRED
  }
}
