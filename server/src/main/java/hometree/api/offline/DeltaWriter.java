package hometree.api.offline;

import hometree.codec.ByteWriter;
import hometree.http.Json;
import hometree.index.ChangeFeed;
import hometree.model.VersionVector;
import hometree.tree.records.RecordView;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes what a phone lacks of one snapshot: a header, and then each part whose digest differs.
 * Each is a <i>frame</i>: its length in 4 bytes, its key, its digest and its bytes. The frame of a
 * block also has the rows that are newer than the phone's vector. {@code web/offline/tree-delta.js}
 * reads them.
 */
final class DeltaWriter {
  /** Increases with each change of an encoding. */
  private static final int FORMAT = 1;

  /** A flush starts new Huffman codes, which pays only for a column of about this length. */
  private static final int MIN_FLUSHED_BYTES = 256;

  private static final Part FOLDING = new Part(FoldingTable.JSON);

  private record Frame(String key, String digest, Supplier<List<byte[]>> encodeSections) {}

  private final RecordView view;
  private final DeltaRequest request;
  private final List<Frame> frames = new ArrayList<>();
  private final Set<String> removedKeys;
  private @Nullable BlockEncoder blockEncoder;
  private @Nullable VersionVector feedPosition;
  private @Nullable ChangeFeed feed;

  DeltaWriter(PartIndex index, DeltaRequest request) {
    this.request = request;
    view = index.view;
    removedKeys = new TreeSet<>(request.digestsByKey().keySet());
    addFrame("folding", FOLDING, () -> List.of(FoldingTable.JSON));
    index.blocks.forEach((key, block) -> {
      addFrame("block:" + key, block.values(), () -> encodeBlock(key, block.values()));
      for (AnnotationPart annotations : block.annotations()) {
        addFrame(
            "annotations:" + view.getId(annotations.rows().getInt(0)),
            annotations.part(),
            () -> List.of(annotations.loadBytes(view)));
      }
    });
    addFrame(
        "outline",
        index.outline,
        () -> List.of(index.outline.loadBytes(() -> PartIndex.encodeOutline(view))));
  }

  /** {@code headerWriter} adds members to the header. */
  void writeDelta(OutputStream output, Json.MemberWriter headerWriter) throws IOException {
    byte[] header =
        Json.encodeObject(json -> {
          json.writeNumberField("format", FORMAT);
          json.writeStringField(
              "vector", DeltaRequest.formatVector(view.getState().snapshot.getVector()));
          json.writeNumberField("frame_count", frames.size());
          Json.writeStrings(json, "removed_keys", removedKeys);
          headerWriter.writeMembers(json);
        });
    writeFrame(output, new Frame("header", "", () -> List.of(header)));
    for (Frame frame : frames) {
      writeFrame(output, frame);
    }
  }

  private void addFrame(String key, Part part, Supplier<List<byte[]>> encodeSections) {
    removedKeys.remove(key);
    if (!part.getDigest().equals(request.digestsByKey().get(key))) {
      frames.add(new Frame(key, part.getDigest(), encodeSections));
    }
  }

  private List<byte[]> encodeBlock(BlockKey key, Part values) {
    int[] rows = key.listRows(view);
    byte[] bytes = values.loadBytes(() -> getBlockEncoder().encodeBlock(rows));
    ChangeFeed changes = openFeed(request.vectorsByKey().get("block:" + key));
    List<byte[]> sections = new ArrayList<>();
    sections.add(new ByteWriter().writeBytes(bytes).toByteArray());
    sections.addAll(
        SegmentEncoder.encodeSegment(
            view.getState(), changes == null ? rows : changes.selectChangedRows(rows)));
    return sections;
  }

  private BlockEncoder getBlockEncoder() {
    if (blockEncoder == null) {
      blockEncoder = new BlockEncoder(view);
    }
    return blockEncoder;
  }

  private @Nullable ChangeFeed openFeed(@Nullable VersionVector position) {
    if (position != null && !Objects.equals(position, feedPosition)) {
      feedPosition = position;
      feed = ChangeFeed.openAfter(view.getState().snapshot, position);
    }
    return position == null ? null : feed;
  }

  private static void writeFrame(OutputStream output, Frame frame) throws IOException {
    List<byte[]> sections = frame.encodeSections().get();
    byte[] names =
        new ByteWriter().writeString(frame.key()).writeString(frame.digest()).toByteArray();
    int length = names.length + sections.stream().mapToInt(section -> section.length).sum();
    output.write(new ByteWriter().writeInt(length).writeRaw(names, 0, names.length).toByteArray());
    for (byte[] section : sections) {
      output.write(section);
      if (section.length >= MIN_FLUSHED_BYTES) {
        output.flush();
      }
    }
  }
}
