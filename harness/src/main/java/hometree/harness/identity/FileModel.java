package hometree.harness.identity;

import hometree.harness.identity.DeviceState.Metadata;
import hometree.harness.identity.LogicalEntry.Storage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The logical entries, the metadata that each has ever had, and the evidence that each retains. */
final class FileModel {
  private static final Pattern CLASH_SUFFIX = Pattern.compile("~[0-9a-z]{4,}");

  final Families families = new Families();
  final IgnoredDirectories ignoredDirectories = new IgnoredDirectories(this);

  /** The devices whose timestamps do not tell how much time lay between two changes. */
  private final BitSet jumpedClocks = new BitSet();

  /** Timestamps never decrease within a record, so these stay unreliable. */
  private final BitSet setBackClocks = new BitSet();

  private final List<LogicalEntry> entries = new ArrayList<>();
  private final Map<Metadata, Set<LogicalEntry>> entriesByMetadata = new HashMap<>();
  private final Map<String, Set<LogicalEntry>> entriesByName = new HashMap<>();
  private int round;

  LogicalEntry addRoot(String volume, int device) {
    LogicalEntry root = new LogicalEntry(volume, null);
    root.device = device;
    entries.add(root);
    return root;
  }

  /** Adds a file, or a directory if {@code storage} is null. */
  LogicalEntry addEntry(LogicalEntry parent, String name, @Nullable Storage storage) {
    LogicalEntry entry = new LogicalEntry(name, storage);
    entry.setLocation(parent, name);
    entry.lastChangeRound = round;
    recordName(entry, name);
    entries.add(entry);
    resetEvidence(entry);
    markContentsChanged(parent);
    return entry;
  }

  /** Returns the matching entries in the order of their creation. */
  List<LogicalEntry> listEntries(Predicate<LogicalEntry> filter) {
    return entries.stream().filter(filter).toList();
  }

  List<LogicalEntry> listChildren(LogicalEntry directory) {
    return listEntries(entry -> directory.equals(entry.parent) && entry.isOnDisk);
  }

  /** Returns what a converged device must list. */
  List<LogicalEntry> listExpectedEntries() {
    return listEntries(entry -> entry.isListed() && !entry.isRoot());
  }

  /** Remembers the current metadata, by which {@link #findEntry} identifies a stale listing. */
  void recordMetadata() {
    for (LogicalEntry entry : listExpectedEntries()) {
      entriesByMetadata.computeIfAbsent(entry.getMetadata(), _ -> new HashSet<>()).add(entry);
      if (!entry.isDirectory()) {
        entry.contents.add(HexFormat.of().formatHex(entry.getStorage().bytes));
      }
    }
  }

  /** Returns the only entry that has had {@code metadata}, or null. */
  @Nullable LogicalEntry findEntry(Metadata metadata) {
    Set<LogicalEntry> matches = entriesByMetadata.getOrDefault(metadata, Set.of());
    return matches.size() == 1 ? matches.iterator().next() : null;
  }

  /** Notes that a scanner may list {@code entry}, or a future inode of it, as {@code name}. */
  void recordName(LogicalEntry entry, String name) {
    entriesByName.computeIfAbsent(name, _ -> new HashSet<>()).add(entry);
  }

  /**
   * Returns the entries that a listing with {@code metadata} can stand for. One from the middle of
   * an action, and a missing entry, is identified by its name.
   */
  Set<LogicalEntry> listCandidates(Metadata metadata) {
    Set<LogicalEntry> matches = entriesByMetadata.get(metadata);
    if (matches != null) {
      return matches;
    }
    String name = metadata.path().substring(metadata.path().lastIndexOf('/') + 1);
    return entriesByName.getOrDefault(CLASH_SUFFIX.matcher(name).replaceAll(""), Set.of());
  }

  /** Notes an action on {@code entry} that preserves only {@code preserved}. */
  void changeEntry(LogicalEntry entry, Set<Evidence> preserved) {
    retainEvidence(entry, preserved);
    markContentsChanged(entry.getParent());
  }

  /** Notes an action that preserves only {@code preserved} of everything in {@code directory}. */
  void changeDescendants(LogicalEntry directory, Set<Evidence> preserved) {
    listEntries(entry -> entry.isWithin(directory) && !entry.equals(directory))
        .forEach(entry -> retainEvidence(entry, preserved));
  }

  /** Notes that {@code device} now has the disk of {@code root}, but not its host's baselines. */
  void moveRoot(LogicalEntry root, int device) {
    changeDescendants(root, EnumSet.of(Evidence.DIGEST, Evidence.METADATA, Evidence.PATH));
    root.pastDevices.add(root.device);
    root.device = device;
  }

  void recordClockJump(int device, boolean isBackward) {
    jumpedClocks.set(device);
    if (isBackward) {
      setBackClocks.set(device);
    }
    listEntries(entry -> entry.getRoot().device == device)
        .forEach(entry -> entry.hasUnreliableTimes = true);
  }

  /** Returns the evidence of {@code entry} that a scanner can use. */
  Set<Evidence> getUsableEvidence(LogicalEntry entry) {
    Set<Evidence> usable = EnumSet.copyOf(entry.evidence);
    if (entry.ignoredPath != null && !entry.ignoredPath.equals(entry.getPath())) {
      // No copy gets the annotations of an excluded entry, but it keeps its ID in its volume.
      usable.removeIf(kind -> kind != Evidence.INODE || !entry.getRoot().equals(entry.listedRoot));
    }
    if (families.hasNewDetachment(entry)) {
      usable.clear();
    } else if (families.isAmbiguous(entry)) {
      // A device decides between a save and a move from what its own volumes hold. A save and
      // a copy of a hard link leave the same disks as a rotation and a move.
      boolean isDigestUsable =
          entry.getRoot().device == Objects.requireNonNull(entry.listedRoot).device
              && !families.hasAmbiguousLink(entry)
              && (entry.evidence.contains(Evidence.INODE) || !families.hasHardLink(entry));
      boolean isPathUsable = !entry.wasVacant && !families.hasAmbiguousLink(entry);
      usable.removeIf(kind ->
          !(kind == Evidence.DIGEST ? isDigestUsable : kind == Evidence.PATH && isPathUsable));
    }
    boolean hasDetachment = families.hasDetachment(entry);
    if (hasDetachment) {
      // These need an edge, which the detachment may forbid.
      usable.removeAll(EnumSet.of(Evidence.DIGEST, Evidence.METADATA));
    }
    // A vacant path, and content under another name, match only within a time window.
    boolean hasClockJump = entry.hasUnreliableTimes || jumpedClocks.get(entry.getRoot().device);
    if (hasClockJump) {
      usable.remove(Evidence.DIGEST);
      if (!entry.name.equals(entry.listedName)) {
        usable.remove(Evidence.METADATA);
      }
    }
    if (entry.wasVacant && (hasDetachment || hasClockJump || hasRecentCopy(entry))) {
      usable.removeAll(EnumSet.of(Evidence.PATH, Evidence.DIRECTORY_ENTRY));
    }
    return usable;
  }

  /**
   * A copy that appears shortly before a deletion is a move, after which the path is no evidence.
   */
  private boolean hasRecentCopy(LogicalEntry entry) {
    return entries.stream()
        .anyMatch(other ->
            !other.equals(entry)
                && other.lastChangeRound >= round - 1
                && families.areRelated(other, entry)
                && (entry.isDirectory() || !Collections.disjoint(other.contents, entry.contents))
                && !other.name.endsWith("~")
                && !other.name.endsWith(".bak"));
  }

  void markContentsChanged(LogicalEntry directory) {
    for (LogicalEntry ancestor = directory; ancestor != null; ancestor = ancestor.parent) {
      ancestor.evidence.remove(Evidence.METADATA);
      discountInodeNumber(ancestor);
    }
  }

  /** Notes that every device has seen every listed entry as it is now. */
  void finishRound() {
    round++;
    listEntries(entry -> families.isAmbiguous(entry) || families.hasNewDetachment(entry))
        .forEach(entry -> entry.evidence.clear());
    families.finishRound();
    ignoredDirectories.finishRound();
    jumpedClocks.and(setBackClocks);
    listExpectedEntries().forEach(this::resetEvidence);
    expireVacantPaths();
  }

  /** Notes that the paths of the entries that are not listed have been vacant for long. */
  private void expireVacantPaths() {
    for (LogicalEntry entry : listEntries(candidate -> !candidate.isListed())) {
      entry.evidence.removeAll(EnumSet.of(Evidence.PATH, Evidence.DIRECTORY_ENTRY));
    }
  }

  private void retainEvidence(LogicalEntry entry, Set<Evidence> preserved) {
    entry.evidence.retainAll(preserved);
    entry.lastChangeRound = round;
    discountInodeNumber(entry);
    entry.hasUnreliableTimes |= jumpedClocks.get(entry.getRoot().device);
    // An inode that stays at its path proves a save, after which no copy may share annotations.
    if (!entry.evidence.containsAll(Set.of(Evidence.INODE, Evidence.PATH))) {
      families.markChanged(entry);
    }
  }

  /** Without a birth time, an inode number identifies only an entry whose content is unchanged. */
  private static void discountInodeNumber(LogicalEntry entry) {
    if (!entry.getRoot().hasBirthTimes) {
      entry.evidence.remove(Evidence.DIRECTORY_ENTRY);
      if (!entry.evidence.contains(entry.isDirectory() ? Evidence.METADATA : Evidence.DIGEST)) {
        entry.evidence.remove(Evidence.INODE);
      }
    }
  }

  private void resetEvidence(LogicalEntry entry) {
    entry.evidence.addAll(EnumSet.allOf(Evidence.class));
    entry.hasUnreliableTimes = false;
    entry.wasVacant = false;
    entry.ignoredPath = null;
    entry.listedName = entry.name;
    entry.listedRoot = entry.getRoot();
    if (entry.isDirectory()) {
      entry.evidence.remove(Evidence.DIGEST);
      if (listChildren(entry).stream().allMatch(LogicalEntry::isDirectory)) {
        entry.evidence.remove(Evidence.METADATA);
      }
    }
  }
}
