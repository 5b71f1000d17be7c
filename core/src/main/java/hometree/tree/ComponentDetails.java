package hometree.tree;

import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.Detachment;
import hometree.tree.identity.Side;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.TreeState;
import hometree.tree.view.Inspector;
import hometree.tree.view.MissingEntries;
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

  public static ComponentDetails describeEntry(TreeState state, Id entry) {
    Inspector inspector = new Inspector(state);
    return new ComponentDetails(
        Component.of(state.snapshot, entry).listMembers().stream()
            .filter(member -> !member.equals(entry))
            .map(member -> describeMember(state, member))
            .toList(),
        new Detachment(state.snapshot, entry)
            .listValues().entrySet().stream()
                .map(value ->
                    new SharedValue(inspector.describeRevision(value.getKey()), value.getValue()))
                .toList());
  }

  private static OtherMember describeMember(TreeState state, Id member) {
    int row = state.snapshot.findRow(RecordKey.ofEntity(member));
    if (state.isShown(row)) {
      return new OtherMember(member, new CanonicalPaths(state, row).getPath(row), true);
    }
    Anchor anchor = state.isWithheld(row) ? null : Anchor.findLatest(state.snapshot, member);
    return new OtherMember(
        member, anchor == null ? null : new MissingEntries(state).formatPath(anchor), false);
  }
}
