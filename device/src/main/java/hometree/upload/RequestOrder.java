package hometree.upload;

import hometree.scan.disk.VolumePath;
import hometree.tree.column.Names;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps a request that its client has given up from changing what a later request has stored.
 *
 * <p>A request that replaces, moves or deletes first takes its position, and then confirms that its
 * client still waits. Whatever the client sends after giving up therefore gets a later position,
 * and a request starts only after the earlier ones on overlapping paths have ended. Thread-safe.
 */
final class RequestOrder {
  private record Position(List<String> prefixes, CompletableFuture<Boolean> end) {}

  private final List<Position> positions = new ArrayList<>();

  /** Runs {@code change}, which affects the subtrees at {@code paths}, in its turn. */
  Reply runChange(Collection<VolumePath> paths, Requester requester, Supplier<Reply> change) {
    Position own = new Position(toPrefixes(paths), new CompletableFuture<>());
    List<Position> earlier;
    synchronized (this) {
      earlier = listOverlapping(own.prefixes());
      positions.add(own);
    }
    try {
      if (!requester.confirmWaiting()) {
        throw Requester.createEndedFailure();
      }
      earlier.forEach(position -> position.end().join());
      return change.get();
    } finally {
      synchronized (this) {
        positions.remove(own);
      }
      own.end().complete(true);
    }
  }

  /** Waits before an addition below {@code directories}. A late addition harms no other request. */
  void awaitChanges(Collection<VolumePath> directories) {
    listOverlapping(toPrefixes(directories)).forEach(position -> position.end().join());
  }

  private synchronized List<Position> listOverlapping(List<String> prefixes) {
    return positions.stream()
        .filter(position ->
            position.prefixes().stream()
                .anyMatch(other ->
                    prefixes.stream()
                        .anyMatch(own -> own.startsWith(other) || other.startsWith(own))))
        .toList();
  }

  private static List<String> toPrefixes(Collection<VolumePath> paths) {
    return paths.stream()
        .distinct()
        .map(path -> path.isRoot() ? "" : Names.foldText(path.toString()) + "/")
        .toList();
  }
}
