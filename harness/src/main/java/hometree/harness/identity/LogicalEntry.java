package hometree.harness.identity;

import hometree.harness.identity.DeviceState.Metadata;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A file, a directory or the root of a volume, as a person thinks of it. */
final class LogicalEntry {
  /** The content of a file, which its hard links share. */
  static final class Storage {
    byte[] bytes;
    long modifiedMillis;

    Storage(byte[] bytes, long modifiedMillis) {
      this.bytes = bytes;
      this.modifiedMillis = modifiedMillis;
    }
  }

  /** What has stayed equal since the end of the last round in which the entry was listed. */
  final Set<Evidence> evidence = EnumSet.allOf(Evidence.class);

  /** For a directory, the entry that last had each name. */
  final Map<String, LogicalEntry> nameOwners = new HashMap<>();

  /** For a file, each content that it has had, in hexadecimal. */
  final Set<String> contents = new HashSet<>();

  /** Each directory that it has been directly in. */
  private final Set<LogicalEntry> pastParents = new HashSet<>();

  /** For a root, the devices that had the disk before {@link #device}. */
  final Set<Integer> pastDevices = new HashSet<>();

  /** The entry of which this is a copy, directly or not; otherwise itself. */
  LogicalEntry original = this;

  @Nullable LogicalEntry parent;
  String name;

  /** Null for a directory. */
  @Nullable Storage storage;

  /** The name at the end of the last round in which the entry was listed. */
  String listedName = "";

  /** The root at that time. */
  @Nullable LogicalEntry listedRoot;

  /** Whether the clock of a device that had the entry has jumped since then. */
  boolean hasUnreliableTimes;

  /**
   * Whether its path has been vacant since then, so that a scanner may have recorded a deletion.
   */
  boolean wasVacant;

  /** The path that it had while it was ignored since then, if it was. */
  @Nullable String ignoredPath;

  int lastChangeRound;

  boolean isOnDisk = true;

  /** Whether ignore rules, or the removal of the volume, leave it out of the tree. */
  boolean isExcluded;

  /** Whether it is a hard link or an editor's backup, which no action selects. */
  boolean isAuxiliary;

  /** For a root, the device that has the disk. */
  int device;

  /** For a root, whether the disk moves between devices, and so counts as a device itself. */
  boolean isPortable;

  /** For a root, whether a reused inode number can be told from its previous use. */
  boolean hasBirthTimes;

  LogicalEntry(String name, @Nullable Storage storage) {
    this.name = name;
    this.storage = storage;
  }

  void setLocation(LogicalEntry newParent, String newName) {
    parent = newParent;
    pastParents.add(newParent);
    name = newName;
    newParent.nameOwners.put(newName, this);
  }

  boolean isDirectory() {
    return storage == null;
  }

  boolean isRoot() {
    return parent == null;
  }

  boolean isPresent() {
    return isOnDisk && (parent == null || parent.isPresent());
  }

  boolean isListed() {
    return isOnDisk && !isExcluded && (parent == null || parent.isListed());
  }

  boolean isWithin(LogicalEntry ancestor) {
    return equals(ancestor) || (parent != null && parent.isWithin(ancestor));
  }

  /** Returns this entry, and each directory that a scanner may have recorded above it. */
  Set<LogicalEntry> collectPastAncestors() {
    Set<LogicalEntry> ancestors = new HashSet<>();
    addPastAncestors(ancestors);
    return ancestors;
  }

  /** Returns the devices that may have recorded it. */
  Set<Integer> collectHosts() {
    Set<Integer> hosts = new HashSet<>();
    for (LogicalEntry ancestor : collectPastAncestors()) {
      if (ancestor.isRoot()) {
        hosts.add(ancestor.device);
        hosts.addAll(ancestor.pastDevices);
      }
    }
    return hosts;
  }

  private void addPastAncestors(Set<LogicalEntry> ancestors) {
    if (ancestors.add(this)) {
      pastParents.forEach(pastParent -> pastParent.addPastAncestors(ancestors));
    }
  }

  LogicalEntry getParent() {
    return Objects.requireNonNull(parent);
  }

  LogicalEntry getRoot() {
    return parent == null ? this : parent.getRoot();
  }

  Storage getStorage() {
    return Objects.requireNonNull(storage);
  }

  String getPath() {
    return parent == null ? name : parent.getPath() + "/" + name;
  }

  Metadata getMetadata() {
    return storage == null
        ? Metadata.ofDirectory(getPath())
        : new Metadata(getPath(), storage.bytes.length, storage.modifiedMillis);
  }

  @Override
  public String toString() {
    return getPath();
  }
}
