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
        if (candidate != null
            && (candidate.getName().equals(source.path().getName())
                || !source.hasCoexistedWith(candidate))
            && files.stream().filter(each -> containsFile(row, each)).count() * 2 > files.size()) {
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

  private boolean containsFile(int directoryRow, SampledFile file) {
    int row =
        children.findDescendant(directoryRow, file.names().stream().map(FileName::new).toList());
    return row != NONE && snapshot.getTable().getSize(row) == file.size();
  }
}
