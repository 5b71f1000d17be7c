package hometree.api.offline;

import hometree.codec.ByteWriter;
import hometree.http.Json;
import hometree.index.ChangeFeed;
import hometree.model.VersionVector;
import hometree.tree.records.RecordView;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes what a phone lacks of one snapshot: a header, and then a {@link CompressedFrame frame} for
 * each part whose digest differs. That of a block, or of a bucket of annotations, also has a
 * segment with the entries that are newer than the phone's vector. {@code
 * web/offline/tree-delta.js} reads them.
 */
final class DeltaWriter {
  /** Increases with each change of an encoding. */
  private static final int FORMAT = 4;

  private static final Part FOLDING = new Part(FoldingTable.JSON);
  private static final VersionVector NO_POSITION = VersionVector.of(List.of());

  /** Returns a part's segment: the entries that {@code changes} has, or all if that is null. */
  private interface SegmentSource {
    List<byte[]> encodeSegment(@Nullable ChangeFeed changes);
  }

  private final RecordView view;
  private final DeltaRequest request;
  private final Map<String, Supplier<CompressedFrame>> frames = new LinkedHashMap<>();
  private final Set<String> removedKeys;
  private final Map<VersionVector, ChangeFeed> feedsByPosition = new HashMap<>();

  DeltaWriter(PartIndex index, DeltaRequest request) {
    this.request = request;
    view = index.view;
    removedKeys = new TreeSet<>(request.digestsByKey().keySet());
    addFrame("folding", FOLDING, _ -> List.of());
    index.blocks.forEach((key, block) -> {
      addFrame(
          "block:" + key,
          block.values(),
          changes -> encodeRows(block.loadRows(key, view), changes));
      List<Part> buckets = block.annotations().buckets;
      for (int bucket = 0; bucket < buckets.size(); bucket++) {
        int remainder = bucket;
        addFrame(
            "annotations:" + key + "/" + buckets.size() + "/" + remainder,
            buckets.get(remainder),
            changes -> block.annotations().encodeSegment(view, remainder, changes));
      }
    });
    addFrame("outline", index.outline, _ -> List.of());
  }

  /** Writes a zlib stream. {@code headerWriter} adds members to the header. */
  void writeDelta(OutputStream output, Json.MemberWriter headerWriter) throws IOException {
    byte[] header =
        Json.encodeObject(json -> {
          json.writeNumberField("format", FORMAT);
          json.writeStringField(
              "vector", DeltaRequest.formatVector(view.getState().snapshot.getVector()));
          Json.writeStrings(json, "frame_keys", frames.keySet());
          Json.writeStrings(json, "removed_keys", removedKeys);
          headerWriter.writeMembers(json);
        });
    CompressedFrame.ZlibWriter writer = new CompressedFrame.ZlibWriter(output);
    writer.writeFrame(new CompressedFrame("header", "", List.of(header)));
    for (Supplier<CompressedFrame> frame : frames.values()) {
      writer.writeFrame(frame.get());
    }
    writer.writeTrailer();
  }

  private void addFrame(String key, Part part, SegmentSource source) {
    removedKeys.remove(key);
    if (!part.digest.equals(request.digestsByKey().get(key))) {
      frames.put(key, () -> loadFrame(key, part, source));
    }
  }

  private CompressedFrame loadFrame(String key, Part part, SegmentSource source) {
    VersionVector position = request.vectorsByKey().get(key);
    ChangeFeed changes =
        position == null
            ? null
            : feedsByPosition.computeIfAbsent(
                position, _ -> ChangeFeed.openAfter(view.getState().snapshot, position));
    return part.loadFrame(
        position == null || changes == null ? NO_POSITION : position,
        () -> {
          List<byte[]> sections = new ArrayList<>(source.encodeSegment(changes));
          sections.addFirst(new ByteWriter().writeBytes(part.bytes).toByteArray());
          return new CompressedFrame(key, part.digest, sections);
        });
  }

  private List<byte[]> encodeRows(int[] rows, @Nullable ChangeFeed changes) {
    return SegmentEncoder.encodeSegment(
        view.getState(), changes == null ? rows : changes.selectChangedRows(rows));
  }
}
