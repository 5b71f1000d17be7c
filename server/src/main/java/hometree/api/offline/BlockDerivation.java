package hometree.api.offline;

import hometree.tree.records.RecordView;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Derives the blocks of one view from their previous versions. Thread-safe. */
final class BlockDerivation {
  /** {@code values} is the result of {@link BlockEncoder}. */
  record Block(Part values, BlockAnnotations annotations, BlockRows rows) {
    SegmentSource openRows(RecordView view) {
      return SegmentEncoder.openRows(view.getState(), () -> rows.loadRows(view));
    }
  }

  private final RecordView view;
  private final RoaringBitmap annotationRows;

  /** An encoder caches the large groups of copies, which span many blocks. */
  private final Queue<BlockEncoder> idleEncoders = new ConcurrentLinkedQueue<>();

  /** Only the annotations of {@code annotationRows} differ from the previous view. */
  BlockDerivation(RecordView view, RoaringBitmap annotationRows) {
    this.view = view;
    this.annotationRows = annotationRows;
  }

  /** Returns null for an empty block. */
  @Nullable Block deriveBlock(BlockKey key, @Nullable Block old) {
    IdSet ids = new IdSet();
    int[] rows = key.listRows(view, ids);
    if (rows.length == 0) {
      return null;
    }
    BlockEncoder encoder =
        Objects.requireNonNullElseGet(idleEncoders.poll(), () -> new BlockEncoder(view));
    RankTable ranks = new RankTable(rows);
    byte[] values = encoder.encodeBlock(rows, ids, ranks);
    idleEncoders.add(encoder);
    BlockAnnotations annotations = old == null ? BlockAnnotations.EMPTY : old.annotations();
    return new Block(
        Part.reuseOrCreate(old == null ? null : old.values(), values),
        annotations.advanceTo(view, selectAnnotated(rows, ranks), annotationRows),
        new BlockRows(key, rows));
  }

  /** As {@link #deriveBlock}, if only annotations have changed. */
  @Nullable Block deriveAnnotations(@Nullable Block old) {
    if (old == null) {
      return null;
    }
    int[] rows = old.rows().loadRows(view);
    return new Block(
        old.values(),
        old.annotations()
            .advanceTo(view, selectAnnotated(rows, new RankTable(rows)), annotationRows),
        old.rows());
  }

  private int[] selectAnnotated(int[] rows, RankTable ranks) {
    return RankTable.selectRows(rows, ranks.findRanks(view.selectAnnotatedRows(ranks.blockRows)));
  }
}
