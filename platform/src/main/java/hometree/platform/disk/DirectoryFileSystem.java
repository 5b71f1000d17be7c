package hometree.platform.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import hometree.scan.disk.MarkerDirectories;
import hometree.scan.disk.VolumeFileSystem;
import hometree.store.DirectorySync;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** A volume that is a real directory. Holds its marker, the only file that a scan writes. */
public abstract class DirectoryFileSystem implements VolumeFileSystem {
  private static final int MAX_MARKER_BYTES = 4096;

  private final Path markerDirectory;
  private final Path markerFile;

  public DirectoryFileSystem(Path root) {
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
