package hometree.backup;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.tree.column.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Continues the spans of one file in one folder up to its listed placement.
 *
 * @param listed null if the folder does not list the file now
 */
record SpanDeriver(
    FileHistory history,
    String folder,
    @Nullable Placement listed,
    SourceHistory.Trace trace,
    Retention.Time now) {
  /** Returns whether the catalog already has the listed placement. */
  boolean isCurrent() {
    return Placement.areConsistent(findRecorded(Long.MAX_VALUE), listed);
  }

  /** Returns whether the revisions lead from the catalog's placement before {@code startMillis}. */
  boolean isExplainedFrom(long startMillis) {
    Map<String, Placement> initial = trace.findPlacements(startMillis - 1);
    return !trace.hasGap
        && initial != null
        && Placement.areConsistent(findRecorded(startMillis - 1), initial.get(folder))
        && Placement.areConsistent(listed, findTraced(Long.MAX_VALUE));
  }

  /** Records the placements that the revisions give from {@code startMillis}. */
  FileHistory recordTraced(long startMillis) {
    NavigableSet<Long> times = new TreeSet<>(trace.times.tailSet(startMillis));
    times.add(startMillis);
    long lastMillis = times.removeLast();
    return replaceSpans(startMillis, createSpans(times, lastMillis, this::findTraced), lastMillis);
  }

  /**
   * Records that the file took its listed placement at an unknown time in {@code changes}. Until
   * the end of that interval it gets the likeliest placement, as uncertain.
   *
   * @param guess applies where the catalog, the listing and the revisions give no placement
   */
  FileHistory recordUncertain(Interval changes, @Nullable Placement guess) {
    NavigableSet<Long> times = new TreeSet<>(trace.times);
    long endMillis = changes.end();
    for (Span span : history.spans()) {
      if (span.folder().equals(folder)) {
        times.addAll(List.of(span.fromMillis(), span.toMillis()));
        endMillis = Math.max(endMillis, span.getLastChangeMillis());
      }
    }
    times.add(changes.start());
    List<Span> spans =
        createSpans(
            times.subSet(changes.start(), true, endMillis, false),
            endMillis,
            millis -> guessPlacement(millis, guess));
    spans.replaceAll(Span::markUncertain);
    return replaceSpans(changes.start(), spans, endMillis);
  }

  /**
   * Records that the file took its listed placement between {@code startMillis} and now. Until now
   * it keeps the catalog's placement, as uncertain.
   */
  FileHistory recordBackdated(long startMillis) {
    if (isCurrent()) {
      return history;
    }
    long fromMillis = Math.max(startMillis, history.findLastChangeMillis(folder));
    long endMillis = Math.max(fromMillis, now.wallMillis());
    List<Span> spans =
        createSpans(
            new TreeSet<>(Set.of(fromMillis)), endMillis, _ -> findRecorded(Long.MAX_VALUE));
    spans.replaceAll(Span::markUncertain);
    return replaceSpans(fromMillis, spans, endMillis);
  }

  /** Records that the file took its listed placement at {@code millis}. */
  FileHistory recordChange(long millis) {
    return replaceSpans(millis, new ArrayList<>(), millis);
  }

  @Nullable Placement findTraced(long millis) {
    Map<String, Placement> placements = trace.findPlacements(millis);
    return placements == null ? null : placements.get(folder);
  }

  private @Nullable Placement findRecorded(long millis) {
    Span span = history.findSpan(folder, millis);
    return span == null ? null : span.placement();
  }

  private @Nullable Placement guessPlacement(long millis, @Nullable Placement guess) {
    Revision own = trace.history.findAt(millis);
    if (own == null ? trace.history.hasCreation() : own.body().deleted()) {
      return null;
    }
    Placement traced = findTraced(millis);
    Placement recorded = findRecorded(millis);
    Placement base = recorded != null ? recorded : listed != null ? listed : guess;
    if (traced != null || base == null) {
      return traced;
    }
    if (own == null) {
      return recorded != null ? recorded : base.withVersion(Id.NONE);
    }
    return new Placement(
        base.path().substring(0, base.path().lastIndexOf('/') + 1)
            + Names.decodeName(own.body().data()),
        own.body().parent(),
        history.isDirectory() ? Id.NONE : own.contentVersion());
  }

  /** Returns a span from each of {@code times} to the next one, or to {@code endMillis}. */
  private List<Span> createSpans(
      NavigableSet<Long> times, long endMillis, LongFunction<@Nullable Placement> placements) {
    List<Span> spans = new ArrayList<>();
    for (long millis : times) {
      Placement placement = placements.apply(millis);
      Long next = times.higher(millis);
      if (placement != null) {
        spans.add(Span.open(folder, placement, millis).close(next == null ? endMillis : next, now));
      }
    }
    return spans;
  }

  private FileHistory replaceSpans(long startMillis, List<Span> spans, long listedMillis) {
    if (listed != null) {
      spans.add(Span.open(folder, listed, listedMillis));
    }
    return history.replaceSpans(folder, startMillis, spans, now);
  }
}
