package hometree.tree.edit;

import hometree.codec.ByteReader;
import hometree.index.DeliveredEdits;
import hometree.index.DeliveredEdits.Range;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.store.KeyValueStore;
import hometree.store.LocalKey;
import hometree.tree.Delivery;
import hometree.tree.DeliveryId;
import hometree.tree.identity.Anchor;
import hometree.tree.listing.TreeState;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes {@link Fields#DELIVERY_PREFIX} for one delivery. The receipt is a change of the
 * edit's own transaction, so a device that loses or regains one of them does the same with the
 * other.
 */
final class DeliveryReceipt {
  /** What version 0.2.0 applied of a queue, which it stored on the device alone. */
  private record LegacyReceipt(long lastSequence, List<Range> ranges) {}

  private final KeyValueStore store;
  private final ReplicaSnapshot snapshot;
  private final Delivery delivery;

  private final boolean hasSubjectLeftTree;

  /** Null unless the subject has left the tree and something describes it. */
  private final @Nullable Anchor anchor;

  private volatile boolean isWritten;

  DeliveryReceipt(KeyValueStore store, TreeState state, Delivery delivery) {
    this.store = store;
    this.snapshot = state.snapshot;
    this.delivery = delivery;
    this.hasSubjectLeftTree = DeliveryAnchors.hasLeftTree(state, delivery.subject());
    this.anchor = hasSubjectLeftTree ? DeliveryAnchors.findAnchor(state, delivery) : null;
  }

  static @Nullable Id findCreatedFolder(TreeState state, DeliveryId id) {
    return DeliveredEdits.readRanges(
            state.snapshot, new RecordKey(Id.NONE, Fields.DELIVERY_PREFIX + id.queueId()))
        .filter(range -> range.sequence() == id.sequence())
        .flatMap(Range::streamRevisions)
        .filter(revision -> state.folders.records.contains(state.table.findRecord(revision)))
        .max(Comparator.comparing(state.folders::isLive).thenComparing(Comparator.naturalOrder()))
        .orElse(null);
  }

  /**
   * A later receipt proves nothing while the history is complete: this one may have been refused.
   */
  boolean isApplied() {
    long sequence = delivery.id().sequence();
    List<Long> sequences = readRanges(delivery.id().queueId()).map(Range::sequence).toList();
    return sequence <= readLegacyReceipt().lastSequence()
        || sequences.contains(sequence)
        || (sequences.size() > RecordState.MAX_EDITED_HISTORY
            && sequence < Collections.max(sequences));
  }

  /** Returns whether {@link #applyEdit} has written the receipt. */
  boolean isWritten() {
    return isWritten;
  }

  /** Returns whether the edit applies to {@code id} although the tree no longer shows it. */
  boolean isMissingSubject(Id id) {
    return hasSubjectLeftTree && id.equals(delivery.subject());
  }

  /** Runs {@code edit} so that it supersedes only its base. */
  <T> T applyEdit(Transaction transaction, Function<Transaction, T> edit) {
    if (anchor != null && Anchor.findStored(snapshot, delivery.subject()) == null) {
      anchor.writeTo(transaction, delivery.subject());
    }
    List<Range> baseRanges = readBaseRanges().toList();
    Id first = transaction.getNextId();
    T result =
        transaction.runWithBase(
            id ->
                delivery.baseRevisions().contains(id)
                    || baseRanges.stream().anyMatch(range -> range.containsRevision(id)),
            delivery.editMillis(),
            edit);
    List<Revision> revisions = transaction.listRevisionsFrom(first);
    checkQueueOrder(transaction, revisions);
    writeReceipts(
        transaction, revisions, new Range(delivery.id().sequence(), first, revisions.size()));
    isWritten = true;
    return result;
  }

  /** Makes the receipt reachable from each record whose duplicates {@link DeliveredEdits} finds. */
  private void writeReceipts(Transaction transaction, List<Revision> revisions, Range range) {
    RecordKey key = createKey(delivery.id().queueId());
    Set<Id> otherSubjects = new LinkedHashSet<>();
    for (Revision revision : revisions) {
      Id subject = revision.key().subject();
      String field = revision.key().field();
      if (subject.equals(revision.id()) && delivery.subject().isNone()) {
        transaction.put(
            new RecordKey(subject, Fields.CREATING_QUEUE),
            Body.ofText(delivery.id().queueId().toString()));
      } else if (Fields.isAnnotation(field) || field.equals(Fields.EDITED)) {
        otherSubjects.add(subject);
      }
    }
    otherSubjects.remove(key.subject());
    otherSubjects.forEach(subject ->
        transaction.putResolved(new RecordKey(subject, key.field()), range.encodeBody()));
    transaction.putResolved(key, range.encodeBody());
  }

  /** Refuses {@code revisions} if a later delivery of the queue has written the same annotation. */
  private void checkQueueOrder(Transaction transaction, List<Revision> revisions) {
    List<Range> laterRanges =
        readRanges(delivery.id().queueId())
            .filter(range -> range.sequence() > delivery.id().sequence())
            .toList();
    for (Range later : laterRanges) {
      if (revisions.stream()
          .filter(revision -> Fields.isAnnotation(revision.key().field()))
          .map(revision -> Objects.requireNonNull(transaction.findState(revision.key())))
          .flatMap(RecordState::streamRevisions)
          .anyMatch(revision -> later.containsRevision(revision.id()))) {
        throw new HometreeException(
            ErrorCode.INVALID_REQUEST,
            "the later delivery %d has already changed the field that delivery %d would change"
                .formatted(later.sequence(), delivery.id().sequence()));
      }
    }
  }

  private Stream<Range> readBaseRanges() {
    Set<DeliveryId> bases = delivery.baseDeliveries();
    return bases == null
        ? Stream.concat(readLegacyReceipt().ranges().stream(), readRanges(delivery.id().queueId()))
            .filter(range -> range.sequence() < delivery.id().sequence())
        : bases.stream()
            .flatMap(base ->
                readRanges(base.queueId()).filter(range -> range.sequence() == base.sequence()));
  }

  /** A base that has left the bounded history is not superseded, and so stays as a conflict. */
  private Stream<Range> readRanges(UUID queueId) {
    return DeliveredEdits.readRanges(snapshot, createKey(queueId));
  }

  private RecordKey createKey(UUID queueId) {
    return new RecordKey(delivery.subject(), Fields.DELIVERY_PREFIX + queueId);
  }

  private LegacyReceipt readLegacyReceipt() {
    String queueId = delivery.id().queueId().toString();
    byte[] stored =
        store.get(LocalKey.RECEIPT_OF_FORMAT_3.startKey().writeString(queueId).toByteArray());
    if (stored == null) {
      return new LegacyReceipt(0, List.of());
    }
    ByteReader reader = new ByteReader(stored);
    long lastSequence = reader.readVarint();
    return new LegacyReceipt(
        lastSequence,
        reader.readList(item -> {
          Id first = item.readId();
          return new Range(lastSequence, first, item.readVarint() - first.sequence());
        }));
  }
}
