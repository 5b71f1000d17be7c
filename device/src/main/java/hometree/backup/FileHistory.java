package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a backup knows of one file or empty directory. Immutable.
 *
 * @param volume the volume that last had the file
 * @param revision the newest revision that was recorded; a replica that lacks it changes nothing
 * @param spans the oldest first
 * @param copies the oldest first
 */
record FileHistory(
    Id file, Id volume, Id revision, boolean isDirectory, List<Span> spans, List<Copy> copies) {
  static FileHistory createEmpty(Id file, boolean isDirectory) {
    return new FileHistory(file, Id.NONE, Id.NONE, isDirectory, List.of(), List.of());
  }

  @Nullable Span findOpenSpan(String folder) {
    return streamOpenSpans().filter(span -> span.folder().equals(folder)).findAny().orElse(null);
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
   * Appends {@code span}. Closed spans without a copy merge, because a file may never be copied.
   */
  FileHistory addSpan(Span span) {
    List<Span> result = new ArrayList<>(spans);
    result.add(span);
    for (int index = result.size() - 1; index > 0; index--) {
      Span earlier = result.get(index - 1);
      Span later = result.get(index);
      if (earlier.path().equals(later.path())
          && earlier.toMillis() == later.fromMillis()
          && !later.isOpen()
          && findCopy(earlier.version()) == null
          && findCopy(later.version()) == null) {
        result.remove(index);
        result.set(
            index - 1,
            new Span(
                later.folder(),
                later.path(),
                Id.NONE,
                earlier.fromMillis(),
                later.toMillis(),
                later.ending()));
      }
    }
    return withSpans(result);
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
