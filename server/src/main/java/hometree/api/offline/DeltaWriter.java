package hometree.api.offline;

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

/**
 * Writes what a phone lacks of one snapshot: a frame for each part whose digest differs. The frame
 * of a block, or of a bucket of annotations, also has a segment with the entries that are newer
 * than the phone's vector. Each is written as soon as its block is derived.
 */
final class DeltaWriter {
  private static final int MAX_BLOCKS_AHEAD = 8;
  private static final String OUTLINE_KEY = "outline";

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
    DeltaStream stream = new DeltaStream(output, request);
    stream.writeHeader(
        view.getState().snapshot.getVector(),
        index.context,
        index.folding,
        listExpectedKeys(),
        headerWriter);
    Set<String> removedKeys = new TreeSet<>(request.digestsByKey().keySet());
    DeltaStream.COMMON_KEYS.forEach(removedKeys::remove);
    removedKeys.remove(OUTLINE_KEY);
    List<LazyBlock> blocks = index.blocksInOrder;
    for (int head = 0, next = 0; head < blocks.size(); head++) {
      LazyBlock block = blocks.get(head);
      // While another phone's request encodes this block, this one encodes a later one.
      next = Math.max(next, head + 1);
      while (!prepareFrames(block) && next < Math.min(blocks.size(), head + MAX_BLOCKS_AHEAD)) {
        prepareFrames(blocks.get(next++));
      }
      for (Frame frame : listFrames(block)) {
        removedKeys.remove(frame.key());
        if (isLacking(frame)) {
          stream.writeFrame(loadFrame(frame));
        }
      }
    }
    stream.writePart(OUTLINE_KEY, index.outline);
    stream.writeTrailer(json -> Json.writeStrings(json, "removed_keys", removedKeys));
  }

  /** Estimates the keys of the blocks' frames, whose stored segments the phone reads in advance. */
  private List<String> listExpectedKeys() {
    NavigableSet<String> storedKeys = new TreeSet<>(request.digestsByKey().keySet());
    List<String> keys = new ArrayList<>();
    index.blocks.forEach((key, block) -> {
      if (block.isDerived()) {
        listFrames(block).stream().filter(this::isLacking).map(Frame::key).forEach(keys::add);
        return;
      }
      if (block.hasOutdatedValues || !storedKeys.contains(key.formatPartKey())) {
        keys.add(key.formatPartKey());
      }
      if (block.hasOutdatedAnnotations) {
        String prefix = formatBucketPrefix(key);
        keys.addAll(storedKeys.subSet(prefix, prefix + Character.MAX_VALUE));
      }
    });
    return keys;
  }

  /** Caches the frames of {@code block} that the phone lacks, unless another request has it. */
  private boolean prepareFrames(LazyBlock block) {
    if (!block.encodingLock.tryLock()) {
      return false;
    }
    try {
      for (Frame frame : listFrames(block)) {
        if (isLacking(frame)) {
          loadFrame(frame);
        }
      }
      return true;
    } finally {
      block.encodingLock.unlock();
    }
  }

  private List<Frame> listFrames(LazyBlock lazyBlock) {
    BlockKey key = lazyBlock.key;
    BlockDerivation.Block block = index.awaitBlock(lazyBlock);
    if (block == null) {
      return List.of();
    }
    List<Frame> frames = new ArrayList<>();
    frames.add(new Frame(key.formatPartKey(), block.values(), block.openRows(view)));
    List<Part> buckets = block.annotations().buckets;
    for (int bucket = 0; bucket < buckets.size(); bucket++) {
      frames.add(
          new Frame(
              formatBucketPrefix(key) + buckets.size() + "/" + bucket,
              buckets.get(bucket),
              block.annotations().openBucket(view, bucket)));
    }
    return frames;
  }

  private static String formatBucketPrefix(BlockKey key) {
    return "annotations:" + key + "/";
  }

  private boolean isLacking(Frame frame) {
    return request.lacksPart(frame.key(), frame.part());
  }

  private CompressedFrame loadFrame(Frame frame) {
    VersionVector position = request.vectorsByKey().get(frame.key());
    ChangeFeed changes =
        position == null
            ? null
            : feedsByPosition.computeIfAbsent(
                position, _ -> ChangeFeed.openAfter(view.getState().snapshot, position));
    PatchBases.Base base =
        changes == null
            ? null
            : PatchBases.PROCESS.findReplacedBase(request.findPatchableDigest(frame.key()));
    return frame
        .part()
        .loadFrame(frame.key(), changes == null ? null : position, changes, base, frame.source());
  }
}
