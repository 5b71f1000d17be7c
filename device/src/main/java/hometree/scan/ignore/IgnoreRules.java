package hometree.scan.ignore;

import static hometree.scan.status.ScanStoppedException.describeFailure;
import static java.util.Objects.requireNonNull;

import hometree.model.RecordType;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import hometree.scan.status.IgnoreOptions;
import hometree.scan.status.ScanReport;
import hometree.scan.status.ScanStoppedException;
import hometree.tree.column.Names;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which entries of a volume are left out. Each answer is derived from what the disk has now, so no
 * move of a directory can outdate it, and from the {@link PendingRelaxations}. Thread-safe.
 */
public final class IgnoreRules {
  static final FileName MARKER_DIRECTORY = FileName.of(VolumeFileSystem.MARKER_DIRECTORY);
  private static final int MAX_PARSED_FILES = 16;

  private record ParsedFile(String text, IgnoreFile file) {}

  final IgnoreOptions options;
  final List<DefaultPatterns> defaults;

  /** The folded names of the root's absolute path. */
  final List<String> rootNames = new ArrayList<>();

  final ExclusionList exclusions;
  final SharedEntries sharedEntries;
  final PendingRelaxations relaxations;
  final BooleanSupplier isManaged;

  private final Supplier<List<List<String>>> listKnownRoots;
  private final VolumeFileSystem fileSystem;
  private final ScanReport report;
  private final IntSupplier ignoreFileVersion;
  private final @Nullable VolumePath stateDirectory;
  private final Map<VolumePath, ParsedFile> parsedFiles = new ConcurrentHashMap<>();
  private volatile List<String> rootPatterns = List.of();
  private volatile boolean isRootInHometreeMount;

  /**
   * {@code listKnownRoots} returns the names of each root that the volume has had. {@code
   * ignoreFileVersion} changes with each notification about an ignore file.
   */
  public IgnoreRules(
      VolumeFileSystem fileSystem,
      Path root,
      Supplier<List<List<String>>> listKnownRoots,
      ExclusionList exclusions,
      SharedEntries sharedEntries,
      IgnoreOptions options,
      @Nullable VolumePath stateDirectory,
      BooleanSupplier isManaged,
      ScanReport report,
      IntSupplier ignoreFileVersion) {
    this.fileSystem = fileSystem;
    this.listKnownRoots = listKnownRoots;
    this.exclusions = exclusions;
    this.sharedEntries = sharedEntries;
    this.options = options;
    this.stateDirectory = stateDirectory;
    this.isManaged = isManaged;
    this.report = report;
    this.ignoreFileVersion = ignoreFileVersion;
    relaxations = new PendingRelaxations(fileSystem);
    defaults = DefaultPatterns.listEnabled(options);
    root.forEach(name -> rootNames.add(Names.foldText(name.toString())));
  }

  public static boolean isMarkerDirectory(FileName name) {
    return name.equals(MARKER_DIRECTORY);
  }

  /**
   * Makes the full pass that starts now parse each ignore file again, and report its lines.
   *
   * @throws ScanStoppedException if the root's file is unusable, since it may be meant to hide
   *     files
   */
  public void reloadFiles() {
    parsedFiles.clear();
    isRootInHometreeMount = findMountKind(VolumePath.ROOT) == VolumeMount.Kind.HOMETREE;
    try {
      exclusions.reconcileWithDisk(sharedEntries.isEmpty());
      rootPatterns = loadScope(VolumePath.ROOT).listOwnPatterns();
    } catch (IOException e) {
      throw new ScanStoppedException(describeFailure(e), e);
    }
  }

  /**
   * Stores on the disk where the pass has found the excluded directories. {@code isComplete} says
   * that it has covered the volume, and that no change is left to examine.
   */
  public void saveExclusions(boolean isComplete) {
    exclusions.inheritNestedLists();
    if (isComplete) {
      exclusions.expireTransientInodes();
    }
    exclusions.writeFile();
  }

  public PendingRelaxations getRelaxations() {
    return relaxations;
  }

  /** Returns the default patterns in effect, then those of the root's ignore file. */
  public List<String> getLines() {
    List<String> lines = new ArrayList<>();
    defaults.forEach(enabled -> lines.addAll(enabled.patterns().listLines()));
    lines.addAll(rootPatterns);
    return lines;
  }

  /** Returns the scope of {@code directory}, at a few system calls for each of its ancestors. */
  IgnoreScope loadScope(VolumePath directory) throws IOException {
    VolumePath path = VolumePath.ROOT;
    IgnoreScope scope = createScope(null, path, DirectoryTraits.SIGNATURE_NAMES);
    for (FileName name : directory.getNames()) {
      path = path.resolve(name);
      scope = createScope(scope, path, DirectoryTraits.SIGNATURE_NAMES);
    }
    return scope;
  }

  /** Returns the scope of {@code directory}, reusing {@code parent} unless it is outdated. */
  public IgnoreScope loadScope(
      @Nullable IgnoreScope parent, VolumePath directory, Set<FileName> candidateNames)
      throws IOException {
    boolean isParentCurrent =
        directory.isRoot() || (parent != null && parent.version == getVersion());
    return createScope(
        isParentCurrent ? parent : loadScope(directory.getParent()), directory, candidateNames);
  }

  /** Returns whether an entry of {@code directory} is ignored; false if that cannot be decided. */
  public boolean isIgnored(VolumePath directory, FileName name, boolean isDirectory) {
    return new DirectoryMatcher(directory).isIgnored(name, isDirectory);
  }

  public DirectoryMatcher createMatcher(VolumePath directory) {
    return new DirectoryMatcher(directory);
  }

  /**
   * Tests a batch of one directory's entries. It reads the rules of the directory and its ancestors
   * once, at the first test. Not thread-safe.
   */
  public final class DirectoryMatcher {
    private final VolumePath directory;
    private @Nullable IgnoreScope scope;
    private @Nullable Set<VolumePath> mountPoints;

    private DirectoryMatcher(VolumePath directory) {
      this.directory = directory;
    }

    /** Returns whether the entry {@code name} is ignored; false if that cannot be decided. */
    public boolean isIgnored(FileName name, boolean isDirectory) {
      try {
        if (scope == null) {
          scope = loadScope(directory);
        }
        return IgnoreRules.this.isIgnored(
            scope, directory.resolve(name), isDirectory, this::isListedMountPoint);
      } catch (IOException e) {
        return false;
      }
    }

    /** Reads the mount table once, because a batch of deletions asks for each directory. */
    private boolean isListedMountPoint(VolumePath path) {
      if (mountPoints == null) {
        mountPoints = fileSystem.listMounts().keySet();
      }
      return mountPoints.contains(path);
    }
  }

  /** Returns whether {@code file} or one of its ancestors is ignored. */
  public boolean isFileExcluded(VolumePath file) throws IOException {
    return isEntryExcluded(file, /* isDirectory= */ false);
  }

  /** Returns whether {@code entry} or one of its ancestors is ignored. */
  public boolean isEntryExcluded(VolumePath entry, boolean isDirectory) throws IOException {
    VolumePath path = VolumePath.ROOT;
    IgnoreScope scope = null;
    for (FileName name : entry.getNames()) {
      scope = createScope(scope, path, DirectoryTraits.SIGNATURE_NAMES);
      path = path.resolve(name);
      if (isIgnored(scope, path, isDirectory || !path.equals(entry))) {
        return true;
      }
    }
    return false;
  }

  /** As {@link #isFileExcluded}, for a volume that includes no optional class. */
  public boolean isFileExcludedByDefault(Path root, VolumePath file) throws IOException {
    IgnoreOptions defaultOptions = new IgnoreOptions(false, false);
    return new IgnoreRules(
            fileSystem,
            root,
            listKnownRoots,
            exclusions,
            sharedEntries,
            defaultOptions,
            stateDirectory,
            isManaged,
            new ScanReport(),
            ignoreFileVersion)
        .isFileExcluded(file);
  }

  /** Returns whether an entry belongs to hometree by its path alone. */
  boolean isReserved(VolumePath directory, FileName name, boolean isDirectory) {
    return isRootInHometreeMount
        || isMarkerDirectory(name)
        || (directory.isRoot() && isManaged.getAsBoolean() && ReservedNames.isReservedInRoot(name))
        || (isDirectory && directory.resolve(name).equals(stateDirectory));
  }

  /** Returns the folded absolute paths that {@code directory} has had at other mount points. */
  List<List<String>> listKnownPaths(VolumePath directory) {
    return listKnownRoots.get().stream()
        .map(root -> root.stream().map(Names::foldText).toList())
        .filter(root -> !root.equals(rootNames))
        .map(root ->
            Stream.concat(
                    root.stream(),
                    directory.getNames().stream().map(name -> Names.foldText(name.toString())))
                .toList())
        .toList();
  }

  int getVersion() {
    return ignoreFileVersion.getAsInt();
  }

  VolumeMount.Kind findMountKind(VolumePath mountPoint) {
    VolumeMount mount = fileSystem.listMounts().get(mountPoint);
    return mount == null ? VolumeMount.Kind.LOCAL : mount.kind();
  }

  /** Returns the text of the ignore file of the directory of {@code traits}; empty without one. */
  String readIgnoreText(DirectoryTraits traits) throws IOException {
    return traits.candidateNames().contains(IgnoreFile.NAME)
        ? readText(traits, traits.path().resolve(IgnoreFile.NAME))
        : "";
  }

  /** Returns the ignore file of {@code directory}, or null if {@code text} is empty. */
  @Nullable IgnoreFile parseIgnoreFile(
      VolumePath directory, String text, Supplier<LineCorrector> corrector) {
    VolumePath path = directory.resolve(IgnoreFile.NAME);
    ParsedFile parsed = parsedFiles.get(path);
    if (parsed != null && parsed.text().equals(text)) {
      return parsed.file();
    }
    if (parsed != null) {
      parsedFiles.remove(path);
      report.removeWarnings(path);
    }
    if (text.isEmpty()) {
      return null;
    }
    IgnoreFile file =
        new IgnoreFile(
            text,
            corrector.get(),
            (lineNumber, message) -> report.addWarning(path, lineNumber, message));
    if (parsedFiles.size() < MAX_PARSED_FILES) {
      parsedFiles.put(path, new ParsedFile(text, file));
    }
    return file;
  }

  IgnoreScope createScope(
      @Nullable IgnoreScope parent, VolumePath path, Set<FileName> candidateNames)
      throws IOException {
    try {
      return new IgnoreScope(this, parent, new DirectoryTraits(fileSystem, path, candidateNames));
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private boolean isIgnored(IgnoreScope scope, VolumePath path, boolean isDirectory)
      throws IOException {
    return isIgnored(scope, path, isDirectory, _ -> true);
  }

  /** {@code mayBeMounted} decides for a directory whose status cannot be read. */
  private boolean isIgnored(
      IgnoreScope scope, VolumePath path, boolean isDirectory, Predicate<VolumePath> mayBeMounted)
      throws IOException {
    try {
      return scope.findReason(
              path.getName(), isDirectory, isDirectory && mayBeMountPoint(path, mayBeMounted))
          != null;
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private boolean mayBeMountPoint(VolumePath path, Predicate<VolumePath> mayBeMounted) {
    FileStatus status = fileSystem.tryReadStatus(path);
    if (status == null) {
      return mayBeMounted.test(path);
    }
    FileStatus parent = fileSystem.tryReadStatus(path.getParent());
    return parent == null || status.mountId() != parent.mountId();
  }

  private String readText(DirectoryTraits traits, VolumePath path) throws IOException {
    FileStatus status = fileSystem.readStatus(path);
    if (status == null || status.isDirectory()) {
      return "";
    }
    try {
      if (status.type() == RecordType.SYMLINK) {
        throw new IOException("it is a symbolic link");
      }
      if (status.size() > IgnoreFile.MAX_BYTES) {
        throw new IOException("it is larger than the limit of " + IgnoreFile.MAX_BYTES + " bytes");
      }
      return IgnoreFile.decodeText(traits.readFile(IgnoreFile.NAME, (int) status.size()));
    } catch (NoSuchFileException e) {
      // An editor is replacing the file. The caller examines the directory again.
      throw e;
    } catch (IOException e) {
      throw new IOException(
          "cannot use %s: %s; make it a readable regular file in UTF-8"
              .formatted(path, describeFailure(e)),
          e);
    }
  }
}
