package hometree.backup;

import hometree.model.Id;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A set of IDs that takes about a bit for each of a stream's consecutive ones. Not thread-safe. */
final class IdSet {
  private final TreeMap<Long, RoaringBitmap> sequencesByStream =
      new TreeMap<>(Long::compareUnsigned);

  void addId(Id id) {
    sequencesByStream
        .computeIfAbsent(id.stream(), _ -> new RoaringBitmap())
        .add((int) id.sequence());
  }

  boolean containsId(Id id) {
    RoaringBitmap sequences = sequencesByStream.get(id.stream());
    return sequences != null && sequences.contains((int) id.sequence());
  }

  /** Returns the least ID after {@code position} in the order of {@link Id}, or null. */
  @Nullable Id findNext(Id position) {
    for (var entry : sequencesByStream.tailMap(position.stream()).entrySet()) {
      long first = entry.getKey() == position.stream() ? position.sequence() + 1 : 0;
      long sequence = entry.getValue().nextValue((int) first);
      if (sequence >= 0) {
        return new Id(entry.getKey(), sequence);
      }
    }
    return null;
  }

  void removeId(Id id) {
    RoaringBitmap sequences = sequencesByStream.get(id.stream());
    if (sequences != null && sequences.checkedRemove((int) id.sequence()) && sequences.isEmpty()) {
      sequencesByStream.remove(id.stream());
    }
  }

  /**
   * Removes and returns the least ID. A scan has numbered the files of a directory consecutively.
   */
  Id takeFirst() {
    Map.Entry<Long, RoaringBitmap> first = sequencesByStream.firstEntry();
    Id id = new Id(first.getKey(), first.getValue().first());
    removeId(id);
    return id;
  }

  void addAll(IdSet other) {
    other.sequencesByStream.forEach((stream, sequences) ->
        sequencesByStream.computeIfAbsent(stream, _ -> new RoaringBitmap()).or(sequences));
  }

  void moveTo(IdSet target) {
    target.addAll(this);
    sequencesByStream.clear();
  }

  boolean isEmpty() {
    return sequencesByStream.isEmpty();
  }

  long getCount() {
    return sequencesByStream.values().stream().mapToLong(RoaringBitmap::getLongCardinality).sum();
  }
}
