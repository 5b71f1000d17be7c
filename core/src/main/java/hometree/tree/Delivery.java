package hometree.tree;

import hometree.model.Id;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One edit that a client made while it was offline, and what its author was shown.
 *
 * @param subject the disk entry that the edit names, or {@link Id#NONE}
 * @param baseRevisions the revisions of annotations that the client had seen
 * @param baseDeliveries the edits of {@code subject} that it had seen without knowing their
 *     revisions; null for all earlier ones of its queue
 * @param seenEntry lets the edit follow {@code subject} if that has since moved to a new ID
 * @param editMillis the client's clock at the edit, from which every member derives the same
 *     timestamp; null for the member's own clock
 */
public record Delivery(
    DeliveryId id,
    Id subject,
    Set<Id> baseRevisions,
    @Nullable Set<DeliveryId> baseDeliveries,
    @Nullable SeenEntry seenEntry,
    @Nullable Long editMillis) {

  /** The canonical path, size and mtime of a disk entry in the client's copy of the tree. */
  public record SeenEntry(String path, long size, long modifiedMillis) {}
}
