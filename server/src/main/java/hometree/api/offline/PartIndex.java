package hometree.api.offline;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.api.endpoint.EntryWriter;
import hometree.http.Json;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.records.FolderOutline;
import hometree.tree.records.RecordSource;
import hometree.tree.records.RecordView;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The digests of the parts of one client's tree in one snapshot. It is only a cache: an index is
 * derived from an earlier one in time proportional to the blocks that have changed, or else from
 * the snapshot alone, with the same result. Immutable.
 */
final class PartIndex {
  /** {@code values} is the result of {@link BlockEncoder}. */
  record Block(Part values, List<AnnotationPart> annotations) {}

  final RecordView view;
  final Part outline;

  /** No block is empty. */
  final SortedMap<BlockKey, Block> blocks = new TreeMap<>();

  PartIndex(RecordSource source, @Nullable PartIndex previous) {
    view = new RecordView(source, previous == null ? null : previous.view);
    outline = new Part(encodeOutline(view));
    RecordView.Difference difference = view.getDifference();
    if (previous == null || difference == null) {
      updateBlocks(new RecordView.Difference(view.getVisibleRows(), new RoaringBitmap()));
    } else {
      blocks.putAll(previous.blocks);
      updateBlocks(difference);
    }
  }

  static byte[] encodeOutline(RecordView view) {
    return Json.encodeObject(json ->
        Json.writeObjects(json, "nodes", view.getOutline().getNodes(), PartIndex::writeNode));
  }

  private static void writeNode(JsonGenerator json, FolderOutline.Node node) throws IOException {
    Entry entry = node.entry();
    json.writeStringField("id", entry.id());
    json.writeStringField("name", entry.name());
    json.writeStringField("parent_id", node.parentId());
    json.writeStringField("members", node.members().name().toLowerCase(Locale.ROOT));
    Json.writeText(json, "revision", entry.revision().isNone() ? null : entry.revision());
    json.writeStringField("device", entry.device().isEmpty() ? null : entry.device());
    EntryDetails details = node.details();
    if (details != null) {
      json.writeObjectFieldStart("details");
      EntryWriter.writeAnnotations(json, details);
      json.writeEndObject();
    }
  }

  private void updateBlocks(RecordView.Difference difference) {
    Set<BlockKey> derivedKeys = BlockKey.collectKeys(view, difference.derivedRows());
    Set<BlockKey> keys = new TreeSet<>(derivedKeys);
    keys.addAll(BlockKey.collectKeys(view, difference.annotationRows()));
    BlockEncoder encoder = new BlockEncoder(view);
    for (BlockKey key : keys) {
      Block old = blocks.remove(key);
      int[] rows = key.listRows(view);
      if (rows.length > 0) {
        Part values =
            old == null || derivedKeys.contains(key)
                ? new Part(encoder.encodeBlock(rows))
                : old.values();
        List<AnnotationPart> oldParts = old == null ? List.of() : old.annotations();
        blocks.put(
            key,
            new Block(
                values,
                AnnotationPart.splitRows(view, rows, oldParts, difference.annotationRows())));
      }
    }
  }
}
