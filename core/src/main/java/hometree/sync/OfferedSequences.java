package hometree.sync;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The latest offers of the {@link Forwarder} in one direction of a link. Not thread-safe. */
final class OfferedSequences {
  /** Forgetting an offer only costs time. */
  private static final int MAX_STREAM_COUNT = 32;

  private final SequencedMap<Long, Long> sequencesByStream = new LinkedHashMap<>();

  /** Returns the last offered change of {@code stream}, or 0. */
  long getSequence(long stream) {
    return sequencesByStream.isEmpty() ? 0 : sequencesByStream.getOrDefault(stream, 0L);
  }

  void setSequence(long stream, long sequence) {
    sequencesByStream.putLast(stream, sequence);
    if (sequencesByStream.size() > MAX_STREAM_COUNT) {
      sequencesByStream.pollFirstEntry();
    }
  }

  void removeStream(long stream) {
    sequencesByStream.remove(stream);
  }
}
