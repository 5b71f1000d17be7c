package hometree.tree;

import hometree.model.Id;
import hometree.tree.identity.Side;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@link TreeEditor#detachEntry} would separate.
 *
 * @param members the other IDs that share the entry's annotations
 */
public record ComponentDetails(List<OtherMember> members, List<SharedValue> values) {
  /**
   * One other member.
   *
   * @param path its canonical path if it is {@code live}; otherwise its last one, or null
   */
  public record OtherMember(Id id, @Nullable String path, boolean live) {}

  /** A value, and the side that keeps it by default. */
  public record SharedValue(RevisionInfo revision, Side side) {}
}
