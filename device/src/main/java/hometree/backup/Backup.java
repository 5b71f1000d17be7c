package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Sha256;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.identity.Exclusions;
import hometree.tree.name.TreePaths;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The replicated definition of a backup. Any member can write it, so its host trusts it only for
 * what cannot remove a copy.
 *
 * @param id equal for equal sources and volumes, so that concurrent additions are one backup
 * @param sourceId the {@link Entry#id} that the backup follows through renames
 * @param sourcePath the path at which it was added, which applies while that ID does not exist
 * @param name that of its directory below {@code Backups}, unless {@code volume} has one already
 * @param isStopped whether it was removed; its copies then stay, and nothing expires
 */
public record Backup(
    Id volume,
    String id,
    String sourceId,
    String sourcePath,
    String name,
    int keepDays,
    boolean isStopped) {
  public static final int DEFAULT_KEEP_DAYS = 30;
  public static final int MAX_KEEP_DAYS = 36_500;
  private static final int ID_DIGITS = 12;
  private static final Pattern FIELD =
      Pattern.compile(Fields.BACKUP_PREFIX + "[0-9a-f]{" + ID_DIGITS + "}");

  static Backup create(Id volume, Entry source, String subdirectory) {
    String sourcePath = Objects.requireNonNull(source.path());
    String name = subdirectory + "/" + String.join(" ", TreePaths.splitPath(sourcePath));
    String id = computeId(volume, source.id());
    return new Backup(volume, id, source.id(), sourcePath, name, DEFAULT_KEEP_DAYS, false);
  }

  /** Returns the backups on volumes that have not been removed, by source path. */
  static List<Backup> listAll(ReplicaSnapshot snapshot) {
    Household household = snapshot.getHousehold();
    return household.volumes().keySet().stream()
        .filter(volume -> !household.retiredVolumes().contains(volume))
        .flatMap(volume -> listDefinitions(snapshot, volume).stream())
        .map(definition -> decodeLeaves(snapshot, definition))
        .sorted(Comparator.comparing(Backup::sourcePath).thenComparing(Backup::id))
        .toList();
  }

  /** Returns the backups on volumes that have been removed, the last edited first. */
  static List<Backup> listOrphans(ReplicaSnapshot snapshot) {
    return snapshot.getHousehold().retiredVolumes().stream()
        .flatMap(volume -> listDefinitions(snapshot, volume).stream())
        .sorted(Comparator.reverseOrder())
        .map(definition -> decodeLeaves(snapshot, definition))
        .toList();
  }

  static @Nullable Backup find(ReplicaSnapshot snapshot, String id) {
    return listAll(snapshot).stream().filter(backup -> backup.id.equals(id)).findAny().orElse(null);
  }

  /** Returns the source with its current path, or null if it is not in the tree. */
  @Nullable Entry findSource(TreeView view) {
    try {
      return view.resolveId(sourceId);
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      Entry replacement = view.find(sourcePath);
      return replacement == null ? null : replacement.withPath(sourcePath);
    }
  }

  String getCurrentPath(TreeView view) {
    Entry source = findSource(view);
    return source == null ? sourcePath : Objects.requireNonNull(source.path());
  }

  /** Returns whether its managed volume has been removed. */
  boolean isOrphan(ReplicaSnapshot snapshot) {
    return snapshot.getHousehold().retiredVolumes().contains(volume);
  }

  boolean hasSource(TreeView view, Entry entry) {
    Entry source = findSource(view);
    return source != null && source.id().equals(entry.id());
  }

  /** The path at which it was added counts only while no other entry has that path. */
  boolean hasSourcePath(TreeView view, String path) {
    List<String> names = RestorePart.foldPath(path);
    return names.equals(RestorePart.foldPath(getCurrentPath(view)))
        || (names.equals(RestorePart.foldPath(sourcePath)) && view.find(sourcePath) == null);
  }

  /** Returns {@link Id#NONE} if the source is the root, a device or a group. */
  Id getSourceRecordId() {
    try {
      return Id.parse(sourceId);
    } catch (HometreeException e) {
      return Id.NONE;
    }
  }

  String describeRemovedVolume() {
    return "its managed volume was removed; restore that or add its directory again, or run `hometree backup remove`";
  }

  String describeMissingSource(ReplicaSnapshot snapshot) {
    boolean isExcluded = Exclusions.isExcluded(snapshot, getSourceRecordId());
    return "%s is %s; its copies stay, and nothing expires"
        .formatted(sourcePath, isExcluded ? "not shared" : "no longer in the tree");
  }

  /** Returns whether the source is excluded, and {@code viewer} is not its owner. */
  boolean isSourceWithheld(TreeView view, DeviceId viewer) {
    ReplicaSnapshot snapshot = view.getSnapshot();
    return findSource(view) == null
        && Exclusions.isWithheld(
            snapshot, snapshot.getTable().findRecord(getSourceRecordId()), viewer);
  }

  /** Returns the field of the property that says that this backup holds a file. */
  String getCopyField() {
    return Fields.BACKUP_COPY_PREFIX + id;
  }

  RecordKey getKey() {
    return new RecordKey(volume, Fields.BACKUP_PREFIX + id);
  }

  Backup withSettings(int newKeepDays, boolean newIsStopped) {
    return new Backup(volume, id, sourceId, sourcePath, name, newKeepDays, newIsStopped);
  }

  /** Returns this backup as the one that {@link #create} would define on {@code newVolume}. */
  Backup moveTo(Id newVolume) {
    return new Backup(
        newVolume, computeId(newVolume, sourceId), sourceId, sourcePath, name, keepDays, isStopped);
  }

  Body encodeBody() {
    ByteWriter writer =
        new ByteWriter().writeString(sourceId).writeString(sourcePath).writeString(name);
    return Body.of(
        RecordType.PROPERTY,
        Id.NONE,
        writer.writeVarint(keepDays).writeBoolean(isStopped).toByteArray());
  }

  private static String computeId(Id volume, String sourceId) {
    byte[] hash = Sha256.computeDigest((volume + " " + sourceId).getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().formatHex(hash).substring(0, ID_DIGITS);
  }

  private static List<Revision> listDefinitions(ReplicaSnapshot snapshot, Id volume) {
    RecordTable table = snapshot.getTable();
    List<Revision> definitions = new ArrayList<>();
    snapshot.forEachProperty(
        table.findRecord(volume),
        row -> {
          if (FIELD.matcher(table.getField(table.getRecord(row))).matches()
              && snapshot.isLive(row)) {
            definitions.add(table.readWinner(row));
          }
        });
    return definitions;
  }

  /** Of concurrent definitions the longest retention holds: the others' authors did not know it. */
  private static Backup decodeLeaves(ReplicaSnapshot snapshot, Revision winner) {
    Backup backup = decode(winner);
    int keepDays =
        Objects.requireNonNull(snapshot.findState(winner.key())).leaves().stream()
            .filter(leaf -> !leaf.body().deleted())
            .map(leaf -> decode(leaf).keepDays)
            .reduce(backup.keepDays, Math::max);
    return backup.withSettings(keepDays, backup.isStopped);
  }

  private static Backup decode(Revision definition) {
    ByteReader reader = new ByteReader(definition.body().data());
    return new Backup(
        definition.key().subject(),
        definition.key().field().substring(Fields.BACKUP_PREFIX.length()),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readCount(MAX_KEEP_DAYS),
        reader.readBoolean());
  }
}
