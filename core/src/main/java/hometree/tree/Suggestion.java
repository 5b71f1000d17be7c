package hometree.tree;

import hometree.model.Id;
import java.util.List;

/**
 * An existing entry to which a person may want to attach a {@link MissingEntry}.
 *
 * @param evidence what the two share, strongest first
 * @param isUnambiguous whether it can be accepted in bulk: no other entry ranks as high, no other
 *     missing entry of the page resembles it as much, and none of its own values differs
 */
public record Suggestion(Id id, String path, List<Evidence> evidence, boolean isUnambiguous) {
  /** An attribute that a missing and an existing entry share. */
  public enum Evidence {
    DIGEST,
    /** For a directory, the paths, sizes and mtimes of most of its sample. */
    SIZE_AND_MTIME,
    NAME,
    POSITION
  }
}
