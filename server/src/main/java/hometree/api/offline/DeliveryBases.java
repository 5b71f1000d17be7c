package hometree.api.offline;

import hometree.http.JsonObject;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.node.Node;
import hometree.sync.SyncStatus;
import hometree.tree.Delivery;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Tests the changes that one delivery refers to. The session does not imply them: a person may have
 * waived it, or imported the edit from another phone. Thread-safe.
 */
final class DeliveryBases {
  private final Node node;

  DeliveryBases(Node node) {
    this.node = node;
  }

  /**
   * Returns if this member has what {@code delivery} refers to, or if no active member has it.
   *
   * @throws HometreeException with {@code MISSING_BASE} while another member may have it
   */
  void requireBases(JsonObject body, Delivery delivery) {
    List<Id> missing = listMissingBases(body, delivery);
    if (missing.isEmpty() || delivery.findReceipt(node.getReplica().getSnapshot()) != null) {
      return;
    }
    if (!hasAllChanges(node.getSyncStatus()) || !hasAllChanges(node.probePeers())) {
      throw new HometreeException(
          ErrorCode.MISSING_BASE,
          "the edit is based on change %s, which this device lacks: connect all devices, or retire any that is lost"
              .formatted(missing.getFirst()));
    }
  }

  private static boolean hasAllChanges(SyncStatus status) {
    return status.peers().values().stream()
        .allMatch(peer -> peer.isConnected() && peer.changesAhead() == 0);
  }

  /** {@code required_changes} omits a reference for which a delivery of the client stands in. */
  private List<Id> listMissingBases(JsonObject body, Delivery delivery) {
    VersionVector required = VersionVector.of(DeliveryEndpoints.parseIds(body, "required_changes"));
    Stream<Id> folderIds =
        Stream.of(body.findString("folder_id"), body.getScalars("seen_ancestor").get("id"))
            .filter(Objects::nonNull)
            .filter(text -> text.matches("\\p{XDigit}+-\\d+"))
            .map(Id::parse);
    return Stream.of(
            Stream.of(delivery.subject()).filter(id -> !id.isNone()),
            folderIds,
            delivery.baseRevisions().stream(),
            DeliveryEndpoints.parseIds(body, "folder_revisions").stream(),
            DeliveryEndpoints.parseIds(body, "base_changes").stream())
        .flatMap(ids -> ids)
        .filter(id -> required.covers(id) && !node.getReplica().getSnapshot().covers(id))
        .toList();
  }
}
