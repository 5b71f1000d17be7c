package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Directory;
import hometree.scan.record.DiskEntry;
import hometree.scan.record.Records;
import hometree.scan.volume.RecordedFiles;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows the directories without files in a pool, for one pass. Their inode numbers depend on
 * their paths, so only the mtime, which a move keeps, identifies them.
 */
final class EmptyPoolDirectories {
  /** An mtime that more directories have identifies none of them. */
  private static final int MAX_CANDIDATES = 64;

  private record ObservedTime(Id directory, long modifiedMillis) {}

  private final ScanContext context;
  private final List<ObservedTime> changedTimes = new ArrayList<>();
  private @Nullable ReplicaSnapshot indexedSnapshot;

  /** The hash of each directory's mtime and its row in {@link #indexedSnapshot}, sorted. */
  private long[] rowsByTime = new long[0];

  EmptyPoolDirectories(ScanContext context) {
    this.context = context;
  }

  /**
   * Returns the only directory that has the mtime and the names of {@code entry}, has no files, and
   * has left its path. Of several, one with the name of {@code entry} counts.
   */
  @Nullable Id findSource(DiskEntry entry) throws IOException {
    // A move changes the ctime and keeps the mtime.
    if (entry.status().changedMillis() == entry.status().modifiedMillis()) {
      return null;
    }
    List<Revision> sources = new ArrayList<>();
    for (Revision candidate : listCandidates(entry.status().modifiedMillis())) {
      Id id = candidate.key().subject();
      VolumePath oldPath = context.findPath(id);
      if (oldPath != null
          && !RecordedFiles.hasFiles(context.getSnapshot(), id)
          && context.fileSystem().readStatus(oldPath) == null
          && PoolDirectoryMoves.hasRecordedNames(
              context, id, entry.getPath(), /* requiresAll= */ true)) {
        sources.add(candidate);
      }
    }
    if (sources.size() > 1) {
      sources.removeIf(source -> !Arrays.equals(source.body().data(), entry.name().bytes()));
    }
    return sources.size() == 1 ? sources.getFirst().key().subject() : null;
  }

  /** Notes the mtime that {@code directory} had before its entries were read. */
  void addObservation(Directory directory) {
    Id id = directory.findId();
    Revision winner =
        id != null && context.guard().getMounts().isInPool(directory.getPath())
            ? Records.findLiveWinner(context.getSnapshot(), id)
            : null;
    long modifiedMillis = directory.getStatus().modifiedMillis();
    if (winner != null
        && winner.body().type() == RecordType.DIRECTORY
        && winner.body().modifiedMillis() != modifiedMillis) {
      changedTimes.add(new ObservedTime(winner.key().subject(), modifiedMillis));
    }
  }

  /** Records the new mtime of each observed directory that has no files after the deletions. */
  void recordChangedTimes() {
    if (!changedTimes.isEmpty()) {
      context.batch().commit();
      // The last observation of a directory leaves an edit pending, which skips the earlier ones.
      changedTimes.reversed().forEach(this::recordTime);
      changedTimes.clear();
    }
  }

  private void recordTime(ObservedTime time) {
    Id id = time.directory();
    Revision winner = Records.findLiveWinner(context.getSnapshot(), id);
    Baseline baseline = context.baselines().find(id);
    if (winner != null
        && baseline != null
        && winner.body().modifiedMillis() != time.modifiedMillis()
        && !context.batch().isPending(id)
        && !RecordedFiles.hasFiles(context.getSnapshot(), id)) {
      Body old = winner.body();
      Body body =
          new Body(
              old.type(),
              false,
              old.parent(),
              old.data(),
              old.size(),
              time.modifiedMillis(),
              Body.NO_DATE,
              Id.NONE);
      context.batch().reviseRecord(id, body, baseline);
    }
  }

  /** Returns the current winners of the directories that had {@code modifiedMillis}. */
  private List<Revision> listCandidates(long modifiedMillis) {
    RecordTable table = getIndexedSnapshot().getTable();
    int hash = Long.hashCode(modifiedMillis);
    int position = Arrays.binarySearch(rowsByTime, (long) hash << 32);
    List<Revision> candidates = new ArrayList<>();
    for (int index = position < 0 ? ~position : position;
        index < rowsByTime.length && (int) (rowsByTime[index] >> 32) == hash;
        index++) {
      Revision winner =
          Records.findLiveWinner(
              context.getSnapshot(), Records.getId(table, (int) rowsByTime[index]));
      if (winner != null && winner.body().modifiedMillis() == modifiedMillis) {
        candidates.add(winner);
      }
      if (candidates.size() > MAX_CANDIDATES) {
        return List.of();
      }
    }
    return candidates;
  }

  /** The first call reads the type of every row. */
  private ReplicaSnapshot getIndexedSnapshot() {
    if (indexedSnapshot == null) {
      indexedSnapshot = context.getSnapshot();
      RecordTable table = indexedSnapshot.getTable();
      LongArrayList keys = new LongArrayList();
      for (int row = 0; row < indexedSnapshot.getRowCount(); row++) {
        if (table.getType(row) == RecordType.DIRECTORY && indexedSnapshot.isLive(row)) {
          keys.add((long) Long.hashCode(table.getModifiedMillis(row)) << 32 | row);
        }
      }
      rowsByTime = keys.toLongArray();
      Arrays.sort(rowsByTime);
    }
    return indexedSnapshot;
  }
}
