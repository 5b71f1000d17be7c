package hometree.tree.service;

import hometree.index.ReplicaSnapshot;
import hometree.replica.RowPreparer;
import hometree.tree.column.RowColumns;
import hometree.tree.order.Segments;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Derives the columns and segments of a table while a slow link leaves the processor idle. */
public final class SegmentPreparer implements RowPreparer {
  private final Executor workers;
  private final Consumer<Segments> onResult;
  private @Nullable Segments segments;

  SegmentPreparer(Executor workers, Consumer<Segments> onResult) {
    this.workers = workers;
    this.onResult = onResult;
  }

  @Override
  public void prepareRows(ReplicaSnapshot partial) {
    if (segments == null) {
      // A checkpoint starts with the household's properties, which include its time zone.
      RowColumns columns = new RowColumns(partial.getTable(), workers);
      segments = new Segments(columns, partial.getHousehold().timeZone());
    }
    segments.sealSegments(partial.getRowCount(), 1);
  }

  @Override
  public void offerResult() {
    if (segments != null) {
      onResult.accept(segments);
    }
  }
}
