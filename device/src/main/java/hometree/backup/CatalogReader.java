package hometree.backup;

import hometree.model.Id;
import hometree.tree.column.Names;
import hometree.tree.name.TreePaths;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers one reader's questions about one time of a catalog.
 *
 * @param preview null if the catalog is up to date
 * @param millis {@link Long#MAX_VALUE} for the present
 */
record CatalogReader(
    Catalog catalog,
    UnaryOperator<FileHistory> markFailedReads,
    Predecessors predecessors,
    @Nullable PlanPreview preview,
    BiPredicate<FileHistory, Span> isVisible,
    long millis,
    long nowMillis) {
  static final String GAP_WARNING =
      "the backup did not see each change around that time, so files that were there only for a while may be absent";

  private static final String EARLY_WARNING =
      "the backup began after that time, or its versions have expired, or its catalog was damaged, so files that were overwritten or deleted since may be absent; try a later time";
  private static final String UPGRADE_WARNING =
      "an earlier hometree recorded that time, and did not note the changes that it missed, so files that changed while their device was away may be absent or older";

  /** Clocks that differ by more are not both right. */
  private static final long MAX_SKEW_MILLIS = Duration.ofMinutes(1).toMillis();

  RestoreQuery.Coverage describeCoverage() {
    long completeSinceMillis = catalog.state.completeSinceMillis;
    PlanPosition position = catalog.state.position;
    String warning = preview == null ? "" : preview.describeWarning(catalog.index, millis);
    if (millis < completeSinceMillis) {
      warning = EARLY_WARNING;
    } else if (warning.isEmpty()
        && millis < (position == null ? Long.MAX_VALUE : position.startMillis())) {
      warning = UPGRADE_WARNING;
    }
    return new RestoreQuery.Coverage(completeSinceMillis, warning);
  }

  /** Returns the entries at or below {@code path} of the files after {@code position}. */
  RestoreQuery.Result readPage(String path, List<String> exactNames, Id position) {
    List<String> prefix = TreePaths.splitPath(path).stream().map(Names::foldText).toList();
    List<RestoredFile> files = new ArrayList<>();
    String warning = "";
    int scannedCount = 0;
    for (List<FileHistory> page = listAfter(position, prefix);
        !page.isEmpty();
        page = listAfter(page.getLast().file(), prefix)) {
      for (FileHistory history : page) {
        for (Span span : selectSpans(history)) {
          String rest = removePrefix(span.path(), prefix, history.isDirectory());
          if (history.isGap()) {
            warning = GAP_WARNING;
          } else if (rest != null
              && hasExactNames(span.path(), exactNames)
              && isVisible.test(history, span)) {
            files.add(
                RestoredFile.createWithoutCopy(
                        rest,
                        history.file(),
                        history.isDirectory(),
                        span.version(),
                        span.isUncertain() || hasFutureChange(span))
                    .withCopy(
                        span.version(),
                        predecessors.findBestCopy(markFailedReads.apply(history), span)));
          }
        }
        if (files.size() >= RestoreQuery.MAX_PAGE_FILES
            || ++scannedCount == RestoreQuery.MAX_SCANNED_FILES) {
          return new RestoreQuery.Result(files, history.file(), warning);
        }
      }
    }
    return new RestoreQuery.Result(files, Id.NONE, warning);
  }

  /** Returns {@code file}, which another backup or the tree lists, with this one's best copy. */
  RestoredFile findCopy(RestoredFile file) {
    FileHistory history = catalog.index.findHistory(file.key().file());
    RestoredFile best = file;
    for (Span span : history == null ? List.<Span>of() : history.spans().reversed()) {
      // An open span of a stopped backup may have ended.
      boolean isOfThatTime =
          file.expectedVersion().isNone()
              ? span.contains(millis) && !span.isOpen() && !span.isUncertain()
              : span.version().equals(file.expectedVersion());
      if (history != null
          && (isOfThatTime || span.fromMillis() <= millis)
          && markFailedReads.apply(history).hasIntactCopy(span.version())
          && isVisible.test(history, span)) {
        RestoredFile candidate =
            file.withCopy(
                isOfThatTime ? span.version() : file.expectedVersion(),
                history.findCopy(span.version()));
        best = candidate.isBetterThan(best) ? candidate : best;
      }
    }
    return best;
  }

  private List<FileHistory> listAfter(Id position, List<String> prefix) {
    return preview == null
        ? catalog.index.listAfter(position)
        : preview.listAfter(catalog.index, position, millis, prefix);
  }

  /** A file whose creation a wrong clock has dated in the future may have existed at any time. */
  private List<Span> selectSpans(FileHistory history) {
    List<Span> spans = history.spans().stream().filter(span -> span.contains(millis)).toList();
    return !spans.isEmpty() || history.isDirectory()
        ? spans
        : history.spans().stream()
            .min(Comparator.comparingLong(Span::fromMillis))
            .filter(first -> isFuture(first.fromMillis()))
            .stream()
            .toList();
  }

  private boolean hasFutureChange(Span span) {
    return isFuture(span.getLastChangeMillis());
  }

  /** Returns whether a change that has happened is dated later than now, and than the query. */
  private boolean isFuture(long changeMillis) {
    return changeMillis > nowMillis + MAX_SKEW_MILLIS && millis <= nowMillis + MAX_SKEW_MILLIS;
  }

  private static boolean hasExactNames(String spanPath, List<String> exactNames) {
    String[] names = spanPath.split("/", -1);
    return IntStream.range(0, exactNames.size())
        .allMatch(
            index -> exactNames.get(index).isEmpty() || exactNames.get(index).equals(names[index]));
  }

  /** Returns the part of {@code spanPath} below {@code prefix}; the name if it is that file. */
  static @Nullable String removePrefix(String spanPath, List<String> prefix, boolean isDirectory) {
    List<String> names = List.of(spanPath.split("/", -1));
    if (names.size() < prefix.size()
        || !names.subList(0, prefix.size()).stream().map(Names::foldText).toList().equals(prefix)) {
      return null;
    }
    return names.size() == prefix.size() && !isDirectory
        ? names.getLast()
        : String.join("/", names.subList(prefix.size(), names.size()));
  }
}
