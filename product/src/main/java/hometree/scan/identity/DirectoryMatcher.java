package hometree.scan.identity;

import static hometree.store.index.RecordTable.NONE;

import hometree.model.RecordType;
import hometree.scan.disk.FileName;
import hometree.store.index.ReplicaSnapshot;
import hometree.tree.identity.DirectorySample;
import hometree.tree.identity.DirectorySample.SampledFile;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Finds the directories that hold most of the sample of a deleted one. */
final class DirectoryMatcher {

  private final MatchContext context;
  private final ReplicaSnapshot snapshot;
  private final ChangeTracker tracker;
  private final ChildIndex children;

  DirectoryMatcher(MatchContext context, ChangeTracker tracker) {
    this.context = context;
    this.snapshot = context.snapshot();
    this.tracker = tracker;
    this.children = new ChildIndex(snapshot);
  }

  void matchDirectory(Source source, Matches matches) {
    List<SampledFile> files = DirectorySample.readStored(snapshot, source.id()).files();
    RoaringBitmap visitedRows = new RoaringBitmap();
    for (SampledFile file : files) {
      for (int record : tracker.findCandidateRecords(snapshot, file.size())) {
        int row = findSampledDirectory(snapshot.findRow(record), file);
        Candidate candidate =
            row != NONE && visitedRows.checkedAdd(row)
                ? context.findCandidate(row, RecordType.DIRECTORY)
                : null;
        if (candidate != null && isCopyOf(source, files, candidate)) {
          matches.addMatch(source, candidate, Matches.Evidence.CONTENT);
        }
      }
    }
  }

  /** Returns the ancestor from which {@code fileRow} has the names of {@code file}, or NONE. */
  private int findSampledDirectory(int fileRow, SampledFile file) {
    int row = fileRow;
    for (byte[] name : file.names().reversed()) {
      if (row == NONE || !Arrays.equals(snapshot.getTable().readData(row), name)) {
        return NONE;
      }
      row = snapshot.findRow(snapshot.getTable().getParentRecord(row));
    }
    return row;
  }

  private boolean isCopyOf(Source source, List<SampledFile> files, Candidate candidate) {
    int presentCount = 0;
    int sameTimeCount = 0;
    int recentCount = 0;
    for (SampledFile file : files) {
      int row =
          children.findDescendant(
              candidate.row(), file.names().stream().map(FileName::new).toList());
      if (row != NONE && snapshot.getTable().getSize(row) == file.size()) {
        presentCount++;
        recentCount +=
            snapshot.getTable().getModifiedMillis(row)
                    >= source.deletionMillis() - EntryHistory.MOVE_WINDOW_MILLIS
                ? 1
                : 0;
        sameTimeCount +=
            Source.isSameTime(snapshot.getTable().getModifiedMillis(row), file.modifiedMillis())
                ? 1
                : 0;
      }
    }
    boolean hasSameName = candidate.getName().equals(source.path().getName());
    boolean hasSameTimes = sameTimeCount * 2 > files.size();
    if (presentCount * 2 <= files.size() || source.hasCoexistedWith(candidate)) {
      return hasSameName && hasSameTimes;
    }
    if (hasSameName) {
      return true;
    }
    int candidateCount =
        DirectorySample.sampleDirectory(snapshot, candidate.getId()).files().size();
    if (!hasSameTimes) {
      // A few names and sizes can coincide. A copy that loses the mtimes has recent ones.
      return presentCount > 1
          && sameTimeCount == 0
          && recentCount == files.size()
          && presentCount == candidateCount;
    }
    // One subdirectory may have been moved on its own.
    return presentCount * 2 > candidateCount
        && (files.size() > 1 || files.getFirst().names().size() == 1);
  }
}
