package hometree.backup;

import hometree.index.ReplicaSnapshot;
import hometree.managed.ManagedDirectory;
import hometree.model.Id;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ReservedNames;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The paths of one backup on its volume. Its names are valid on every supported file system. */
record BackupLayout(VolumePath root) {
  private static final int MAX_NAME_BYTES = 200;
  private static final int MAX_EXTENSION_LENGTH = 16;
  private static final int MAX_ROOT_DEPTH = 3;

  /** Leaves room for the root and for a date within {@link ManagedDirectory#MAX_PATH_BYTES}. */
  private static final int MAX_RELATIVE_BYTES = 2200;

  private static final Pattern ROOT_NAME = Pattern.compile("(?s).* ([0-9a-f]{12})");

  private static final Pattern FORBIDDEN =
      Pattern.compile(
          "[\\x00-\\x1f\\\\/:*?\"<>|]|[. ]\\z|^(?=(con|prn|aux|nul|com[0-9]|lpt[0-9])(\\.|\\z))",
          Pattern.CASE_INSENSITIVE);

  static BackupLayout of(Backup backup) {
    String name =
        Arrays.stream(backup.name().split("/", -1))
            .filter(part -> !part.isEmpty())
            .limit(MAX_ROOT_DEPTH)
            .map(BackupLayout::sanitizeName)
            .collect(Collectors.joining("/"));
    return new BackupLayout(
        VolumePath.parse(ReservedNames.BACKUPS + "/" + name + " " + backup.id()));
  }

  /**
   * Returns the directory that {@code backup} has on its disk, or null. The ID at the end of a name
   * identifies it: a concurrent addition can change {@link Backup#name}, and the disk may have been
   * a volume that is now removed.
   */
  static @Nullable BackupLayout find(
      ManagedDirectory directory, Backup backup, ReplicaSnapshot snapshot) {
    BackupLayout named = of(backup);
    if (directory.readAttributes(named.root) != null) {
      return named;
    }
    Map<String, VolumePath> rootsById = new HashMap<>();
    collectRoots(directory, VolumePath.ROOT.resolve(ReservedNames.BACKUPS), rootsById);
    return Stream.concat(Stream.of(backup), Backup.listOrphans(snapshot).stream())
        .filter(each -> each.sourceId().equals(backup.sourceId()))
        .<VolumePath>flatMap(each -> Stream.ofNullable(rootsById.get(each.id())))
        .findFirst()
        .map(BackupLayout::new)
        .orElse(null);
  }

  /** Returns the {@link Copy#currentPath} for a {@link Span#path}; empty if that is too long. */
  static String toCurrentPath(String path) {
    String result =
        Arrays.stream(path.split("/", -1))
            .map(BackupLayout::sanitizeName)
            .collect(Collectors.joining("/"));
    return result.getBytes(StandardCharsets.UTF_8).length > MAX_RELATIVE_BYTES ? "" : result;
  }

  /** Returns the {@link Copy#versionPath}, such as {@code 2019-06-14/taxes/return.VERSION.pdf}. */
  static String toVersionPath(String path, Id version, long copiedMillis) {
    String current = toCurrentPath(path);
    int dot = findExtensionStart(current);
    return "%s/%s.%s%s"
        .formatted(
            LocalDate.ofInstant(Instant.ofEpochMilli(copiedMillis), ZoneOffset.UTC),
            current.substring(0, dot),
            version,
            current.substring(dot));
  }

  VolumePath getCatalogPath() {
    return resolvePath("catalog");
  }

  VolumePath getCurrentPath(Copy copy) {
    return resolvePath("current/" + copy.currentPath());
  }

  VolumePath getVersionPath(Copy copy) {
    return resolvePath("versions/" + copy.versionPath());
  }

  /** Returns where a file goes that is in the way of {@code copy} and that the catalog lacks. */
  VolumePath getUnlistedPath(Copy copy) {
    return resolvePath("unlisted/" + copy.versionPath());
  }

  private VolumePath resolvePath(String relativePath) {
    return VolumePath.parse(root + "/" + relativePath);
  }

  private static void collectRoots(
      ManagedDirectory directory, VolumePath parent, Map<String, VolumePath> rootsById) {
    List<VolumePath> subdirectories = new ArrayList<>();
    directory.listDirectory(
        parent,
        (name, attributes) -> {
          Matcher matcher = ROOT_NAME.matcher(name.toString());
          if (attributes.isDirectory() && matcher.matches()) {
            rootsById.put(matcher.group(1), parent.resolve(name));
          } else if (attributes.isDirectory() && parent.getNames().size() < MAX_ROOT_DEPTH) {
            subdirectories.add(parent.resolve(name));
          }
        });
    subdirectories.forEach(each -> collectRoots(directory, each, rootsById));
  }

  private static String sanitizeName(String name) {
    int dot = findExtensionStart(name);
    String stem = name.substring(0, dot);
    while ((stem + name.substring(dot)).getBytes(StandardCharsets.UTF_8).length >= MAX_NAME_BYTES) {
      stem = stem.substring(0, stem.offsetByCodePoints(stem.length(), -1));
    }
    return name.isEmpty() ? "_" : FORBIDDEN.matcher(stem + name.substring(dot)).replaceAll("_");
  }

  static int findExtensionStart(String path) {
    int dot = path.lastIndexOf('.');
    return dot > path.lastIndexOf('/') + 1 && path.length() - dot <= MAX_EXTENSION_LENGTH
        ? dot
        : path.length();
  }
}
