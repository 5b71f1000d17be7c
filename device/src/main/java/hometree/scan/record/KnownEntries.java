package hometree.scan.record;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import hometree.scan.identity.BackupNames;
import hometree.scan.identity.EntryHistory;
import hometree.scan.identity.WriteTimes;
import hometree.scan.record.ChildLookup.Candidates;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The live records in one directory of one snapshot, by name, in at most 32 bytes for each. One
 * from {@link #ofNames} may lack the records of other names.
 */
public final class KnownEntries {
  /** Two records of one entry, which forked histories produce. The smaller ID is kept. */
  public record Duplicate(Id kept, Id dropped) {}

  private record Backup(int row, long renameMillis, long uncorrectedMillis) {}

  /** Bounds the search for entries that have left the directory. */
  private static final int MAX_SEARCHED_ROWS = 65_536;

  private static final ChildLookup BY_NAME =
      new ChildLookup(
          (table, row, action) -> action.accept(new FileName(table.readData(row)).hashCode()));

  private static final ChildLookup BACKUPS =
      ChildLookup.ofMatches((table, row) -> BackupNames.mayBeBackup(table.readData(row)));

  private final ReplicaSnapshot loadedSnapshot;
  private final Id directoryId;
  private final boolean isComplete;
  private final RecordTable table;
  private final int rowCount;
  private final int[] rows;
  private final int[] hashes;
  private final BitSet unseenSlots = new BitSet();
  private final List<Duplicate> duplicates = new ArrayList<>();
  private @Nullable IntList backupRows;
  private byte[] nameBuffer = new byte[64];
  private @Nullable Map<FileName, Backup> backupsByOriginalName;

  public KnownEntries(ReplicaSnapshot snapshot, Id directory) {
    this(snapshot, directory, new Candidates(Records.listChildRows(snapshot, directory), true));
  }

  private KnownEntries(ReplicaSnapshot snapshot, Id directory, Candidates children) {
    loadedSnapshot = snapshot;
    directoryId = directory;
    isComplete = children.isComplete();
    backupRows = isComplete ? new IntArrayList() : null;
    table = snapshot.getTable();
    rowCount = snapshot.getRowCount();
    rows = new int[HashCommon.nextPowerOfTwo(children.rows().size() * 2 + 1)];
    hashes = new int[rows.length];
    Arrays.fill(rows, NONE);
    children.rows().forEach(this::addRow);
  }

  public static KnownEntries ofNone(ReplicaSnapshot snapshot) {
    return new KnownEntries(snapshot, Id.NONE, new Candidates(IntList.of(), true));
  }

  /**
   * Loads at least the records of {@code names}, at a cost that a large directory does not raise.
   */
  public static KnownEntries ofNames(
      ReplicaSnapshot snapshot, Id directory, Collection<FileName> names) {
    return new KnownEntries(
        snapshot,
        directory,
        BY_NAME.findCandidates(snapshot, directory, names.stream().mapToInt(FileName::hashCode)));
  }

  /** Returns whether this has the records of all names. */
  public boolean isComplete() {
    return isComplete;
  }

  public RecordTable getTable() {
    return table;
  }

  public List<Duplicate> getDuplicates() {
    return duplicates;
  }

  /** Returns the row with this name and type, or NONE, and marks it as seen. */
  public int claimRow(FileName name, RecordType type) {
    int slot = findSlot(name, type);
    unseenSlots.clear(slot);
    return rows[slot];
  }

  public void forEachUnseen(Consumer<Id> action) {
    unseenSlots.stream().forEach(slot -> action.accept(Records.getId(table, rows[slot])));
  }

  public boolean hasBackups() {
    return !getBackupRows().isEmpty();
  }

  private IntList getBackupRows() {
    if (backupRows == null) {
      backupRows = BACKUPS.listMatches(loadedSnapshot, directoryId);
    }
    return backupRows;
  }

  /**
   * Returns the file that was renamed from {@code name} to a backup name at about {@code
   * saveMillis}, or null. Also null if another entry has held {@code name} since.
   */
  public @Nullable Revision findRenamedBackup(
      ReplicaSnapshot snapshot, FileName name, long saveMillis) {
    if (backupsByOriginalName == null) {
      backupsByOriginalName = indexBackups(snapshot);
    }
    Backup backup = backupsByOriginalName.get(name);
    return backup != null
            && Math.abs(backup.renameMillis() - saveMillis) <= EntryHistory.MOVE_WINDOW_MILLIS
        ? table.readWinner(backup.row())
        : null;
  }

  private Map<FileName, Backup> indexBackups(ReplicaSnapshot snapshot) {
    Map<FileName, Backup> backups = new HashMap<>();
    getBackupRows()
        .forEach(row -> {
          EntryHistory history = EntryHistory.readWithRecentRows(table, row);
          EntryHistory.BackupRename rename =
              WriteTimes.correctTimestamps(snapshot, history).findBackupRename();
          if (rename != null && table.getType(row) == RecordType.FILE) {
            backups.merge(
                rename.originalName(),
                new Backup(
                    row,
                    rename.timestampMillis(),
                    Objects.requireNonNull(history.findBackupRename()).timestampMillis()),
                BinaryOperator.maxBy(Comparator.comparingLong(Backup::renameMillis)));
          }
        });
    if (!backups.isEmpty()) {
      int firstBackupRow = backups.values().stream().mapToInt(Backup::row).min().orElseThrow();
      int directoryRecord = table.getParentRecord(firstBackupRow);
      // An entry that has left the directory keeps its superseded row until a compaction.
      IntStream laterRows =
          IntStream.range(Math.max(firstBackupRow, rowCount - MAX_SEARCHED_ROWS), rowCount)
              .filter(row ->
                  table.getParentRecord(row) == directoryRecord
                      && table.getType(row).isDiskEntry());
      IntStream.concat(Records.listChildRows(loadedSnapshot, directoryId).intStream(), laterRows)
          .filter(row -> !table.getRevisionId(row).equals(Records.getId(table, row)))
          .forEach(row -> removeDisplacedBackups(backups, row));
    }
    return backups;
  }

  /** Removes the backups whose original name the entry in {@code row} took after their rename. */
  private void removeDisplacedBackups(Map<FileName, Backup> backups, int row) {
    Id directory = table.getRecordId(table.getParentRecord(row));
    for (Revision revision : EntryHistory.readFrom(table, row).revisions()) {
      FileName name = new FileName(revision.body().data());
      Backup backup = backups.get(name);
      if (backup != null
          && table.getRecord(backup.row()) != table.getRecord(row)
          && !revision.body().deleted()
          && revision.body().parent().equals(directory)
          && !isRecordedBeforeRename(row, backup)
          && isAfterRename(revision, backup)) {
        backups.remove(name);
      }
    }
  }

  /** A raised timestamp cannot be compared with another record's, so the row order decides. */
  private boolean isRecordedBeforeRename(int row, Backup backup) {
    return backup.renameMillis() != backup.uncorrectedMillis()
        && table.readWinner(backup.row()).timestamp() == backup.uncorrectedMillis()
        && row < backup.row();
  }

  /** The corrected time is on this process's clock, and a former host's may have been ahead. */
  private boolean isAfterRename(Revision revision, Backup backup) {
    boolean isLater = EntryHistory.isLaterInStream(revision, table.readWinner(backup.row()));
    return revision.timestamp() >= (isLater ? backup.renameMillis() : backup.uncorrectedMillis());
  }

  private void addRow(int row) {
    FileName name = new FileName(table.readData(row));
    int slot = findSlot(name, table.getType(row));
    if (rows[slot] != NONE) {
      Id present = Records.getId(table, rows[slot]);
      Id added = Records.getId(table, row);
      if (present.compareTo(added) < 0) {
        duplicates.add(new Duplicate(present, added));
        return;
      }
      duplicates.add(new Duplicate(added, present));
    }
    rows[slot] = row;
    hashes[slot] = name.hashCode();
    unseenSlots.set(slot);
    if (backupRows != null && BackupNames.mayBeBackup(name.bytes())) {
      backupRows.add(row);
    }
    if (name.bytes().length > nameBuffer.length) {
      nameBuffer = new byte[name.bytes().length];
    }
  }

  /** Returns the slot of the entry, or the free slot where it belongs. */
  private int findSlot(FileName name, RecordType type) {
    int hash = name.hashCode();
    int slot = HashCommon.mix(hash) & (rows.length - 1);
    while (rows[slot] != NONE && !(hashes[slot] == hash && matchesRow(rows[slot], name, type))) {
      slot = (slot + 1) & (rows.length - 1);
    }
    return slot;
  }

  private boolean matchesRow(int row, FileName name, RecordType type) {
    int length = table.copyData(row, nameBuffer);
    return table.getType(row) == type
        && Arrays.equals(nameBuffer, 0, length, name.bytes(), 0, name.bytes().length);
  }
}
