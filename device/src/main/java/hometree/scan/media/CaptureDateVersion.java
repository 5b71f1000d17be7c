package hometree.scan.media;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.HouseholdZone;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.scan.disk.FileName;
import hometree.scan.record.Records;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Remembers the reader version and the time zone with which one volume's dates were read. */
final class CaptureDateVersion {
  /** Increment this when the reader finds a different date in an unchanged file. */
  private static final int READER_VERSION = 6;

  private final DateContext context;
  private final byte[] key;

  /**
   * The zone at the start if the volume had no entry then, so that every date is still requested.
   */
  private final @Nullable HouseholdZone zoneOfNewVolume;

  private @Nullable HouseholdZone checkedZone;

  CaptureDateVersion(DateContext context) {
    this.context = context;
    key = getKey(context.volume());
    ReplicaSnapshot snapshot = context.getSnapshot();
    zoneOfNewVolume =
        Records.listChildRows(snapshot, context.volume()).isEmpty()
            ? snapshot.getHousehold().timeZone()
            : null;
  }

  static byte[] getKey(Id volume) {
    return LocalKey.CAPTURE_DATES.startKey().writeId(volume).toByteArray();
  }

  /**
   * Passes every photo, video and sidecar to {@code requestDate} if the version or zone has
   * changed.
   */
  void requestOutdatedDates(Consumer<Id> requestDate) {
    HouseholdZone zone = context.getSnapshot().getHousehold().timeZone();
    if (zone.equals(checkedZone)) {
      return;
    }
    byte[] version = (READER_VERSION + " " + zone.id()).getBytes(StandardCharsets.UTF_8);
    if (!Arrays.equals(version, context.replica().getStore().get(key))) {
      context.batch().commit();
      if (checkedZone != null || !zone.equals(zoneOfNewVolume)) {
        forEachMediaFile(context.getSnapshot(), requestDate);
        context.batch().commit();
      }
      // If a power loss drops this write, the dates are only read once more.
      context.replica().getStore().write(List.of(new Mutation(key, version)), false);
    }
    checkedZone = zone;
  }

  private void forEachMediaFile(ReplicaSnapshot snapshot, Consumer<Id> action) {
    RecordTable table = snapshot.getTable();
    Deque<Id> directories = new ArrayDeque<>(List.of(context.volume()));
    while (!directories.isEmpty()) {
      for (int row : Records.listChildRows(snapshot, directories.pop())) {
        if (table.getType(row) == RecordType.DIRECTORY) {
          directories.push(Records.getId(table, row));
        } else if (table.getType(row) == RecordType.FILE
            && CaptureDatePass.mayHoldDate(
                new FileName(table.readData(row)).toString(), table.getSize(row))) {
          action.accept(Records.getId(table, row));
        }
      }
    }
  }
}
