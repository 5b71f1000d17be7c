package hometree.platform.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import hometree.scan.disk.MarkerDirectories;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.store.DirectorySync;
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
import org.jspecify.annotations.Nullable;

/** A volume that is a real directory. Holds its marker, the only file that a scan writes. */
public abstract class DirectoryFileSystem implements VolumeFileSystem {
  private static final int MAX_MARKER_BYTES = 4096;
  private static final String MARKER_NAME = "volume";

  private final Path root;
  private final Path markerDirectory;
  private final Path markerFile;

  public DirectoryFileSystem(Path root) {
    this.root = root;
    markerDirectory = root.resolve(MARKER_DIRECTORY);
    markerFile = markerDirectory.resolve(MARKER_NAME);
  }

  @Override
  public final byte @Nullable [] readMarker() throws IOException {
    return readMarkerIn(markerDirectory);
  }

  @Override
  public final List<byte[]> readEnclosingMarkers(VolumePath directory) throws IOException {
    Path path;
    try {
      path = NativePaths.resolve(root.toRealPath(), directory.getNames());
    } catch (IllegalArgumentException e) {
      throw new IOException("\"" + directory + "\" is not a valid path on this system", e);
    }
    List<byte[]> markers = new ArrayList<>();
    for (; path != null; path = path.getParent()) {
      Path candidate = path.resolve(MARKER_DIRECTORY);
      byte[] marker =
          Files.isReadable(candidate.resolve(MARKER_NAME)) ? readMarkerIn(candidate) : null;
      if (marker != null) {
        markers.add(marker);
      }
    }
    return markers;
  }

  private static byte @Nullable [] readMarkerIn(Path markerDirectory) throws IOException {
    Path markerFile = markerDirectory.resolve(MARKER_NAME);
    if (!Files.isDirectory(markerDirectory, NOFOLLOW_LINKS)
        || !Files.isRegularFile(markerFile, NOFOLLOW_LINKS)) {
      return null;
    }
    try (InputStream input = Files.newInputStream(markerFile, NOFOLLOW_LINKS)) {
      return input.readNBytes(MAX_MARKER_BYTES);
    }
  }

  @Override
  public final boolean canReplaceMarker() {
    return Files.isWritable(markerDirectory);
  }

  @Override
  public final void createMarkerDirectory() throws IOException {
    if (!Files.isDirectory(markerDirectory, NOFOLLOW_LINKS)) {
      MarkerDirectories.createDirectory(markerDirectory);
    }
  }

  @Override
  public final void writeMarker(byte[] content) throws IOException {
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
    // mergerfs ignores the fsync of a directory. That of the renamed file commits the rename too.
    try (FileChannel channel =
        FileChannel.open(markerFile, StandardOpenOption.WRITE, NOFOLLOW_LINKS)) {
      channel.force(true);
    }
    DirectorySync.syncDirectory(markerDirectory);
  }
}
