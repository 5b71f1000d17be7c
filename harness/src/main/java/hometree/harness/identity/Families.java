package hometree.harness.identity;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Tracks which logical entries may share annotations. All others are unrelated. */
final class Families {
  private record Pair(LogicalEntry first, LogicalEntry second) {}

  private final Map<LogicalEntry, LogicalEntry> parents = new HashMap<>();
  private final Set<LogicalEntry> changedRepresentatives = new HashSet<>();
  private final List<LogicalEntry> detachedEntries = new ArrayList<>();
  private final List<Pair> contentPairs = new ArrayList<>();
  private final List<Pair> pathPairs = new ArrayList<>();

  /** Notes equal content. The two are related once either is moved, replaced or deleted. */
  void addSharedContent(LogicalEntry first, LogicalEntry second) {
    if (!first.isRoot() && !second.isRoot()) {
      contentPairs.add(new Pair(first, second));
      mergeDuePairs();
    }
  }

  /** Notes a path that passes from one to the other, which only their inodes tell from a save. */
  void addSharedPath(LogicalEntry first, LogicalEntry second) {
    pathPairs.add(new Pair(first, second));
    mergeDuePairs();
  }

  void markChanged(LogicalEntry entry) {
    changedRepresentatives.add(findRepresentative(entry));
    mergeDuePairs();
  }

  void markDetached(LogicalEntry entry) {
    detachedEntries.add(entry);
  }

  /** Returns whether a person has forbidden the scanners to connect some IDs of the family. */
  boolean hasDetachment(LogicalEntry entry) {
    return detachedEntries.stream().anyMatch(detached -> areRelated(detached, entry));
  }

  boolean areRelated(LogicalEntry first, LogicalEntry second) {
    return findRepresentative(first).equals(findRepresentative(second));
  }

  /** Returns whether a scanner may have given the ID of {@code entry} to another in this round. */
  boolean isAmbiguous(LogicalEntry entry) {
    return pathPairs.stream()
        .anyMatch(pair ->
            lacksInode(pair) && (pair.first().equals(entry) || pair.second().equals(entry)));
  }

  void finishRound() {
    pathPairs.stream()
        .filter(Families::lacksInode)
        .forEach(
            pair -> List.of(pair.first(), pair.second()).forEach(entry -> entry.evidence.clear()));
    pathPairs.clear();
  }

  private static boolean lacksInode(Pair pair) {
    return Stream.of(pair.first(), pair.second())
        .anyMatch(entry -> !entry.evidence.contains(Evidence.INODE));
  }

  private void mergeDuePairs() {
    pathPairs.stream().filter(Families::lacksInode).forEach(this::mergePair);
    for (int i = 0; i < contentPairs.size(); i++) {
      Pair pair = contentPairs.get(i);
      if (changedRepresentatives.contains(findRepresentative(pair.first()))
          || changedRepresentatives.contains(findRepresentative(pair.second()))) {
        mergePair(contentPairs.remove(i));
        mergeDuePairs();
        return;
      }
    }
  }

  private void mergePair(Pair pair) {
    LogicalEntry representative = findRepresentative(pair.first());
    if (!areRelated(pair.first(), pair.second())) {
      parents.put(findRepresentative(pair.second()), representative);
    }
    changedRepresentatives.add(representative);
  }

  private LogicalEntry findRepresentative(LogicalEntry entry) {
    LogicalEntry parent = parents.get(entry);
    return parent == null ? entry : findRepresentative(parent);
  }
}
