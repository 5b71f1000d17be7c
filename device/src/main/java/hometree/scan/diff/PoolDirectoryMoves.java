package hometree.scan.diff;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Records;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds a moved directory by its files: mergerfs derives a directory's inode from its path. */
final class PoolDirectoryMoves {
  /** Bounds the search in a tree of empty directories. */
  private static final int MAX_LISTINGS = 64;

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
