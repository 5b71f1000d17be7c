package hometree.replica;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.log.Batch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The intact batches that damage has made inapplicable, and the copies that {@link Salvager} has
 * written of their changes. A method with a transaction returns the action that must follow its
 * commit. Confined to the apply thread.
 */
final class OrphanStore {
  /** Consecutive changes whose copies are consecutive too. */
  private record CopiedRange(Id firstOriginal, Id firstCopy, long count) {
    @Nullable Id findCopy(Id original) {
      long offset = original.sequence() - firstOriginal.sequence();
      return original.stream() == firstOriginal.stream() && offset >= 0 && offset < count
          ? new Id(firstCopy.stream(), firstCopy.sequence() + offset)
          : null;
    }
  }

  private static final int BATCH_TAG = 'b';
  private static final int RANGE_TAG = 'c';
  private static final int NEW_BATCH_TAG = 'n';

  private final KeyValueStore store;

  /** By last change. */
  private final NavigableMap<Id, Batch> batches = new TreeMap<>();

  /** By first original. */
  private final NavigableMap<Id, CopiedRange> ranges = new TreeMap<>();

  /**
   * The last change of each batch that no pass has read, and that no scan has therefore followed.
   */
  private final Set<Id> newBatches = new HashSet<>();

  OrphanStore(KeyValueStore store) {
    this.store = store;
    forEachValue(NEW_BATCH_TAG, value -> newBatches.add(ByteReader.ofChecksummed(value).readId()));
    forEachValue(BATCH_TAG, value -> trackBatch(new Batch(value)));
    forEachValue(
        RANGE_TAG,
        value -> {
          ByteReader reader = ByteReader.ofChecksummed(value);
          trackRange(new CopiedRange(reader.readId(), reader.readId(), reader.readVarint()));
        });
  }

  /** Returns the batches by stream and sequence number. */
  Collection<Batch> getBatches() {
    return batches.values();
  }

  /** Returns the first batch of each stream. */
  List<Batch> listFirstBatches() {
    List<Batch> firstBatches = new ArrayList<>();
    for (Map.Entry<Id, Batch> entry = batches.firstEntry();
        entry != null;
        entry = batches.higherEntry(new Id(entry.getKey().stream(), Long.MAX_VALUE))) {
      firstBatches.add(entry.getValue());
    }
    return firstBatches;
  }

  @Nullable Id findCopy(Id original) {
    Map.Entry<Id, CopiedRange> entry = ranges.floorEntry(original);
    return entry == null ? null : entry.getValue().findCopy(original);
  }

  /** Returns, by original, the copy of the last change that {@code vector} covers in each range. */
  Map<Id, Id> findLastCopies(VersionVector vector) {
    Map<Id, Id> copies = new HashMap<>();
    for (Id last : vector.getEntries()) {
      for (CopiedRange range : ranges.subMap(new Id(last.stream(), 0), last.next()).values()) {
        long lastSequence = range.firstOriginal.sequence() + range.count - 1;
        copies.computeIfAbsent(
            new Id(last.stream(), Math.min(last.sequence(), lastSequence)), range::findCopy);
      }
    }
    return copies;
  }

  Runnable addBatches(Transaction transaction, List<Batch> added) {
    for (Batch batch : added) {
      transaction.putLocal(new Mutation(createKey(BATCH_TAG, batch.getLast()), batch.getBytes()));
      transaction.putLocal(
          new Mutation(
              createKey(NEW_BATCH_TAG, batch.getLast()),
              new ByteWriter().writeId(batch.getLast()).toChecksummedArray()));
    }
    return () -> {
      added.forEach(this::trackBatch);
      added.forEach(batch -> newBatches.add(batch.getLast()));
    };
  }

  boolean isNew(Batch batch) {
    return newBatches.contains(batch.getLast());
  }

  Runnable markRead(Transaction transaction, List<Batch> read) {
    List<Id> ids = read.stream().filter(this::isNew).map(Batch::getLast).toList();
    ids.forEach(id -> transaction.putLocal(new Mutation(createKey(NEW_BATCH_TAG, id), null)));
    return () -> ids.forEach(newBatches::remove);
  }

  /** The copies are forgotten with the last batch. */
  Runnable removeBatches(Transaction transaction, List<Batch> removed) {
    List<Id> batchIds = removed.stream().map(Batch::getLast).toList();
    List<Id> rangeIds = removed.size() == batches.size() ? List.copyOf(ranges.keySet()) : List.of();
    batchIds.forEach(id -> transaction.putLocal(new Mutation(createKey(BATCH_TAG, id), null)));
    rangeIds.forEach(id -> transaction.putLocal(new Mutation(createKey(RANGE_TAG, id), null)));
    Runnable forgetNewBatches = markRead(transaction, removed);
    return () -> {
      forgetNewBatches.run();
      batchIds.forEach(batches::remove);
      rangeIds.forEach(ranges::remove);
    };
  }

  /** {@code copies} maps originals to their copies, in the order of the copies. */
  Runnable addCopies(Transaction transaction, Map<Id, Id> copies) {
    List<CopiedRange> added = new ArrayList<>();
    copies.forEach((original, copy) -> {
      if (!added.isEmpty()) {
        CopiedRange last = added.getLast();
        CopiedRange extended = new CopiedRange(last.firstOriginal, last.firstCopy, last.count + 1);
        if (copy.equals(extended.findCopy(original))) {
          added.set(added.size() - 1, extended);
          return;
        }
      }
      added.add(new CopiedRange(original, copy, 1));
    });
    for (CopiedRange range : added) {
      ByteWriter value = new ByteWriter().writeId(range.firstOriginal).writeId(range.firstCopy);
      transaction.putLocal(
          new Mutation(
              createKey(RANGE_TAG, range.firstOriginal),
              value.writeVarint(range.count).toChecksummedArray()));
    }
    return () -> added.forEach(this::trackRange);
  }

  private void trackBatch(Batch batch) {
    batches.put(
        batch.getLast(), batch.createReference(store, createKey(BATCH_TAG, batch.getLast())));
  }

  private void trackRange(CopiedRange range) {
    ranges.put(range.firstOriginal, range);
  }

  private void forEachValue(int tag, Consumer<byte[]> action) {
    store.scan(
        KeySpace.ORPHAN.startKey().writeByte(tag).toByteArray(),
        (_, value) -> {
          try {
            action.accept(value);
          } catch (MalformedDataException e) {
            LoggerFactory.getLogger(OrphanStore.class)
                .error("ignoring a damaged entry of an earlier salvage: {}", e.getMessage());
          }
          return true;
        });
  }

  private static byte[] createKey(int tag, Id id) {
    return KeySpace.ORPHAN.startKey().writeByte(tag).writeId(id).toByteArray();
  }
}
