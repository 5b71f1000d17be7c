package hometree.sync;

import hometree.sync.PeerSession.SourceId;
import hometree.sync.peer.Message.PaddingRequest;
import hometree.sync.peer.Message.PaddingResponse;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures candidates for the source of a state transfer with a small response. A replaced source
 * still sends its requested chunks, which takes seconds if the slow link is this device's own.
 */
final class SourceProbes {
  /** At this rate, in bytes per second, a link carries the largest chunk in about 3 s. */
  static final long CHEAP_TRIAL_RATE = 128 << 10;

  /** The request and TCP's slow start, which say nothing of the link's rate. */
  private static final int START_ROUND_TRIP_COUNT = 2;

  /** Repeated probes take 4% of a link of 224 kbit/s. */
  private static final long REPEAT_INTERVAL_MILLIS = 30_000;

  private final Map<SourceId, Long> requestTimesMillis = new HashMap<>();
  private final Map<SourceId, Long> rates = new HashMap<>();

  void sendProbe(PeerSession peer, long nowMillis) {
    requestTimesMillis.put(peer.getSourceId(), nowMillis);
    peer.send(new PaddingRequest());
  }

  /** Probes {@code candidates} in turn, because a probe can be lost and a link can get faster. */
  void repeatProbeIfDue(List<PeerSession> candidates, long nowMillis) {
    if (countProbesSince(nowMillis - REPEAT_INTERVAL_MILLIS) == 0) {
      candidates.stream()
          .min(Comparator.comparingLong(this::getRequestMillis))
          .ifPresent(peer -> sendProbe(peer, nowMillis));
    }
  }

  private long getRequestMillis(PeerSession peer) {
    return requestTimesMillis.getOrDefault(peer.getSourceId(), Long.MIN_VALUE);
  }

  void recordResponse(PeerSession peer, long nowMillis) {
    Long requestedAtMillis = requestTimesMillis.get(peer.getSourceId());
    if (requestedAtMillis != null) {
      long startMillis = START_ROUND_TRIP_COUNT * peer.channel.getRoundTripNanos() / 1_000_000;
      long elapsedMillis = Math.max(1, nowMillis - requestedAtMillis - startMillis);
      rates.put(peer.getSourceId(), PaddingResponse.BYTE_COUNT * 1000L / elapsedMillis);
    }
  }

  boolean wasProbed(PeerSession peer) {
    return requestTimesMillis.containsKey(peer.getSourceId());
  }

  /** Returns the bytes per second of the probe of {@code peer}, or 0 if it has not arrived. */
  long getRate(PeerSession peer) {
    return rates.getOrDefault(peer.getSourceId(), 0L);
  }

  /** Returns the number of probes that were sent at or after {@code sinceMillis}. */
  long countProbesSince(long sinceMillis) {
    return requestTimesMillis.values().stream().filter(millis -> millis >= sinceMillis).count();
  }

  void clear() {
    requestTimesMillis.clear();
    rates.clear();
  }
}
