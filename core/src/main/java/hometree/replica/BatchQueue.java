package hometree.replica;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import hometree.model.Id;
import hometree.store.log.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Batches that wait for earlier changes of their own stream or for their dependencies. */
public final class BatchQueue {
  /** By stream, then by first sequence number. Streams that were just served come last. */
  private final SequencedMap<Long, TreeMap<Long, Batch>> streams = new LinkedHashMap<>();

  /**
   * The last change of each queued batch whose successor is not queued. The end of a run is needed
   * for every message from a peer, and a run can have thousands of batches.
   */
  private final NavigableSet<Id> runEnds = new TreeSet<>();

  private long byteCount;

  boolean isEmpty() {
    return streams.isEmpty();
  }

  public long getByteCount() {
    return byteCount;
  }

  public boolean contains(Batch batch) {
    TreeMap<Long, Batch> batches = streams.get(batch.getFirst().stream());
    return batches != null && batch.equals(batches.get(batch.getFirst().sequence()));
  }

  void removeAll(List<Batch> removedBatches) {
    for (Batch batch : removedBatches) {
      TreeMap<Long, Batch> batches = streams.get(batch.getFirst().stream());
      if (batches != null && batches.remove(batch.getFirst().sequence(), batch)) {
        recordRemoval(batches, batch);
        if (batches.isEmpty()) {
          streams.remove(batch.getFirst().stream());
        }
      }
    }
  }

  List<Batch> getBatches() {
    return streams.values().stream().flatMap(batches -> batches.values().stream()).toList();
  }

  Stream<Id> streamRunEnds() {
    return runEnds.stream();
  }

  void add(Batch batch) {
    TreeMap<Long, Batch> batches =
        streams.computeIfAbsent(batch.getFirst().stream(), _ -> new TreeMap<>());
    if (batches.putIfAbsent(batch.getFirst().sequence(), batch) == null) {
      byteCount += batch.getByteCount();
      runEnds.remove(new Id(batch.getFirst().stream(), batch.getFirst().sequence() - 1));
      if (!batches.containsKey(batch.getLast().sequence() + 1)) {
        runEnds.add(batch.getLast());
      }
    }
  }

  /** Returns the last sequence number of the queued batches that continue {@code applied}. */
  public long getContiguousEnd(Id applied) {
    TreeMap<Long, Batch> batches = streams.get(applied.stream());
    return batches != null && batches.containsKey(applied.sequence() + 1)
        ? requireNonNull(runEnds.higher(applied)).sequence()
        : applied.sequence();
  }

  /**
   * Removes and returns batches in an order in which they can be applied, taking turns between the
   * streams, until they hold {@code maxChanges}. Batches that are already applied are dropped.
   *
   * @param applied the highest applied sequence number of a stream
   */
  List<Batch> takeApplicable(LongUnaryOperator applied, long maxChanges) {
    Map<Long, Long> advanced = new HashMap<>();
    LongUnaryOperator position = stream -> advanced.computeIfAbsent(stream, applied::applyAsLong);
    List<Batch> taken = new ArrayList<>();
    long changeCount = 0;
    Queue<Long> turns = new ArrayDeque<>(streams.keySet());
    // A blocked stream gets its next turn when the stream that it waits for advances.
    Map<Long, List<Long>> waiters = new HashMap<>();
    while (!turns.isEmpty() && changeCount < maxChanges) {
      Long stream = turns.remove();
      TreeMap<Long, Batch> batches = requireNonNull(streams.get(stream));
      long next = position.applyAsLong(stream) + 1;
      while (!batches.isEmpty() && batches.firstKey() < next) {
        removeFirst(batches);
      }
      Batch batch = batches.get(next);
      Id blocker = batch == null ? null : findMissingDependency(batch, position);
      if (blocker != null) {
        waiters.computeIfAbsent(blocker.stream(), _ -> new ArrayList<>()).add(stream);
      } else if (batch != null) {
        removeFirst(batches);
        taken.add(batch);
        changeCount += batch.getChangeCount();
        advanced.put(stream, batch.getLast().sequence());
        streams.putLast(stream, batches);
        turns.addAll(requireNonNullElse(waiters.remove(stream), List.of()));
        if (!batches.isEmpty()) {
          turns.add(stream);
        }
      }
      if (batches.isEmpty()) {
        streams.remove(stream);
      }
    }
    return taken;
  }

  /**
   * Returns for each stream the missing change that blocks its next batch, or {@link Id#NONE} if
   * that batch is applicable.
   */
  Stream<Id> streamBlockers(LongUnaryOperator applied) {
    return streams.entrySet().stream()
        .flatMap(entry ->
            Stream.ofNullable(entry.getValue().higherEntry(applied.applyAsLong(entry.getKey()))))
        .map(entry -> findBlocker(entry.getValue(), applied));
  }

  private static Id findBlocker(Batch batch, LongUnaryOperator applied) {
    Id previous = new Id(batch.getFirst().stream(), batch.getFirst().sequence() - 1);
    return applied.applyAsLong(previous.stream()) < previous.sequence()
        ? previous
        : requireNonNullElse(findMissingDependency(batch, applied), Id.NONE);
  }

  private void removeFirst(NavigableMap<Long, Batch> batches) {
    recordRemoval(batches, batches.pollFirstEntry().getValue());
  }

  private void recordRemoval(NavigableMap<Long, Batch> remaining, Batch removed) {
    byteCount -= removed.getByteCount();
    runEnds.remove(removed.getLast());
    Map.Entry<Long, Batch> previous = remaining.lowerEntry(removed.getFirst().sequence());
    if (previous != null && previous.getValue().getLast().next().equals(removed.getFirst())) {
      runEnds.add(previous.getValue().getLast());
    }
  }

  private static @Nullable Id findMissingDependency(Batch batch, LongUnaryOperator position) {
    for (Id dependency : batch.getDependencies().getEntries()) {
      if (position.applyAsLong(dependency.stream()) < dependency.sequence()) {
        return dependency;
      }
    }
    return null;
  }
}
