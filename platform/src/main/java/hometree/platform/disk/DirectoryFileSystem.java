package hometree.platform.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.MarkerDirectories;
import hometree.scan.disk.MetadataFiles;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A volume that is a real directory. Holds its marker, the only file that a scan writes. */
public abstract class DirectoryFileSystem implements VolumeFileSystem {
  private static final int MAX_MARKER_BYTES = 4096;

  private static final String MARKER_NAME = "volume";
  private static final String TEMPORARY_NAME = "volume.new";
  private static final String TAG_PREFIX = "volume-";
  private static final String INODE_KEY = "directory_inode=";
  private static final String IDENTITY_KEY = "file_identity=";
  private static final String BIRTH_TIME_KEY = "directory_birth_millis=";
  private static final String SERIAL_KEY = "fat_serial=";

  /** Precedes {@link #INODE_KEY} if the driver may invent inode numbers. */
  private static final String UNSTABLE_PREFIX = "unstable_";

  private final Path root;
  private final Path markerDirectory;
  private final Path markerFile;

  public DirectoryFileSystem(Path root) {
    this.root = root;
    markerDirectory = root.resolve(MARKER_DIRECTORY);
    markerFile = markerDirectory.resolve(MARKER_NAME);
  }

  /** Without directory descriptors, the parent is tested directly after the reading. */
  @Override
  public @Nullable FileStatus readChildStatus(
      VolumePath path, Predicate<FileStatus> isExpectedParent) throws IOException {
    FileStatus status = readStatus(path);
    requireParent(path, readStatus(path.getParent()), isExpectedParent);
    return status;
  }

  protected static void requireParent(
      VolumePath path, @Nullable FileStatus parent, Predicate<FileStatus> isExpectedParent)
      throws NoSuchFileException {
    if (parent == null || !isExpectedParent.test(parent)) {
      throw new NoSuchFileException(path.getParent().toString());
    }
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
      if (marker != null && !isCopiedMarker(candidate, marker)) {
        markers.add(marker);
      }
    }
    return markers;
  }

  @Override
  public final Map<VolumePath, byte[]> readFilesAboveRoot(String name, int maxBytes)
      throws IOException {
    Map<VolumePath, byte[]> files = new LinkedHashMap<>();
    List<FileName> names = new ArrayList<>();
    for (Path path = root.toRealPath(); path.getParent() != null; path = path.getParent()) {
      names.addFirst(NativePaths.getName(path));
      Path file = path.resolveSibling(MARKER_DIRECTORY).resolve(name);
      if (Files.isRegularFile(file, NOFOLLOW_LINKS) && Files.isReadable(file)) {
        try (InputStream input = Files.newInputStream(file, NOFOLLOW_LINKS)) {
          files.put(VolumePath.ofSuffix(names, 0), input.readNBytes(maxBytes));
        }
      }
    }
    return files;
  }

  @Override
  public final List<String> listMarkerTags() throws IOException {
    return getMetadataFiles().listFiles().stream()
        .filter(name -> name.startsWith(TAG_PREFIX))
        .map(name -> name.substring(TAG_PREFIX.length()))
        .toList();
  }

  @Override
  public final void writeMarkerTag(String name) throws IOException {
    List<String> tags = listMarkerTags();
    if (!tags.contains(name)) {
      Files.createFile(markerDirectory.resolve(TAG_PREFIX + name));
    }
    for (String tag : tags) {
      if (!tag.equals(name)) {
        Files.deleteIfExists(markerDirectory.resolve(TAG_PREFIX + tag));
      }
    }
  }

  @Override
  public final boolean isMarkerOnSameDisk(FileStatus rootStatus) throws IOException {
    byte[] content = readMarker();
    if (content == null) {
      return false;
    }
    String text = new String(content, StandardCharsets.ISO_8859_1);
    if (!text.contains(INODE_KEY) && !text.contains(BIRTH_TIME_KEY)) {
      // Version 0.2.0 recorded neither. Only a copy of a file can be created after its mtime.
      BasicFileAttributes marker =
          Files.readAttributes(markerFile, BasicFileAttributes.class, NOFOLLOW_LINKS);
      return marker.creationTime().compareTo(marker.lastModifiedTime()) <= 0;
    }
    String inodeLine = formatInodeLine(markerDirectory);
    if (inodeLine.isEmpty() == text.contains(INODE_KEY)) {
      // Windows and another system agree on birth times, but not on inode numbers.
      return text.contains(formatBirthTimeLine());
    }
    // With birth times on both sides, the files' identities tell more.
    String expected = (rootStatus.hasUniqueIdentity() ? UNSTABLE_PREFIX : "") + inodeLine;
    return !inodeLine.isEmpty() && text.contains(expected);
  }

  @Override
  public final boolean isMarkerFromOtherDisk(FileStatus rootStatus) throws IOException {
    byte[] content = readMarker();
    if (content == null) {
      return false;
    }
    String text = new String(content, StandardCharsets.ISO_8859_1);
    String serialLine = formatSerialLine(rootStatus);
    if (!serialLine.isEmpty()) {
      // No driver of FAT reports stable inode numbers.
      return text.contains(SERIAL_KEY)
          ? !text.contains(serialLine)
          : text.contains("\n" + INODE_KEY) || text.contains(IDENTITY_KEY);
    }
    if (!rootStatus.hasUniqueIdentity()) {
      return isCopiedMarker(markerDirectory, content)
          && !isMarkerOnSameDisk(rootStatus)
          && (text.contains(IDENTITY_KEY) || !mayRenumberInodes());
    }
    // Without birth times, the writer knew this disk only by the inode number.
    String inodeLine = formatInodeLine(markerDirectory);
    return !isMarkerOnSameDisk(rootStatus)
        && (text.contains(IDENTITY_KEY) || inodeLine.isEmpty() || !text.contains(inodeLine));
  }

  /** A pool or a share may assign new inode numbers at each mount, although it has ctimes. */
  private boolean mayRenumberInodes() {
    VolumeMount mount = listMounts().get(VolumePath.ROOT);
    return mount != null
        && (mount.kind() == VolumeMount.Kind.POOL || mount.kind() == VolumeMount.Kind.FOREIGN);
  }

  /** Returns the marker's line with the serial of the disk with {@code status}, or "". */
  private String formatSerialLine(@Nullable FileStatus status) throws IOException {
    int serial = status == null || status.hasChangeTime() ? 0 : readFatSerial(status);
    return serial == 0 ? "" : SERIAL_KEY + HexFormat.of().toHexDigits(serial) + "\n";
  }

  @Override
  public final boolean isMarkerDirectoryCreatedAfter(long epochMillis) throws IOException {
    return readDirectoryBirthMillis() > epochMillis;
  }

  private String formatBirthTimeLine() throws IOException {
    return BIRTH_TIME_KEY + readDirectoryBirthMillis() + "\n";
  }

  private long readDirectoryBirthMillis() throws IOException {
    BasicFileAttributes attributes =
        Files.readAttributes(markerDirectory, BasicFileAttributes.class, NOFOLLOW_LINKS);
    return attributes.creationTime().toMillis();
  }

  @Override
  public final boolean isMarkerRestored() throws IOException {
    byte[] content = readMarker();
    String text = content == null ? "" : new String(content, StandardCharsets.ISO_8859_1);
    return text.contains(IDENTITY_KEY) && !text.contains(formatIdentityLine(MARKER_NAME));
  }

  /** Returns the marker's line with the identity of its own file, or "" if that is not unique. */
  private String formatIdentityLine(String fileName) throws IOException {
    FileStatus file = readStatus(VolumePath.parse(MARKER_DIRECTORY + "/" + fileName));
    return file != null && file.hasUniqueIdentity() ? IDENTITY_KEY + file.identity() + "\n" : "";
  }

  private static boolean isCopiedMarker(Path markerDirectory, byte[] content) throws IOException {
    String text = new String(content, StandardCharsets.ISO_8859_1);
    return text.contains("\n" + INODE_KEY) && !text.contains(formatInodeLine(markerDirectory));
  }

  /**
   * Returns the marker's line with the inode number of its directory, which all drivers of a disk
   * agree on. It is empty on Windows.
   */
  private static String formatInodeLine(Path markerDirectory) throws IOException {
    return markerDirectory.getFileSystem().supportedFileAttributeViews().contains("unix")
        ? INODE_KEY + Files.getAttribute(markerDirectory, "unix:ino", NOFOLLOW_LINKS) + "\n"
        : "";
  }

  private static byte @Nullable [] readMarkerIn(Path markerDirectory) throws IOException {
    return readMarkerFile(markerDirectory, MARKER_NAME);
  }

  private static byte @Nullable [] readMarkerFile(Path markerDirectory, String name)
      throws IOException {
    Path markerFile = markerDirectory.resolve(name);
    if (!Files.isDirectory(markerDirectory, NOFOLLOW_LINKS)
        || !Files.isRegularFile(markerFile, NOFOLLOW_LINKS)) {
      return null;
    }
    try (InputStream input = Files.newInputStream(markerFile, NOFOLLOW_LINKS)) {
      return input.readNBytes(MAX_MARKER_BYTES);
    }
  }

  @Override
  public final MetadataFiles getMetadataFiles() {
    return new MetadataDirectory(markerDirectory);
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
    FileStatus directory = readStatus(VolumePath.parse(MARKER_DIRECTORY));
    String inodeText = formatInodeLine(markerDirectory);
    boolean isStable = inodeText.isEmpty() || (directory != null && directory.hasChangeTime());
    String diskLines = (isStable ? "" : UNSTABLE_PREFIX) + inodeText + formatSerialLine(directory);
    MarkerDirectories.replaceFile(
        markerFile,
        markerDirectory.resolve(TEMPORARY_NAME),
        output -> {
          output.write(content);
          output.write(
              (diskLines + formatIdentityLine(TEMPORARY_NAME) + formatBirthTimeLine())
                  .getBytes(StandardCharsets.US_ASCII));
        });
    // mergerfs ignores the fsync of a directory. That of the renamed file commits the rename too.
    try (FileChannel channel =
        FileChannel.open(markerFile, StandardOpenOption.WRITE, NOFOLLOW_LINKS)) {
      channel.force(true);
    }
    writeGitIgnoreFile();
  }

  /** Git would otherwise commit the marker, and later check out an outdated one. */
  private void writeGitIgnoreFile() {
    Path file = markerDirectory.resolve(".gitignore");
    try {
      if (file.toFile().length() == 0) {
        Files.writeString(file, "*\n", StandardOpenOption.CREATE, NOFOLLOW_LINKS);
      }
    } catch (IOException diskFull) {
      // The next marker repeats it.
    }
  }
}
