package hometree.scan.identity;

import static hometree.scan.identity.EntryHistory.SAVE_WINDOW_MILLIS;

import hometree.model.RecordType;
import hometree.model.Revision;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the new name of a file of which neither the inode nor the digest is known, as after a
 * reinstallation. Files that a program creates together share a size and an mtime, so no third file
 * on this device may have both.
 */
final class RenameMatcher {
  private final MatchContext context;
  private final ChangeTracker tracker;
  private final RoaringBitmap records;

  /** Null until the first unidentified source, which few rounds have. */
  private @Nullable HashMultimap rowsByMtime;

  /** {@code records} includes each hosted file that has, or had, the one size of all sources. */
  RenameMatcher(MatchContext context, ChangeTracker tracker, RoaringBitmap records) {
    this.context = context;
    this.tracker = tracker;
    this.records = records;
  }

  void matchSource(Source source, Matches matches) {
    if (!isUnidentified(context, source)) {
      return;
    }
    int[] others =
        getRowsByMtime(source.size())
            .streamNewestValues(source.modifiedMillis())
            .filter(row -> row != source.row() && hasLastMtime(row, source.modifiedMillis()))
            .limit(2)
            .toArray();
    Candidate candidate =
        others.length == 1 ? context.findCandidate(others[0], RecordType.FILE) : null;
    if (candidate != null && isCreatedAtDeletion(source, candidate)) {
      matches.addMatch(source, candidate, Matches.Evidence.SIZE_AND_MTIME);
    }
  }

  private HashMultimap getRowsByMtime(long size) {
    if (rowsByMtime == null) {
      rowsByMtime =
          tracker.takeScratchMap(
              context.snapshot(), ChangeTracker.ScratchIndex.CANDIDATES_BY_MTIME);
      for (int record : records) {
        int row = context.snapshot().findRow(record);
        Revision last = EntryHistory.findLastObservation(context.snapshot().getTable(), row);
        if (last != null && last.body().size() == size) {
          rowsByMtime.addValue(last.body().modifiedMillis(), row);
        }
      }
    }
    return rowsByMtime;
  }

  private boolean hasLastMtime(int row, long modifiedMillis) {
    Revision last = EntryHistory.findLastObservation(context.snapshot().getTable(), row);
    return last != null && last.body().modifiedMillis() == modifiedMillis;
  }

  /** Whole seconds are too coarse to identify a file under another name. */
  private static boolean isUnidentified(MatchContext context, Source source) {
    return source.identity() == AttachedDisks.UNKNOWN_IDENTITY
        && source.digest() == null
        && source.modifiedMillis() % 1000 != 0
        && context.roles().hostedVolumes().contains(source.volume());
  }

  /** The run of the scanner that recorded {@code source} would have followed its inode. */
  private static boolean isCreatedAtDeletion(Source source, Candidate candidate) {
    return candidate.volume().equals(source.volume())
        && candidate.getId().stream() != source.id().stream()
        && !source.hasCoexistedWith(candidate)
        && candidate.history().getCreationMillis() <= source.deletionMillis() + SAVE_WINDOW_MILLIS;
  }
}
