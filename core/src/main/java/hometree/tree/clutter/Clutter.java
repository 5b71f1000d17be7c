package hometree.tree.clutter;

import hometree.index.RecordTable;
import hometree.tree.derived.IndexSource;
import hometree.tree.rule.ClutterMode;
import hometree.tree.rule.DirectoryResolver;
import hometree.tree.rule.InheritedValues;
import hometree.tree.rule.Rule;
import java.util.List;
import java.util.Objects;
import org.roaringbitmap.RoaringBitmap;

/** The classification of one snapshot. Immutable. */
public final class Clutter {
  private final IndexSource context;
  private final PatternSet patterns;
  private final List<RoaringBitmap> containersByMarker;
  private final RoaringBitmap rows;

  /** {@code value} must have been derived from {@code context}. */
  public Clutter(IndexSource context, Classification value) {
    this.context = context;
    patterns = Objects.requireNonNull(value.patterns());
    containersByMarker = value.containersByMarker();
    rows = value.rows();
  }

  /** Returns the live files and directories that are clutter; the set must not be modified. */
  public RoaringBitmap getRows() {
    return rows;
  }

  /** Returns what {@code rule} does with the clutter that it matches. */
  public ClutterMode getMode(Rule rule, DirectoryResolver resolver) {
    return ClutterMode.ofRule(
        rule, path -> holdsClutter(resolver.findContainer(path)), this::isClutterName);
  }

  private boolean holdsClutter(int container) {
    return container != RecordTable.NONE
        && new Classifier(context, patterns, containersByMarker, new InheritedValues.Cache<>(0))
            .holdsClutter(container);
  }

  private boolean isClutterName(String name) {
    return patterns.directoryPatterns.patterns().stream()
        .anyMatch(pattern ->
            !pattern.source().isException()
                && pattern.markerIndex() == PatternSet.NO_MARKER
                && pattern.names().size() == 1
                && pattern.names().getFirst().matchesText(name));
  }
}
