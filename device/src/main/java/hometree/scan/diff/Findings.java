package hometree.scan.diff;

import hometree.model.Id;
import hometree.scan.disk.FileName;
import hometree.scan.record.Directory;
import hometree.scan.record.DiskEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The work that one pass has found and not yet done. */
final class Findings {
  /** A directory to list. New and moved subdirectories are listed even if not {@code recursive}. */
  record Listing(Directory directory, boolean recursive) {}

  /** A name to look at again, because it changed while the pass was deciding. */
  record Recheck(Directory directory, FileName name) {}

  /** A name that the record {@code known} had, and that another inode has now. */
  record Replacement(DiskEntry entry, Id known, boolean recursive) {}

  final Deque<Listing> listings = new ArrayDeque<>();
  final List<Recheck> rechecks = new ArrayList<>();

  /** Directories that were moved, replaced or unmounted while they were being listed. */
  final List<Directory> staleDirectories = new ArrayList<>();

  /** The listed directories that had a new change stamp. */
  final List<Id> changedDirectories = new ArrayList<>();

  final List<Replacement> replacements = new ArrayList<>();

  /** The stream and sequence of each record that was not in its directory; it may have moved. */
  private final LongArrayList missingIds = new LongArrayList();

  private long totalMissingCount;

  void addRecheck(DiskEntry entry) {
    rechecks.add(new Recheck(entry.directory(), entry.name()));
  }

  void addMissing(Id id) {
    missingIds.add(id.stream());
    missingIds.add(id.sequence());
    totalMissingCount++;
  }

  /** Returns the number of calls of {@link #addMissing}. */
  long getTotalMissingCount() {
    return totalMissingCount;
  }

  boolean hasMissing() {
    return !missingIds.isEmpty();
  }

  Stream<Id> streamMissing() {
    return IntStream.range(0, missingIds.size() / 2)
        .mapToObj(
            index -> new Id(missingIds.getLong(2 * index), missingIds.getLong(2 * index + 1)));
  }

  Id takeMissing() {
    long sequence = missingIds.popLong();
    return new Id(missingIds.popLong(), sequence);
  }
}
