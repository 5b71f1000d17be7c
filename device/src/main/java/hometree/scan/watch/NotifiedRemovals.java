package hometree.scan.watch;

import hometree.scan.disk.VolumePath;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The latest paths that the system has reported as deleted or moved away. Thread-safe. */
public final class NotifiedRemovals {
  private static final int MAX_PATHS = 32_768;

  private final SequencedSet<VolumePath> paths = new LinkedHashSet<>();

  synchronized void addPath(VolumePath path) {
    paths.addLast(path);
    if (paths.size() > MAX_PATHS) {
      paths.removeFirst();
    }
  }

  public synchronized boolean containsPath(VolumePath path) {
    return paths.contains(path);
  }

  synchronized void clearPaths() {
    paths.clear();
  }
}
