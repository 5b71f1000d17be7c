package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Sha256;
import hometree.tree.Entry;
import hometree.tree.TreeView;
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
 * @param name its directory below {@code Backups} on {@code volume}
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
    byte[] hash =
        Sha256.computeDigest((volume + " " + source.id()).getBytes(StandardCharsets.UTF_8));
    String id = HexFormat.of().formatHex(hash).substring(0, ID_DIGITS);
    String name = subdirectory + "/" + String.join(" ", TreePaths.splitPath(sourcePath));
    return new Backup(volume, id, source.id(), sourcePath, name, DEFAULT_KEEP_DAYS, false);
  }

  /** Returns the backups on volumes that have not been removed, by source path. */
  static List<Backup> listAll(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    Household household = snapshot.getHousehold();
    List<Backup> backups = new ArrayList<>();
    for (Id volume : household.volumes().keySet()) {
      snapshot.forEachProperty(
          table.findRecord(volume),
          row -> {
            String field = table.getField(table.getRecord(row));
            if (FIELD.matcher(field).matches()
                && snapshot.isLive(row)
                && !household.retiredVolumes().contains(volume)) {
              backups.add(
                  decodeBody(
                      volume,
                      field.substring(Fields.BACKUP_PREFIX.length()),
                      table.readWinner(row).body()));
            }
          });
    }
    backups.sort(Comparator.comparing(Backup::sourcePath).thenComparing(Backup::id));
    return backups;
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

  String describeMissingSource() {
    return sourcePath + " is no longer in the tree; its copies stay, and nothing expires";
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

  Body encodeBody() {
    ByteWriter writer =
        new ByteWriter().writeString(sourceId).writeString(sourcePath).writeString(name);
    return Body.of(
        RecordType.PROPERTY,
        Id.NONE,
        writer.writeVarint(keepDays).writeBoolean(isStopped).toByteArray());
  }

  private static Backup decodeBody(Id volume, String id, Body body) {
    ByteReader reader = new ByteReader(body.data());
    return new Backup(
        volume,
        id,
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readCount(MAX_KEEP_DAYS),
        reader.readBoolean());
  }
}
