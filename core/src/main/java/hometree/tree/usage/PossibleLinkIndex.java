package hometree.tree.usage;

import static hometree.index.RecordTable.NONE;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.index.RowMapping;
import hometree.model.Fields;
import hometree.tree.column.RowColumns;
import hometree.tree.copies.CopyCandidates;
import hometree.tree.copies.Fingerprint;
import hometree.tree.derived.DerivedIndex;
import hometree.tree.derived.IndexSource;
import hometree.tree.order.Bitmaps;
import hometree.tree.order.RowSelection;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Defines the {@link PossibleLinks} of each snapshot. */
public final class PossibleLinkIndex implements DerivedIndex.Definition<PossibleLinks> {
  @Override
  public String getName() {
    return "possible-links-1";
  }

  @Override
  public PossibleLinks computeValue(IndexSource source) {
    ReplicaSnapshot snapshot = source.snapshot();
    RecordTable table = snapshot.getTable();
    RowColumns columns = source.columns();
    RoaringBitmap groupRecords = new RoaringBitmap();
    collectRows(source, index -> columns.getStructureWord(index) & columns.getPropertyWord(index))
        .forEach((int row) -> {
          if (row < snapshot.getRowCount()
              && table.getField(table.getRecord(row)).equals(Fields.LINK_GROUP)) {
            groupRecords.add(table.getRecord(row));
          }
        });
    RoaringBitmap files =
        collectRows(source, index -> snapshot.getLiveWord(index) & columns.getFileWord(index));
    return new PossibleLinks(groupRecords, selectTwins(source, files));
  }

  @Override
  public @Nullable PossibleLinks updateValue(
      PossibleLinks known, int knownRowCount, IndexSource source) {
    int rowCount = source.snapshot().getRowCount();
    return knownRowCount == rowCount ? known : advanceValue(known, knownRowCount, source);
  }

  @Override
  public PossibleLinks mapRows(PossibleLinks value, RowMapping mapping) {
    return new PossibleLinks(value.groupRecords(), mapping.mapRows(value.twinRows()));
  }

  @Override
  public void writeValue(PossibleLinks value, ByteWriter writer) {
    writer
        .writeBytes(Bitmaps.encodeBitmap(value.groupRecords()))
        .writeBytes(Bitmaps.encodeBitmap(value.twinRows()));
  }

  @Override
  public PossibleLinks readValue(ByteReader reader) {
    return new PossibleLinks(
        Bitmaps.decodeBitmap(reader.readBytes()), Bitmaps.decodeBitmap(reader.readBytes()));
  }

  /** Examines all files with the size and mtime of one that differs between the two snapshots. */
  private static PossibleLinks advanceValue(
      PossibleLinks known, int knownRowCount, IndexSource source) {
    ReplicaSnapshot snapshot = source.snapshot();
    RecordTable table = snapshot.getTable();
    RoaringBitmap groupRecords = known.groupRecords().clone();
    RoaringBitmap changedRows = new RoaringBitmap();
    int endRow = Math.max(knownRowCount, snapshot.getRowCount());
    for (int row = Math.min(knownRowCount, snapshot.getRowCount()); row < endRow; row++) {
      int record = table.getRecord(row);
      String field = table.getField(record);
      if (field.equals(Fields.LINK_GROUP)) {
        groupRecords.add(record);
      } else if (field.isEmpty() || field.equals(Fields.FINGERPRINT)) {
        int current = snapshot.findRow(field.isEmpty() ? record : table.getParentRecord(row));
        if (current != NONE && snapshot.isLive(current) && source.isFile(current)) {
          changedRows.add(current);
        }
      }
    }
    RoaringBitmap examinedRows =
        new CopyCandidates(snapshot, source.columns())
            .selectPossibleTwins(changedRows, source.resolver().getSegments());
    RoaringBitmap twinRows = selectTwins(source, examinedRows);
    twinRows.or(
        Bitmaps.intersectWords(
            RoaringBitmap.andNot(
                RoaringBitmap.remove(known.twinRows(), snapshot.getRowCount(), 1L << Integer.SIZE),
                examinedRows),
            snapshot::getLiveWord));
    return new PossibleLinks(groupRecords, twinRows);
  }

  /**
   * Returns those of {@code rows} that have the size and mtime of an uncompared one, or are one.
   */
  private static RoaringBitmap selectTwins(IndexSource source, RoaringBitmap rows) {
    CopyCandidates candidates = new CopyCandidates(source.snapshot(), source.columns());
    RoaringBitmap twinRows = candidates.selectPossibleLinks(rows);
    RoaringBitmap uncomparedRows = new RoaringBitmap();
    twinRows.stream()
        .filter(row -> !Fingerprint.isRecorded(source.snapshot(), row))
        .forEach(uncomparedRows::add);
    return candidates.selectPossibleTwins(uncomparedRows, twinRows);
  }

  private static RoaringBitmap collectRows(IndexSource source, RowSelection.WordSource words) {
    return RowSelection.collectWords(
        0, source.snapshot().getRowCount(), source.columns().getExecutor(), () -> words);
  }
}
