package hometree.harness.workload;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * The files and directories that a {@link VolumeSpec} determines, in 16 bytes per file. Names,
 * sizes and content are derived on demand. Immutable and thread-safe once built.
 */
public final class VolumeModel {
  /** The index of the root directory. */
  public static final int ROOT = 0;

  static final int DELETED = -1;
  static final int SECONDS_PER_DAY = 86_400;

  /** How many times faster an import writes files than the camera captured them. */
  private static final int IMPORT_SPEEDUP = 20;

  /**
   * A directory, created together with the files {@code [firstFile, firstFile + initialCount)}.
   * Directories are never moved or deleted.
   */
  record Directory(int parent, String name, int firstFile, int initialCount) {}

  private final VolumeSpec spec;
  private final List<Directory> directories = new ArrayList<>();
  private final IntArrayList fileDirectories = new IntArrayList();
  private final IntArrayList fileAgeSeconds = new IntArrayList();
  private final IntArrayList fileVersions = new IntArrayList();
  private final List<FileKind> fileKinds = new ArrayList<>();
  private int deletedCount;

  private VolumeModel(VolumeSpec spec) {
    this.spec = spec;
    directories.add(new Directory(DELETED, "", 0, 0));
  }

  /** Generates the initial files and replays the rounds of churn. */
  public static VolumeModel build(VolumeSpec spec) {
    VolumeModel model = new VolumeModel(spec);
    VolumeGenerator generator = new VolumeGenerator(model);
    generator.addInitialFiles();
    spec.churnRounds().forEach(generator::applyChurn);
    return model;
  }

  public VolumeSpec getSpec() {
    return spec;
  }

  /** Returns the number of files that exist. */
  public int getFileCount() {
    return fileDirectories.size() - deletedCount;
  }

  /** Returns the exclusive upper bound of the file indexes, deleted files included. */
  public int getFileIndexLimit() {
    return fileDirectories.size();
  }

  public int getDirectoryCount() {
    return directories.size();
  }

  public boolean containsFile(int index) {
    return index < fileDirectories.size() && fileDirectories.getInt(index) != DELETED;
  }

  /** Returns the current version of the file at {@code index}, which must exist. */
  public GeneratedFile getFile(int index) {
    int directoryIndex = fileDirectories.getInt(index);
    int version = fileVersions.getInt(index);
    FileKind kind = getFileKind(index);
    long fileHash = hashValues(spec.seed(), index);
    long contentKey = hashValues(fileHash, version);
    long takenSeconds = spec.nowSeconds() - fileAgeSeconds.getInt(index);
    long modifiedSeconds =
        version == 0
            ? computeFirstModifiedSeconds(kind, takenSeconds, fileHash)
            : spec.nowSeconds() - Math.floorMod(contentKey, 20 * SECONDS_PER_DAY);
    double gaussian = new SplittableRandom(contentKey).nextGaussian();
    return new GeneratedFile(
        index,
        directoryIndex,
        FileNames.createFileName(
            spec.seed(), index, kind, takenSeconds, directories.get(directoryIndex)),
        kind,
        (long) (kind.medianBytes * StrictMath.exp(kind.sizeSigma * gaussian)),
        modifiedSeconds * 1000 + Math.floorMod(contentKey >> 32, 1000),
        takenSeconds,
        contentKey);
  }

  /**
   * Returns the mtime of an unedited file. Of the days with photos or videos, half have the
   * camera's mtimes, a quarter those of a later import, and a quarter a later time for each file.
   */
  private long computeFirstModifiedSeconds(FileKind kind, long takenSeconds, long fileHash) {
    if (kind != FileKind.PHOTO && kind != FileKind.VIDEO) {
      return takenSeconds;
    }
    long secondOfDay = Math.floorMod(takenSeconds, SECONDS_PER_DAY);
    long nextDaySeconds = takenSeconds - secondOfDay + SECONDS_PER_DAY;
    long dayHash = hashValues(~spec.seed(), nextDaySeconds);
    long maxDelaySeconds = Math.min(30 * SECONDS_PER_DAY, spec.nowSeconds() - nextDaySeconds);
    int style = Math.floorMod(dayHash >> 32, 4);
    if (style < 2 || maxDelaySeconds <= 0) {
      long zoneOffsetSeconds = (1 + Math.floorMod(dayHash, 2)) * 3_600L;
      return takenSeconds - zoneOffsetSeconds + Math.floorMod(fileHash, 3);
    }
    return style == 2
        ? nextDaySeconds + Math.floorMod(dayHash, maxDelaySeconds) + secondOfDay / IMPORT_SPEEDUP
        : nextDaySeconds + Math.floorMod(fileHash, maxDelaySeconds);
  }

  /** Visits the files that exist, in the order of their indexes. */
  public void forEachFile(Consumer<GeneratedFile> action) {
    for (int index = 0; index < getFileIndexLimit(); index++) {
      if (containsFile(index)) {
        action.accept(getFile(index));
      }
    }
  }

  /** Returns the path from the root with a leading slash, or an empty string for the root. */
  public String getDirectoryPath(int index) {
    Directory directory = directories.get(index);
    return index == ROOT ? "" : getDirectoryPath(directory.parent()) + "/" + directory.name();
  }

  /** Returns the path from the root, with a leading slash. */
  public String getFilePath(GeneratedFile file) {
    return getDirectoryPath(file.directory()) + "/" + file.name();
  }

  /** Returns the number of files and subdirectories in each directory, by directory index. */
  public int[] countChildren() {
    int[] counts = new int[directories.size()];
    directories.stream().skip(1).forEach(directory -> counts[directory.parent()]++);
    fileDirectories.intStream().filter(index -> index != DELETED).forEach(index -> counts[index]++);
    return counts;
  }

  Directory getDirectory(int index) {
    return directories.get(index);
  }

  int getFileDirectory(int index) {
    return fileDirectories.getInt(index);
  }

  FileKind getFileKind(int index) {
    return fileKinds.get(index);
  }

  /** Adds a directory whose initial files are the next {@code initialCount} files added. */
  int addDirectory(int parent, String name, int initialCount) {
    directories.add(new Directory(parent, name, getFileIndexLimit(), initialCount));
    return directories.size() - 1;
  }

  void renameDirectory(int index) {
    Directory old = directories.get(index);
    directories.set(
        index,
        new Directory(old.parent(), old.name() + " (old)", old.firstFile(), old.initialCount()));
  }

  void addFile(int directory, FileKind kind, int ageSeconds) {
    fileDirectories.add(directory);
    fileAgeSeconds.add(ageSeconds);
    fileVersions.add(0);
    fileKinds.add(kind);
  }

  void editFile(int index) {
    fileVersions.set(index, fileVersions.getInt(index) + 1);
  }

  void moveFile(int index, int directory) {
    fileDirectories.set(index, directory);
  }

  void deleteFile(int index) {
    fileDirectories.set(index, DELETED);
    deletedCount++;
  }

  static long hashValues(long first, long second) {
    return HashCommon.murmurHash3(first * 0x9e3779b97f4a7c15L + second + 1);
  }
}
