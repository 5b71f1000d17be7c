package hometree.sync;

import hometree.model.Id;
import hometree.model.StreamHeader;
import hometree.replica.Environment;
import hometree.replica.MemoryLimits;
import hometree.replica.Replica;
import hometree.replica.StreamDirectory;
import hometree.runtime.LoadSignal;
import hometree.store.log.Batch;
import hometree.sync.RequestWindow.Request;
import hometree.sync.StreamDownload.Delivery;
import hometree.sync.StreamDownload.Range;
import hometree.sync.peer.Message.BatchRequest;
import hometree.sync.peer.Message.BatchResponse;
import hometree.sync.peer.PeerChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the batches that peers hold and this replica lacks. A backlog is divided into ranges, and
 * each is requested from the holder that would deliver it first. Small backlogs are requested at
 * once; bulk ones take turns. See {@code journal/striped-transfer.md}.
 */
final class Downloader {
  private static final int MAX_REQUESTS = 64;

  /** A new device lacks thousands of streams, and must not visit them all for every message. */
  private static final int MAX_STREAMS_PER_EVENT = 2 * MAX_REQUESTS;

  /** With this many relays, a stream's origin is not asked: the first copy needs its uplink. */
  private static final int SUFFICIENT_RELAY_COUNT = 2;

  private static final long MIN_HEDGE_DELAY_NANOS = 50_000_000;
  private static final int RECOVERY_WINDOW_FACTOR = 4;

  /**
   * About the rate at which two cores apply batches that are not stripped. On a faster link,
   * restoring stripped ones costs more time than it saves.
   */
  private static final int APPLY_BYTES_PER_SECOND = 4_000_000;

  private static final long STORAGE_RETRY_MILLIS = 1000;

  final BacklogEnds backlogEnds = new BacklogEnds();
  private final Replica replica;
  private final Environment environment;
  private final StreamDirectory directory;
  private final Collection<PeerSession> sessions;
  private final StateTransfer transfer;
  private final Recovery recovery;
  private final Forwarder forwarder;
  private final LoadSignal load;

  /** By stream, in the order of their turns. */
  private final SequencedMap<Long, StreamDownload> downloads = new LinkedHashMap<>();

  /**
   * The streams that have no turns until the state transfer ends: it supplies them, or they are
   * queued in full.
   */
  private final Set<Long> deferredStreams = new LinkedHashSet<>();

  /** The downloads that may hold batches which arrived out of order. */
  private final Set<StreamDownload> bufferingDownloads = new LinkedHashSet<>();

  private long nextStorageRetryMillis = Long.MIN_VALUE;

  Downloader(
      Replica replica,
      StreamDirectory directory,
      Collection<PeerSession> sessions,
      StateTransfer transfer,
      Recovery recovery,
      Forwarder forwarder) {
    this.forwarder = forwarder;
    this.replica = replica;
    this.environment = replica.environment;
    this.directory = directory;
    this.sessions = sessions;
    this.transfer = transfer;
    this.recovery = recovery;
    load = replica.environment.scheduler().getLoad();
  }

  /**
   * Inserts {@code entry.stream()} at the head of {@code downloads}, so that a predecessor is
   * requested before its successor.
   */
  void addAvailable(Id entry) {
    if (!replica.getSnapshot().covers(entry) && !downloads.containsKey(entry.stream())) {
      downloads.putFirst(entry.stream(), new StreamDownload(environment.limits()));
    }
  }

  /** Queues {@code batch} if it continues what this replica has of its stream. */
  void acceptBatch(PeerSession peer, Batch batch) {
    if (batch.getFirst().equals(findFirstMissing(batch.getFirst().stream()))) {
      downloads.computeIfAbsent(
                  batch.getFirst().stream(), _ -> new StreamDownload(environment.limits()))
              .lastSource =
          peer;
      forwarder.addBatch(batch);
      replica.receive(batch);
    }
  }

  void handleResponse(PeerSession peer, BatchResponse response, long receivedAtNanos) {
    Id first = response.first();
    Request request = peer.requests.completeRequest(response, environment.getMonotonicMillis());
    if (request == null) {
      peer.abort("invalid response: " + first + " is not the oldest unanswered request");
      return;
    }
    StreamDownload download = request.download();
    Delivery delivery = new Delivery(peer, response.batches());
    peer.channel.recordResponse(
        delivery.countBytes(), request.sentAtNanos(), receivedAtNanos, getNanos());
    switch (response.outcome()) {
      case SERVED -> {
        download.recordDelivery(request.range(), delivery);
        bufferingDownloads.add(download);
        // The range is gone if the peer had stalled, but its batches may still be the next ones.
        response.batches().forEach(batch -> acceptBatch(peer, batch));
        acceptDeliveries(first.stream(), download);
        forwarder.sendOffers(first.stream());
      }
      case BUSY -> peer.receivedOffers.removeStream(first.stream());
      case TRIMMED -> {
        if (downloads.get(first.stream()) == download) {
          // A state transfer starts once every holder has answered for one stream, which must not
          // wait for the turns of thousands of others.
          downloads.putFirst(first.stream(), download);
        }
      }
    }
    download.removeSource(request.range(), peer);
  }

  /**
   * Requests the rest of {@code stream} again, in batches that are not stripped. On a faster link,
   * restoring stripped ones costs more time than it saves.
   */
  void requestFullBatches(long stream) {
    StreamDownload download =
        downloads.computeIfAbsent(stream, _ -> new StreamDownload(environment.limits()));
    download.acceptsStripped = false;
    download.getRanges().clear();
    sendRequests();
  }

  /** Makes the ranges that {@code peer} has not delivered available to other holders. */
  void releaseRanges(PeerSession peer) {
    peer.requests.forEachRequest(request -> request.download().removeSource(request.range(), peer));
  }

  @Nullable PeerSession findLastSource(long stream) {
    StreamDownload download = downloads.get(stream);
    return download != null ? download.lastSource : null;
  }

  /** Sends the due requests of the next streams. Call it whenever its inputs may have changed. */
  void sendRequests() {
    sendRequests(MAX_STREAMS_PER_EVENT);
  }

  /** Like {@link #sendRequests()}, but for every stream. */
  void sendAllRequests() {
    sendRequests(downloads.size());
  }

  private void sendRequests(int maxStreamCount) {
    if (!deferredStreams.isEmpty() && !transfer.isRunning()) {
      resumeDeferredStreams();
    }
    if (downloads.isEmpty()
        || isWaitingForStorage()
        || (recovery.isRecovering() && transfer.startIfFarBehind())) {
      return;
    }
    sessions.forEach(this::detectStall);
    boolean rotates = downloads.size() > maxStreamCount;
    Queue<Long> turns =
        new ArrayDeque<>(downloads.keySet().stream().limit(maxStreamCount).toList());
    for (int requestCount = countRequests(); !turns.isEmpty() && requestCount < MAX_REQUESTS; ) {
      Long stream = turns.remove();
      boolean hasSent = sendRequest(stream, requestCount);
      if (hasSent) {
        turns.add(stream);
        requestCount = countRequests();
      }
      StreamDownload download = downloads.get(stream);
      if ((rotates || hasSent) && download != null) {
        downloads.putLast(stream, download);
      }
    }
  }

  /** Returns {@link #MAX_REQUESTS} if the responses could exceed their share of the heap. */
  private int countRequests() {
    int requestCount = 0;
    long byteCount = 0;
    for (PeerSession peer : sessions) {
      if (!peer.isStalled()) {
        requestCount += peer.requests.getRequestCount();
        byteCount += peer.requests.countMaxResponseBytes();
      }
    }
    return byteCount < MemoryLimits.MAX_REQUESTED_BYTES ? requestCount : MAX_REQUESTS;
  }

  /** Queues the batches of {@code download} that no longer wait for an earlier range. */
  private void acceptDeliveries(long stream, StreamDownload download) {
    Delivery delivery;
    while ((delivery = download.pollDelivery(findFirstMissing(stream).sequence())) != null) {
      for (Batch batch : delivery.batches()) {
        acceptBatch(delivery.source(), batch);
      }
    }
    bufferingDownloads.removeIf(other -> other.getRanges().isEmpty());
  }

  private void deferStream(Long stream, StreamDownload download) {
    download.getRanges().clear();
    downloads.remove(stream);
    deferredStreams.add(stream);
  }

  /** Gives turns to the streams that a finished or interrupted transfer has left incomplete. */
  private void resumeDeferredStreams() {
    for (long stream : deferredStreams) {
      Id first = new Id(stream, replica.getSnapshot().getSequence(stream) + 1);
      for (PeerSession peer : sessions) {
        if (peer.covers(first)) {
          downloads.putIfAbsent(stream, new StreamDownload(environment.limits()));
          break;
        }
      }
    }
    deferredStreams.clear();
  }

  /** Sends at most one request for {@code stream}, and returns whether it did. */
  private boolean sendRequest(Long stream, int requestCount) {
    StreamDownload download = downloads.get(stream);
    if (download == null) {
      return false;
    }
    acceptDeliveries(stream, download);
    Id firstMissing = findFirstMissing(stream);
    if (transfer.willSupply(firstMissing)) {
      deferStream(stream, download);
      return false;
    }
    long queuedCount = firstMissing.sequence() - 1 - replica.getSnapshot().getSequence(stream);
    List<PeerSession> holders = new ArrayList<>();
    long lastSequence = 0;
    for (PeerSession peer : sessions) {
      if (peer.covers(firstMissing)) {
        holders.add(peer);
        lastSequence = Math.max(lastSequence, peer.getSequence(stream));
      }
    }
    if (holders.isEmpty()) {
      download.getRanges().clear();
      if (queuedCount == 0) {
        downloads.remove(stream);
      } else if (transfer.isRunning()) {
        deferStream(stream, download);
      }
      return false;
    }
    if (!hasQueueSpace(stream, queuedCount)) {
      return false;
    }
    // A crawl that the link keeps up with stays below one commit.
    if (lastSequence - firstMissing.sequence() >= environment.limits().commitChanges()
        && holders.stream().anyMatch(peer -> !peer.isStalled())) {
      load.recordBacklog();
      backlogEnds.recordRequest(
          new Id(firstMissing.stream(), lastSequence), environment.getMonotonicMillis());
    }
    List<PeerSession> sources = listSources(download, firstMissing, holders);
    boolean isBulk = lastSequence - firstMissing.sequence() >= environment.limits().bulkChanges();
    if (isBulk) {
      sources.forEach(peer -> peer.measureRoundTrip(getNanos()));
    }
    long first = download.findUnrequested(firstMissing.sequence());
    if (sendHedgedRequest(download, firstMissing, sources, first > lastSequence)) {
      return true;
    }
    boolean isNext = first == firstMissing.sequence();
    if (first > lastSequence || !(isNext || hasBufferSpace())) {
      return false;
    }
    sources.removeIf(peer -> getServableSequence(peer, download, stream) < first);
    if (isBulk || !isNext) {
      sources.removeIf(peer -> !hasWindowSpace(peer, stream, requestCount));
    }
    PeerSession source = findFastest(download, sources);
    if (source == null) {
      return false;
    }
    long maxLast = Math.min(lastSequence, getServableSequence(source, download, stream));
    Range range = download.addRange(first, maxLast, source.channel.getRangeBytes());
    requestRange(source, download, range, firstMissing);
    return true;
  }

  /**
   * Repeats an overdue request at another peer, and returns whether it did. A range is overdue once
   * its sources have delivered nothing for three times the other peer's delivery time, or twice
   * that time if {@code isAllRequested}, because the link is then becoming idle.
   */
  private boolean sendHedgedRequest(
      StreamDownload download, Id firstMissing, List<PeerSession> sources, boolean isAllRequested) {
    for (Range range : download.getRanges()) {
      long waitNanos = measureSilenceNanos(range) - MIN_HEDGE_DELAY_NANOS;
      if (!range.isDelivered() && waitNanos > 0) {
        List<PeerSession> others = new ArrayList<>(sources);
        others.removeIf(
            peer -> getServableSequence(peer, download, firstMissing.stream()) < range.last);
        others.removeAll(range.sources);
        PeerSession other = findFastest(download, others);
        if (other != null
            && waitNanos > (isAllRequested ? 2 : 3) * estimateDeliveryNanos(download, other)) {
          requestRange(other, download, range, firstMissing);
          return true;
        }
      }
    }
    return false;
  }

  /** Returns for how long no source of {@code range} has delivered a response. */
  private long measureSilenceNanos(Range range) {
    long sinceNanos = range.requestedAtNanos;
    for (PeerSession source : range.sources) {
      if (source.requests.hasUnhandledResponse()) {
        return 0;
      }
      sinceNanos = Math.max(sinceNanos, source.channel.getLastResponseNanos());
    }
    return getNanos() - sinceNanos;
  }

  private void requestRange(
      PeerSession source, StreamDownload download, Range range, Id firstMissing) {
    int changeCount = (int) (range.last - range.first + 1);
    long expectedBytes = download.estimateBytes(changeCount);
    BatchRequest message =
        new BatchRequest(
            new Id(firstMissing.stream(), range.first),
            changeCount,
            Math.clamp(
                2 * expectedBytes, source.channel.getRangeBytes(), PeerChannel.MAX_CREDIT_BYTES),
            firstMissing.sequence() - 1,
            source.channel.isFast(),
            download.acceptsStripped
                && !source.channel.hasMeasuredRateAbove(APPLY_BYTES_PER_SECOND));
    range.sources.add(source);
    range.requestedAtNanos = getNanos();
    source.requests.addRequest(
        new Request(message, download, range, expectedBytes, range.requestedAtNanos));
    source.send(message);
  }

  /**
   * An offer adds a source, but never a change to download: only a peer's vector does, from which
   * this device also learns of a rollback.
   */
  private long getServableSequence(PeerSession peer, StreamDownload download, long stream) {
    return download.acceptsStripped && !recovery.isRecovering()
        ? peer.getServableSequence(stream)
        : peer.getSequence(stream);
  }

  /**
   * Returns the {@code holders} and the forwarding peers that may be asked now; starts a state
   * transfer if no log can help.
   */
  private List<PeerSession> listSources(
      StreamDownload download, Id first, List<PeerSession> holders) {
    holders.removeIf(peer -> peer.isStalled());
    List<PeerSession> sources = new ArrayList<>(holders);
    sources.removeIf(peer -> peer.requests.isTrimmed(first));
    if (sources.isEmpty() && !holders.isEmpty() && !isAwaitingHello()) {
      transfer.start(first, holders);
    }
    for (PeerSession peer : sessions) {
      if (!peer.covers(first)
          && getServableSequence(peer, download, first.stream()) >= first.sequence()
          && !peer.isStalled()) {
        sources.add(peer);
      }
    }
    long now = environment.getMonotonicMillis();
    sources.removeIf(peer -> peer.requests.isBusy(first.stream(), now));
    // Streams wait for each other, so one large batch from a slow peer would leave the link idle.
    if (recovery.isRecovering() && sources.stream().anyMatch(peer -> peer.hasServedCheckpoint())) {
      sources.removeIf(peer -> !peer.hasServedCheckpoint());
    }
    StreamHeader header = directory.find(first.stream());
    if (header != null && sources.size() > SUFFICIENT_RELAY_COUNT) {
      sources.stream()
          .filter(peer -> peer.device.equals(header.device()))
          .findFirst()
          .ifPresent(sources::remove);
    }
    return sources;
  }

  /** Returns whether a peer that has just connected may turn out to be a better source. */
  private boolean isAwaitingHello() {
    long now = environment.getMonotonicMillis();
    return sessions.stream()
        .anyMatch(
            peer -> !peer.isEstablished() && !peer.failureDetector.isOverdue(Long.MIN_VALUE, now));
  }

  private boolean hasWindowSpace(PeerSession peer, long stream, int requestCount) {
    int peerRequestCount = peer.requests.getRequestCount();
    if (peerRequestCount == 0) {
      return sessions.stream()
              .filter(other -> !other.isStalled() && other.requests.getRequestCount() > 0)
              .count()
          < peer.channel.getParallelRequestCount();
    }
    // A peer whose last answer was BUSY gets one request at a time.
    return !peer.requests.wasLastResponseBusy(stream)
        && (peer.requests.countExpectedBytes() < getWindowBytes(peer)
            || (peerRequestCount == 1 && requestCount < peer.channel.getParallelRequestCount()));
  }

  /**
   * A recovering device lists nothing, so no edit is delayed by a window that also keeps its only
   * source busy while a lost packet is repeated.
   */
  private long getWindowBytes(PeerSession peer) {
    boolean isOnlySource = recovery.isRecovering() && peer.hasServedCheckpoint();
    return peer.channel.getWindowBytes() * (isOnlySource ? RECOVERY_WINDOW_FACTOR : 1);
  }

  private static @Nullable PeerSession findFastest(
      StreamDownload download, List<PeerSession> sources) {
    return sources.stream()
        .min(Comparator.comparingLong(peer -> estimateDeliveryNanos(download, peer)))
        .orElse(null);
  }

  /** Returns when {@code peer} would have delivered one more batch of {@code download}. */
  private static long estimateDeliveryNanos(StreamDownload download, PeerSession peer) {
    return peer.estimateDeliveryNanos(
        download.estimateBytes(download.countChanges(PeerChannel.MIN_RANGE_BYTES)));
  }

  /** Marks {@code peer} as stalled if it is silent although a response is overdue. */
  private void detectStall(PeerSession peer) {
    Request oldest = peer.requests.findOldest();
    if (oldest != null
        && peer.failureDetector.detectStall(
            oldest.sentAtNanos() / 1_000_000, environment.getMonotonicMillis())) {
      releaseRanges(peer);
    }
  }

  private boolean hasBufferSpace() {
    long byteCount = replica.receivedBatches.getByteCount();
    for (StreamDownload download : bufferingDownloads) {
      byteCount += download.countBufferedBytes();
    }
    return byteCount < MemoryLimits.MAX_QUEUED_BYTES / 2;
  }

  private long getNanos() {
    return environment.monotonicNanos().getAsLong();
  }

  /**
   * Bounds the queue. A stream whose predecessor is applied and which has nothing queued may always
   * be requested, because everything else that is queued may be waiting for it.
   */
  private boolean hasQueueSpace(long stream, long queuedCount) {
    if (replica.receivedBatches.getByteCount() < MemoryLimits.MAX_QUEUED_BYTES) {
      return true;
    }
    StreamHeader header = directory.find(stream);
    return queuedCount == 0 && header != null && replica.getSnapshot().covers(header.predecessor());
  }

  /** While the disk refuses writes, allows one round of requests per retry interval. */
  private boolean isWaitingForStorage() {
    if (replica.getStorageError() == null) {
      return false;
    }
    long now = environment.getMonotonicMillis();
    boolean isWaiting = now < nextStorageRetryMillis;
    nextStorageRetryMillis = isWaiting ? nextStorageRetryMillis : now + STORAGE_RETRY_MILLIS;
    return isWaiting;
  }

  private Id findFirstMissing(long stream) {
    Id applied = new Id(stream, replica.getSnapshot().getSequence(stream));
    return new Id(stream, replica.receivedBatches.getContiguousEnd(applied) + 1);
  }
}
