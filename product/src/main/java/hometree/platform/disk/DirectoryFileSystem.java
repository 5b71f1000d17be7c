package hometree.platform.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A volume that is a real directory. Holds its marker, the only file that a scan writes. */
abstract class DirectoryFileSystem implements VolumeFileSystem {
  private static final int MAX_MARKER_BYTES = 4096;
  private static final Set<VolumeMount.Kind> REMOTE_KINDS =
      Set.of(VolumeMount.Kind.FOREIGN, VolumeMount.Kind.HOMETREE);

  private final Path rootPath;
  private final Path markerDirectory;
  private final Path markerFile;
  private volatile Set<VolumePath> remoteMountPoints = Set.of();

  DirectoryFileSystem(Path root) {
    rootPath = root;
    markerDirectory = root.resolve(MARKER_DIRECTORY);
    markerFile = markerDirectory.resolve("volume");
  }

  @Override
  public final byte @Nullable [] readMarker() throws IOException {
    if (!Files.isDirectory(markerDirectory, NOFOLLOW_LINKS)
        || !Files.isRegularFile(markerFile, NOFOLLOW_LINKS)) {
      return null;
    }
    try (InputStream input = Files.newInputStream(markerFile, NOFOLLOW_LINKS)) {
      return input.readNBytes(MAX_MARKER_BYTES);
    }
  }

  @Override
  public final void writeMarker(byte[] content) throws IOException {
    if (!Files.isDirectory(markerDirectory, NOFOLLOW_LINKS)) {
      Files.createDirectory(markerDirectory);
    }
    Path temporary = markerDirectory.resolve("volume.new");
    Files.deleteIfExists(temporary);
    try (FileChannel channel =
        FileChannel.open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      ByteBuffer buffer = ByteBuffer.wrap(content);
      while (buffer.hasRemaining()) {
        channel.write(buffer);
      }
      channel.force(true);
    }
    Files.move(temporary, markerFile, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel channel = FileChannel.open(markerDirectory)) {
      channel.force(true);
    }
  }

  @Override
  public final Map<VolumePath, VolumeMount> listMounts() {
    Map<VolumePath, VolumeMount> mounts = MountTable.readCurrent().listMounts(rootPath);
    remoteMountPoints =
        mounts.entrySet().stream()
            .filter(
                mount -> !mount.getKey().isRoot() && REMOTE_KINDS.contains(mount.getValue().kind()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toUnmodifiableSet());
    return mounts;
  }

  @Override
  public final @Nullable List<VolumeMount.Branch> listPoolBranches(VolumePath path)
      throws IOException {
    Path absolute = NativePaths.resolve(rootPath, path.getNames());
    return MergerfsPool.listBranches(
        MountTable.readCurrent().findMountPoint(absolute), this::openOther);
  }

  @Override
  public final List<Path> listAlternativeRoots() {
    List<Path> roots = new ArrayList<>();
    for (Path mountPoint : MountTable.readCurrent().listLocalMountPoints()) {
      roots.add(mountPoint);
      for (int start = 0; start < rootPath.getNameCount(); start++) {
        roots.add(mountPoint.resolve(rootPath.subpath(start, rootPath.getNameCount())));
      }
    }
    return roots;
  }

  /** Returns the nested mounts that depend on a server, as of the last {@link #listMounts}. */
  final Set<VolumePath> getRemoteMountPoints() {
    return remoteMountPoints;
  }

  /** Returns the same kind of file system for another {@code root}. */
  abstract VolumeFileSystem openOther(Path root);
}
