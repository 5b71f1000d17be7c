package hometree.upload;

import hometree.managed.FileChange;
import hometree.managed.ManagedDirectory;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.tree.column.Names;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replaced and deleted uploads of one volume, as plain files at {@code
 * .hometree/versions/ID/PATH}. An ID is the time of the change. Nothing expires. Thread-safe.
 */
final class Versions {
  private static final VolumePath ROOT = ManagedDirectory.VERSIONS;
  private static final DateTimeFormatter ID_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  private record UploadDirectory(Id id, VolumePath path) {}

  private final ManagedDirectory disk;

  /** A cache, by upload directory. Guarded by this, as is the next field. */
  private final Map<UploadDirectory, Long> usageByDirectory = new HashMap<>();

  private long lastIdMillis;

  Versions(ManagedDirectory disk) {
    this.disk = disk;
  }

  /** Returns an ID that no version has, even after the clock was set back. */
  synchronized String createId() {
    String id;
    do {
      lastIdMillis = Math.max(lastIdMillis + 1, System.currentTimeMillis());
      id = ID_FORMAT.format(Instant.ofEpochMilli(lastIdMillis));
    } while (disk.readAttributes(getPath(id, VolumePath.ROOT)) != null);
    return id;
  }

  static VolumePath getPath(String id, VolumePath path) {
    return UploadPaths.rebasePath(path, VolumePath.ROOT, ROOT.resolve(FileName.of(id)));
  }

  static boolean isVersionPath(VolumePath path) {
    return UploadPaths.isBelow(path, ROOT);
  }

  /** Counts the version that {@code change} has created, if any. Never fails. */
  synchronized void addUsage(FileChange change) {
    VolumePath versionPath =
        switch (change) {
          case FileChange.Put put -> put.versionPath();
          case FileChange.Move move ->
              isVersionPath(move.path()) ? move.path() : move.versionPath();
          default -> null;
        };
    if (versionPath == null) {
      return;
    }
    String id = versionPath.getNames().get(ROOT.getNames().size()).toString();
    VolumePath path =
        UploadPaths.rebasePath(versionPath, getPath(id, VolumePath.ROOT), VolumePath.ROOT);
    try {
      usageByDirectory.replaceAll((directory, usage) ->
          UploadPaths.isBelow(path, directory.path()) ? usage + measureUsage(id, path) : usage);
    } catch (HometreeException measuredLater) {
      usageByDirectory.clear();
    }
    // A deleted ancestor takes the upload directory's files with it.
    usageByDirectory.keySet().removeIf(cached -> UploadPaths.isAtOrBelow(cached.path(), path));
  }

  /** Forgets the cached usage, since another host of the drive or a person may have changed it. */
  synchronized void clearUsage() {
    usageByDirectory.clear();
  }

  /**
   * Returns what the versions below {@code path}, and below the former paths of its record {@code
   * directory}, count towards a quota. {@code directory} is NONE if there is no record.
   */
  synchronized long getUsage(Id directory, VolumePath path) {
    return usageByDirectory.computeIfAbsent(
        new UploadDirectory(directory, path), this::measureDirectory);
  }

  private long measureDirectory(UploadDirectory directory) {
    if (directory.id().isNone()) {
      return listIds().stream().mapToLong(id -> measureUsage(id, directory.path())).sum();
    }
    UploadDirectoryHistory history = new UploadDirectoryHistory(disk, directory.id());
    if (!history.endsWith(directory.path())) {
      history.addPath(createId(), directory.path());
    }
    long usage = 0;
    for (String id : listIds()) {
      for (VolumePath path : history.listPathsSince(id)) {
        usage += measureUsage(id, path);
      }
    }
    return usage;
  }

  /**
   * Returns a page of the versions of the files at or below {@code path}, newest first.
   *
   * @param createFilter returns the test of the files of a version, given its directory
   */
  List<Version> listVersions(
      VolumePath path,
      int offset,
      int limit,
      Function<VolumePath, Predicate<VolumePath>> createFilter) {
    List<Version> page = new ArrayList<>();
    int remainingOffset = offset;
    for (String id : listIds()) {
      List<Version> files = selectFiles(id, path, createFilter);
      files.stream().skip(remainingOffset).limit(limit - page.size()).forEach(page::add);
      remainingOffset = Math.max(0, remainingOffset - files.size());
      if (page.size() == limit) {
        break;
      }
    }
    return page;
  }

  /** Returns the files of the version {@code id} at or below {@code path}, of which it has some. */
  List<Version> requireFiles(String id, VolumePath path) {
    return requireFiles(id, path, _ -> _ -> true);
  }

  /** As {@link #requireFiles(String, VolumePath)}, with the filter of {@link #listVersions}. */
  List<Version> requireFiles(
      String id, VolumePath path, Function<VolumePath, Predicate<VolumePath>> createFilter) {
    List<Version> files = parseId(id) == null ? List.of() : selectFiles(id, path, createFilter);
    if (files.isEmpty()) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND,
          "\"%s\" has no version \"%s\"; \"hometree versions list\" shows them"
              .formatted(path, id));
    }
    return files;
  }

  /**
   * Deletes the directories of {@code id} on or below {@code path} that hold no file, if it can.
   */
  synchronized void deleteEmptyDirectories(String id, VolumePath path) {
    usageByDirectory.clear();
    List<FileChange> deletions = new ArrayList<>();
    try {
      for (VolumePath entry = resolveSpelling(id, path);
          !entry.isRoot();
          entry = entry.getParent()) {
        deletions.addFirst(new FileChange.Delete(getPath(id, entry.getParent())));
      }
      forEachEntry(
          id,
          path,
          (entry, attributes) -> {
            if (attributes.isDirectory()) {
              deletions.add(new FileChange.Delete(getPath(id, entry)));
            }
          });
    } catch (HometreeException unreadable) {
      return;
    }
    // Those that hold other files of this version fail.
    var _ = disk.applyChanges(deletions.reversed());
  }

  /** Deletes the version {@code id} at or below {@code path}, permanently. */
  synchronized void deleteVersion(String id, VolumePath path) {
    List<FileChange> deletions = new ArrayList<>();
    forEachEntry(id, path, (entry, _) -> deletions.add(new FileChange.Delete(getPath(id, entry))));
    usageByDirectory.clear();
    List<FileChange.Failure> failures = disk.applyChanges(deletions.reversed());
    if (!failures.isEmpty()) {
      throw failures.getFirst().cause();
    }
    deleteEmptyDirectories(id, path);
  }

  private List<Version> selectFiles(
      String id, VolumePath path, Function<VolumePath, Predicate<VolumePath>> createFilter) {
    Predicate<VolumePath> filter = createFilter.apply(getPath(id, VolumePath.ROOT));
    return listFiles(id, path).stream().filter(file -> filter.test(file.path())).toList();
  }

  private List<Version> listFiles(String id, VolumePath path) {
    List<Version> files = new ArrayList<>();
    long replacedMillis = Instant.from(ID_FORMAT.parse(id)).toEpochMilli();
    forEachEntry(
        id,
        path,
        (entry, attributes) -> {
          if (attributes.isRegularFile()) {
            long modifiedMillis = attributes.lastModifiedTime().toMillis();
            files.add(new Version(id, entry, attributes.size(), modifiedMillis, replacedMillis));
          }
        });
    files.sort(Comparator.comparing(file -> file.path().toString()));
    return files;
  }

  private long measureUsage(String id, VolumePath path) {
    long[] usage = {0};
    forEachEntry(
        id,
        path,
        (_, attributes) ->
            usage[0] += Quotas.roundUp(attributes.isRegularFile() ? attributes.size() : 0));
    return usage[0];
  }

  private void forEachEntry(
      String id, VolumePath path, BiConsumer<VolumePath, BasicFileAttributes> visitor) {
    VolumePath top = getPath(id, VolumePath.ROOT);
    DiskWalk.forEachEntry(
        disk,
        getPath(id, resolveSpelling(id, path)),
        (entry, attributes) ->
            visitor.accept(UploadPaths.rebasePath(entry, top, VolumePath.ROOT), attributes));
  }

  /** Paths ignore case, and a version keeps the spelling that its file had. */
  private VolumePath resolveSpelling(String id, VolumePath requested) {
    if (requested.isRoot() || disk.readAttributes(getPath(id, requested)) != null) {
      return requested;
    }
    VolumePath parent = resolveSpelling(id, requested.getParent());
    String folded = Names.foldText(requested.getName().toString());
    List<FileName> matches = new ArrayList<>();
    disk.listDirectory(
        getPath(id, parent),
        (name, _) -> {
          if (Names.foldText(name.toString()).equals(folded)) {
            matches.add(name);
          }
        });
    return parent.resolve(matches.size() == 1 ? matches.getFirst() : requested.getName());
  }

  private List<String> listIds() {
    List<String> ids = new ArrayList<>();
    disk.listDirectory(ROOT, (name, _) -> ids.add(name.toString()));
    return ids.stream()
        .filter(id -> parseId(id) != null)
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  private static @Nullable Instant parseId(String id) {
    try {
      return Instant.from(ID_FORMAT.parse(id));
    } catch (DateTimeParseException e) {
      return null;
    }
  }
}
