package hometree.sync;

import hometree.model.VersionVector;
import hometree.replica.Limits;
import hometree.sync.PeerSession.SourceId;
import hometree.sync.peer.Message.PaddingResponse;
import hometree.sync.peer.PeerChannel;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the source of a state transfer, and measures whether it is too slow. What peers report is
 * only a first guess: after a restart none knows its link, and readers may saturate any.
 */
final class TransferSources {
  private record Refusals(long firstAtMillis, long lastAtMillis) {}

  /** 60% of a phone's link. A source at this rate is kept, however large its checkpoint. */
  private static final long SUFFICIENT_BYTES_PER_SECOND = 1_500_000;

  /** A source is kept if it will finish within this many measurement intervals. */
  private static final int MAX_REMAINING_INTERVALS = 5;

  /** Each trial may make a peer write a checkpoint, and the slow link may be this device's own. */
  private static final int MAX_TRIED_SOURCES = 4;

  /** A source's first interval includes slow start, and a chunk counts only once it is complete. */
  private static final int FIRST_INTERVAL_DIVISOR = 4;

  private static final int MIN_SPEEDUP = 2;

  private final long intervalMillis;

  /** The latest rate of each source that was too slow during this transfer, in bytes per second. */
  private final Map<SourceId, Long> slowRates = new HashMap<>();

  /** The peers that have refused a request, and have delivered no chunk since. */
  private final Map<SourceId, Refusals> refusals = new HashMap<>();

  private final SourceProbes probes = new SourceProbes();

  private long sourceStartMillis;
  private long sourceStartBytes;
  private long intervalStartMillis;
  private long intervalStartBytes;
  private boolean isFirstInterval;

  TransferSources(Limits limits) {
    intervalMillis = limits.transferIntervalMillis();
  }

  /**
   * Returns the best of {@code holders}, preferring those that cover {@code resumeVector}. Failing
   * ones come last, and take turns.
   */
  @Nullable PeerSession chooseSource(Collection<PeerSession> holders, VersionVector resumeVector) {
    return holders.stream()
        .max(
            Comparator.comparingLong(this::getLastFailureMillis)
                .reversed()
                .thenComparing(holder -> holder.vector.covers(resumeVector))
                .thenComparingLong(this::estimateRate)
                // The checkpoint of a recovering peer may end before every log begins.
                .thenComparing(PeerSession::isReady)
                .thenComparing(PeerSession::reportsFastLink)
                .thenComparingLong(
                    holder -> -holder.estimateDeliveryNanos(PeerChannel.MAX_CREDIT_BYTES)))
        .orElse(null);
  }

  void recordRefusal(PeerSession peer, long nowMillis) {
    refusals.merge(
        peer.getSourceId(),
        new Refusals(nowMillis, nowMillis),
        (earlier, _) -> new Refusals(earlier.firstAtMillis(), nowMillis));
  }

  void recordDelivery(PeerSession peer) {
    refusals.remove(peer.getSourceId());
  }

  /** Starts to measure a new source. */
  void startInterval(long nowMillis, SyncStatus.Transfer progress) {
    sourceStartMillis = nowMillis;
    sourceStartBytes = progress.receivedBytes();
    intervalStartMillis = nowMillis;
    intervalStartBytes = progress.receivedBytes();
    isFirstInterval = true;
  }

  /** Credits the source with the part of this device's link that a replaced source still used. */
  void addDiscardedBytes(int byteCount) {
    intervalStartBytes -= byteCount;
  }

  /** Updates the rate of {@code source} once per interval. */
  void measureRate(PeerSession source, long nowMillis, SyncStatus.Transfer progress) {
    long elapsedMillis = nowMillis - intervalStartMillis;
    if (elapsedMillis < intervalMillis) {
      return;
    }
    long byteCount = progress.receivedBytes() - intervalStartBytes;
    long rate = byteCount * 1000 / elapsedMillis;
    if (rate < SUFFICIENT_BYTES_PER_SECOND / (isFirstInterval ? FIRST_INTERVAL_DIVISOR : 1)
        && progress.totalBytes() - progress.receivedBytes() > MAX_REMAINING_INTERVALS * byteCount) {
      slowRates.put(source.getSourceId(), rate);
    } else {
      slowRates.remove(source.getSourceId());
    }
    intervalStartMillis = nowMillis;
    intervalStartBytes = progress.receivedBytes();
    isFirstInterval = false;
  }

  boolean isSlow(PeerSession source) {
    return slowRates.containsKey(source.getSourceId());
  }

  /** Returns whether {@code source} may have been chosen only because it connected first. */
  boolean isProvisional(PeerSession source) {
    return isFirstInterval && slowRates.isEmpty() && !source.reportsFastLink();
  }

  /** Returns whether changing from a slow or provisional {@code source} is likely to pay. */
  boolean isMuchFaster(PeerSession other, PeerSession source) {
    return isProvisional(source)
        ? other.reportsFastLink()
        : estimateRate(other) / MIN_SPEEDUP > estimateRate(source);
  }

  /**
   * Returns whether the source may need seconds to send {@code windowBytes} once it is replaced.
   */
  boolean isReplacementCostly(long windowBytes, long nowMillis, long receivedBytes) {
    return windowBytes > PaddingResponse.BYTE_COUNT
        && computeMeanRate(nowMillis, receivedBytes) < SourceProbes.CHEAP_TRIAL_RATE;
  }

  private long computeMeanRate(long nowMillis, long receivedBytes) {
    return (receivedBytes - sourceStartBytes) * 1000 / Math.max(1, nowMillis - sourceStartMillis);
  }

  /**
   * Returns one of {@code candidates} whose probe shows that the slow link is not this device's
   * own. Otherwise it probes another, at most one per interval, and returns null.
   *
   * @param maxReceivedBytes the progress once the chunk that is arriving is complete
   */
  @Nullable PeerSession probeCandidates(
      List<PeerSession> candidates,
      VersionVector resumeVector,
      long nowMillis,
      long maxReceivedBytes) {
    long maxSourceRate = computeMeanRate(nowMillis, maxReceivedBytes);
    long minRate = Math.min(SourceProbes.CHEAP_TRIAL_RATE, MIN_SPEEDUP * maxSourceRate);
    PeerSession faster =
        chooseSource(
            candidates.stream()
                .filter(peer -> peer.getSourceId().isBundle() || probes.getRate(peer) > minRate)
                .toList(),
            resumeVector);
    PeerSession unprobed =
        chooseSource(
            candidates.stream().filter(peer -> !probes.wasProbed(peer)).toList(), resumeVector);
    if (faster == null
        && unprobed != null
        && probes.countProbesSince(nowMillis - intervalMillis) == 0
        && probes.countProbesSince(Long.MIN_VALUE) < MAX_TRIED_SOURCES) {
      probes.sendProbe(unprobed, nowMillis);
    } else if (faster == null) {
      probes.repeatProbeIfDue(candidates, nowMillis);
    }
    return faster;
  }

  void recordProbeResponse(PeerSession peer, long nowMillis) {
    probes.recordResponse(peer, nowMillis);
  }

  void clearRates() {
    probes.clear();
    slowRates.clear();
    refusals.clear();
  }

  /**
   * Returns when {@code holder} last failed, or {@link Long#MIN_VALUE}. Every peer refuses until it
   * has begun its checkpoint, so only refusals that outlast an interval are a failure.
   */
  private long getLastFailureMillis(PeerSession holder) {
    Refusals known = refusals.get(holder.getSourceId());
    return known != null && known.lastAtMillis() - known.firstAtMillis() >= intervalMillis
        ? known.lastAtMillis()
        : Long.MIN_VALUE;
  }

  private long estimateRate(PeerSession holder) {
    return slowRates.getOrDefault(
        holder.getSourceId(),
        slowRates.size() < MAX_TRIED_SOURCES || holder.getSourceId().isBundle()
            ? Long.MAX_VALUE
            : 0);
  }
}
