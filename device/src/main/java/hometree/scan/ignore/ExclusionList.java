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
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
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
  record Target(ExcludedDirectory directory, DirectoryFingerprint fingerprint) {}

  /** The entry {@code cause} excludes {@code current}, which is on the disk if {@code isFound}. */
  public record Location(ExcludedDirectory cause, ExcludedDirectory current, boolean isFound) {}

  /** The stored form. {@code revision} is that of the volume's property, or {@link Id#NONE}. */
  record Content(Id revision, List<Target> targets) {
    static final Content EMPTY = new Content(Id.NONE, List.of());

    static Content decode(byte @Nullable [] bytes) {
      if (bytes == null) {
        return EMPTY;
      }
      ByteReader reader = ByteReader.ofChecksummed(bytes);
      return new Content(
          reader.readId(),
          reader.readList(source ->
              new Target(ExcludedDirectory.decode(source), DirectoryFingerprint.decode(source))));
    }

    byte[] encode() {
      return new ByteWriter()
          .writeId(revision)
          .writeList(
              targets,
              (writer, target) -> {
                target.directory.encodeTo(writer);
                target.fingerprint.encodeTo(writer);
              })
          .toChecksummedArray();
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
  synchronized void reconcileWithDisk() throws IOException {
    Content stored = loadContent();
    content = stored;
    List<ExcludedDirectory> lost = listLostDirectories(stored, replica.getSnapshot());
    if (!lost.isEmpty()) {
      replica.write(transaction ->
          ExcludedDirectory.updateAll(transaction, volume, current -> current.addAll(lost)));
    }
    // Another disk may be mounted where the other volume was, so the fingerprints must match.
    for (InheritedList list : local.listOtherLists()) {
      inheritTargets(list, this::isInPlace);
    }
    for (var file : fileSystem.readFilesAboveRoot(FILE_NAME, MAX_FILE_BYTES).entrySet()) {
      List<FileName> root = file.getKey().getNames();
      Content other = decodeFile(file.getValue(), "../".repeat(root.size()));
      inheritTargets(InheritedList.rebaseContent(other, List.of(), root), _ -> true);
    }
    inheritNestedLists();
    ReplicaSnapshot snapshot = replica.getSnapshot();
    saveContent(
        new Content(
            ExcludedDirectory.findRevision(snapshot, volume), listTargets(getContent(), snapshot)));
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
      inheritTargets(list, _ -> true);
      nestedLists.remove(list);
    }
  }

  private void inheritTargets(InheritedList list, Predicate<Target> filter) {
    List<Target> targets =
        list.listNewTargets(replica.getStore(), volume).stream().filter(filter).toList();
    if (targets.isEmpty()) {
      return;
    }
    Id revision =
        replica.write(transaction -> {
          targets.forEach(target -> transaction.putLocal(list.createReceipt(volume, target)));
          return ExcludedDirectory.updateAll(
              transaction,
              volume,
              current -> targets.forEach(target -> current.add(target.directory)));
        });
    List<Target> known = Objects.requireNonNull(content).targets;
    saveContent(
        new Content(revision, Stream.concat(known.stream(), targets.stream()).distinct().toList()));
  }

  private static ExcludedDirectory toDirectory(DirectoryFingerprint fingerprint) {
    return new ExcludedDirectory(fingerprint.path(), fingerprint.identity());
  }

  /** Returns the test of directories for one listing of the volume's root and what lies below. */
  Matcher createMatcher() throws IOException {
    return createMatcher(listTargets(getContent(), replica.getSnapshot()));
  }

  private Matcher createMatcher(List<Target> targets) {
    return new Matcher(targets, targets.stream().filter(target -> !isInPlace(target)).toList());
  }

  /** Only a target that has left its path is searched for, so a copy of it stays shared. */
  final class Matcher {
    private final List<Target> targets;
    private final List<Target> movedTargets;

    private Matcher(List<Target> targets, List<Target> movedTargets) {
      this.targets = targets;
      this.movedTargets = movedTargets;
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
      List<Target> added = list.listNewTargets(replica.getStore(), volume);
      if (added.isEmpty()) {
        // The list may have been inherited since this matcher was created.
        return list.targets().isEmpty() ? this : addTargets(createMatcher().targets);
      }
      nestedLists.add(list);
      return addTargets(added);
    }

    private Matcher addTargets(List<Target> added) {
      return createMatcher(Stream.concat(targets.stream(), added.stream()).distinct().toList());
    }

    boolean isExcluded(VolumePath path) {
      FileStatus status = targets.isEmpty() ? null : fileSystem.tryReadStatus(path);
      boolean isExcluded = false;
      for (Target target : targets) {
        boolean isAtPath =
            path.equals(target.directory.path()) || path.equals(target.fingerprint.path());
        // The directory may also have moved since this matcher was created.
        boolean isSame =
            status != null
                && (isAtPath
                    || movedTargets.contains(target)
                    || (status.identity() == target.fingerprint.identity() && !isInPlace(target)))
                && target.fingerprint.matchesDirectory(fileSystem, path, status);
        if (status != null && status.isDirectory() && (isSame || isAtPath)) {
          updateFingerprint(target, isSame, path, status);
        }
        isExcluded |= isSame || isAtPath;
      }
      return isExcluded;
    }
  }

  private synchronized void updateFingerprint(
      Target target, boolean isSame, VolumePath path, FileStatus status) {
    try {
      Content current = getContent();
      Target updated =
          new Target(target.directory, DirectoryFingerprint.readFrom(fileSystem, path, status));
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
          saveContent(new Content(current.revision, List.copyOf(targets)));
        }
      }
    } catch (IOException e) {
      logger.debug("cannot sample the excluded directory {} of volume {}", path, volume, e);
    }
  }

  private boolean isInPlace(Target target) {
    VolumePath path = target.fingerprint.path();
    FileStatus status = fileSystem.tryReadStatus(path);
    return status != null && target.fingerprint.matchesDirectory(fileSystem, path, status);
  }

  private List<Target> listTargets(Content stored, ReplicaSnapshot snapshot) {
    return Stream.concat(
            ExcludedDirectory.listAll(snapshot, volume).stream(),
            listLostDirectories(stored, snapshot).stream())
        .distinct()
        .flatMap(directory -> {
          List<Target> known =
              stored.targets.stream().filter(target -> target.directory.equals(directory)).toList();
          return known.isEmpty()
              ? Stream.of(
                  new Target(
                      directory,
                      new DirectoryFingerprint(directory.path(), directory.identity(), List.of())))
              : known.stream();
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
    Content onDisk = decodeFile(readFile(), "");
    List<ExcludedDirectory> recorded = ExcludedDirectory.listAll(replica.getSnapshot(), volume);
    return new Content(
        onDisk.revision,
        Stream.concat(
                onDisk.targets.stream(),
                local.readTargets().stream().filter(target -> recorded.contains(target.directory)))
            .distinct()
            .toList());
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
    if (next.equals(Content.EMPTY)) {
      return;
    }
    local.submitContent(next);
    hasUnwrittenContent = true;
  }

  /** Updates the file, if the disk is writable. For the scanner's thread, like its other writes. */
  synchronized void writeFile() {
    try {
      if (hasUnwrittenContent) {
        byte[] bytes = getContent().encode();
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
