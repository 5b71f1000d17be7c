package hometree.scan.identity;

import static hometree.index.RecordTable.NONE;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.DirectorySample;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds, in one snapshot, the values of the members that may be duplicates of an entry. */
final class MembersBySize {
  private record SizeAndField(long size, String field) {}

  private static final int MAX_CACHED_RESULTS = 4096;

  private final ReplicaSnapshot snapshot;
  private final ChangeTracker tracker;
  private final Map<SizeAndField, Boolean> hasValueCache = new HashMap<>();

  /** Null until the first lookup, which few rounds make. */
  private @Nullable HashMultimap recordsBySize;

  MembersBySize(ReplicaSnapshot snapshot, ChangeTracker tracker) {
    this.snapshot = snapshot;
    this.tracker = tracker;
  }

  /** Returns whether {@code field} has a value on a member with a file size of {@code source}. */
  boolean hasValueAtEqualSize(Source source, String field) {
    if (hasValueCache.size() > MAX_CACHED_RESULTS) {
      hasValueCache.clear();
    }
    // The anchor of an entry without values is not updated by a save.
    return LongStream.concat(LongStream.of(source.size()), streamSizes(source.id()))
        .anyMatch(
            size -> hasValueCache.computeIfAbsent(new SizeAndField(size, field), this::hasValue));
  }

  private boolean hasValue(SizeAndField key) {
    return getRecordsBySize()
        .streamNewestValues(key.size())
        .anyMatch(record ->
            Component.ofRecord(snapshot, record).findValueRow(key.field()) != NONE
                && streamSizes(snapshot.getTable().getRecordId(record))
                    .anyMatch(size -> size == key.size()));
  }

  private HashMultimap getRecordsBySize() {
    if (recordsBySize == null) {
      HashMultimap records =
          tracker.takeScratchMap(snapshot, ChangeTracker.ScratchIndex.MEMBERS_BY_SIZE);
      tracker
          .streamMemberRecords()
          .forEach(record ->
              streamSizes(snapshot.getTable().getRecordId(record))
                  .forEach(size -> records.addValue(size, record)));
      recordsBySize = records;
    }
    return recordsBySize;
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
