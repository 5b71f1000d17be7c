package hometree.platform.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumeMount.Kind;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The mounts of this process at one moment. Reading it touches no mounted file system. */
public final class MountTable {
  private static final Path MOUNT_INFO = Path.of("/proc/self/mountinfo");
  private static final int ROOT_FIELD = 3;
  private static final int MOUNT_POINT_FIELD = 4;
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  /** FUSE drivers of block devices have the type "fuseblk", and are local too. */
  private static final Pattern LOCAL_FUSE_TYPES =
      Pattern.compile("fuse\\.(zfs.*|ext[234]|exfat.*|ntfs.*)");

  private static final Pattern FOREIGN_TYPES =
      Pattern.compile(
          "fuse(\\..*)?|nfs4?|cifs|smb3|smbfs|afs|ceph|coda|davfs|lustre|9p|virtiofs|vboxsf"
              + "|proc|sysfs|devtmpfs|devpts|cgroup2?");

  /** By the names of the mount point. A later mount hides an earlier one at the same path. */
  private final Map<List<FileName>, VolumeMount> mounts = new LinkedHashMap<>();

  /** The mount points that show the root of a file system, unlike a bind mount of a directory. */
  private final Set<List<FileName>> fileSystemRoots = new HashSet<>();

  /** The directories that each overlay's mount point shows, topmost first. */
  private final Map<List<FileName>, List<Path>> layersByMountPoint = new HashMap<>();

  public MountTable() {}

  /** Parses the format of proc_pid_mountinfo(5), with one character for each byte. */
  MountTable(String mountInfo) {
    for (String line : mountInfo.split("\n", -1)) {
      List<String> fields = List.of(line.split(" ", -1));
      int separator = fields.indexOf("-");
      if (separator > MOUNT_POINT_FIELD) {
        String device = fields.get(ROOT_FIELD - 1); // Major number 0 is that of virtual devices.
        String type = fields.get(separator + 1);
        addMount(
            decodeEscapes(fields.get(MOUNT_POINT_FIELD)),
            new VolumeMount(
                Long.parseLong(fields.getFirst()),
                classifyType(type),
                device.startsWith("0:") ? "" : device,
                // The name of an rclone remote does not tell whether that is a union.
                classifyType(type) == Kind.POOL || type.equals("fuse.rclone")));
        if (fields.get(ROOT_FIELD).equals("/")) {
          fileSystemRoots.add(splitNames(decodeEscapes(fields.get(MOUNT_POINT_FIELD))));
        }
        if (type.equals("overlay")) {
          layersByMountPoint.put(
              splitNames(decodeEscapes(fields.get(MOUNT_POINT_FIELD))),
              parseLayers(fields.getLast(), fields.get(ROOT_FIELD), fields.get(MOUNT_POINT_FIELD)));
        }
      }
    }
  }

  /** Returns an empty table on a system without procfs. */
  static MountTable readCurrent() {
    try {
      return new MountTable(Files.readString(MOUNT_INFO, ISO_8859_1));
    } catch (NoSuchFileException e) {
      return new MountTable("");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** {@code mountPoint} has one character for each byte. */
  public void addMount(String mountPoint, VolumeMount mount) {
    mounts.put(splitNames(mountPoint), mount);
    fileSystemRoots.remove(splitNames(mountPoint));
    layersByMountPoint.remove(splitNames(mountPoint));
  }

  boolean isInOverlay(Path path) {
    return layersByMountPoint.containsKey(findEnclosingNames(splitNames(path)));
  }

  /**
   * Returns {@code path} on each possible layer of its overlay, except those that the overlay
   * hides.
   */
  List<Path> listLayerPaths(Path path) {
    List<FileName> names = splitNames(path);
    List<FileName> mountPoint = findEnclosingNames(names);
    return layersByMountPoint.getOrDefault(mountPoint, List.of()).stream()
        .filter(layer -> !findEnclosingNames(splitNames(layer)).equals(mountPoint))
        .map(layer -> NativePaths.resolve(layer, names.subList(mountPoint.size(), names.size())))
        .toList();
  }

  private static List<Path> parseLayers(String options, String mountRoot, String mountPoint) {
    return Stream.of("upperdir=", "lowerdir=", "lowerdir+=")
        .flatMap(key ->
            Stream.of(options.split(",", -1))
                .filter(option -> option.startsWith(key))
                .flatMap(option -> Stream.of(option.substring(key.length()).split(":", -1))))
        .filter(layer -> !layer.isEmpty())
        .flatMap(layer -> streamAbsolutePaths(layer, mountPoint))
        .map(layer -> parsePath(decodeEscapes(layer + mountRoot)))
        .toList();
  }

  /**
   * Linux does not record the base of a relative {@code layer}, so each ancestor is a candidate.
   */
  private static Stream<String> streamAbsolutePaths(String layer, String mountPoint) {
    return layer.startsWith("/")
        ? Stream.of(layer)
        : IntStream.range(0, mountPoint.length())
            .filter(index -> mountPoint.charAt(index) == '/')
            .mapToObj(index -> mountPoint.substring(0, index + 1) + layer);
  }

  /** Returns whether {@code root} is that of a local file system without nested mounts. */
  boolean isWholeDisk(Path root) {
    return fileSystemRoots.contains(splitNames(root))
        && listMounts(root).values().stream()
            .map(VolumeMount::kind)
            .toList()
            .equals(List.of(Kind.LOCAL));
  }

  /** Returns the mounts below {@code root}, and under the empty path the one that holds it. */
  public Map<VolumePath, VolumeMount> listMounts(Path root) {
    List<FileName> rootNames = splitNames(root);
    Map<VolumePath, VolumeMount> found = new LinkedHashMap<>();
    VolumeMount enclosing = mounts.get(findEnclosingNames(rootNames));
    if (enclosing != null) {
      found.put(VolumePath.ROOT, enclosing);
    }
    mounts.forEach((names, mount) -> {
      if (names.size() > rootNames.size() && names.subList(0, rootNames.size()).equals(rootNames)) {
        VolumePath path = VolumePath.ROOT;
        for (FileName name : names.subList(rootNames.size(), names.size())) {
          path = path.resolve(name);
        }
        found.put(path, mount);
      }
    });
    return found;
  }

  /** Returns the mount point of the file system that holds {@code path}. */
  Path findMountPoint(Path path) {
    return joinNames(findEnclosingNames(splitNames(path)));
  }

  public List<Path> listLocalMountPoints() {
    return mounts.entrySet().stream()
        .filter(mount -> mount.getValue().kind() == Kind.LOCAL)
        .map(mount -> joinNames(mount.getKey()))
        .toList();
  }

  /** Parses an absolute path that has one character for each byte. */
  static Path parsePath(String path) {
    return joinNames(splitNames(path));
  }

  private List<FileName> findEnclosingNames(List<FileName> names) {
    int count = names.size();
    while (count > 0 && !mounts.containsKey(names.subList(0, count))) {
      count--;
    }
    return names.subList(0, count);
  }

  private static Kind classifyType(String type) {
    return switch (type) {
      case "fuse.hometree" -> Kind.HOMETREE;
      case "fuse.mergerfs", "fuse.shfs", "fuse.mhddfs", "fuse.unionfs", "fuse.unionfs-fuse" ->
          Kind.POOL;
      case "autofs" -> Kind.AUTOMOUNT;
      default ->
          FOREIGN_TYPES.matcher(type).matches() && !LOCAL_FUSE_TYPES.matcher(type).matches()
              ? Kind.FOREIGN
              : Kind.LOCAL;
    };
  }

  private static String decodeEscapes(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(escape ->
            Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
  }

  private static List<FileName> splitNames(Path path) {
    return splitNames(new String(NativePaths.getBytes(path), ISO_8859_1));
  }

  private static List<FileName> splitNames(String path) {
    return Arrays.stream(path.split("/", -1))
        .map(name -> new FileName(name.getBytes(ISO_8859_1)))
        .filter(FileName::isValid)
        .toList();
  }

  private static Path joinNames(List<FileName> names) {
    return NativePaths.resolve(Path.of("/"), names);
  }
}
