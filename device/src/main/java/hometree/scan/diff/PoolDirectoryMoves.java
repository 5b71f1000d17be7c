package hometree.scan.diff;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Records;
import hometree.scan.volume.RecordedFiles;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds a moved directory by its files: mergerfs derives a directory's inode from its path. */
final class PoolDirectoryMoves {
  /** Bounds the search in a tree of empty directories. */
  private static final int MAX_LISTINGS = 64;

  private record Subtree(Id directory, VolumePath path) {}

  private PoolDirectoryMoves() {}

  /** Returns the directories in which the first files below {@code directory} are recorded. */
  static List<Id> listCandidates(ScanContext context, VolumePath directory) throws IOException {
    int depth = directory.getNames().size();
    Deque<VolumePath> pending = new ArrayDeque<>(List.of(directory));
    for (int count = 0; count < MAX_LISTINGS && !pending.isEmpty(); count++) {
      VolumePath path = pending.pop();
      LongList identities = new LongArrayList();
      context
          .fileSystem()
          .listDirectory(
              path,
              (name, status) -> {
                if (!status.isDirectory()) {
                  identities.add(status.identity());
                } else if (context.guard().getMounts().isInPool(path.resolve(name))) {
                  pending.push(path.resolve(name));
                }
              });
      int levelCount = path.getNames().size() - depth + 1;
      List<Id> candidates =
          identities
              .longStream()
              .mapToObj(context.baselines()::findByIdentity)
              .flatMap(List::stream)
              .map(file -> findLiveAncestor(context.getSnapshot(), file, levelCount))
              .filter(Objects::nonNull)
              .distinct()
              .toList();
      if (!candidates.isEmpty()) {
        return candidates;
      }
    }
    return List.of();
  }

  /**
   * Returns whether {@code path} has most files of {@code candidate}, and mostly its names. A
   * directory that has only received some of its files is another one.
   */
  static boolean hasSameContent(ScanContext context, Id candidate, VolumePath path)
      throws IOException {
    ReplicaSnapshot snapshot = context.getSnapshot();
    return RecordedFiles.hasMostFiles(snapshot, candidate, context.fileSystem(), path)
        && hasRecordedNames(context, candidate, path, /* requiresAll= */ false);
  }

  /**
   * Returns whether most, or all, names below {@code path} are recorded below {@code candidate}.
   */
  static boolean hasRecordedNames(
      ScanContext context, Id candidate, VolumePath path, boolean requiresAll) throws IOException {
    ReplicaSnapshot snapshot = context.getSnapshot();
    long nameCount = 0;
    long recordedCount = 0;
    Deque<Subtree> pending = new ArrayDeque<>(List.of(new Subtree(candidate, path)));
    for (int count = 0; count < MAX_LISTINGS && !pending.isEmpty(); count++) {
      Subtree subtree = pending.remove();
      Map<FileName, Boolean> isDirectoryByName = new HashMap<>();
      context
          .fileSystem()
          .listDirectory(
              subtree.path(), (name, status) -> isDirectoryByName.put(name, status.isDirectory()));
      nameCount += isDirectoryByName.size();
      for (int row : Records.listChildRows(snapshot, subtree.directory())) {
        FileName name = new FileName(snapshot.getTable().readData(row));
        recordedCount += isDirectoryByName.containsKey(name) ? 1 : 0;
        if (isDirectoryByName.getOrDefault(name, false)
            && context.guard().getMounts().isInPool(subtree.path().resolve(name))) {
          pending.add(
              new Subtree(Records.getId(snapshot.getTable(), row), subtree.path().resolve(name)));
        }
      }
    }
    return requiresAll ? recordedCount == nameCount : recordedCount * 2 > nameCount;
  }

  private static @Nullable Id findLiveAncestor(ReplicaSnapshot snapshot, Id file, int levelCount) {
    Id ancestor = file;
    for (int level = 0; level < levelCount && ancestor != null; level++) {
      Revision winner = Records.findLiveWinner(snapshot, ancestor);
      ancestor =
          winner == null || !winner.body().type().isDiskEntry() ? null : winner.body().parent();
    }
    return ancestor;
  }
}
