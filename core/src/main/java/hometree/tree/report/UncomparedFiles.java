package hometree.tree.report;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.copies.CopyCandidates;
import hometree.tree.copies.CopyGroups;
import hometree.tree.copies.Fingerprint;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The files on active devices that may be copies of one file: they have its size, and they or it
 * have no fingerprint, or equal samples and no digest.
 *
 * @param files up to {@link Copies#MAX_LISTED_FILES} of the {@code fileCount} files, by ID
 */
public record UncomparedFiles(int fileCount, List<Entry> files) {
  /** Finds those of {@code file}, and lists the ones whose IDs follow {@code afterId}. */
  public static UncomparedFiles findFiles(TreeView view, Entry file, @Nullable Id afterId) {
    ReplicaSnapshot snapshot = view.getSnapshot();
    RecordTable table = snapshot.getTable();
    int fileRow = snapshot.findRow(RecordKey.ofEntity(file.recordId()));
    boolean hasFingerprint = Fingerprint.isRecorded(snapshot, fileRow);
    CopyGroups groups = view.getCopyGroups();
    RoaringBitmap rows =
        groups.selectActiveRows(
            new CopyCandidates(snapshot, view.getColumns())
                .selectFiles(
                    0,
                    row ->
                        table.getSize(row) == file.size()
                            && row != fileRow
                            && (!hasFingerprint
                                || !Fingerprint.isRecorded(snapshot, row)
                                || groups.isLikelyCopy(fileRow, row))));
    Function<Integer, Id> getId = row -> table.getRecordId(table.getRecord(row));
    TopValues<Integer> listedRows =
        new TopValues<>(Copies.MAX_LISTED_FILES, Comparator.comparing(getId));
    rows.stream()
        .filter(row -> afterId == null || getId.apply(row).compareTo(afterId) > 0)
        .forEach(listedRows::addValue);
    int[] sortedRows = listedRows.toSortedList().stream().mapToInt(Integer::intValue).toArray();
    return new UncomparedFiles(
        rows.getCardinality(), view.getRowAccess().createEntries(sortedRows));
  }

  /** Counts the nominated files on active devices that have no fingerprint, or await a digest. */
  public static int countCandidates(TreeView view) {
    ReplicaSnapshot snapshot = view.getSnapshot();
    RoaringBitmap rows =
        new CopyCandidates(snapshot, view.getColumns())
            .findCandidates(row -> !Fingerprint.isRecorded(snapshot, row));
    view.getCopyGroups().forEachUnconfirmedRow(rows::add);
    return view.getCopyGroups().selectActiveRows(rows).getCardinality();
  }
}
