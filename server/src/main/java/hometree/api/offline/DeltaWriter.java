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
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes what a phone lacks of one snapshot: a header, a {@link CompressedFrame frame} for each
 * part whose digest differs, and a trailer. The frame of a block, or of a bucket of annotations,
 * also has a segment with the entries that are newer than the phone's vector. Each is written as
 * soon as its block is derived. {@code web/offline/tree-delta.js} reads them.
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

  private record Frame(String key, Part part, SegmentSource source) {}

  private final PartIndex index;
  private final RecordView view;
  private final DeltaRequest request;
  private final Map<VersionVector, ChangeFeed> feedsByPosition = new HashMap<>();

  DeltaWriter(PartIndex index, DeltaRequest request) {
    this.index = index;
    this.request = request;
    view = index.view;
  }

  /** Writes a zlib stream. {@code headerWriter} adds members to the header. */
  void writeDelta(OutputStream output, Json.MemberWriter headerWriter) throws IOException {
    CompressedFrame.ZlibWriter writer = new CompressedFrame.ZlibWriter(output);
    writeJsonFrame(
        writer,
        "header",
        json -> {
          json.writeNumberField("format", FORMAT);
          json.writeStringField(
              "vector", DeltaRequest.formatVector(view.getState().snapshot.getVector()));
          Json.writeStrings(json, "expected_keys", listExpectedKeys());
          headerWriter.writeMembers(json);
        });
    Set<String> removedKeys = new TreeSet<>(request.digestsByKey().keySet());
    writeFrame(writer, new Frame("folding", FOLDING, _ -> List.of()), removedKeys);
    for (Map.Entry<BlockKey, LazyBlock> entry : index.blocks.entrySet()) {
      for (Frame frame : listFrames(entry.getKey(), entry.getValue())) {
        writeFrame(writer, frame, removedKeys);
      }
    }
    writeFrame(writer, new Frame("outline", index.outline, _ -> List.of()), removedKeys);
    writeJsonFrame(writer, "trailer", json -> Json.writeStrings(json, "removed_keys", removedKeys));
    writer.writeTrailer();
  }

  /** Estimates the keys of the blocks' frames, whose stored segments the phone reads in advance. */
  private List<String> listExpectedKeys() {
    NavigableSet<String> storedKeys = new TreeSet<>(request.digestsByKey().keySet());
    List<String> keys = new ArrayList<>();
    index.blocks.forEach((key, block) -> {
      if (block.isDerived()) {
        listFrames(key, block).stream().filter(this::isLacking).map(Frame::key).forEach(keys::add);
        return;
      }
      if (block.hasOutdatedValues || !storedKeys.contains(formatValuesKey(key))) {
        keys.add(formatValuesKey(key));
      }
      if (block.hasOutdatedAnnotations) {
        String prefix = formatBucketPrefix(key);
        keys.addAll(storedKeys.subSet(prefix, prefix + Character.MAX_VALUE));
      }
    });
    return keys;
  }

  private List<Frame> listFrames(BlockKey key, LazyBlock lazyBlock) {
    BlockDerivation.Block block = index.awaitBlock(lazyBlock);
    if (block == null) {
      return List.of();
    }
    List<Frame> frames = new ArrayList<>();
    frames.add(
        new Frame(
            formatValuesKey(key),
            block.values(),
            changes -> encodeRows(block.loadRows(key, view), changes)));
    List<Part> buckets = block.annotations().buckets;
    for (int bucket = 0; bucket < buckets.size(); bucket++) {
      int remainder = bucket;
      frames.add(
          new Frame(
              formatBucketPrefix(key) + buckets.size() + "/" + remainder,
              buckets.get(remainder),
              changes -> block.annotations().encodeSegment(view, remainder, changes)));
    }
    return frames;
  }

  private static String formatValuesKey(BlockKey key) {
    return "block:" + key;
  }

  private static String formatBucketPrefix(BlockKey key) {
    return "annotations:" + key + "/";
  }

  private boolean isLacking(Frame frame) {
    return !frame.part().digest.equals(request.digestsByKey().get(frame.key()));
  }

  private static void writeJsonFrame(
      CompressedFrame.ZlibWriter writer, String key, Json.MemberWriter members) throws IOException {
    writer.writeFrame(new CompressedFrame(key, "", List.of(Json.encodeObject(members))));
  }

  private void writeFrame(CompressedFrame.ZlibWriter writer, Frame frame, Set<String> removedKeys)
      throws IOException {
    removedKeys.remove(frame.key());
    if (isLacking(frame)) {
      writer.writeFrame(loadFrame(frame.key(), frame.part(), frame.source()));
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
