package hometree.api.offline;

import hometree.index.ChangeFeed;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries of one {@link Part}, by their ranks among its IDs. */
interface SegmentSource {
  /** That of a part without entries. */
  SegmentSource EMPTY =
      new SegmentSource() {
        @Override
        public BitSet selectRanks(@Nullable ChangeFeed changes) {
          return new BitSet();
        }

        @Override
        public List<byte[]> encodeSegment(BitSet ranks) {
          return List.of();
        }
      };

  /** Returns the entries that {@code changes} has, or all if that is null. */
  BitSet selectRanks(@Nullable ChangeFeed changes);

  /** Returns the sections of the segment of the entries {@code ranks}. */
  List<byte[]> encodeSegment(BitSet ranks);
}
