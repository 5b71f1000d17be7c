package hometree.tree.clutter;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.tree.clutter.PatternSet.Compiled;
import hometree.tree.column.NameBuffer;
import hometree.tree.column.RowColumns;
import hometree.tree.derived.IndexSource;
import hometree.tree.rule.DirectoryResolver;
import hometree.tree.rule.Glob;
import hometree.tree.rule.InheritedValues;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Applies the patterns to the entries of one snapshot. Not thread-safe. */
final class Classifier {
  /** What the patterns say about an entry and everything below it. A later constant prevails. */
  enum Verdict {
    UNMATCHED,
    CLUTTER,
    EXEMPT
  }

  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final RowColumns columns;
  private final DirectoryResolver resolver;
  private final PatternSet patterns;
  private final List<RoaringBitmap> containersByMarker;
  private final InheritedValues<Verdict> verdicts;
  private final NameBuffer buffer;
  private final IntArrayList matchingIndexes = new IntArrayList();
  private final IntConsumer addMatchingIndex = matchingIndexes::add;
  private int lastParent = NONE;
  private Verdict lastVerdict = Verdict.UNMATCHED;

  Classifier(
      IndexSource context,
      PatternSet patterns,
      List<RoaringBitmap> containersByMarker,
      InheritedValues.Cache<Verdict> cache) {
    this.snapshot = context.snapshot();
    this.table = snapshot.getTable();
    this.columns = context.columns();
    this.resolver = context.resolver();
    this.patterns = patterns;
    this.containersByMarker = containersByMarker;
    this.buffer = new NameBuffer(table);
    this.verdicts =
        new InheritedValues<>(cache, resolver, this::classifyVolume, this::classifyDirectory);
  }

  /** Returns whether a pattern makes the entries in {@code container} clutter. */
  boolean holdsClutter(int container) {
    return verdicts.getValue(container) == Verdict.CLUTTER;
  }

  /**
   * Returns whether the live file or directory {@code row} is clutter. A directory that a pattern
   * names is not, so that a search finds it.
   */
  boolean isClutter(int row, boolean isFile) {
    int parent = table.getParentRecord(row);
    if (parent != lastParent) {
      lastParent = parent;
      lastVerdict = verdicts.getValue(parent);
    }
    Verdict verdict =
        isFile && patterns.filePatterns.matcher().mayMatch(columns, row)
            ? applyPatterns(patterns.filePatterns, row, parent, lastVerdict)
            : lastVerdict;
    return verdict == Verdict.CLUTTER;
  }

  /** Returns whether an entry may be classified differently under the two paths of its volume. */
  static boolean distinguishesVolumePaths(
      PatternSet patterns, @Nullable String firstPath, @Nullable String secondPath) {
    if (Objects.equals(firstPath, secondPath)) {
      return false;
    }
    List<String> first = splitVolumePath(firstPath);
    List<String> second = splitVolumePath(secondPath);
    return patterns.directoryPatterns.patterns().stream()
        .anyMatch(pattern ->
            matchesVolume(pattern, first) != matchesVolume(pattern, second)
                || IntStream.range(1, pattern.names().size())
                    .anyMatch(count ->
                        matchesVolumeSuffix(pattern, count, first)
                            != matchesVolumeSuffix(pattern, count, second)));
  }

  private static boolean matchesVolume(Compiled pattern, List<String> path) {
    int count = pattern.names().size();
    return pattern.source().isAbsolute()
        && count <= path.size()
        && matchesNames(pattern.names(), path.subList(0, count));
  }

  /** Returns whether the first {@code count} names of {@code pattern} end at the volume. */
  private static boolean matchesVolumeSuffix(Compiled pattern, int count, List<String> path) {
    return (pattern.source().isAbsolute() ? count == path.size() : count <= path.size())
        && matchesNames(pattern.names(), path.subList(path.size() - count, path.size()));
  }

  /** Only a whole path names a volume or a device: a person chose to index it. */
  private Verdict classifyVolume(int volume) {
    List<String> path = getVolumeSegments(volume);
    Verdict verdict = Verdict.UNMATCHED;
    for (Compiled pattern : patterns.directoryPatterns.patterns()) {
      if (matchesVolume(pattern, path)) {
        verdict = combineVerdicts(verdict, pattern);
      }
    }
    return verdict;
  }

  private Verdict classifyDirectory(Verdict inherited, int record) {
    int row = snapshot.findRow(record);
    return row == NONE
        ? inherited
        : applyPatterns(
            patterns.directoryPatterns, row, resolver.getParentContainer(record), inherited);
  }

  private Verdict applyPatterns(PatternSet.Group group, int row, int parent, Verdict inherited) {
    matchingIndexes.clear();
    group.matcher().forEachMatch(columns, row, buffer, addMatchingIndex);
    Verdict verdict = inherited;
    for (int i = 0; i < matchingIndexes.size(); i++) {
      Compiled pattern = group.patterns().get(matchingIndexes.getInt(i));
      if (hasMarker(pattern, row, parent) && matchesAncestors(pattern, parent)) {
        verdict = combineVerdicts(verdict, pattern);
      }
    }
    return verdict;
  }

  private boolean hasMarker(Compiled pattern, int row, int parent) {
    return pattern.markerIndex() == PatternSet.NO_MARKER
        || containersByMarker
            .get(pattern.markerIndex())
            .contains(pattern.source().isMarkerSibling() ? parent : table.getRecord(row));
  }

  private boolean matchesAncestors(Compiled pattern, int parent) {
    boolean isAbsolute = pattern.source().isAbsolute();
    int container = parent;
    for (int count = pattern.names().size() - 1; count > 0; count--) {
      int next = resolver.getParentContainer(container);
      if (next == NONE) {
        return matchesVolumeSuffix(pattern, count, getVolumeSegments(container));
      }
      int length = buffer.loadFolded(snapshot.findRow(container));
      if (!pattern.names().get(count - 1).matchesBytes(buffer.getBytes(), length)) {
        return false;
      }
      container = next;
    }
    return !isAbsolute;
  }

  private List<String> getVolumeSegments(int volume) {
    return splitVolumePath(resolver.findVolumePath(volume));
  }

  private static List<String> splitVolumePath(@Nullable String path) {
    return path == null ? List.of() : List.of(path.substring(1).split("/"));
  }

  private static boolean matchesNames(List<Glob> globs, List<String> names) {
    return IntStream.range(0, names.size()).allMatch(i -> globs.get(i).matchesText(names.get(i)));
  }

  private static Verdict combineVerdicts(Verdict verdict, Compiled match) {
    return verdict == Verdict.EXEMPT || match.source().isException()
        ? Verdict.EXEMPT
        : Verdict.CLUTTER;
  }
}
