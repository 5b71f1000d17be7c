package hometree.tree.copies;

import static hometree.index.RecordTable.NONE;

import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Reads the {@link Fields#BACKUP_COPY_PREFIX} properties: which managed volumes back up a file. */
public final class BackupCopies {
  private BackupCopies() {}

  public static Body encodeBody(Id managedVolume, Id contentVersion) {
    return new Body(
        RecordType.PROPERTY, false, managedVolume, new byte[0], 0, 0, Body.NO_DATE, contentVersion);
  }

  /** Returns whether the property {@code field} names the content version of {@code fileRow}. */
  public static boolean isCurrent(ReplicaSnapshot snapshot, int fileRow, String field) {
    RecordTable table = snapshot.getTable();
    int row = snapshot.findPropertyRow(table.getRecord(fileRow), field);
    return row != NONE && snapshot.isLive(row) && table.hasSameContentVersion(row, fileRow);
  }

  /** Returns the volumes of active devices that hold the content version of {@code fileRow}. */
  public static Set<Id> findCurrentVolumes(ReplicaSnapshot snapshot, int fileRow) {
    return findVolumes(
        snapshot,
        fileRow,
        row -> snapshot.getTable().hasSameContentVersion(row, fileRow),
        /* hasActiveHost= */ true);
  }

  /** Returns whether a volume of an active device holds any content version of {@code fileRow}. */
  public static boolean hasAnyVersion(ReplicaSnapshot snapshot, int fileRow) {
    return !findVolumes(snapshot, fileRow, _ -> true, /* hasActiveHost= */ true).isEmpty();
  }

  /** Returns the volumes of retired devices that hold the content version of {@code fileRow}. */
  public static List<Volume> listDetachedVolumes(ReplicaSnapshot snapshot, int fileRow) {
    return findVolumes(
            snapshot,
            fileRow,
            row -> snapshot.getTable().hasSameContentVersion(row, fileRow),
            /* hasActiveHost= */ false)
        .stream()
        .map(id -> Objects.requireNonNull(snapshot.getHousehold().volumes().get(id)))
        .toList();
  }

  /** Returns the revisions that record a backup of {@code file} on {@code managedVolume}. */
  public static List<Revision> listRecords(ReplicaSnapshot snapshot, Id file, Id managedVolume) {
    RecordTable table = snapshot.getTable();
    List<Revision> records = new ArrayList<>();
    snapshot.forEachProperty(
        table.findRecord(file),
        row -> {
          if (snapshot.isLive(row) && isCopyField(table.getField(table.getRecord(row)))) {
            records.add(table.readWinner(row));
          }
        });
    records.removeIf(record -> !record.body().parent().equals(managedVolume));
    return records;
  }

  /** As {@link #findCurrentVolumes}, for {@code fileRow} and its copies. */
  public static Set<Id> findGroupVolumes(CopyGroups groups, int fileRow) {
    Set<Id> volumes = new TreeSet<>();
    for (int member : groups.getMembers(fileRow)) {
      volumes.addAll(findCurrentVolumes(groups.getSnapshot(), member));
    }
    return volumes;
  }

  /** Returns the number of active devices and drives that hold a file, a copy or a backup. */
  public static int countDevices(CopyGroups groups, int fileRow) {
    ReplicaSnapshot snapshot = groups.getSnapshot();
    Set<Object> devices = new HashSet<>();
    for (Id volume : findGroupVolumes(groups, fileRow)) {
      devices.add(groups.context.getHolder(snapshot.getTable().findRecord(volume)).device());
    }
    if (VanishedFiles.hasVanished(snapshot, fileRow) && !groups.isGrouped(fileRow)) {
      return devices.size();
    }
    boolean isOnActiveDevice = false;
    for (GroupingContext.Holder holder : groups.context.findHolders(groups.getMembers(fileRow))) {
      if (holder != null && holder.isActive()) {
        isOnActiveDevice = true;
        devices.remove(holder.device());
      }
    }
    return devices.size() + (isOnActiveDevice ? groups.getDeviceCount(fileRow) : 0);
  }

  /** Returns {@link #countDevices}, but at least 1, for many rows on one thread. */
  public static IntUnaryOperator createDeviceCounter(CopyGroups groups) {
    ReplicaSnapshot snapshot = groups.getSnapshot();
    if (snapshot.getTable().streamFields().noneMatch(BackupCopies::isCopyField)) {
      return groups::getDeviceCount;
    }
    // A group can have thousands of members.
    Int2IntOpenHashMap countsByMember = new Int2IntOpenHashMap();
    return row -> {
      if (!groups.isGrouped(row)) {
        return findCurrentVolumes(snapshot, row).isEmpty() ? 1 : countDevices(groups, row);
      }
      if (!countsByMember.containsKey(row)) {
        int count = Math.max(1, countDevices(groups, row));
        Arrays.stream(groups.getMembers(row)).forEach(member -> countsByMember.put(member, count));
      }
      return countsByMember.remove(row);
    };
  }

  /** Returns whether a property {@code field} affects {@link #countDevices} beside the groups. */
  public static boolean isCountedField(String field) {
    return isCopyField(field) || field.equals(Fields.VANISHED);
  }

  public static boolean isCopyField(String field) {
    return field.startsWith(Fields.BACKUP_COPY_PREFIX);
  }

  private static Set<Id> findVolumes(
      ReplicaSnapshot snapshot, int fileRow, IntPredicate test, boolean hasActiveHost) {
    RecordTable table = snapshot.getTable();
    Household household = snapshot.getHousehold();
    Set<Id> volumes = new TreeSet<>();
    snapshot.forEachProperty(
        table.getRecord(fileRow),
        row -> {
          if (snapshot.isLive(row)
              && isCopyField(table.getField(table.getRecord(row)))
              && test.test(row)) {
            Id id = table.readWinner(row).body().parent();
            Volume volume = household.volumes().get(id);
            if (volume != null
                && !household.retiredVolumes().contains(id)
                && household.isActive(volume.host()) == hasActiveHost) {
              volumes.add(id);
            }
          }
        });
    return volumes;
  }
}
