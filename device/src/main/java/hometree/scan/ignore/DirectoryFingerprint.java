package hometree.scan.ignore;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.RecordType;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.UnreadableEntriesException;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Recognises a directory after a move: by its inode, or by a sample of its files where the inode
 * proves nothing or the move was a copy and a deletion.
 *
 * @param path where it was last seen
 * @param identity its {@link FileStatus#identity} there
 * @param sample empty if the directory had no file
 * @param hasUniqueIdentity its {@link FileStatus#hasUniqueIdentity}; false if unknown
 * @param generation its {@link FileStatus#generation}
 */
record DirectoryFingerprint(
    VolumePath path,
    long identity,
    List<SampledFile> sample,
    boolean hasUniqueIdentity,
    int generation) {
  private static final int MAX_SAMPLED_FILES = 7;
  private static final int MAX_LISTED_DIRECTORIES = 32;

  /** FAT shifts mtimes with the time zone of the mount, and so by a multiple of this. */
  private static final long TIME_ZONE_STEP_MILLIS = Duration.ofMinutes(15).toMillis();

  /** A file at {@code relativePath} below the directory. */
  record SampledFile(VolumePath relativePath, long size, long modifiedMillis) {}

  /** What a comparison says about a candidate. */
  enum Match {
    DIFFERENT,
    /** It may also be a copy, or have received the inode number in another mount. */
    POSSIBLE,
    SAME
  }

  DirectoryFingerprint(VolumePath path, long identity, List<SampledFile> sample) {
    this(path, identity, sample, /* hasUniqueIdentity= */ false, /* generation= */ 0);
  }

  /** Returns the fingerprint of the directory at {@code newPath}, reusing a sample that fits. */
  DirectoryFingerprint readUpdate(
      VolumeFileSystem fileSystem, VolumePath newPath, FileStatus status) throws IOException {
    List<SampledFile> files =
        hasFiles(fileSystem, newPath, MAX_SAMPLED_FILES) ? sample : readSample(fileSystem, newPath);
    // A move to another disk empties the directory before it removes it.
    boolean keepsSample = files.isEmpty() && hasUniqueIdentity && hasSameInode(status);
    return new DirectoryFingerprint(
        newPath,
        status.identity(),
        keepsSample ? sample : files,
        status.hasUniqueIdentity(),
        status.generation());
  }

  /** Samples the oldest of the topmost files, which are the least likely to change. */
  private static List<SampledFile> readSample(VolumeFileSystem fileSystem, VolumePath path)
      throws IOException {
    TreeSet<SampledFile> files =
        new TreeSet<>(
            Comparator.comparingLong(SampledFile::modifiedMillis)
                .thenComparing(file -> file.relativePath.toString()));
    List<VolumePath> directories = new ArrayList<>(List.of(VolumePath.ROOT));
    for (int i = 0; i < directories.size() && files.size() < MAX_SAMPLED_FILES; i++) {
      VolumePath relativePath = directories.get(i);
      try {
        fileSystem.listDirectory(
            resolvePath(path, relativePath),
            (name, child) -> {
              if (child.isDirectory() && directories.size() < MAX_LISTED_DIRECTORIES) {
                directories.add(relativePath.resolve(name));
              } else if (child.type() == RecordType.FILE) {
                files.add(
                    new SampledFile(
                        relativePath.resolve(name), child.size(), child.modifiedMillis()));
                if (files.size() > MAX_SAMPLED_FILES) {
                  files.pollLast();
                }
              }
            });
      } catch (AccessDeniedException | UnreadableEntriesException _) {
        // The inode and the other files still identify a directory that is not fully readable.
      }
    }
    return List.copyOf(files);
  }

  static DirectoryFingerprint decode(ByteReader reader) {
    return new DirectoryFingerprint(
        readPath(reader),
        reader.readLong(),
        reader.readList(
            source -> new SampledFile(readPath(source), source.readVarint(), source.readLong())));
  }

  void encodeTo(ByteWriter writer) {
    writePath(writer, path)
        .writeLong(identity)
        .writeList(
            sample,
            (target, file) ->
                writePath(target, file.relativePath)
                    .writeVarint(file.size)
                    .writeLong(file.modifiedMillis));
  }

  /** Returns this fingerprint with the fields that {@link #encodeInodeTraitsTo} wrote. */
  DirectoryFingerprint decodeInodeTraits(ByteReader reader) {
    return new DirectoryFingerprint(path, identity, sample, reader.readBoolean(), reader.readInt());
  }

  void encodeInodeTraitsTo(ByteWriter writer) {
    writer.writeBoolean(hasUniqueIdentity).writeInt(generation);
  }

  DirectoryFingerprint withPath(VolumePath newPath) {
    return new DirectoryFingerprint(newPath, identity, sample, hasUniqueIdentity, generation);
  }

  /** Returns the form for a file that other users can read: no names, if the inode suffices. */
  DirectoryFingerprint omitOptionalSample() {
    return hasUniqueIdentity
        ? new DirectoryFingerprint(path, identity, List.of(), hasUniqueIdentity, generation)
        : this;
  }

  boolean hasSameInode(FileStatus status) {
    return status.identity() == identity
        && (generation == 0 || status.generation() == 0 || status.generation() == generation);
  }

  Match compareDirectory(VolumeFileSystem fileSystem, VolumePath candidate, FileStatus status) {
    boolean hasSameInode = hasSameInode(status);
    if (hasSameInode
        && (status.hasUniqueIdentity() || (generation != 0 && status.generation() != 0))) {
      return Match.SAME;
    }
    if (hasMostSampledFiles(fileSystem, candidate)) {
      return hasUniqueIdentity ? Match.POSSIBLE : Match.SAME;
    }
    // An inode number alone may have been reused, so one sampled file must confirm it.
    if (!hasSameInode || !hasFiles(fileSystem, candidate, Math.min(1, sample.size()))) {
      return Match.DIFFERENT;
    }
    return status.hasTransientIdentity() ? Match.POSSIBLE : Match.SAME;
  }

  /** Returns whether the directory at {@link #path}, in exactly that letter case, can be it. */
  boolean isInPlace(VolumeFileSystem fileSystem) {
    FileStatus status = fileSystem.tryReadStatus(path);
    return status != null
        && compareDirectory(fileSystem, path, status) != Match.DIFFERENT
        && StoredPaths.hasStoredSpelling(fileSystem, path.getParent());
  }

  /**
   * Returns whether the directory at {@link #path} may have some of the files. Only a sample below
   * its maximum size can refute that, because it has every file of the top level.
   */
  boolean mayHavePartialCopyInPlace(VolumeFileSystem fileSystem) {
    if (sample.isEmpty()
        || sample.size() == MAX_SAMPLED_FILES
        || sample.stream()
            .anyMatch(file ->
                fileSystem.tryReadStatus(path.resolve(file.relativePath.getNames().getFirst()))
                    != null)) {
      return true;
    }
    try {
      // A copying program gives an unfinished file a name with a leading dot.
      return readSample(fileSystem, path).stream()
          .map(SampledFile::relativePath)
          .noneMatch(file -> file.getParent().isRoot() && !file.toString().startsWith("."));
    } catch (IOException _) {
      return true;
    }
  }

  boolean hasMostSampledFiles(VolumeFileSystem fileSystem, VolumePath directory) {
    return hasFiles(fileSystem, directory, sample.size() / 2 + 1);
  }

  /** Tests the paths that the sampled files would have below {@code directory}. */
  boolean matchesMostSampledPaths(VolumePath directory, Predicate<VolumePath> pathTest) {
    return sample.stream()
            .map(file -> resolvePath(directory, file.relativePath))
            .filter(pathTest)
            .count()
        > sample.size() / 2;
  }

  static VolumePath readPath(ByteReader reader) {
    return VolumePath.ofSuffix(reader.readList(source -> new FileName(source.readBytes())), 0);
  }

  static ByteWriter writePath(ByteWriter writer, VolumePath path) {
    return writer.writeList(path.getNames(), (target, name) -> target.writeBytes(name.bytes()));
  }

  private boolean hasFiles(VolumeFileSystem fileSystem, VolumePath directory, int requiredCount) {
    int missingCount = requiredCount;
    for (int i = 0; missingCount > 0 && sample.size() - i >= missingCount; i++) {
      missingCount -= hasFile(fileSystem, directory, sample.get(i)) ? 1 : 0;
    }
    return missingCount == 0;
  }

  /** Where a rename keeps the inode, only a copy needs the sample, and {@code mv} keeps mtimes. */
  private boolean hasFile(VolumeFileSystem fileSystem, VolumePath directory, SampledFile file) {
    FileStatus status = fileSystem.tryReadStatus(resolvePath(directory, file.relativePath));
    if (status == null || status.size() != file.size) {
      return false;
    }
    long shiftMillis =
        Math.floorMod(status.modifiedMillis() - file.modifiedMillis, TIME_ZONE_STEP_MILLIS);
    return !hasUniqueIdentity
        || Math.min(shiftMillis, TIME_ZONE_STEP_MILLIS - shiftMillis)
            <= FileStatus.FAT_MTIME_STEP_MILLIS;
  }

  private static VolumePath resolvePath(VolumePath directory, VolumePath relativePath) {
    return VolumePath.ofSuffix(
        Stream.concat(directory.getNames().stream(), relativePath.getNames().stream()).toList(), 0);
  }
}
