package hometree.harness.identity;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tracks which logical entries may share annotations. All others are unrelated. */
final class Families {
  private record Pair(LogicalEntry first, LogicalEntry second) {}

  private final Map<LogicalEntry, LogicalEntry> parents = new HashMap<>();
  private final Set<LogicalEntry> changedRepresentatives = new HashSet<>();
  private final List<LogicalEntry> detachedEntries = new ArrayList<>();
  private final List<LogicalEntry> newlyDetachedEntries = new ArrayList<>();
  private final List<LogicalEntry> linkedFiles = new ArrayList<>();
  private final Set<LogicalEntry> newlyLinkedFiles = new HashSet<>();
  private final Map<Integer, List<Pair>> pathPairsByDevice = new HashMap<>();
  private final List<Pair> contentPairs = new ArrayList<>();
  private final List<Pair> pathPairs = new ArrayList<>();

  /** Those of the previous round, which may have ended within the time that a save can take. */
  private Set<LogicalEntry> recentlyIndistinguishable = Set.of();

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
    pathPairsByDevice
        .computeIfAbsent(second.getRoot().device, _ -> new ArrayList<>())
        .add(new Pair(first, second));
    mergeDuePairs();
  }

  /**
   * Notes that {@code device} may see every past swap and rotation as a save, and every link as
   * new.
   */
  void reopenSharedPaths(int device) {
    linkedFiles.stream()
        .filter(file -> file.getRoot().device == device)
        .forEach(newlyLinkedFiles::add);
    pathPairs.addAll(pathPairsByDevice.getOrDefault(device, List.of()));
    pathPairsByDevice.getOrDefault(device, List.of()).forEach(this::mergePair);
  }

  /** Notes a new hard link, which looks like a rename if {@code file} leaves its name unseen. */
  void addHardLink(LogicalEntry file, LogicalEntry link) {
    newlyLinkedFiles.add(file);
    linkedFiles.add(file);
    addSharedContent(file, link);
  }

  void markChanged(LogicalEntry entry) {
    changedRepresentatives.add(findRepresentative(entry));
    mergeDuePairs();
  }

  void markDetached(LogicalEntry entry) {
    detachedEntries.add(entry);
    newlyDetachedEntries.add(entry);
  }

  /** Returns whether a detachment in this round may have removed values from the family. */
  boolean hasNewDetachment(LogicalEntry entry) {
    return newlyDetachedEntries.stream().anyMatch(detached -> areRelated(detached, entry));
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
    return listIndistinguishableEntries().contains(entry) || isLinkAmbiguous(entry);
  }

  boolean hasHardLink(LogicalEntry file) {
    return linkedFiles.contains(file);
  }

  /** Returns whether {@link #isLinkAmbiguous} holds for a file in the family of {@code entry}. */
  boolean hasAmbiguousLink(LogicalEntry entry) {
    return newlyLinkedFiles.stream()
        .anyMatch(file -> areRelated(file, entry) && isLinkAmbiguous(file));
  }

  /** Returns whether a new hard link to {@code entry} looks like the target of its rename. */
  private boolean isLinkAmbiguous(LogicalEntry entry) {
    return newlyLinkedFiles.contains(entry)
        && !entry.evidence.containsAll(Set.of(Evidence.INODE, Evidence.PATH));
  }

  void finishRound() {
    recentlyIndistinguishable = listIndistinguishableEntries();
    recentlyIndistinguishable.removeIf(entry ->
        pathPairs.stream()
            .noneMatch(pair -> pair.first().equals(entry) || pair.second().equals(entry)));
    pathPairs.clear();
    newlyLinkedFiles.clear();
    newlyDetachedEntries.clear();
  }

  /**
   * Returns the entries that have exchanged paths, directly or not, with one that lost its inode.
   */
  private Set<LogicalEntry> listIndistinguishableEntries() {
    Set<LogicalEntry> entries = new HashSet<>(recentlyIndistinguishable);
    for (int pass = 0; pass < pathPairs.size(); pass++) {
      for (Pair pair : pathPairs) {
        List<LogicalEntry> members = List.of(pair.first(), pair.second());
        if (members.stream()
            .anyMatch(
                entry -> entries.contains(entry) || !entry.evidence.contains(Evidence.INODE))) {
          entries.addAll(members);
        }
      }
    }
    return entries;
  }

  private void mergeDuePairs() {
    Set<LogicalEntry> indistinguishable = listIndistinguishableEntries();
    pathPairs.stream()
        .filter(pair -> indistinguishable.contains(pair.first()))
        .forEach(this::mergePair);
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
