package hometree.tree.clutter;

import hometree.tree.rule.Glob;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A household's patterns, compiled. Immutable. */
final class PatternSet {
  static final int NO_MARKER = -1;

  /**
   * One pattern.
   *
   * @param names the compiled {@link ClutterPattern#names}
   * @param markerIndex an index of {@link PatternSet#markers}, or {@link PatternSet#NO_MARKER}
   */
  record Compiled(ClutterPattern source, List<Glob> names, int markerIndex) {}

  /** Some patterns, and a matcher of their last names. */
  record Group(List<Compiled> patterns, NameMatcher matcher) {
    Group(List<Compiled> patterns) {
      this(
          patterns,
          new NameMatcher(patterns.stream().map(each -> each.source().names().getLast()).toList()));
    }
  }

  final Group directoryPatterns;
  final Group filePatterns;

  /** Matches every name of every pattern, not only the last. */
  final NameMatcher allNames;

  final NameMatcher markers;
  final int markerCount;

  PatternSet(List<ClutterPattern> sources) {
    List<String> markerNames =
        sources.stream().map(ClutterPattern::marker).filter(Objects::nonNull).distinct().toList();
    Map<String, Glob> globs = new HashMap<>();
    List<Compiled> patterns =
        sources.stream()
            .map(source ->
                new Compiled(
                    source,
                    source.names().stream()
                        .map(name -> globs.computeIfAbsent(name, Glob::new))
                        .toList(),
                    source.marker() == null ? NO_MARKER : markerNames.indexOf(source.marker())))
            .toList();
    directoryPatterns = new Group(patterns);
    filePatterns =
        new Group(patterns.stream().filter(each -> !each.source().requiresDirectory()).toList());
    allNames = new NameMatcher(List.copyOf(globs.keySet()));
    markers = new NameMatcher(markerNames);
    markerCount = markerNames.size();
  }
}
