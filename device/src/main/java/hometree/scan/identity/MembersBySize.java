package hometree.scan.identity;

import static hometree.index.RecordTable.NONE;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.DirectorySample;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds, in one snapshot, the values of the members that may be duplicates of an entry. */
final class MembersBySize {
  private record SizeAndField(long size, String field) {}

  private final ReplicaSnapshot snapshot;
  private final ChangeTracker tracker;
  private final Map<SizeAndField, Boolean> hasValueCache = new HashMap<>();

  /** Empty until the first lookup, which few rounds make. */
  private final Long2ObjectMap<IntList> recordsBySize = new Long2ObjectOpenHashMap<>();

  MembersBySize(ReplicaSnapshot snapshot, ChangeTracker tracker) {
    this.snapshot = snapshot;
    this.tracker = tracker;
  }

  /** Returns whether {@code field} has a value on a member with a file size of {@code source}. */
  boolean hasValueAtEqualSize(Source source, String field) {
    // The anchor of an entry without values is not updated by a save.
    return LongStream.concat(LongStream.of(source.size()), streamSizes(source.id()))
        .anyMatch(
            size -> hasValueCache.computeIfAbsent(new SizeAndField(size, field), this::hasValue));
  }

  private boolean hasValue(SizeAndField key) {
    if (recordsBySize.isEmpty()) {
      tracker.streamMemberRecords().forEach(this::indexMember);
    }
    return recordsBySize
        .getOrDefault(key.size(), IntList.of())
        .intStream()
        .anyMatch(record -> Component.ofRecord(snapshot, record).findValueRow(key.field()) != NONE);
  }

  private void indexMember(int record) {
    streamSizes(snapshot.getTable().getRecordId(record))
        .forEach(size -> recordsBySize.computeIfAbsent(size, _ -> new IntArrayList(1)).add(record));
  }

  /** Returns the size of a file, or the sizes in a directory's sample, without 0. */
  private LongStream streamSizes(Id entry) {
    return LongStream.concat(
            Stream.ofNullable(Anchor.findStored(snapshot, entry)).mapToLong(Anchor::getSize),
            DirectorySample.listStored(snapshot, entry).stream()
                .flatMap(sample -> sample.files().stream())
                .mapToLong(DirectorySample.SampledFile::size))
        .filter(size -> size > 0);
  }
}
