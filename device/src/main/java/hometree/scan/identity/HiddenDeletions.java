package hometree.scan.identity;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.scan.disk.VolumePath;
import hometree.tree.identity.Component;
import java.lang.ref.WeakReference;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The hidden entries that were deleted so recently that a new entry at their path is a save. Under
 * a new ID, a limited phone could read that until the match by path has hidden it. Reads the rows
 * itself, because a round of the matcher can come later than the save. Thread-safe.
 */
final class HiddenDeletions {
  record Location(Id volume, VolumePath path) {}

  private static final Body HIDDEN = Body.ofText("true");

  private final SequencedMap<Location, Source> sourcesByLocation = new LinkedHashMap<>();
  private WeakReference<@Nullable RecordTable> readTable = new WeakReference<>(null);
  private int readRowCount;

  /**
   * Returns the hidden entry that has just left {@code location}, and has no successor, or null.
   */
  synchronized @Nullable Source findSource(
      Supplier<ReplicaSnapshot> getSnapshot,
      Supplier<MatchContext> createContext,
      long nowMillis,
      Location location) {
    ReplicaSnapshot snapshot = getSnapshot.get();
    RecordTable table = snapshot.getTable();
    if (!readTable.refersTo(table)) {
      readTable = new WeakReference<>(table);
      readRowCount = 0;
    }
    for (; readRowCount < snapshot.getRowCount(); readRowCount++) {
      int row = readRowCount;
      if (table.isDeleted(row)
          && table.getType(row).isDiskEntry()
          && isRecent(table.readWinner(row).timestamp(), nowMillis)
          && isHidden(snapshot, table.getRecord(row))) {
        addSource(createContext.get(), table.getRecordId(table.getRecord(row)));
      }
    }
    while (!sourcesByLocation.isEmpty()
        && !isRecent(sourcesByLocation.firstEntry().getValue().getWinnerMillis(), nowMillis)) {
      sourcesByLocation.pollFirstEntry();
    }
    Source source = sourcesByLocation.get(location);
    return source != null
            && isRecent(source.getWinnerMillis(), nowMillis)
            && Component.of(snapshot, source.id()).listLiveMembers().isEmpty()
        ? source
        : null;
  }

  private void addSource(MatchContext context, Id id) {
    Source source = Source.findSource(context, context.snapshot().getTable().findRecord(id));
    if (source != null) {
      sourcesByLocation.putLast(new Location(source.volume(), source.path()), source);
    }
  }

  private static boolean isRecent(long deletionMillis, long nowMillis) {
    return Math.abs(nowMillis - deletionMillis) <= EntryHistory.SAVE_WINDOW_MILLIS;
  }

  private static boolean isHidden(ReplicaSnapshot snapshot, int record) {
    int row = Component.ofRecord(snapshot, record).findValueRow(Fields.HIDDEN);
    return row != NONE && snapshot.getTable().readWinner(row).body().equals(HIDDEN);
  }
}
