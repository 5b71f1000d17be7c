package hometree.scan.identity;

import hometree.model.Revision;
import hometree.scan.disk.FileStatus;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Indexes the candidates of one size and volume, so that a search does not read them all. */
final class EqualSizeFiles {
  private final RowIndex rowsByDigest = new RowIndex();
  private final RowIndex unhashedRowsByAppearance = new RowIndex();
  private final RowIndex unhashedRowsByMtime = new RowIndex();

  /** Rows by a 32-bit key, at 8 bytes each. */
  private static final class RowIndex {
    private final LongArrayList entries = new LongArrayList(0);
    private boolean isSorted;

    void addRow(int key, int row) {
      entries.add((long) key << 32 | row);
      isSorted = false;
    }

    void collectRows(int firstKey, int lastKey, RoaringBitmap rows) {
      if (!isSorted) {
        Arrays.sort(entries.elements(), 0, entries.size());
        isSorted = true;
      }
      int position =
          Arrays.binarySearch(entries.elements(), 0, entries.size(), (long) firstKey << 32);
      for (int index = position < 0 ? ~position : position;
          index < entries.size() && entries.getLong(index) >> 32 <= lastKey;
          index++) {
        rows.add((int) entries.getLong(index));
      }
    }
  }

  void addCandidate(Candidate candidate, @Nullable String digest) {
    if (digest != null) {
      rowsByDigest.addRow(digest.hashCode(), candidate.row());
      return;
    }
    unhashedRowsByMtime.addRow(
        computeTimeKey(candidate.getWinner().body().modifiedMillis()), candidate.row());
    List<Revision> revisions = candidate.history().revisions();
    for (int index = 0; index < revisions.size(); index++) {
      if (candidate.history().isAppearance(index)) {
        unhashedRowsByAppearance.addRow(
            computeTimeKey(revisions.get(index).timestamp()), candidate.row());
      }
    }
  }

  /**
   * Returns a superset of the rows that have the digest of {@code source}, and of the unhashed ones
   * that have its mtime or appeared between {@code startMillis} and {@code endMillis}.
   */
  RoaringBitmap findRows(Source source, long startMillis, long endMillis) {
    RoaringBitmap rows = new RoaringBitmap();
    int digestKey = String.valueOf(source.digest()).hashCode();
    rowsByDigest.collectRows(digestKey, digestKey, rows);
    unhashedRowsByAppearance.collectRows(
        computeTimeKey(startMillis), computeTimeKey(endMillis), rows);
    unhashedRowsByMtime.collectRows(
        computeTimeKey(source.modifiedMillis() - FileStatus.FAT_MTIME_STEP_MILLIS),
        computeTimeKey(source.modifiedMillis() + FileStatus.FAT_MTIME_STEP_MILLIS),
        rows);
    return rows;
  }

  /** Returns the time in units of about 4 s, which fit into 32 bits until the year 2248. */
  private static int computeTimeKey(long millis) {
    return Math.clamp(millis >> 12, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }
}
