package hometree.backup;

import hometree.backup.BackupService.RestorePage;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.tree.TreeView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One restore of one path and time. Each part of the path is listed by the best backup that has it
 * in its source, or else by the tree. Content that this lacks comes from any other backup.
 * Thread-safe.
 */
final class RestorePlan {
  private static final String UNCOVERED_WARNING =
      "no backup has all of that path as its source, so files that were deleted or moved since may be absent";

  /** Keeps a query within the limit of a request. */
  private static final int MAX_QUERY_FILES = 100;

  private final BackupContext context;
  private final String path;
  private final long millis;

  /** An entry belongs to the first part that contains its path. */
  private final List<RestorePart> parts = new ArrayList<>();

  private final Set<String> warnings = new LinkedHashSet<>();

  /** The volumes of all backups, except those whose hosts have failed to answer. */
  private final Set<Id> volumes = new LinkedHashSet<>();

  private final List<CatalogPath> catalogPaths;
  private @Nullable UncoveredFiles uncoveredFiles;

  /** Asks the hosts of those of {@code backups} that have {@code path} how well they know it. */
  RestorePlan(BackupContext context, List<Backup> backups, String path, long millis) {
    this.context = context;
    this.path = path;
    this.millis = millis;
    TreeView view = context.tree().getView();
    backups.stream().filter(each -> !isOffline(each)).forEach(each -> volumes.add(each.volume()));
    selectParts(
        view,
        backups.stream()
            .<RestorePart>flatMap(
                backup -> Stream.ofNullable(RestorePart.match(view, backup, path, millis)))
            .sorted(
                Comparator.comparingInt((RestorePart part) -> part.outerPath().length())
                    .thenComparing(part -> isOffline(part.backup()))
                    .thenComparing(part -> part.backup().isStopped())
                    .thenComparingInt(part -> part.innerPath().length()))
            .toList());
    catalogPaths =
        parts.stream().map(part -> CatalogPath.resolve(view, path, part.innerPath())).toList();
    if (parts.isEmpty() && (backups.isEmpty() || !getUncoveredFiles().hasAnyCopy())) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND, "no backup contains %s: see `hometree backup list`".formatted(path));
    }
  }

  /** Returns the page at {@code cursor}, which is empty or a {@link RestorePage#nextCursor}. */
  synchronized RestorePage readPage(String cursor) {
    String[] fields = cursor.split(":", -1);
    int index = cursor.isEmpty() ? 0 : Integer.parseInt(fields[0]);
    boolean isStart = fields.length == 1;
    Set<String> pageWarnings = new LinkedHashSet<>(warnings);
    if (index >= parts.size()) {
      UncoveredFiles.Page page =
          getUncoveredFiles().readPage(isStart ? 0 : Long.parseLong(fields[1]));
      if (getUncoveredFiles().mayLackFiles()) {
        pageWarnings.add(UNCOVERED_WARNING);
      }
      return createPage(
          Id.NONE,
          page.files(),
          first -> index + ":" + page.positions().get(first),
          page.nextPosition() == null ? null : index + ":" + page.nextPosition(),
          pageWarnings);
    }
    RestorePart part = parts.get(index);
    CatalogPath catalogPath = catalogPaths.get(index);
    RestoreQuery.Result result =
        RestoreQuery.Result.decode(
            sendQuery(
                part.backup().volume(),
                new RestoreQuery.ListEntries(
                    part.backup().id(),
                    catalogPath.path(),
                    catalogPath.exactNames(),
                    millis,
                    isStart ? Id.NONE : Id.parse(fields[1]))));
    pageWarnings.add(result.warning());
    List<RestoredFile> files =
        result.files().stream()
            .filter(
                file -> catalogPath.file().isNone() || catalogPath.file().equals(file.key().file()))
            .map(file -> file.withPath(part.outerPath() + file.path()))
            .filter(file -> parts.stream().limit(index).noneMatch(p -> p.contains(file.path())))
            .toList();
    boolean isLast = index + 1 == parts.size() && isCovered("");
    return createPage(
        part.backup().volume(),
        files,
        first -> index + ":" + files.get(first - 1).key().file(),
        !result.nextPosition().isNone()
            ? index + ":" + result.nextPosition()
            : isLast ? null : Integer.toString(index + 1),
        pageWarnings);
  }

  /** Takes those of {@code candidates} that know the time completely first, and then the others. */
  private void selectParts(TreeView view, List<RestorePart> candidates) {
    List<Map.Entry<RestorePart, RestoreQuery.Coverage>> incomplete = new ArrayList<>();
    List<Map.Entry<RestorePart, HometreeException>> failures = new ArrayList<>();
    for (RestorePart part : candidates) {
      if (isCovered(part.outerPath())) {
        continue;
      }
      Backup backup = part.backup();
      try {
        if (backup.isOrphan(view.getSnapshot())) {
          throw new HometreeException(
              ErrorCode.OWNER_UNREACHABLE,
              "cannot read the backup of %s: %s".formatted(path, backup.describeRemovedVolume()));
        }
        RestoreQuery.Coverage coverage =
            RestoreQuery.Coverage.decode(
                sendQuery(
                    backup.volume(),
                    new RestoreQuery.Prepare(backup.id(), millis, view.getSnapshot().getVector())));
        volumes.add(backup.volume());
        if (coverage.warning().isEmpty()) {
          parts.add(part);
        } else {
          incomplete.add(Map.entry(part, coverage));
        }
      } catch (HometreeException e) {
        failures.add(Map.entry(part, e));
      }
    }
    incomplete.sort(Comparator.comparingLong(each -> each.getValue().completeSinceMillis()));
    for (var each : incomplete) {
      if (!isCovered(each.getKey().outerPath())) {
        parts.add(each.getKey());
        warnings.add(each.getValue().warning());
      }
    }
    if (parts.isEmpty() && !failures.isEmpty()) {
      throw failures.getFirst().getValue();
    }
    failures.stream()
        .filter(failure -> !isCovered(failure.getKey().outerPath()))
        .forEach(failure -> warnings.add(Objects.requireNonNull(failure.getValue().getMessage())));
  }

  /**
   * Finds better copies for {@code listed}. A page is read from one volume, so it ends before the
   * first file whose copy is on another.
   *
   * @param createCursor returns the cursor of a page that begins at an index of {@code listed}
   */
  private RestorePage createPage(
      Id listingVolume,
      List<RestoredFile> listed,
      IntFunction<String> createCursor,
      @Nullable String nextCursor,
      Set<String> pageWarnings) {
    pageWarnings.remove("");
    List<RestoredFile> files = new ArrayList<>(listed);
    List<Id> fileVolumes = new ArrayList<>(listed.stream().map(_ -> listingVolume).toList());
    for (Id volume : List.copyOf(volumes)) {
      findCopies(volume, files, fileVolumes);
    }
    Id pageVolume = null;
    for (int index = 0; index < files.size(); index++) {
      RestoredFile file = files.get(index);
      if (file.key().version().isNone()) {
        continue;
      }
      pageVolume = pageVolume == null ? fileVolumes.get(index) : pageVolume;
      if (!pageVolume.equals(fileVolumes.get(index))
          && !file.key().file().equals(files.get(index - 1).key().file())) {
        return new RestorePage(
            pageVolume,
            files.subList(0, index),
            createCursor.apply(index),
            List.copyOf(pageWarnings));
      }
    }
    return new RestorePage(
        pageVolume == null ? listingVolume : pageVolume,
        files,
        nextCursor,
        List.copyOf(pageWarnings));
  }

  private void findCopies(Id volume, List<RestoredFile> files, List<Id> fileVolumes) {
    List<Integer> lacking =
        IntStream.range(0, files.size()).filter(i -> files.get(i).lacksContent()).boxed().toList();
    for (int start = 0; start < lacking.size(); start += MAX_QUERY_FILES) {
      List<Integer> indexes =
          lacking.subList(start, Math.min(lacking.size(), start + MAX_QUERY_FILES));
      List<RestoredFile> found;
      try {
        List<RestoredFile> asked = indexes.stream().map(i -> files.get(i).withPath("")).toList();
        found =
            RestoreQuery.Result.decode(
                    sendQuery(volume, new RestoreQuery.FindCopies(volume, millis, asked)))
                .files();
      } catch (HometreeException e) {
        volumes.remove(volume); // The files are named as lacking.
        return;
      }
      for (int offset = 0; offset < indexes.size(); offset++) {
        int index = indexes.get(offset);
        if (found.get(offset).isBetterThan(files.get(index))) {
          files.set(index, found.get(offset).withPath(files.get(index).path()));
          fileVolumes.set(index, volume);
        }
      }
    }
  }

  /** {@code relativePath} may end with a slash. */
  private boolean isCovered(String relativePath) {
    return parts.stream().anyMatch(part -> part.contains(relativePath));
  }

  private UncoveredFiles getUncoveredFiles() {
    if (uncoveredFiles == null) {
      uncoveredFiles = new UncoveredFiles(context.tree().getView(), path, millis, this::isCovered);
    }
    return uncoveredFiles;
  }

  private boolean isOffline(Backup backup) {
    Id volume = backup.volume();
    var record = context.replica().getSnapshot().getHousehold().volumes().get(volume);
    return context.content().isOffline(volume, Objects.requireNonNull(record).host());
  }

  private byte[] sendQuery(Id volume, RestoreQuery query) {
    try {
      return context.content().getBackupTransfers().sendQuery(volume, query.encode());
    } catch (HometreeException e) {
      throw new HometreeException(
          e.getCode(), "cannot read the backup of %s: %s".formatted(path, e.getMessage()), e);
    }
  }
}
