package hometree.api.offline;

import hometree.tree.records.RecordView;
import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/** Keeps the result of {@link BlockKey#listRows} while the heap has room. Thread-safe. */
final class BlockRows {
  private final BlockKey key;
  private volatile SoftReference<int[]> cachedRows;

  BlockRows(BlockKey key, int @Nullable [] rows) {
    this.key = key;
    cachedRows = new SoftReference<>(rows);
  }

  /** {@code view} is any in which the block has these rows. */
  int[] loadRows(RecordView view) {
    int[] rows = cachedRows.get();
    if (rows == null) {
      rows = key.listRows(view, new IdSet());
      cachedRows = new SoftReference<>(rows);
    }
    return rows;
  }
}
