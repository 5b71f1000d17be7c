package hometree.backup;

import hometree.model.Id;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** A set of IDs that takes about a bit for each of a stream's consecutive ones. Not thread-safe. */
final class IdSet {
  private final TreeMap<Long, RoaringBitmap> sequencesByStream = new TreeMap<>();

  void addId(Id id) {
    sequencesByStream
        .computeIfAbsent(id.stream(), _ -> new RoaringBitmap())
        .add((int) id.sequence());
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

  void moveTo(IdSet target) {
    sequencesByStream.forEach((stream, sequences) ->
        target.sequencesByStream.computeIfAbsent(stream, _ -> new RoaringBitmap()).or(sequences));
    sequencesByStream.clear();
  }

  boolean isEmpty() {
    return sequencesByStream.isEmpty();
  }

  long getCount() {
    return sequencesByStream.values().stream().mapToLong(RoaringBitmap::getLongCardinality).sum();
  }
}
