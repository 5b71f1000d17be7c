package hometree.tree.edit;

import static hometree.index.RecordTable.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.tree.Delivery;
import hometree.tree.identity.Anchor;
import hometree.tree.listing.TreeState;
import hometree.tree.name.DeviceNamespace;
import hometree.tree.view.Identities;
import org.jspecify.annotations.Nullable;

/**
 * Describes an entry that left the tree before a client's edit of it arrived. As for the edit of a
 * device that was away, scanners then find the entry by its anchor, or it is listed as missing.
 */
final class DeliveryAnchors {
  private DeliveryAnchors() {}

  /** Returns null if the tree shows the subject of {@code delivery}, or nothing describes it. */
  static @Nullable Anchor findAnchor(TreeState state, Delivery delivery) {
    Id subject = delivery.subject();
    Delivery.SeenEntry seen = delivery.seenEntry();
    if (seen == null || subject.isNone() || Identities.findDiskEntry(state, subject) != NONE) {
      return null;
    }
    int row = state.snapshot.findRow(RecordKey.ofEntity(subject));
    if (row == NONE || !state.table.getType(row).isDiskEntry()) {
      return null;
    }
    Anchor known = Anchor.findLatest(state.snapshot, subject);
    return known != null ? known : convertEntry(state, seen);
  }

  /** The tombstone of a file without annotations has no name, so only the client knows it. */
  private static @Nullable Anchor convertEntry(TreeState state, Delivery.SeenEntry seen) {
    for (DeviceNamespace.VolumeNode volume : state.namespace.volumes().values()) {
      String prefix = volume.getPath() + "/";
      if (seen.path().startsWith(prefix)) {
        return new Anchor(
            new Body(
                RecordType.PROPERTY,
                false,
                volume.id(),
                seen.path().substring(prefix.length()).getBytes(UTF_8),
                seen.size(),
                seen.modifiedMillis(),
                Body.NO_DATE,
                Id.NONE));
      }
    }
    return null;
  }
}
