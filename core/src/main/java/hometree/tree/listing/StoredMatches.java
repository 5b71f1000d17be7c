package hometree.tree.listing;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.ReplicaSnapshot;
import hometree.index.RowMapping;
import hometree.index.SnapshotValues;
import hometree.tree.order.Bitmaps;
import hometree.tree.order.SharedBitmaps;
import hometree.tree.rule.Rule;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The matches of rules in {@code state}, as its {@code values} have them. A decoded result is like
 * one that this process has computed in that state, so the checks of {@link RuleMatches} decide
 * whether it applies to a later one.
 */
public record StoredMatches(TreeState state, SnapshotValues values) {
  private static final String KEY_PREFIX = "matches ";

  /** Adds the matches of {@code rule} if they can be updated from cached or stored ones. */
  public void storeIfKnown(Rule rule) {
    CacheSlot slot = state.cache.findSlot(new ListingKey.Matches(rule));
    DistinctMatches known =
        new ListingLoader(state, false)
            .findKnownMatches(rule, slot == null ? null : (DistinctMatches) slot.membership);
    if (known != null && known.matches().isUpdatable(state, rule, new ContainerResolver(state))) {
      storeMatches(rule);
    }
  }

  public void storeMatches(Rule rule) {
    DistinctMatches distinct =
        new ListingLoader(state, false).loadMatches(new ListingKey.Matches(rule));
    RoaringBitmap matching = distinct.matches().rows();
    RoaringBitmap visible = distinct.visible().rows();
    ByteWriter paths =
        new ByteWriter()
            .writeList(
                new TreeMap<>(distinct.matches().resolvedPaths()).entrySet(),
                (item, path) -> item.writeString(path.getKey()).writeInt(path.getValue()));
    List<RoaringBitmap> sets =
        List.of(
            matching,
            SharedBitmaps.subtract(matching, visible),
            SharedBitmaps.subtract(visible, distinct.rows()));
    values.putValue(formatKey(rule), encodeValue(paths.toByteArray(), sets));
  }

  /** Returns null if {@code rule} has no stored matches. */
  @Nullable DistinctMatches findMatches(Rule rule) {
    byte[] value = values.findValue(formatKey(rule));
    if (value == null) {
      return null;
    }
    ByteReader reader = new ByteReader(value);
    Map<String, Integer> resolvedPaths =
        new ByteReader(reader.readBytes())
            .readList(item -> Map.entry(item.readString(), item.readInt())).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    List<RoaringBitmap> sets = readSets(reader).toList();
    RoaringBitmap visible = SharedBitmaps.subtract(sets.get(0), sets.get(1));
    return new DistinctMatches(
        RuleMatches.ofRows(state, rule, sets.get(0), resolvedPaths),
        VisibleMatches.ofRows(state, rule, sets.get(0), visible),
        SharedBitmaps.subtract(visible, sets.get(2)));
  }

  /**
   * Publishes the values of the source snapshot of {@code mapping}, if it has any, for its copy
   * {@code compacted}. Only those of this class may contain row numbers.
   */
  public static void adoptValues(ReplicaSnapshot compacted, RowMapping mapping) {
    ReplicaSnapshot source = mapping.getSourceSnapshot();
    SnapshotValues old = source.getTable().findValues();
    if (old == null || old.getSnapshot().getRowCount() != source.getRowCount()) {
      return;
    }
    SnapshotValues values = new SnapshotValues(compacted);
    for (String key : old.getKeys()) {
      byte[] value = Objects.requireNonNull(old.findValue(key));
      if (key.startsWith(KEY_PREFIX)) {
        ByteReader reader = new ByteReader(value);
        value = encodeValue(reader.readBytes(), readSets(reader).map(mapping::mapRows).toList());
      }
      values.putValue(key, value);
    }
    values.publish();
  }

  private static String formatKey(Rule rule) {
    return KEY_PREFIX + rule.formatIdentity();
  }

  private static byte[] encodeValue(byte[] paths, List<RoaringBitmap> sets) {
    return new ByteWriter()
        .writeBytes(paths)
        .writeList(sets, (item, rows) -> item.writeBytes(Bitmaps.encodeBitmap(rows)))
        .toByteArray();
  }

  private static Stream<RoaringBitmap> readSets(ByteReader reader) {
    return reader.readList(ByteReader::readBytes).stream().map(Bitmaps::decodeBitmap);
  }
}
