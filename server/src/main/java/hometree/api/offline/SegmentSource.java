package hometree.api.offline;

import hometree.index.ChangeFeed;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries of one {@link Part}, by their ranks among its IDs. */
interface SegmentSource {
  /**
   * A phone stores {@code payload} as it arrives, and inflates it when it is read.
   *
   * @param payload a zlib stream
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Segment(List<Section> sections, byte[] payload) {
    static final Segment EMPTY = new Segment(List.of(), new byte[0]);
  }

  /** That of a part without entries. */
  SegmentSource EMPTY =
      new SegmentSource() {
        @Override
        public BitSet selectRanks(@Nullable ChangeFeed changes) {
          return new BitSet();
        }

        @Override
        public Segment encodeSegment(BitSet ranks) {
          return Segment.EMPTY;
        }
      };

  /** Returns the entries that {@code changes} has, or all if that is null. */
  BitSet selectRanks(@Nullable ChangeFeed changes);

  /** Returns the segment of the entries {@code ranks}. */
  Segment encodeSegment(BitSet ranks);
}
