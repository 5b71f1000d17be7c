package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.runtime.ResourceBudget;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.IgnoreRules;
import hometree.scan.record.KnownEntries;
import hometree.scan.record.Records;
import hometree.scan.volume.RecordedFiles;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks a volume without recording it, and collects the two sides of its possible moves: records of
 * unknown identity that are not at their paths, and files that no record describes. A directory
 * without a record is listed only if some record is displaced.
 */
final class DisplacedEntries {
  record SizeAndTime(long size, long modifiedMillis) {}

  record FoundEntry(VolumePath path, FileStatus status) {}

  /** Bounds the heap. With more entries, no move is reported. */
  private static final long MAX_ENTRY_COUNT = ResourceBudget.PROCESS.getHeapBytes() / 1024;

  final SequencedMap<SizeAndTime, List<Revision>> records = new LinkedHashMap<>();
  final Map<SizeAndTime, List<FoundEntry>> files = new LinkedHashMap<>();

  /** The recorded directories whose paths hold a directory. */
  final Map<Id, FoundEntry> presentDirectories = new LinkedHashMap<>();

  private final ScanContext context;
  private final IgnoreRules rules;
  private final FileStatus root;
  private final Deque<Map.Entry<Id, VolumePath>> recordedDirectories = new ArrayDeque<>();
  private final Deque<VolumePath> newDirectories = new ArrayDeque<>();
  private long entryCount;

  DisplacedEntries(ScanContext context, IgnoreRules rules, FileStatus root) {
    this.context = context;
    this.rules = rules;
    this.root = root;
    if (hasRecordOfUnknownIdentity()) {
      recordedDirectories.add(Map.entry(context.volume(), VolumePath.ROOT));
    }
  }

  /** Lists one directory, and returns false if none was left. */
  boolean listNextDirectory() {
    if (entryCount > MAX_ENTRY_COUNT) {
      records.clear();
      return false;
    }
    if (!recordedDirectories.isEmpty()) {
      Map.Entry<Id, VolumePath> directory = recordedDirectories.pop();
      compareDirectory(directory.getKey(), directory.getValue());
    } else if (!newDirectories.isEmpty() && !records.isEmpty()) {
      listNewDirectory(newDirectories.pop());
    } else {
      return false;
    }
    return true;
  }

  /** Returns whether no inode number on the disk can be compared with the baseline of a record. */
  boolean isIdentityUnknown(Id id) {
    Baseline baseline = context.baselines().find(id);
    if (baseline == null || baseline.isFromEarlierMount(root)) {
      return true;
    }
    // Without a birth time, a file's identity changes with each write that another host records.
    ReplicaSnapshot snapshot = context.getSnapshot();
    int row = Records.findRow(snapshot, id);
    return !root.hasUniqueIdentity()
        && row != RecordTable.NONE
        && snapshot.getTable().getType(row) == RecordType.FILE
        && baseline.revisionHash() != 0
        && !baseline.isBoundTo(snapshot.getTable().getRevisionId(row));
  }

  private boolean hasRecordOfUnknownIdentity() {
    ReplicaSnapshot snapshot = context.getSnapshot();
    Deque<Id> directories = new ArrayDeque<>(List.of(context.volume()));
    while (!directories.isEmpty()) {
      for (int row : Records.listChildRows(snapshot, directories.pop())) {
        Id id = Records.getId(snapshot.getTable(), row);
        if (isIdentityUnknown(id)) {
          return true;
        }
        if (snapshot.getTable().getType(row) == RecordType.DIRECTORY) {
          directories.push(id);
        }
      }
    }
    return false;
  }

  private void compareDirectory(Id directory, VolumePath path) {
    KnownEntries known = new KnownEntries(context.getSnapshot(), directory);
    RecordTable table = known.getTable();
    boolean isComplete =
        tryListDirectory(
            path,
            (child, status) -> {
              int row = known.claimRow(child.getName(), status.type());
              compareEntry(
                  new FoundEntry(child, status),
                  row == RecordTable.NONE ? null : table.readWinner(row));
            });
    if (isComplete) {
      known.forEachUnseen(this::addSubtree);
    }
  }

  private void compareEntry(FoundEntry found, @Nullable Revision winner) {
    if (found.status().mountId() != root.mountId()) {
      return;
    }
    if (!found.status().isDirectory()) {
      if (winner == null || !RecordedFiles.matchesFile(winner.body(), found.status())) {
        addFile(found);
        if (winner != null) {
          addSubtree(winner.key().subject());
        }
      }
    } else if (winner == null) {
      newDirectories.push(found.path());
    } else if (!mayHideDisk(winner.key().subject(), found.path())) {
      presentDirectories.put(winner.key().subject(), found);
      recordedDirectories.push(Map.entry(winner.key().subject(), found.path()));
    }
  }

  /** The files of an absent disk have not moved, although copies of them may have appeared. */
  private boolean mayHideDisk(Id directory, VolumePath path) {
    try {
      return MountPoints.wasMountPoint(context, directory)
          || MountPoints.mayBeUnmounted(context, path, directory);
    } catch (IOException reportedByThePass) {
      return true;
    }
  }

  private void listNewDirectory(VolumePath path) {
    if (!rules.isIgnored(path.getParent(), path.getName(), true)) {
      tryListDirectory(
          path,
          (child, status) -> {
            if (status.isDirectory() || records.containsKey(createKey(status))) {
              compareEntry(new FoundEntry(child, status), null);
            }
          });
    }
  }

  private void addFile(FoundEntry found) {
    FileStatus status = found.status();
    if (status.type() == RecordType.FILE
        && context.baselines().findByIdentity(status.identity()).stream()
            .allMatch(this::isIdentityUnknown)) {
      files.computeIfAbsent(createKey(status), _ -> new ArrayList<>(1)).add(found);
      entryCount++;
    }
  }

  /** Empty files are left out, because their size says nothing. */
  private void addSubtree(Id top) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    Deque<Id> pending = new ArrayDeque<>(List.of(top));
    while (!pending.isEmpty() && entryCount <= MAX_ENTRY_COUNT) {
      Id id = pending.pop();
      Revision winner = Records.findLiveWinner(snapshot, id);
      if (winner == null || MountPoints.wasMountPoint(context, id)) {
        continue;
      }
      if (winner.body().type() == RecordType.DIRECTORY) {
        Records.listChildRows(snapshot, id)
            .forEach(row -> pending.push(Records.getId(snapshot.getTable(), row)));
      } else if (winner.body().size() > 0 && isIdentityUnknown(id)) {
        SizeAndTime key = new SizeAndTime(winner.body().size(), winner.body().modifiedMillis());
        records.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(winner);
        entryCount++;
      }
    }
  }

  private boolean tryListDirectory(VolumePath path, BiConsumer<VolumePath, FileStatus> visitor) {
    try {
      context
          .fileSystem()
          .listDirectory(path, (name, status) -> visitor.accept(path.resolve(name), status));
      return true;
    } catch (IOException reportedByThePass) {
      return false;
    }
  }

  private static SizeAndTime createKey(FileStatus status) {
    return new SizeAndTime(status.size(), status.modifiedMillis());
  }
}
