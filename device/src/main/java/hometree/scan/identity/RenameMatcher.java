package hometree.scan.identity;

import static hometree.scan.identity.EntryHistory.SAVE_WINDOW_MILLIS;

import hometree.index.RecordTable;
import hometree.model.RecordType;
import hometree.model.Revision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the new name of a file of which neither the inode nor the digest is known, as after a
 * reinstallation. Files that a program creates together share a size and an mtime, so no third file
 * on this device may have both.
 */
final class RenameMatcher {
  private RenameMatcher() {}

  /**
   * {@code records} includes each hosted file that has, or had, the one size of {@code sources}.
   */
  static void matchSources(
      MatchContext context, List<Source> sources, RoaringBitmap records, Matches matches) {
    List<Source> unidentified =
        sources.stream().filter(source -> isUnidentified(context, source)).toList();
    if (unidentified.isEmpty()) {
      return;
    }
    RecordTable table = context.snapshot().getTable();
    Map<Long, List<Integer>> rowsByMtime = new HashMap<>();
    unidentified.forEach(source -> rowsByMtime.put(source.modifiedMillis(), new ArrayList<>()));
    for (int record : records) {
      int row = context.snapshot().findRow(record);
      Revision last = EntryHistory.findLastObservation(table, row);
      List<Integer> rows = last == null ? null : rowsByMtime.get(last.body().modifiedMillis());
      if (last != null && rows != null && last.body().size() == sources.getFirst().size()) {
        rows.add(row);
      }
    }
    for (Source source : unidentified) {
      List<Integer> others =
          rowsByMtime.getOrDefault(source.modifiedMillis(), List.of()).stream()
              .filter(row -> row != source.row())
              .limit(2)
              .toList();
      Candidate candidate =
          others.size() == 1 ? context.findCandidate(others.getFirst(), RecordType.FILE) : null;
      if (candidate != null && isCreatedAtDeletion(source, candidate)) {
        matches.addMatch(source, candidate, Matches.Evidence.SIZE_AND_MTIME);
      }
    }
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
