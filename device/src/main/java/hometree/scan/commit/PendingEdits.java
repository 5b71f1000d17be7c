package hometree.scan.commit;

import hometree.model.Id;
import hometree.scan.disk.FileName;
import hometree.scan.record.Directory;
import hometree.scan.record.DiskEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The edits of one commit, and what they touch. */
final class PendingEdits {
  final List<Edit> edits = new ArrayList<>();
  final Set<Id> records = new HashSet<>();
  final Map<Id, Directory> parents = new HashMap<>();
  final List<Directory> createdDirectories = new ArrayList<>();

  /** Whether an edit is replicated. */
  boolean hasRevisions;

  /** Whether an edit records a change of the disk, which outdates the disk's copies. */
  boolean hasDiskChanges;

  private final Map<Id, List<DiskEntry>> entriesByDirectory = new HashMap<>();

  /** No other listing can reach a directory before it has an ID. */
  private List<DiskEntry> entriesOfNewDirectories = new ArrayList<>();

  void addEntry(DiskEntry entry) {
    Id directory = entry.directory().findId();
    if (directory == null) {
      entriesOfNewDirectories.add(entry);
    } else {
      entriesByDirectory.computeIfAbsent(directory, _ -> new ArrayList<>()).add(entry);
    }
  }

  /** Indexes the entries whose directory has received its ID from the previous commit. */
  void indexNewDirectories() {
    List<DiskEntry> entries = entriesOfNewDirectories;
    entriesOfNewDirectories = new ArrayList<>();
    entries.forEach(this::addEntry);
  }

  void collectContestedNames(Directory directory, Set<FileName> names) {
    for (DiskEntry entry : entriesByDirectory.getOrDefault(directory.findId(), List.of())) {
      if (!entry.directory().equals(directory)) {
        names.add(entry.name());
      }
    }
  }
}
