package hometree.api.offline;

import hometree.codec.ByteWriter;
import hometree.index.ChangeFeed;
import hometree.model.Sha256;
import hometree.model.VersionVector;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that a phone stores, and fetches again when their digest differs. Its recent frames are
 * kept while the heap has room, so that phones that lack the same entries share them. Thread-safe.
 */
final class Part {
  private static final int DIGEST_BYTES = 9;
  private static final int MAX_CACHED_FRAMES = 4;

  final String digest;
  private final Supplier<byte[]> bytes;

  /** A null {@code position} stands for a phone that has none of the entries. */
  private record CachedFrame(
      @Nullable VersionVector position,
      @Nullable String baseDigest,
      BitSet ranks,
      SoftReference<CompressedFrame> frame) {}

  private final List<CachedFrame> cachedFrames = new ArrayList<>(0);

  Part(byte[] bytes) {
    this(
        Base64.getEncoder()
            .encodeToString(Arrays.copyOf(Sha256.computeDigest(bytes), DIGEST_BYTES)),
        () -> bytes);
  }

  Part(String digest, Supplier<byte[]> bytes) {
    this.digest = digest;
    this.bytes = bytes;
  }

  byte[] loadBytes() {
    return bytes.get();
  }

  /** An equal part keeps its frames. */
  static Part reuseOrCreate(@Nullable Part old, byte[] bytes) {
    Part part = new Part(bytes);
    return old != null && old.digest.equals(part.digest) ? old : part;
  }

  /**
   * Returns the frame for a phone at {@code position}, after which {@code changes} follow. Both are
   * null for a phone without entries. A second caller waits for the first.
   *
   * @param base if not null, the frame has a patch of it, and its digest after this part's
   */
  synchronized CompressedFrame loadFrame(
      String key,
      @Nullable VersionVector position,
      @Nullable ChangeFeed changes,
      PatchBases.@Nullable Base base,
      SegmentSource source) {
    String baseDigest = base == null ? null : base.digest();
    CompressedFrame frame =
        findFrame(baseDigest, cached -> Objects.equals(cached.position(), position));
    if (frame != null) {
      return frame;
    }
    BitSet ranks = source.selectRanks(changes);
    frame = findFrame(baseDigest, cached -> cached.ranks().equals(ranks));
    if (frame == null) {
      SegmentSource.Segment segment =
          ranks.isEmpty() ? SegmentSource.Segment.EMPTY : source.encodeSegment(ranks);
      List<Section> sections = new ArrayList<>();
      byte[] content = loadBytes();
      PatchBases.PROCESS.addBase(digest, content);
      ByteWriter values =
          new ByteWriter()
              .writeBytes(base == null ? content : BytePatch.encodePatch(base.bytes(), content));
      sections.add(new Section(values.writeBytes(BlockEncoder.encodeRuns(ranks)).toByteArray()));
      sections.addAll(segment.sections());
      frame =
          new CompressedFrame(
              key, base == null ? digest : digest + " " + baseDigest, sections, segment.payload());
    }
    cachedFrames.add(new CachedFrame(position, baseDigest, ranks, new SoftReference<>(frame)));
    if (cachedFrames.size() > MAX_CACHED_FRAMES) {
      cachedFrames.removeFirst();
    }
    return frame;
  }

  private @Nullable CompressedFrame findFrame(
      @Nullable String baseDigest, Predicate<CachedFrame> isMatch) {
    cachedFrames.removeIf(cached -> cached.frame().refersTo(null));
    return cachedFrames.stream()
        .filter(isMatch.and(cached -> Objects.equals(cached.baseDigest(), baseDigest)))
        .findAny()
        .map(cached -> cached.frame().get())
        .orElse(null);
  }
}
