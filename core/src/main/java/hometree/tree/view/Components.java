package hometree.tree.view;

import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.tree.ComponentDetails;
import hometree.tree.ComponentDetails.OtherMember;
import hometree.tree.ComponentDetails.SharedValue;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.Detachment;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.TreeState;

/** Describes the entries that share their annotations with one entry. */
final class Components {
  private Components() {}

  static ComponentDetails describeEntry(TreeState state, Id entry, boolean isForGuest) {
    Inspector inspector = new Inspector(state);
    return new ComponentDetails(
        Component.of(state.snapshot, entry).listMembers().stream()
            .filter(member -> !member.equals(entry))
            .map(member -> describeMember(state, member, isForGuest))
            .toList(),
        new Detachment(state.snapshot, entry)
            .listValues().entrySet().stream()
                .map(value ->
                    new SharedValue(inspector.describeRevision(value.getKey()), value.getValue()))
                .toList());
  }

  private static OtherMember describeMember(TreeState state, Id member, boolean isForGuest) {
    int row = state.snapshot.findRow(RecordKey.ofEntity(member));
    if (state.isShown(row)) {
      return new OtherMember(member, new CanonicalPaths(state, row).getPath(row), true);
    }
    Anchor anchor =
        state.isWithheld(row, isForGuest) ? null : Anchor.findLatest(state.snapshot, member);
    return new OtherMember(
        member, anchor == null ? null : new MissingEntries(state).formatPath(anchor), false);
  }
}
