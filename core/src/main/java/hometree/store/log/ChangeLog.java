package hometree.store.log;

import hometree.codec.ByteReader;
import hometree.codec.MalformedDataException;
import hometree.model.Id;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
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
          action.accept(decodeKey(key), value);
          return true;
        });
  }

  /**
   * As {@link #forEachEntry}, but seeks past the batches up to {@code heldSequence} of their
   * stream.
   */
  public void forEachEntryAfter(LongUnaryOperator heldSequence, BiConsumer<Id, byte[]> action) {
    byte[] prefix = KeySpace.LOG.startKey().toByteArray();
    Deque<byte[]> startKeys = new ArrayDeque<>(List.of(prefix));
    while (!startKeys.isEmpty()) {
      store.scan(
          prefix,
          startKeys.remove(),
          (key, value) -> {
            Id last = decodeKey(key);
            long sequence = heldSequence.applyAsLong(last.stream());
            if (last.sequence() <= sequence) {
              // The longer key is the least one that follows.
              byte[] heldKey = createKey(new Id(last.stream(), sequence));
              startKeys.add(Arrays.copyOf(heldKey, heldKey.length + 1));
              return false;
            }
            action.accept(last, value);
            return true;
          });
    }
  }

  /** Returns whether a batch, intact or not, ends with {@code lastChange}. */
  public boolean hasEntry(Id lastChange) {
    return store.get(createKey(lastChange)) != null;
  }

  /**
   * Returns a copy of the stored {@code batch} that reads its encoding from the log at each use.
   */
  public Batch createReference(Batch batch) {
    return batch.createReference(store, createKey(batch.getLast()));
  }

  private static Id decodeKey(byte[] key) {
    ByteReader reader = new ByteReader(key, 1, key.length);
    return new Id(reader.readLong(), reader.readInt());
  }

  private static byte[] createKey(Id id) {
    return KeySpace.LOG
        .startKey()
        .writeLong(id.stream())
        .writeInt((int) id.sequence())
        .toByteArray();
  }
}
