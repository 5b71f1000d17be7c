package hometree.scan.ignore;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.replica.Replica;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.DirectoryFingerprint.Match;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the {@link ExcludedDirectory excluded directories} of one volume on its disk, also after
 * they have moved. Keeps a copy of the list in {@code .hometree/excluded}, so that a restored or
 * reinstalled device, or another host of the drive, excludes them before it has synced. A volume
 * inherits the lists of earlier volumes whose roots lie above or below its own. Thread-safe.
 */
public final class ExclusionList {
  private static final Logger logger = LoggerFactory.getLogger(ExclusionList.class);

  private static final String FILE_NAME = "excluded";
  private static final int MAX_FILE_BYTES = 16 << 20;

  /** Each directory that takes the place of an excluded one gets a fingerprint too. */
  private static final int MAX_FINGERPRINTS_PER_DIRECTORY = 8;

  /** A directory that is excluded because it is, or took the path of, {@code directory}. */
  record Target(ExcludedDirectory directory, DirectoryFingerprint fingerprint) {
    static Target of(ExcludedDirectory directory) {
      return new Target(
          directory, new DirectoryFingerprint(directory.path(), directory.identity(), List.of()));
    }

    static Target of(DirectoryFingerprint fingerprint) {
      return new Target(toDirectory(fingerprint), fingerprint);
    }

    Target omitOptionalSample() {
      return new Target(directory, fingerprint.omitOptionalSample());
    }
  }

  /** The entry {@code cause} excludes {@code current}, which is on the disk if {@code isFound}. */
  public record Location(ExcludedDirectory cause, ExcludedDirectory current, boolean isFound) {}

  /**
   * The stored form.
   *
   * @param volume whose list it is; {@link Id#NONE} in the form of the earlier release
   * @param revision that of the volume's property, or {@link Id#NONE}
   */
  record Content(Id volume, Id revision, List<Target> targets) {
    static final Content EMPTY = new Content(Id.NONE, Id.NONE, List.of());

    static Content decode(byte @Nullable [] bytes) {
      if (bytes == null) {
        return EMPTY;
      }
      ByteReader reader = ByteReader.ofChecksummed(bytes);
      Id revision = reader.readId();
      List<Target> targets =
          reader.readList(source ->
              new Target(ExcludedDirectory.decode(source), DirectoryFingerprint.decode(source)));
      if (!reader.hasRemaining()) {
        return new Content(Id.NONE, revision, targets);
      }
      Id volume = reader.readId();
      List<Target> completed = new ArrayList<>();
      for (Target target : targets) {
        completed.add(new Target(target.directory, target.fingerprint.decodeInodeTraits(reader)));
      }
      return new Content(volume, revision, completed);
    }

    /** The fields after the list come last because the earlier release then ignores them. */
    byte[] encode() {
      ByteWriter writer =
          new ByteWriter()
              .writeId(revision)
              .writeList(
                  targets,
                  (item, target) -> {
                    target.directory.encodeTo(item);
                    target.fingerprint.encodeTo(item);
                  })
              .writeId(volume);
      targets.forEach(target -> target.fingerprint.encodeInodeTraitsTo(writer));
      return writer.toChecksummedArray();
    }

    Content withTargets(List<Target> newTargets) {
      return new Content(volume, revision, newTargets);
    }

    Content omitOptionalSamples() {
      return withTargets(targets.stream().map(Target::omitOptionalSample).distinct().toList());
    }
  }

  private final Replica replica;
  private final Id volume;
  private final VolumeFileSystem fileSystem;
  private final LocalExclusions local;
  private final Set<InheritedList> nestedLists = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Content content;
  private boolean hasUnwrittenContent;

  public ExclusionList(Replica replica, Id volume, Path root, VolumeFileSystem fileSystem) {
    local = new LocalExclusions(replica, volume, root);
    this.replica = replica;
    this.volume = volume;
    this.fileSystem = fileSystem;
  }

  /** Makes the volume's property and the file on the disk agree. Precedes each full pass. */
  synchronized void reconcileWithDisk(boolean isNewVolume) throws IOException {
    Content stored = loadContent();
    content = stored;
    List<ExcludedDirectory> lost = listLostDirectories(stored, replica.getSnapshot());
    if (!lost.isEmpty()) {
      replica.write(transaction ->
          ExcludedDirectory.updateAll(transaction, volume, current -> current.addAll(lost)));
    }
    EarlierVolumes earlier = new EarlierVolumes(replica.getSnapshot(), volume, fileSystem, local);
    Content inRoot = decodeFile(readFile(), "");
    if (!isOwn(inRoot)) {
      inheritTargets(earlier.selectFromRoot(inRoot, isNewVolume));
    }
    earlier.listInheritedLists(isNewVolume).forEach(this::inheritTargets);
    for (var file : fileSystem.readFilesAboveRoot(FILE_NAME, MAX_FILE_BYTES).entrySet()) {
      List<FileName> root = file.getKey().getNames();
      Content other = decodeFile(file.getValue(), "../".repeat(root.size()));
      inheritTargets(InheritedList.rebaseContent(other, List.of(), root));
    }
    inheritNestedLists();
    ReplicaSnapshot snapshot = replica.getSnapshot();
    saveContent(
        new Content(
            volume,
            ExcludedDirectory.findRevision(snapshot, volume),
            listTargets(getContent(), snapshot)));
    writeFile();
  }

  /**
   * Returns the paths that are excluded now, each with the entry of the volume's property that
   * causes it. An entry whose directory has moved is listed under its old path too.
   */
  public List<Location> listLocations() throws IOException {
    List<Location> locations = new ArrayList<>();
    for (Target target : listTargets(getContent(), replica.getSnapshot())) {
      locations.add(new Location(target.directory, target.directory, false));
      locations.add(
          new Location(target.directory, toDirectory(target.fingerprint), isInPlace(target)));
    }
    return locations;
  }

  /** Adopts the lists that a pass has found in the roots of earlier volumes below this one's. */
  synchronized void inheritNestedLists() {
    for (InheritedList list : List.copyOf(nestedLists)) {
      inheritTargets(list);
      nestedLists.remove(list);
    }
  }

  private void inheritTargets(InheritedList list) {
    List<Target> targets = list.listNewTargets(replica, volume);
    if (targets.isEmpty()) {
      return;
    }
    Id revision =
        replica.write(transaction -> {
          targets.forEach(target -> list.putReceipt(transaction, volume, target));
          return ExcludedDirectory.updateAll(
              transaction,
              volume,
              current -> targets.forEach(target -> current.add(target.directory)));
        });
    List<Target> known = Objects.requireNonNull(content).targets;
    saveContent(
        new Content(
            volume, revision, Stream.concat(known.stream(), targets.stream()).distinct().toList()));
  }

  private static ExcludedDirectory toDirectory(DirectoryFingerprint fingerprint) {
    return new ExcludedDirectory(fingerprint.path(), fingerprint.identity());
  }

  /** Returns the test of directories for one listing of the volume's root and what lies below. */
  Matcher createMatcher(SharedEntries shared) throws IOException {
    return createMatcher(shared, listTargets(getContent(), replica.getSnapshot()));
  }

  private Matcher createMatcher(SharedEntries shared, List<Target> targets) {
    return new Matcher(
        shared, targets, targets.stream().filter(target -> !isInPlace(target)).toList());
  }

  /** Only a target that has left its path is searched for, so a copy of it stays shared. */
  final class Matcher {
    private final SharedEntries shared;
    private final List<Target> targets;
    private final List<Target> movedTargets;
    private final Map<Target, Long> mountsByTarget = new LinkedHashMap<>();

    private Matcher(SharedEntries shared, List<Target> targets, List<Target> movedTargets) {
      this.shared = shared;
      this.targets = targets;
      this.movedTargets = movedTargets;
      for (Target target : targets) {
        FileStatus status = fileSystem.tryReadStatus(target.fingerprint.path());
        if (status != null) {
          mountsByTarget.put(target, status.mountId());
        }
      }
    }

    /** Returns the matcher below a directory, which may have been the root of an earlier volume. */
    Matcher enterDirectory(DirectoryTraits directory) throws IOException {
      if (!directory.hasMarkerDirectory()) {
        return this;
      }
      VolumePath path = directory.path();
      InheritedList list =
          InheritedList.rebaseContent(
              decodeFile(readNestedFile(path), path + "/"), path.getNames(), List.of());
      List<Target> added = list.listNewTargets(replica, volume);
      if (added.isEmpty()) {
        // The list may have been inherited since this matcher was created.
        return list.targets().isEmpty() ? this : addTargets(createMatcher(shared).targets);
      }
      nestedLists.add(list);
      return addTargets(added);
    }

    private Matcher addTargets(List<Target> added) {
      return createMatcher(
          shared, Stream.concat(targets.stream(), added.stream()).distinct().toList());
    }

    /** Returns a matcher that knows where the targets are now. */
    Matcher refreshLocations() {
      return createMatcher(shared, targets);
    }

    boolean hasTargets() {
      return !targets.isEmpty();
    }

    boolean isExcluded(VolumePath path, PendingRelaxations relaxations) {
      FileStatus status = targets.isEmpty() ? null : fileSystem.tryReadStatus(path);
      boolean isExcluded = false;
      for (Target target : targets) {
        boolean isAtPath =
            path.equals(target.directory.path()) || path.equals(target.fingerprint.path());
        Match match =
            status != null && (isAtPath || mayHaveMoved(target, status))
                ? target.fingerprint.compareDirectory(fileSystem, path, status)
                : Match.DIFFERENT;
        // In doubt the directory is not shared, unless the tree had it beside the excluded one.
        boolean isTarget =
            isAtPath
                || match == Match.SAME
                || (status != null
                    && match == Match.POSSIBLE
                    && (relaxations.isUndecided(path) || !isShared(target, path, status)));
        if (status != null && status.isDirectory() && isTarget) {
          boolean isSame =
              match == Match.SAME
                  || (isAtPath
                      && match == Match.POSSIBLE
                      && target.fingerprint.hasSameInode(status));
          updateFingerprint(target, isSame, path, status);
        }
        isExcluded |= isTarget;
      }
      return isExcluded;
    }

    /**
     * Returns whether the tree already has the directory, or most files that resemble a target's.
     */
    private boolean isShared(Target target, VolumePath path, FileStatus status) {
      return shared.listsDirectory(path, status)
          || target.fingerprint.matchesMostSampledPaths(path, shared::listsFile);
    }

    /** Returns whether the new directory {@code path} may be where a target is being moved to. */
    boolean mayReceiveTarget(VolumePath path, PendingRelaxations relaxations, boolean isManaged) {
      FileStatus status = mountsByTarget.isEmpty() ? null : fileSystem.tryReadStatus(path);
      if (status == null
          || mountsByTarget.values().stream().allMatch(mount -> mount == status.mountId())
          || (shared.hasRecord(path, status) && !relaxations.isUndecided(path))) {
        return false;
      }
      Map<VolumePath, Map<FileName, FileStatus>> listings = new HashMap<>();
      return mountsByTarget.entrySet().stream()
          .filter(entry -> entry.getValue() != status.mountId())
          .map(entry -> new PossibleCopy(fileSystem, entry.getKey().fingerprint, path, status))
          .filter(copy -> fileSystem.tryReadStatus(copy.source().path()) != null)
          // An upload follows the creation of its directory at once.
          .anyMatch(copy ->
              relaxations.mayBeMoving(
                  copy, copy.compareContent(listings), /* delaysEmpty= */ !isManaged));
    }

    /** The directory may have moved since this matcher was created, or have a second path. */
    private boolean mayHaveMoved(Target target, FileStatus candidate) {
      return movedTargets.contains(target)
          || (target.fingerprint.hasSameInode(candidate)
              && (candidate.hasUniqueIdentity() || !isInPlace(target)));
    }
  }

  private synchronized void updateFingerprint(
      Target target, boolean isSame, VolumePath path, FileStatus status) {
    try {
      Content current = getContent();
      Target updated =
          new Target(target.directory, target.fingerprint.readUpdate(fileSystem, path, status));
      List<Target> targets = new ArrayList<>(listTargets(current, replica.getSnapshot()));
      // Otherwise the directory has been included again.
      if (targets.stream().anyMatch(other -> other.directory.equals(target.directory))) {
        if (isSame) {
          targets.remove(target);
        }
        targets.remove(updated);
        targets.add(updated);
        List<Target> related =
            targets.stream().filter(other -> other.directory.equals(target.directory)).toList();
        if (related.size() > MAX_FINGERPRINTS_PER_DIRECTORY) {
          targets.remove(
              related.stream().filter(other -> !isInPlace(other)).findFirst().orElse(null));
        }
        if (!targets.containsAll(current.targets) || !current.targets.containsAll(targets)) {
          saveContent(current.withTargets(List.copyOf(targets)));
        }
      }
    } catch (IOException e) {
      logger.debug("cannot sample the excluded directory {} of volume {}", path, volume, e);
    }
  }

  /**
   * Drops the inode numbers of an earlier mount, which would match unrelated directories. For the
   * end of a full pass, which has then found no directory for them.
   */
  synchronized void expireTransientInodes() {
    Content current = Objects.requireNonNull(content);
    List<Target> targets = new ArrayList<>(current.targets);
    for (Target target : current.targets) {
      VolumePath path = target.fingerprint.path();
      FileStatus parent =
          target.fingerprint.sample().isEmpty() && !target.fingerprint.hasUniqueIdentity()
              ? fileSystem.tryReadStatus(path.getParent())
              : null;
      if (parent != null && parent.hasTransientIdentity() && !isInPlace(target)) {
        targets.remove(target);
        if (targets.stream().noneMatch(other -> other.directory.equals(target.directory))) {
          targets.add(new Target(target.directory, new DirectoryFingerprint(path, 0, List.of())));
        }
      }
    }
    if (!Set.copyOf(targets).equals(Set.copyOf(current.targets))) {
      saveContent(current.withTargets(List.copyOf(targets)));
    }
  }

  private boolean isInPlace(Target target) {
    return target.fingerprint.isInPlace(fileSystem);
  }

  private List<Target> listTargets(Content stored, ReplicaSnapshot snapshot) {
    return Stream.concat(
            ExcludedDirectory.listAll(snapshot, volume).stream(),
            listLostDirectories(stored, snapshot).stream())
        .distinct()
        .flatMap(directory -> {
          List<Target> known =
              stored.targets.stream().filter(target -> target.directory.equals(directory)).toList();
          return known.isEmpty() ? Stream.of(Target.of(directory)) : known.stream();
        })
        .toList();
  }

  /** Returns the stored directories, unless the volume's property is at least as new as they. */
  private List<ExcludedDirectory> listLostDirectories(Content stored, ReplicaSnapshot snapshot) {
    return snapshot.covers(stored.revision)
            && !ExcludedDirectory.findRevision(snapshot, volume).isNone()
        ? List.of()
        : stored.targets.stream().map(Target::directory).toList();
  }

  private Content getContent() throws IOException {
    Content current = content;
    if (current != null) {
      return current;
    }
    synchronized (this) {
      current = content == null ? loadContent() : Objects.requireNonNull(content);
      content = current;
      return current;
    }
  }

  private Content loadContent() throws IOException {
    Content inRoot = decodeFile(readFile(), "");
    Content onDisk = isOwn(inRoot) ? inRoot : Content.EMPTY;
    List<ExcludedDirectory> recorded = ExcludedDirectory.listAll(replica.getSnapshot(), volume);
    List<Target> localTargets =
        local.readTargets().stream().filter(target -> recorded.contains(target.directory)).toList();
    List<Target> targets = new ArrayList<>(onDisk.targets);
    targets.removeAll(localTargets.stream().map(Target::omitOptionalSample).toList());
    targets.addAll(localTargets);
    return new Content(volume, onDisk.revision, targets.stream().distinct().toList());
  }

  /** Every copying program copies the file. That of the earlier release has only its revision. */
  private boolean isOwn(Content inRoot) {
    if (!inRoot.volume.isNone()) {
      return inRoot.volume.equals(volume);
    }
    ReplicaSnapshot snapshot = replica.getSnapshot();
    return inRoot.revision.isNone()
        || snapshot.getHousehold().volumes().keySet().stream()
            .noneMatch(other ->
                !other.equals(volume)
                    && ExcludedDirectory.hasRevision(snapshot, other, inRoot.revision));
  }

  private static Content decodeFile(byte @Nullable [] bytes, String pathPrefix) throws IOException {
    try {
      return Content.decode(bytes);
    } catch (MalformedDataException e) {
      throw new IOException(
          "cannot use %s.hometree/excluded: %s; delete it, and repeat any `hometree volume exclude` that `hometree volume list` does not show"
              .formatted(pathPrefix, e.getMessage()),
          e);
    }
  }

  private byte @Nullable [] readNestedFile(VolumePath root) throws IOException {
    VolumePath directory = root.resolve(IgnoreRules.MARKER_DIRECTORY);
    FileName name = FileName.of(FILE_NAME);
    FileStatus status = fileSystem.tryReadStatus(directory.resolve(name));
    return status == null || status.type() != RecordType.FILE
        ? null
        : new DirectoryTraits(fileSystem, directory, Set.of())
            .readFile(name, (int) Math.min(status.size(), MAX_FILE_BYTES));
  }

  private void saveContent(Content next) {
    content = next;
    if (next.revision.isNone() && next.targets.isEmpty()) {
      return;
    }
    local.submitContent(next);
    hasUnwrittenContent = true;
  }

  /** Updates the file, if the disk is writable. For the scanner's thread, like its other writes. */
  synchronized void writeFile() {
    try {
      if (hasUnwrittenContent) {
        byte[] bytes = getContent().omitOptionalSamples().encode();
        if (!Arrays.equals(bytes, readFile())) {
          fileSystem.getMetadataFiles().replaceFile(FILE_NAME, output -> output.write(bytes));
        }
        hasUnwrittenContent = false;
      }
    } catch (IOException e) {
      logger.debug("cannot write .hometree/excluded of volume {}", volume, e);
    }
  }

  private byte @Nullable [] readFile() throws IOException {
    try (InputStream input = fileSystem.getMetadataFiles().openFile(FILE_NAME)) {
      return input.readNBytes(MAX_FILE_BYTES);
    } catch (NoSuchFileException e) {
      return null;
    }
  }
}
