package hometree.node.bundle;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import hometree.model.DeviceId;
import hometree.scan.disk.MarkerDirectories;
import hometree.scan.disk.MarkerDirectories.ContentWriter;
import hometree.scan.disk.VolumeFileSystem;
import hometree.store.DirectorySync;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files in {@code .hometree/bundles} of a volume: each device's current {@code <ID>.bundle},
 * and its archived {@code <ID>.<number>.bundle}. Follows no link.
 */
final class BundleDirectory {
  private static final int MAX_FILE_COUNT = 256;

  private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{32})(\\.[0-9]+)?\\.bundle");

  /** Changes when a file is replaced. */
  record Stamp(long size, FileTime modified) {}

  private final Path markerDirectory;
  private final Path directory;

  BundleDirectory(Path root) {
    markerDirectory = root.resolve(VolumeFileSystem.MARKER_DIRECTORY);
    directory = markerDirectory.resolve("bundles");
  }

  Path getPath() {
    return directory;
  }

  Path getFile(DeviceId exporter) {
    return directory.resolve(exporter + ".bundle");
  }

  /** Returns whether the volume has a marker directory, which a read-only one may lack. */
  boolean isMarked() {
    return Files.isDirectory(markerDirectory, NOFOLLOW_LINKS);
  }

  /** Returns the exporter that the name of a listed {@code file} states. */
  static DeviceId parseExporter(Path file) {
    String name = String.valueOf(file.getFileName());
    return DeviceId.parse(name.substring(0, name.indexOf('.')));
  }

  /** Returns the regular files. */
  Map<Path, Stamp> listFiles() throws IOException {
    Map<Path, Stamp> stamps = new TreeMap<>();
    if (!isMarked() || !Files.isDirectory(directory, NOFOLLOW_LINKS)) {
      return stamps;
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        Matcher name = FILE_NAME.matcher(file.getFileName().toString());
        if (name.matches()
            && stamps.size() < MAX_FILE_COUNT
            && Files.isRegularFile(file, NOFOLLOW_LINKS)) {
          stamps.put(file, readStamp(file));
        }
      }
    }
    return stamps;
  }

  Stamp readStamp(Path file) throws IOException {
    BasicFileAttributes attributes =
        Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
    return new Stamp(attributes.size(), attributes.lastModifiedTime());
  }

  InputStream openFile(Path file) throws IOException {
    return Files.newInputStream(file, NOFOLLOW_LINKS);
  }

  void deleteFile(Path file) throws IOException {
    Files.deleteIfExists(file);
    Files.deleteIfExists(getTemporaryFile(parseExporter(file)));
  }

  /** Durably renames the current file of {@code exporter} to a free name, and returns that. */
  Path archiveFile(DeviceId exporter) throws IOException {
    for (int number = 1; ; number++) {
      Path archive = directory.resolve(exporter + "." + number + ".bundle");
      if (!Files.exists(archive, NOFOLLOW_LINKS)) {
        Files.move(getFile(exporter), archive);
        DirectorySync.syncDirectory(directory);
        return archive;
      }
    }
  }

  /** Replaces the file of {@code exporter} atomically and durably. */
  void replaceFile(DeviceId exporter, ContentWriter writer) throws IOException {
    requireMarked();
    if (!Files.isDirectory(directory, NOFOLLOW_LINKS)) {
      MarkerDirectories.createDirectory(directory);
      DirectorySync.syncDirectory(markerDirectory);
    }
    MarkerDirectories.replaceFile(getFile(exporter), getTemporaryFile(exporter), writer);
  }

  private void requireMarked() throws IOException {
    if (!isMarked()) {
      throw new NotDirectoryException(markerDirectory.toString());
    }
  }

  private Path getTemporaryFile(DeviceId exporter) {
    return directory.resolve(exporter + ".new");
  }
}
