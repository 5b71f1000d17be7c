package hometree.scan.volume;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.model.Volume;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a volume has been scanned. The marker gets each position before the replica does, so the
 * real disk is never behind the household, and a copy falls behind at the next change.
 *
 * @param generation 0 for a volume that has never had a marker
 * @param rootIdentity the root directory that was scanned; orders two copies at one generation
 */
public record ScanPosition(long generation, long rootIdentity) implements Comparable<ScanPosition> {
  static final ScanPosition START = new ScanPosition(0, Long.MIN_VALUE);

  private static final Pattern FORMAT = Pattern.compile("[0-9]{1,18}/[0-9a-f]{1,16}");

  /** Ends the record of a position once every mount point of the volume has its property. */
  private static final String MOUNT_POINTS_SUFFIX = "/m";

  /** Returns false until a host that replicates mount points has scanned all of {@code volume}. */
  public static boolean areMountPointsRecorded(ReplicaSnapshot snapshot, Id volume) {
    return listRevisions(snapshot, volume).stream()
        .anyMatch(revision -> revision.body().decodeText().endsWith(MOUNT_POINTS_SUFFIX));
  }

  /** Returns the position that {@code body} records, or null if it is malformed. */
  public static @Nullable ScanPosition decodeBody(Body body) {
    String text = body.decodeText().replaceFirst(MOUNT_POINTS_SUFFIX + "$", "");
    return FORMAT.matcher(text).matches() ? parse(text) : null;
  }

  public static RecordKey createKey(Id volume, DeviceId device) {
    return new RecordKey(volume, Fields.SCAN_POSITION_PREFIX + device);
  }

  /** Returns the leaves of every device's position on {@code volume}. */
  static List<Revision> listRevisions(ReplicaSnapshot snapshot, Id volume) {
    return listLeaves(snapshot, volume, Fields.SCAN_POSITION_PREFIX);
  }

  static List<Revision> listLeaves(ReplicaSnapshot snapshot, Id volume, String fieldPrefix) {
    RecordTable table = snapshot.getTable();
    List<Revision> revisions = new ArrayList<>();
    snapshot.forEachProperty(
        table.findRecord(volume),
        row -> {
          if (table.getField(table.getRecord(row)).startsWith(fieldPrefix)) {
            revisions.addAll(table.readLeaves(row));
          }
        });
    return revisions;
  }

  /**
   * Once an active host has a position, those of retired devices do not count: a later one is that
   * of a disk which the host has replaced.
   */
  public static ScanPosition findLatest(ReplicaSnapshot snapshot, Id volume) {
    Set<DeviceId> retiredDevices = snapshot.getHousehold().retiredDevices();
    Volume record = snapshot.getHousehold().volumes().get(volume);
    boolean hasActiveHost =
        record != null
            && !retiredDevices.contains(record.host())
            && snapshot.findRow(createKey(volume, record.host())) != RecordTable.NONE;
    return listRevisions(snapshot, volume).stream()
        .filter(revision ->
            !hasActiveHost || !retiredDevices.contains(snapshot.getAuthor(revision.id())))
        .flatMap(revision -> Stream.ofNullable(decodeBody(revision.body())))
        .max(Comparator.naturalOrder())
        .orElse(START);
  }

  /** Parses the result of {@link #toString}. */
  static ScanPosition parse(String text) {
    int separator = text.indexOf('/');
    return new ScanPosition(
        Long.parseLong(text.substring(0, Math.max(0, separator))),
        Long.parseUnsignedLong(text.substring(separator + 1), 16));
  }

  public Body encodeBody(boolean areMountPointsRecorded) {
    return Body.ofText(this + (areMountPointsRecorded ? MOUNT_POINTS_SUFFIX : ""));
  }

  @Override
  public int compareTo(ScanPosition other) {
    int order = Long.compare(generation, other.generation);
    return order != 0 ? order : Long.compare(rootIdentity, other.rootIdentity);
  }

  @Override
  public String toString() {
    return generation + "/" + Long.toHexString(rootIdentity);
  }
}
