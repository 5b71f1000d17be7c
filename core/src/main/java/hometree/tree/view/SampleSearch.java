package hometree.tree.view;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.tree.identity.DirectorySample;
import hometree.tree.identity.DirectorySample.SampledFile;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the directories that hold most of the sampled files of missing directories. */
final class SampleSearch {
  /** Bounds the work for a file that thousands of directories have, such as a licence. */
  private static final int MAX_DIRECTORIES_PER_FILE = 16;

  private record Metadata(long size, long modifiedMillis) {}

  private record Sampled(Id directory, SampledFile file) {}

  private final ReplicaSnapshot snapshot;
  private final Map<Metadata, List<Sampled>> filesByMetadata = new HashMap<>();
  private final LongSet sizes = new LongOpenHashSet();

  /** By missing directory: how many of its sampled files each existing directory's row has. */
  private final Map<Id, Map<Integer, Integer>> fileCounts = new HashMap<>();

  SampleSearch(ReplicaSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  void addDirectory(Id directory) {
    for (SampledFile file : DirectorySample.readStored(snapshot, directory).files()) {
      List<Sampled> files =
          filesByMetadata.computeIfAbsent(
              new Metadata(file.size(), file.modifiedMillis()), _ -> new ArrayList<>(1));
      sizes.add(file.size());
      if (files.size() < MAX_DIRECTORIES_PER_FILE) {
        files.add(new Sampled(directory, file));
      }
    }
  }

  /** Counts the live entry in {@code row}; call it after every {@link #addDirectory}. */
  void examineRow(int row) {
    RecordTable table = snapshot.getTable();
    if (!sizes.contains(table.getSize(row))) {
      return;
    }
    Metadata metadata = new Metadata(table.getSize(row), table.getModifiedMillis(row));
    for (Sampled sampled : filesByMetadata.getOrDefault(metadata, List.of())) {
      int directoryRow = sampled.file().findDirectoryRow(snapshot, row);
      if (directoryRow != NONE && table.getType(directoryRow) == RecordType.DIRECTORY) {
        fileCounts
            .computeIfAbsent(sampled.directory(), _ -> new TreeMap<>())
            .merge(directoryRow, 1, Integer::sum);
      }
    }
  }

  /** Returns the rows of the directories that have most of the sample of {@code directory}. */
  List<Integer> listCopies(Id directory) {
    int sampledCount = DirectorySample.readStored(snapshot, directory).files().size();
    return fileCounts.getOrDefault(directory, Map.of()).entrySet().stream()
        .filter(count -> count.getValue() * 2 > sampledCount)
        .map(Map.Entry::getKey)
        .toList();
  }
}
