package hometree.tree.structure;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.DerivedState;
import hometree.index.DerivedStateStore;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.tree.order.Bitmaps;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The irregular records of the {@link DiskLayout} of the first {@code rowCount} rows. The index
 * image stores them, so that a start examines no earlier directory.
 */
public record StoredLayout(int rowCount, RoaringBitmap invalidParents, RoaringBitmap cutRecords) {
  private static final String STORE_NAME = "layout-1";

  /**
   * Offers {@code layout} of {@code snapshot} to the next image, unless a later one was offered.
   */
  public static void publishLayout(ReplicaSnapshot snapshot, DiskLayout layout) {
    DerivedStateStore store = snapshot.getTable().getDerivedStates().getNamedStore(STORE_NAME);
    if (store.getPublishedRowCount() <= snapshot.getRowCount()) {
      store.publishState(
          new DerivedState(snapshot.getRowCount(), () -> encodeLayout(layout), List.of()));
    }
  }

  /** Returns the layout in the image of {@code table} to the first caller, and otherwise null. */
  static @Nullable StoredLayout takeRestored(RecordTable table) {
    DerivedState state = table.getDerivedStates().getNamedStore(STORE_NAME).takeRestoredState();
    if (state == null) {
      return null;
    }
    ByteReader reader = new ByteReader(state.header().get());
    return new StoredLayout(
        state.rowCount(),
        Bitmaps.decodeBitmap(reader.readBytes()),
        Bitmaps.decodeBitmap(reader.readBytes()));
  }

  private static byte[] encodeLayout(DiskLayout layout) {
    return new ByteWriter()
        .writeBytes(Bitmaps.encodeBitmap(layout.listInvalidParents()))
        .writeBytes(Bitmaps.encodeBitmap(layout.listCutRecords()))
        .toByteArray();
  }
}
