package hometree.harness.identity;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells which annotations a device may withhold: only the host of an excluded entry lists them as
 * missing.
 */
final class IgnoredDirectories {
  private final FileModel model;
  private final Set<LogicalEntry> everIgnored = new HashSet<>();
  private final Set<LogicalEntry> ignoredInRound = new HashSet<>();

  IgnoredDirectories(FileModel model) {
    this.model = model;
  }

  void addDirectory(LogicalEntry directory) {
    everIgnored.add(directory);
    ignoredInRound.add(directory);
    for (LogicalEntry entry :
        model.listEntries(other -> other.isPresent() && other.isWithin(directory))) {
      if (entry.ignoredPath == null) {
        entry.ignoredPath = entry.getPath();
      }
    }
  }

  /** Returns whether another device than {@code device} may have excluded {@code write}. */
  boolean mayWithhold(int device, AnnotationWrite write) {
    // A detachment can leave a value on the ID that an entry had while it was excluded.
    boolean mayBeOnExcludedId = write.wasWithheld || model.families.hasNewDetachment(write.target);
    return listEnclosing(mayBeOnExcludedId ? everIgnored : ignoredInRound, write).stream()
        .anyMatch(directory -> !directory.collectHosts().equals(Set.of(device)));
  }

  /** Returns whether {@code device} may be the one that has excluded {@code write}. */
  boolean mayHaveExcluded(int device, AnnotationWrite write) {
    return listEnclosing(everIgnored, write).stream()
        .anyMatch(directory -> directory.collectHosts().contains(device));
  }

  void finishRound() {
    ignoredInRound.removeIf(directory -> !directory.isExcluded);
  }

  /** A scanner may have missed that an entry left a directory before it became ignored. */
  private List<LogicalEntry> listEnclosing(Set<LogicalEntry> directories, AnnotationWrite write) {
    return model.listEntries(entry -> model.families.areRelated(entry, write.target)).stream()
        .flatMap(entry -> entry.collectPastAncestors().stream())
        .filter(directories::contains)
        .toList();
  }
}
