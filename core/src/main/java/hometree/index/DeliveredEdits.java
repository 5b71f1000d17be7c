package hometree.index;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.VersionVector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Recognizes the duplicates of a phone's edit. A phone that loses a response sends the edit to
 * another member, so members that have not synced each apply it, and each writes a receipt. See
 * {@code journal/edits-through-any-member.md}.
 */
public final class DeliveredEdits {
  /** The delivery {@code sequence} wrote {@code count} revisions, starting at {@code first}. */
  public record Range(long sequence, Id first, long count) {
    public static Range decodeBody(Body body) {
      ByteReader reader = new ByteReader(body.data());
      return new Range(reader.readVarint(), reader.readId(), reader.readVarint());
    }

    public Body encodeBody() {
      ByteWriter writer = new ByteWriter().writeVarint(sequence).writeId(first).writeVarint(count);
      return Body.of(RecordType.PROPERTY, Id.NONE, writer.toByteArray());
    }

    public boolean containsRevision(Id id) {
      return id.stream() == first.stream()
          && id.sequence() >= first.sequence()
          && id.sequence() < first.sequence() + count;
    }

    public Stream<Id> streamRevisions() {
      return Stream.iterate(first, Id::next).limit(count);
    }
  }

  /** One application of a delivery. {@code field} names its queue. */
  private record Receipt(String field, Range range) {
    boolean isDuplicateOf(Receipt other) {
      return field.equals(other.field)
          && range.sequence == other.range.sequence
          && !range.equals(other.range);
    }
  }

  private DeliveredEdits() {}

  /** Returns the retained receipts of the property {@code key}. */
  public static Stream<Range> readRanges(ReplicaSnapshot snapshot, RecordKey key) {
    return Stream.ofNullable(snapshot.findState(key))
        .flatMap(RecordState::streamRevisions)
        .map(revision -> Range.decodeBody(revision.body()));
  }

  /** Returns whether another member has also applied the edit that wrote {@code revision}. */
  public static boolean hasDuplicate(ReplicaSnapshot snapshot, Id subject, Id revision) {
    return !listDuplicates(readReceipts(snapshot, subject), revision).isEmpty();
  }

  /**
   * Returns whether {@code vector} covers another application of the edit that wrote {@code
   * revision} of {@code subject}. A queue is delivered in order, so a later edit stands in for one
   * whose receipt has left the history.
   */
  static boolean isDuplicateCovered(
      ReplicaSnapshot snapshot, VersionVector vector, Id subject, Id revision) {
    List<Receipt> receipts = readReceipts(snapshot, subject);
    return receipts.stream()
        .filter(own -> own.range.containsRevision(revision))
        .anyMatch(own ->
            receipts.stream()
                .anyMatch(other ->
                    other.field.equals(own.field)
                        && other.range.sequence >= own.range.sequence
                        && !other.equals(own)
                        && vector.covers(other.range.first)));
  }

  /** Returns whether a duplicate of {@code folder} has been renamed, moved or deleted. */
  public static boolean hasChangedDuplicate(ReplicaSnapshot snapshot, Id folder) {
    return listDuplicates(readCreationReceipts(snapshot, folder), folder).stream()
        .flatMap(Range::streamRevisions)
        .flatMap(id -> Stream.ofNullable(snapshot.findWinner(RecordKey.ofEntity(id))))
        .anyMatch(winner -> !winner.id().equals(winner.key().subject()));
  }

  /**
   * Returns whether the link of {@code entry} into {@code folder} only repeats a link into a
   * duplicate of that folder, where it has been removed or replaced.
   */
  public static boolean isRemovedDuplicateLink(ReplicaSnapshot snapshot, Id entry, Id folder) {
    List<Receipt> receipts = readReceipts(snapshot, entry);
    RecordState link =
        receipts.size() < 2
            ? null
            : snapshot.findState(new RecordKey(entry, Fields.LINK_PREFIX + folder));
    if (link == null) {
      return false;
    }
    RecordTable table = snapshot.getTable();
    List<Id> removedIds = new ArrayList<>();
    snapshot.forEachProperty(
        table.findRecord(entry),
        row -> {
          String field = table.getField(table.getRecord(row));
          if (field.startsWith(Fields.LINK_PREFIX) && !field.equals(link.key().field())) {
            table.readState(row).history().forEach(revision -> removedIds.add(revision.id()));
          }
        });
    return listDuplicates(receipts, link.winner().id()).stream()
        .anyMatch(duplicate -> removedIds.stream().anyMatch(duplicate::containsRevision));
  }

  /** Returns the leaves of an annotation's {@code state} whose duplicate has been superseded. */
  static List<Revision> findSupersededDuplicates(ReplicaSnapshot snapshot, RecordState state) {
    if (state.history().isEmpty() || !Fields.isAnnotation(state.key().field())) {
      return List.of();
    }
    List<Receipt> receipts =
        state
            .streamRevisions()
            .map(revision -> revision.key().subject())
            .distinct()
            .flatMap(subject -> readReceipts(snapshot, subject).stream())
            .toList();
    return state.leaves().stream()
        .filter(leaf ->
            listDuplicates(receipts, leaf.id()).stream()
                .anyMatch(duplicate -> isSuperseded(state, leaf, duplicate)))
        .toList();
  }

  private static boolean isSuperseded(RecordState state, Revision leaf, Range duplicate) {
    // Duplicates have equal timestamps, so one that is older than a full history has left it.
    boolean hasLeftHistory =
        state.history().size() == RecordState.MAX_EDITED_HISTORY
            && leaf.timestamp() <= state.history().getLast().timestamp();
    return state.leaves().stream().map(Revision::id).noneMatch(duplicate::containsRevision)
        && (hasLeftHistory
            || state.history().stream().map(Revision::id).anyMatch(duplicate::containsRevision));
  }

  private static List<Range> listDuplicates(List<Receipt> receipts, Id revision) {
    return receipts.stream()
        .filter(own -> own.range.containsRevision(revision))
        .flatMap(own -> receipts.stream().filter(own::isDuplicateOf))
        .map(Receipt::range)
        .toList();
  }

  private static List<Receipt> readReceipts(ReplicaSnapshot snapshot, Id subject) {
    RecordTable table = snapshot.getTable();
    List<Receipt> receipts = new ArrayList<>(readCreationReceipts(snapshot, subject));
    snapshot.forEachProperty(
        table.findRecord(subject),
        row -> {
          String field = table.getField(table.getRecord(row));
          if (field.startsWith(Fields.DELIVERY_PREFIX)) {
            receipts.addAll(readQueueReceipts(snapshot, new RecordKey(subject, field)));
          }
        });
    return receipts;
  }

  private static List<Receipt> readCreationReceipts(ReplicaSnapshot snapshot, Id folder) {
    Revision queue = snapshot.findWinner(new RecordKey(folder, Fields.CREATING_QUEUE));
    return queue == null
        ? List.of()
        : readQueueReceipts(
            snapshot, RecordKey.ofHousehold(Fields.DELIVERY_PREFIX + queue.body().decodeText()));
  }

  private static List<Receipt> readQueueReceipts(ReplicaSnapshot snapshot, RecordKey key) {
    return readRanges(snapshot, key).map(range -> new Receipt(key.field(), range)).toList();
  }
}
