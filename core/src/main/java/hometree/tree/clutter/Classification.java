package hometree.tree.clutter;

import hometree.model.Id;
import hometree.tree.derived.IndexSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What {@link ClutterIndex} derives from one snapshot. Immutable.
 *
 * @param patternText the patterns that it applies, one per line
 * @param patterns their compiled form; null for a value from an image
 * @param containersByMarker for each marker of the patterns, the records that have such a live
 *     child
 * @param volumePaths by the record of each volume, its path or ""
 * @param rows the live files and directories that are clutter
 */
public record Classification(
    String patternText,
    @Nullable PatternSet patterns,
    List<RoaringBitmap> containersByMarker,
    Map<Integer, String> volumePaths,
    RoaringBitmap rows) {
  static String formatPatterns(List<ClutterPattern> patterns) {
    return patterns.stream().map(ClutterPattern::toString).collect(Collectors.joining("\n"));
  }

  static Map<Integer, String> listVolumePaths(IndexSource source) {
    Map<Integer, String> paths = new TreeMap<>();
    for (Id id : source.snapshot().getHousehold().volumes().keySet()) {
      int volume = source.snapshot().getTable().findRecord(id);
      paths.put(volume, Objects.requireNonNullElse(source.resolver().findVolumePath(volume), ""));
    }
    return paths;
  }
}
