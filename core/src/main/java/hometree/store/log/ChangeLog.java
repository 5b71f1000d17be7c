package hometree.store.log;

import hometree.codec.ByteReader;
import hometree.codec.MalformedDataException;
import hometree.model.Id;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/**
 * The stored batches, keyed by the ID of their last change. Trimming and state transfers leave
 * gaps. Thread-safe.
 */
public final class ChangeLog {
  private final KeyValueStore store;

  public ChangeLog(KeyValueStore store) {
    this.store = store;
  }

  public static Mutation createInsertion(Batch batch) {
    return new Mutation(createKey(batch.getLast()), batch.getBytes());
  }

  public static Mutation createDeletion(Id lastChange) {
    return new Mutation(createKey(lastChange), null);
  }

  /**
   * Returns the consecutive batches from {@code first} to at most {@code lastSequence}, ending with
   * the one that reaches {@code maxBytes} or {@code maxChanges}; none if the log lacks {@code
   * first}.
   *
   * @throws MalformedDataException if a batch is damaged
   */
  public List<Batch> readBatches(Id first, long lastSequence, int maxBytes, int maxChanges) {
    return readBatches(first, lastSequence, maxBytes, maxChanges, UnaryOperator.identity());
  }

  /** Like the other overload, but returns and counts the results of {@code converter}. */
  public List<Batch> readBatches(
      Id first, long lastSequence, int maxBytes, int maxChanges, UnaryOperator<Batch> converter) {
    List<Batch> batches = new ArrayList<>();
    long[] byteCount = {0};
    store.scan(
        KeySpace.LOG.startKey().writeLong(first.stream()).toByteArray(),
        createKey(first),
        (key, value) -> {
          Batch batch = converter.apply(new Batch(value));
          long expected =
              batches.isEmpty() ? first.sequence() : batches.getLast().getLast().sequence() + 1;
          long last = batch.getLast().sequence();
          if (batch.getFirst().sequence() != expected || last > lastSequence) {
            return false;
          }
          batches.add(batch);
          byteCount[0] += batch.getByteCount();
          return last < lastSequence
              && byteCount[0] < maxBytes
              && last - first.sequence() + 1 < maxChanges;
        });
    return batches;
  }

  /**
   * Returns the change after the batch that holds {@code id} and starts before it, or else {@code
   * id}.
   */
  public Id findBatchBoundary(Id id) {
    Id[] boundary = {id};
    store.scan(
        KeySpace.LOG.startKey().writeLong(id.stream()).toByteArray(),
        createKey(id),
        (key, value) -> {
          Batch batch = new Batch(value);
          boundary[0] = batch.getFirst().sequence() < id.sequence() ? batch.getLast().next() : id;
          return false;
        });
    return boundary[0];
  }

  /** Visits the ID of the last change and the unverified bytes of every batch. */
  public void forEachEntry(BiConsumer<Id, byte[]> action) {
    store.scan(
        KeySpace.LOG.startKey().toByteArray(),
        (key, value) -> {
          ByteReader reader = new ByteReader(key, 1, key.length);
          action.accept(new Id(reader.readLong(), reader.readInt()), value);
          return true;
        });
  }

  /**
   * Returns a copy of the stored {@code batch} that reads its encoding from the log at each use.
   */
  public Batch createReference(Batch batch) {
    return batch.createReference(store, createKey(batch.getLast()));
  }

  private static byte[] createKey(Id id) {
    return KeySpace.LOG
        .startKey()
        .writeLong(id.stream())
        .writeInt((int) id.sequence())
        .toByteArray();
  }
}
