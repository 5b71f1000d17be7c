package hometree.scan.ignore;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.RecordType;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Recognises a directory after a move: by its inode and birth time, or where the file system has no
 * birth times, by a sample of its files.
 *
 * @param path where it was last seen
 * @param identity its {@link FileStatus#identity} there
 * @param sample empty if {@code identity} is unique, or the directory had no file
 */
record DirectoryFingerprint(VolumePath path, long identity, List<SampledFile> sample) {
  private static final int MAX_SAMPLED_FILES = 7;
  private static final int MAX_LISTED_DIRECTORIES = 32;

  /** A file at {@code relativePath} below the directory. */
  record SampledFile(VolumePath relativePath, long size, long modifiedMillis) {}

  /** Samples the oldest of the topmost files, which are the least likely to change. */
  static DirectoryFingerprint readFrom(
      VolumeFileSystem fileSystem, VolumePath path, FileStatus status) throws IOException {
    List<SampledFile> files = new ArrayList<>();
    List<VolumePath> directories = new ArrayList<>(List.of(VolumePath.ROOT));
    for (int i = 0;
        !status.hasUniqueIdentity()
            && i < Math.min(directories.size(), MAX_LISTED_DIRECTORIES)
            && files.size() < MAX_SAMPLED_FILES;
        i++) {
      VolumePath relativePath = directories.get(i);
      fileSystem.listDirectory(
          resolvePath(path, relativePath),
          (name, child) -> {
            if (child.isDirectory()) {
              directories.add(relativePath.resolve(name));
            } else if (child.type() == RecordType.FILE) {
              files.add(
                  new SampledFile(
                      relativePath.resolve(name), child.size(), child.modifiedMillis()));
            }
          });
    }
    files.sort(Comparator.comparingLong(SampledFile::modifiedMillis));
    return new DirectoryFingerprint(
        path, status.identity(), files.stream().limit(MAX_SAMPLED_FILES).toList());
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

  /** An inode number alone may have been reused, so one sampled file must confirm it. */
  boolean matchesDirectory(VolumeFileSystem fileSystem, VolumePath candidate, FileStatus status) {
    boolean hasSameInode = status.identity() == identity;
    int requiredCount = hasSameInode ? Math.min(1, sample.size()) : sample.size() / 2 + 1;
    return sample.stream()
            .filter(file -> hasFile(fileSystem, candidate, file))
            .limit(requiredCount)
            .count()
        == requiredCount;
  }

  static VolumePath readPath(ByteReader reader) {
    return VolumePath.ofSuffix(reader.readList(source -> new FileName(source.readBytes())), 0);
  }

  static ByteWriter writePath(ByteWriter writer, VolumePath path) {
    return writer.writeList(path.getNames(), (target, name) -> target.writeBytes(name.bytes()));
  }

  /** The mtimes are not compared, because FAT shifts them with the time zone of the mount. */
  private static boolean hasFile(
      VolumeFileSystem fileSystem, VolumePath directory, SampledFile file) {
    FileStatus status = fileSystem.tryReadStatus(resolvePath(directory, file.relativePath));
    return status != null && status.size() == file.size;
  }

  private static VolumePath resolvePath(VolumePath directory, VolumePath relativePath) {
    return VolumePath.ofSuffix(
        Stream.concat(directory.getNames().stream(), relativePath.getNames().stream()).toList(), 0);
  }
}
