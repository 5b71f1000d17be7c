package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a backup knows of one file or empty directory. Immutable.
 *
 * @param volume the volume that last had the file
 * @param revision the newest revision that was recorded; see {@link RevisionState}
 * @param spans the oldest first
 * @param copies the oldest first
 */
record FileHistory(
    Id file, Id volume, Id revision, boolean isDirectory, List<Span> spans, List<Copy> copies) {
  /** Up to this many spans of a folder keep their versions, which another backup may hold. */
  private static final int MAX_UNMERGED_SPANS = 32;

  /** While a clock is behind a record's last revision, each further one is dated 1 ms later. */
  private static final int MAX_INSTANT_MILLIS = 16;

  static FileHistory createEmpty(Id file, boolean isDirectory) {
    return new FileHistory(file, Id.NONE, Id.NONE, isDirectory, List.of(), List.of());
  }

  /** Returns an {@link #isGap}. {@code id} is that of a revision which created no entry. */
  static FileHistory createGap(Id id, Id volume, Interval times, Retention.Time now) {
    Span span =
        Span.open("", new Placement("", Id.NONE, Id.NONE), times.start()).close(times.end(), now);
    return new FileHistory(id, volume, Id.NONE, true, List.of(span.markUncertain()), List.of());
  }

  /** Returns whether this stands for files of which not even a name is known. */
  boolean isGap() {
    return !spans.isEmpty() && spans.getFirst().path().isEmpty();
  }

  @Nullable Span findSpan(String folder, long millis) {
    return spans.stream()
        .filter(span -> span.folder().equals(folder) && span.contains(millis))
        .findAny()
        .orElse(null);
  }

  /** Returns the time of the last change in {@code folder}, or {@link Long#MIN_VALUE}. */
  long findLastChangeMillis(String folder) {
    return spans.stream()
        .filter(span -> span.folder().equals(folder))
        .mapToLong(Span::getLastChangeMillis)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  Stream<Span> streamOpenSpans() {
    return spans.stream().filter(Span::isOpen);
  }

  @Nullable Copy findCopy(Id version) {
    return copies.stream().filter(copy -> copy.version().equals(version)).findAny().orElse(null);
  }

  boolean hasIntactCopy(Id version) {
    Copy copy = findCopy(version);
    return copy != null && !copy.isDamaged();
  }

  /** Returns whether a time restores a copy that no time restores in {@code later}. */
  boolean losesCopyIn(FileHistory later) {
    return copies.stream().anyMatch(copy -> isSelectable(copy) && !later.isSelectable(copy));
  }

  private boolean isSelectable(Copy copy) {
    return spans.stream()
        .anyMatch(span ->
            span.version().equals(copy.version())
                && span.toMillis() > span.fromMillis() + MAX_INSTANT_MILLIS);
  }

  boolean needsCopy() {
    return !isDirectory && streamOpenSpans().anyMatch(span -> !hasIntactCopy(span.version()));
  }

  /** Returns the intact copy of {@code span}, or else of the latest span before it that has one. */
  @Nullable Copy findBestCopy(Span span) {
    return spans.subList(0, spans.lastIndexOf(span) + 1).reversed().stream()
        .filter(earlier -> hasIntactCopy(earlier.version()))
        .findFirst()
        .map(earlier -> findCopy(earlier.version()))
        .orElse(null);
  }

  @Nullable Copy findNewestIntactCopy() {
    return spans.isEmpty() ? null : findBestCopy(spans.getLast());
  }

  /** Returns the copies whose content the source no longer has. */
  Stream<Copy> streamVersions() {
    return copies.stream()
        .filter(copy -> streamOpenSpans().noneMatch(span -> span.version().equals(copy.version())));
  }

  FileHistory withOrigin(Id newVolume, Id newRevision) {
    return new FileHistory(file, newVolume, newRevision, isDirectory, spans, copies);
  }

  /** Ends the open span of {@code folder}, if there is one, at {@code endMillis}. */
  FileHistory closeSpan(String folder, long endMillis, Retention.Time now) {
    return withSpans(
        spans.stream()
            .map(span ->
                span.isOpen() && span.folder().equals(folder) ? span.close(endMillis, now) : span)
            .toList());
  }

  /**
   * Replaces the spans of {@code folder} from {@code startMillis} with {@code newSpans}, which are
   * in order and begin no earlier. Every copy keeps a span, if only an empty one.
   */
  FileHistory replaceSpans(
      String folder, long startMillis, List<Span> newSpans, Retention.Time now) {
    List<Span> result = new ArrayList<>();
    List<Span> continued = new ArrayList<>();
    List<Span> dropped = new ArrayList<>();
    for (Span span : spans) {
      if (!span.folder().equals(folder)) {
        result.add(span);
      } else if (span.fromMillis() >= startMillis) {
        dropped.add(span);
      } else {
        continued.add(span.toMillis() <= startMillis ? span : span.close(startMillis, now));
      }
    }
    continued.addAll(newSpans);
    for (Span span : mergeSpans(continued)) {
      // A repeated plan must not restart the retention of a span.
      result.add(
          spans.stream()
              .filter(old -> !old.isOpen() && old.close(old.toMillis(), now).equals(span))
              .findAny()
              .orElse(span));
    }
    for (Span span : dropped) {
      if (findCopy(span.version()) != null
          && result.stream().noneMatch(kept -> kept.version().equals(span.version()))) {
        result.add(span.withStart(startMillis).close(startMillis, now));
      }
    }
    result.sort(Comparator.comparingLong(Span::fromMillis).thenComparingLong(Span::toMillis));
    return withSpans(result);
  }

  /** Records that the bytes of {@code version}, unless it has a copy, are likely {@code other}. */
  FileHistory equateVersion(Id version, Id other) {
    return findCopy(version) != null
        ? this
        : withSpans(
            spans.stream()
                .map(span ->
                    span.version().equals(version) && !span.isOpen()
                        ? span.withPlacement(span.placement().withVersion(other)).markUncertain()
                        : span)
                .toList());
  }

  /** Gives each open span of format 1 the parent of its equal in {@code placementsByFolder}. */
  FileHistory addParents(Map<String, Placement> placementsByFolder) {
    return withSpans(
        spans.stream()
            .map(span -> {
              Placement listed = placementsByFolder.get(span.folder());
              return span.isOpen()
                      && listed != null
                      && Placement.areConsistent(span.placement(), listed)
                  ? span.withPlacement(listed)
                  : span;
            })
            .toList());
  }

  /**
   * Joins equal neighbours in {@code ordered}, the spans of one folder. Those of different content
   * that was never copied become one of an unknown version, because a file may never be copied.
   */
  private List<Span> mergeSpans(List<Span> ordered) {
    Id openVersion =
        ordered.isEmpty() || !ordered.getLast().isOpen() ? null : ordered.getLast().version();
    Predicate<Span> isUncopied =
        span ->
            ordered.size() > MAX_UNMERGED_SPANS
                && findCopy(span.version()) == null
                && !span.version().equals(openVersion);
    List<Span> result = new ArrayList<>();
    for (Span later : ordered) {
      Span earlier = result.isEmpty() ? null : result.getLast();
      Placement unknown = later.placement().withVersion(Id.NONE);
      boolean isEqual = earlier != null && earlier.placement().equals(later.placement());
      if (earlier != null
          && earlier.toMillis() == later.fromMillis()
          && earlier.isUncertain() == later.isUncertain()
          && (isEqual
              || (earlier.path().equals(later.path())
                  && isUncopied.test(earlier)
                  && isUncopied.test(later)))) {
        result.set(
            result.size() - 1,
            (isEqual ? later : later.withPlacement(unknown)).withStart(earlier.fromMillis()));
      } else {
        result.add(later);
      }
    }
    return result;
  }

  /** Adds {@code copy}, or replaces the one of its version. */
  FileHistory putCopy(Copy copy) {
    Copy replaced = findCopy(copy.version());
    return withCopies(
        replaced == null
            ? Stream.concat(copies.stream(), Stream.of(copy)).toList()
            : copies.stream().map(each -> each.equals(replaced) ? copy : each).toList());
  }

  /**
   * Removes the spans that {@code isExpired} accepts, and the copies that only they needed. A span
   * stays while it has the best copy for a later one that was never copied or is damaged.
   */
  FileHistory expireSpans(Predicate<Span> isExpired) {
    Set<Id> neededVersions = new HashSet<>();
    Set<Id> substitutes = new HashSet<>();
    for (Span span : spans) {
      if (!isExpired.test(span)) {
        neededVersions.add(span.version());
        Copy best = findBestCopy(span);
        if (best != null && !best.version().equals(span.version())) {
          substitutes.add(best.version());
        }
      }
    }
    neededVersions.addAll(substitutes);
    return withSpans(
            spans.stream()
                .filter(span -> !isExpired.test(span) || substitutes.contains(span.version()))
                .toList())
        .withCopies(
            copies.stream().filter(copy -> neededVersions.contains(copy.version())).toList());
  }

  FileHistory mapEndings(UnaryOperator<Retention.Time> mapping) {
    return withSpans(
        spans.stream()
            .map(span ->
                span.ending() == null
                    ? span
                    : span.close(span.toMillis(), mapping.apply(span.ending())))
            .toList());
  }

  /** Prepends an empty span of {@code version}, whose copy is then the last good version. */
  FileHistory prependVersion(Id version, Retention.Time ending) {
    Span first = spans.getFirst();
    Span empty =
        first
            .withPlacement(first.placement().withVersion(version))
            .close(first.fromMillis(), ending);
    return withSpans(Stream.concat(Stream.of(empty), spans.stream()).toList());
  }

  /**
   * Gives the spans of each version that differs from {@code copy} only in its ID that of {@code
   * copy}.
   */
  FileHistory joinVersions(Copy copy) {
    List<Id> equals = streamVersions().filter(copy::isEquivalent).map(Copy::version).toList();
    return withSpans(
        spans.stream()
            .map(span ->
                equals.contains(span.version())
                    ? span.withPlacement(span.placement().withVersion(copy.version()))
                    : span)
            .toList());
  }

  FileHistory withCopies(List<Copy> newCopies) {
    return new FileHistory(file, volume, revision, isDirectory, spans, newCopies);
  }

  private FileHistory withSpans(List<Span> newSpans) {
    return new FileHistory(file, volume, revision, isDirectory, newSpans, copies);
  }

  static void encode(ByteWriter writer, FileHistory history) {
    writer
        .writeId(history.file)
        .writeId(history.volume)
        .writeId(history.revision)
        .writeBoolean(history.isDirectory);
    writer.writeList(history.spans, Span::encode).writeList(history.copies, Copy::encode);
  }

  static FileHistory decode(ByteReader reader) {
    return new FileHistory(
        reader.readId(),
        reader.readId(),
        reader.readId(),
        reader.readBoolean(),
        reader.readList(Span::decode),
        reader.readList(Copy::decode));
  }
}
