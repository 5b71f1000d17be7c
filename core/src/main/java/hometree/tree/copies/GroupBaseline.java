package hometree.tree.copies;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.DerivedState;
import hometree.index.RecordTable;
import hometree.tree.order.Bitmaps;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * The groups of the snapshot with {@code rowCount} rows, from which those of a target snapshot are
 * derived. They come from this process or from the index image.
 *
 * @param hasSameHolders whether each directory of both snapshots has the same holder in both
 */
record GroupBaseline(
    int rowCount,
    RoaringBitmap renamedRows,
    RowMap links,
    RowMap storageRows,
    boolean hasSameHolders) {
  static GroupBaseline ofGroups(CopyGroups groups, GroupingContext target) {
    return new GroupBaseline(
        groups.getSnapshot().getRowCount(),
        groups.context.renamedRows,
        groups.getVersion(),
        groups.storageRows,
        groups.context.agreesWith(target));
  }

  /** Returns the form that an image stores; its last prefix is {@code chainNodes}. */
  static DerivedState encodeState(CopyGroups groups, DerivedState.Prefix chainNodes) {
    return new DerivedState(
        groups.getSnapshot().getRowCount(),
        () -> encodeHeader(groups.context),
        List.of(groups.getVersion().getLogPrefix(), groups.storageRows.getLogPrefix(), chainNodes));
  }

  /** Decodes a result of {@link #encodeState} that is no newer than {@code target}. */
  static GroupBaseline decodeState(DerivedState state, GroupingContext target) {
    RecordTable table = target.snapshot.getTable();
    ByteReader header = new ByteReader(state.header().get());
    RoaringBitmap renamedRows = Bitmaps.decodeBitmap(header.readBytes());
    int recordCount = header.readCount(Integer.MAX_VALUE);
    return new GroupBaseline(
        state.rowCount(),
        renamedRows,
        new RowMap(new RowLog(table, state.prefixes().get(0))),
        new RowMap(new RowLog(table, state.prefixes().get(1))),
        Arrays.equals(header.readBytes(), target.hashHolders(recordCount))
            && VolumeMoves.areAbsent(target.snapshot, state.rowCount()));
  }

  private static byte[] encodeHeader(GroupingContext context) {
    int recordCount = context.snapshot.getRecordCount();
    return new ByteWriter()
        .writeBytes(Bitmaps.encodeBitmap(context.renamedRows))
        .writeVarint(recordCount)
        .writeBytes(context.hashHolders(recordCount))
        .toByteArray();
  }
}
