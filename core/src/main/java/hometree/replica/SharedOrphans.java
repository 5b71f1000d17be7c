package hometree.replica;

import hometree.codec.MalformedDataException;
import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.store.log.Batch;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Orphaned batches with an edit that a {@link Salvager} cannot copy. Their author stores them in
 * properties of the household, so that any device that receives the missing changes applies them.
 * Confined to the apply thread.
 */
final class SharedOrphans {
  /** A batch, without its bytes, and the properties that hold those. */
  record SharedBatch(Id first, Id last, List<Id> dependencies, List<RecordKey> parts) {
    boolean isApplicable(ReplicaSnapshot snapshot) {
      return snapshot.getSequence(first.stream()) == first.sequence() - 1
          && dependencies.stream().allMatch(snapshot::covers);
    }
  }

  private @Nullable Household seenHousehold;

  /** By the common prefix of their properties' fields. */
  private Map<String, SharedBatch> batches = Map.of();

  static void writeBatch(Transaction transaction, Batch batch) {
    byte[] bytes = batch.getBytes();
    for (int start = 0; start < bytes.length; start += Body.MAX_DATA_BYTES) {
      RecordKey key =
          RecordKey.ofHousehold(
              "%s%s:%08x".formatted(Fields.ORPHAN_PREFIX, batch.getLast(), start));
      if (transaction.findState(key) == null) {
        int end = Math.min(bytes.length, start + Body.MAX_DATA_BYTES);
        transaction.put(
            key, Body.of(RecordType.PROPERTY, Id.NONE, Arrays.copyOfRange(bytes, start, end)));
      }
    }
  }

  static Batch readBatch(ReplicaSnapshot snapshot, List<RecordKey> parts) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (RecordKey key : parts) {
      Revision part = snapshot.findWinner(key);
      bytes.writeBytes(part == null ? new byte[0] : part.body().data());
    }
    return new Batch(bytes.toByteArray());
  }

  /** Returns the batches of which {@code snapshot} has every part. */
  @SuppressWarnings("ReferenceEquality") // Snapshots share one instance until it changes.
  List<SharedBatch> listBatches(ReplicaSnapshot snapshot) {
    if (snapshot.getHousehold() != seenHousehold) {
      seenHousehold = snapshot.getHousehold();
      Map<String, SharedBatch> current = new TreeMap<>();
      listParts(snapshot)
          .forEach((name, parts) -> {
            SharedBatch known = batches.get(name);
            SharedBatch batch =
                known != null && known.parts.equals(parts) ? known : describeBatch(snapshot, parts);
            if (batch != null) {
              current.put(name, batch);
            }
          });
      batches = current;
    }
    return List.copyOf(batches.values());
  }

  private static @Nullable SharedBatch describeBatch(
      ReplicaSnapshot snapshot, List<RecordKey> parts) {
    try {
      Batch batch = readBatch(snapshot, parts);
      return new SharedBatch(
          batch.getFirst(), batch.getLast(), batch.getDependencies().getEntries(), parts);
    } catch (MalformedDataException e) {
      LoggerFactory.getLogger(SharedOrphans.class)
          .debug("the orphaned batch in {} is incomplete: {}", parts.getFirst(), e.getMessage());
      return null;
    }
  }

  private static Map<String, List<RecordKey>> listParts(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    List<String> fields = new ArrayList<>();
    snapshot.forEachProperty(
        RecordTable.HOUSEHOLD_RECORD,
        row -> {
          String field = table.getField(table.getRecord(row));
          if (field.startsWith(Fields.ORPHAN_PREFIX) && !table.isDeleted(row)) {
            fields.add(field);
          }
        });
    Map<String, List<RecordKey>> parts = new TreeMap<>();
    fields.stream()
        .sorted()
        .forEach(field ->
            parts
                .computeIfAbsent(field.substring(0, field.lastIndexOf(':')), _ -> new ArrayList<>())
                .add(RecordKey.ofHousehold(field)));
    return parts;
  }
}
