package hometree.tree;

import hometree.index.DeliveredEdits;
import hometree.index.DeliveredEdits.Range;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.tree.identity.Component;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /**
   * What the base {@code revision} held.
   *
   * @param value the text of an attribute, any text for a tag, and null for a removal
   */
  public record BaseValue(Id revision, String field, long timestamp, @Nullable String value) {
    private boolean matches(Revision other) {
      return other.timestamp() == timestamp
          && !other.body().isMarker()
          && other.body().deleted() == (value == null)
          && (value == null
              || field.startsWith(Fields.TAG_PREFIX)
              || other.body().decodeText().equals(value));
    }

    private boolean precedesHistory(RecordState state) {
      return state.history().size() >= RecordState.MAX_EDITED_HISTORY
          && timestamp <= state.history().getLast().timestamp();
    }
  }

  /** One member has applied an edit with the changes from {@code first} to {@code last}. */
  public record Receipt(Id first, Id last) {}

  /**
   * Returns this edit with the bases that {@code values} stand for in {@code snapshot}. A revision
   * that it does not retain is replaced by its duplicates: a phone sends its edit again after a
   * restore. One that has left the history is removed, so {@link #canApplyTo} does not wait for it.
   */
  public Delivery resolveBases(ReplicaSnapshot snapshot, Collection<BaseValue> values) {
    if (values.isEmpty()) {
      return this;
    }
    Map<String, RecordState> annotations = Component.of(snapshot, subject).readAnnotations();
    Set<Id> revisions = new HashSet<>(baseRevisions);
    for (BaseValue value : values) {
      RecordState state = annotations.get(value.field());
      if (state == null
          || state.streamRevisions().map(Revision::id).anyMatch(value.revision()::equals)) {
        continue;
      }
      List<Id> duplicates =
          state.streamRevisions().filter(value::matches).map(Revision::id).toList();
      if (!duplicates.isEmpty() || value.precedesHistory(state)) {
        revisions.remove(value.revision());
        revisions.addAll(duplicates);
      }
    }
    return new Delivery(id, subject, revisions, baseDeliveries, seenEntry, editMillis);
  }

  /**
   * Returns an application of this edit in {@code snapshot}, or null. If its receipt has left the
   * history, that of a later edit of the queue stands in for it, without that edit's revisions.
   */
  public @Nullable Receipt findReceipt(ReplicaSnapshot snapshot) {
    return Stream.ofNullable(snapshot.findState(createReceiptKey(id)))
        .flatMap(RecordState::streamRevisions)
        .map(revision -> Map.entry(revision.id(), Range.decodeBody(revision.body())))
        .filter(receipt -> receipt.getValue().sequence() >= id.sequence())
        .min(Comparator.comparingLong(receipt -> receipt.getValue().sequence()))
        .map(receipt ->
            new Receipt(
                receipt.getValue().sequence() == id.sequence()
                    ? receipt.getValue().first()
                    : receipt.getKey(),
                receipt.getKey()))
        .orElse(null);
  }

  /**
   * Returns whether a member that lacks other changes of the client's session gives this edit the
   * same base and timestamp as one that has them all.
   *
   * @param requiredChanges what the edit refers to, except the revisions of {@link #baseDeliveries}
   */
  public boolean canApplyTo(ReplicaSnapshot snapshot, Collection<Id> requiredChanges) {
    Set<Id> annotationRevisions =
        Component.of(snapshot, subject).readAnnotations().values().stream()
            .flatMap(RecordState::streamRevisions)
            .map(Revision::id)
            .collect(Collectors.toSet());
    return editMillis != null
        && requiredChanges.stream().allMatch(snapshot::covers)
        // The subject may inherit a base through an edge that has not arrived.
        && baseRevisions.stream().filter(snapshot::covers).allMatch(annotationRevisions::contains)
        && Stream.ofNullable(baseDeliveries)
            .flatMap(Set::stream)
            .allMatch(base ->
                DeliveredEdits.readRanges(snapshot, createReceiptKey(base))
                    .anyMatch(range -> range.sequence() == base.sequence()));
  }

  private RecordKey createReceiptKey(DeliveryId delivery) {
    return new RecordKey(subject, Fields.DELIVERY_PREFIX + delivery.queueId());
  }
}
