package hometree.tree.edit;

import static hometree.index.RecordTable.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.tree.Delivery;
import hometree.tree.identity.Anchor;
import hometree.tree.listing.TreeState;
import hometree.tree.name.DeviceNamespace;
import hometree.tree.view.Identities;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes an entry that left the tree before a client's edit of it arrived. As for the edit of a
 * device that was away, scanners then find the entry by its anchor, or it is listed as missing.
 */
final class DeliveryAnchors {
  private DeliveryAnchors() {}

  /** Returns whether {@code subject} is a disk entry that the tree no longer shows. */
  static boolean hasLeftTree(TreeState state, Id subject) {
    if (subject.isNone() || Identities.findDiskEntry(state, subject) != NONE) {
      return false;
    }
    int row = state.snapshot.findRow(RecordKey.ofEntity(subject));
    return row != NONE && state.table.getType(row).isDiskEntry();
  }

  /** Returns null if nothing describes the subject, which is then missing without a name. */
  static @Nullable Anchor findAnchor(TreeState state, Delivery delivery) {
    Delivery.SeenEntry seen = delivery.seenEntry();
    Anchor known = Anchor.findLatest(state.snapshot, delivery.subject());
    return known != null || seen == null ? known : convertEntry(state, seen);
  }

  /** The tombstone of a file without annotations has no name, so only the client knows it. */
  private static @Nullable Anchor convertEntry(TreeState state, Delivery.SeenEntry seen) {
    for (DeviceNamespace.VolumeNode volume : state.namespace.volumes().values()) {
      if (seen.path().startsWith(volume.getPath() + "/")) {
        return createAnchor(volume.id(), volume.getPath(), seen);
      }
    }
    for (DeviceNamespace.VolumeNode volume : state.namespace.volumes().values()) {
      for (String formerPath : listFormerPaths(state, volume)) {
        if (seen.path().startsWith(formerPath + "/")) {
          return createAnchor(volume.id(), formerPath, seen);
        }
      }
    }
    return null;
  }

  private static List<String> listFormerPaths(TreeState state, DeviceNamespace.VolumeNode volume) {
    return Stream.ofNullable(state.snapshot.findState(RecordKey.ofEntity(volume.id())))
        .flatMap(record -> record.history().stream())
        .filter(revision -> !revision.body().deleted())
        .map(revision -> BodyCodec.decodeVolume(revision.body()))
        .map(former ->
            new DeviceNamespace.VolumeNode(
                    volume.id(),
                    former.name(),
                    former,
                    former.portable()
                        ? former.name()
                        : state.household.getDeviceName(former.host()))
                .getPath())
        .toList();
  }

  private static Anchor createAnchor(Id volume, String volumePath, Delivery.SeenEntry seen) {
    return new Anchor(
        new Body(
            RecordType.PROPERTY,
            false,
            volume,
            seen.path().substring(volumePath.length() + 1).getBytes(UTF_8),
            seen.size(),
            seen.modifiedMillis(),
            Body.NO_DATE,
            Id.NONE));
  }
}
