package hometree.replication;

import static java.util.Objects.requireNonNull;

import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.StreamHeader;
import hometree.replication.Message.BatchRequest;
import hometree.replication.Message.BatchResponse;
import hometree.store.log.Batch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the batches that peers hold and this replica lacks. Each stream has one request outstanding
 * at one peer. Small backlogs are requested at once; bulk ones take turns.
 */
final class Downloader {
  private record Request(
      PeerSession peer, Id first, boolean isBulk, long maxResponseBytes, long sentAtNanos) {}

  /** A stream of which some peer holds more. */
  private static final class Download {
    @Nullable Request request;
    @Nullable PeerSession lastSource;
  }

  private static final int MAX_REQUESTS = 64;

  /** A new device lacks thousands of streams, and must not visit them all for every message. */
  private static final int MAX_STREAMS_PER_EVENT = 2 * MAX_REQUESTS;

  private static final int MAX_BULK_REQUESTS = 2;
  private static final int MAX_QUEUED_COMMITS_PER_STREAM = 4;
  private static final int MAX_RELAY_LAG_COMMITS = 2;

  /** A block is closed at 512 KB, and one change adds at most {@link #MAX_CHANGE_BYTES}. */
  private static final long MAX_BATCH_BYTES = 550 << 10;

  private static final long MAX_CHANGE_BYTES = Body.MAX_DATA_BYTES + 2 * RecordKey.MAX_FIELD_BYTES;
  private static final long BUSY_RETRY_MILLIS = 40;
  private static final long STORAGE_RETRY_MILLIS = 1000;

  /**
   * A recovering device shows nothing, so no small change is waiting behind a response. Larger ones
   * keep the link busy when other traffic lengthens the round trip.
   */
  private static final int RECOVERY_CREDIT_FACTOR = 4;

  private final Replica replica;
  private final Environment environment;
  private final StreamDirectory directory;
  private final Collection<PeerSession> sessions;
  private final StateTransfer transfer;
  private final Recovery recovery;
  private final BacklogMonitor backlogMonitor;

  /** By stream, in the order of their turns. */
  private final SequencedMap<Long, Download> downloads = new LinkedHashMap<>();

  /**
   * The streams that have no turns until the state transfer ends: it supplies them, or they are
   * queued in full.
   */
  private final Set<Long> deferredStreams = new LinkedHashSet<>();

  /** The downloads whose request may be pending. */
  private final Set<Download> requested = new LinkedHashSet<>();

  private long nextStorageRetryMillis = Long.MIN_VALUE;

  Downloader(
      Replica replica,
      StreamDirectory directory,
      Collection<PeerSession> sessions,
      StateTransfer transfer,
      Recovery recovery,
      BacklogMonitor backlogMonitor) {
    this.replica = replica;
    this.environment = replica.environment;
    this.directory = directory;
    this.sessions = sessions;
    this.transfer = transfer;
    this.recovery = recovery;
    this.backlogMonitor = backlogMonitor;
  }

  /** Notes that a peer holds {@code entry}. A new stream's turn is next, so predecessors lead. */
  void addAvailable(Id entry) {
    if (!replica.getSnapshot().covers(entry) && !downloads.containsKey(entry.stream())) {
      downloads.putFirst(entry.stream(), new Download());
    }
  }

  /** Queues {@code batch} if it continues what this replica has of its stream. */
  void acceptBatch(PeerSession peer, Batch batch) {
    if (batch.getFirst().equals(findFirstMissing(batch.getFirst().stream()))) {
      downloads.computeIfAbsent(batch.getFirst().stream(), _ -> new Download()).lastSource = peer;
      replica.receive(batch);
    }
  }

  void handleResponse(PeerSession peer, BatchResponse response, long receivedAtNanos) {
    Id first = response.first();
    Download download = downloads.get(first.stream());
    Request request = download == null ? null : download.request;
    if (download != null
        && request != null
        && request.peer() == peer
        && request.first().equals(first)) {
      download.request = null;
      long byteCount = response.batches().stream().mapToLong(batch -> batch.getByteCount()).sum();
      peer.estimate.recordResponse(byteCount, receivedAtNanos - request.sentAtNanos());
    }
    switch (response.outcome()) {
      case SERVED -> response.batches().forEach(batch -> acceptBatch(peer, batch));
      case BUSY ->
          peer.busyUntilMillis.put(
              first.stream(), environment.getMonotonicMillis() + BUSY_RETRY_MILLIS);
      case TRIMMED -> {
        peer.trimmedSequences.merge(first.stream(), first.sequence(), Math::max);
        if (download != null) {
          // A state transfer starts once every holder has answered for one stream, which must not
          // wait for the turns of thousands of others.
          downloads.putFirst(first.stream(), download);
        }
      }
    }
  }

  @Nullable PeerSession findLastSource(long stream) {
    Download download = downloads.get(stream);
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
    requested.removeIf(download -> download.request == null || !isPending(download.request));
    int bulkCount = 0;
    long requestedBytes = 0;
    for (Download download : requested) {
      Request request = requireNonNull(download.request);
      bulkCount += request.isBulk() ? 1 : 0;
      requestedBytes += request.maxResponseBytes();
    }
    boolean rotates = downloads.size() > maxStreamCount;
    for (Long stream : downloads.keySet().stream().limit(maxStreamCount).toList()) {
      if (requested.size() >= MAX_REQUESTS || requestedBytes >= MemoryLimits.MAX_REQUESTED_BYTES) {
        return;
      }
      Request request = sendRequest(stream, bulkCount < MAX_BULK_REQUESTS);
      bulkCount += request != null && request.isBulk() ? 1 : 0;
      requestedBytes += request == null ? 0 : request.maxResponseBytes();
      Download download = downloads.get(stream);
      if (rotates && download != null) {
        downloads.putLast(stream, download);
      }
    }
  }

  private void deferStream(Long stream) {
    downloads.remove(stream);
    deferredStreams.add(stream);
  }

  /** Gives turns to the streams that a finished or interrupted transfer has left incomplete. */
  private void resumeDeferredStreams() {
    for (long stream : deferredStreams) {
      Id first = new Id(stream, replica.getSnapshot().getSequence(stream) + 1);
      for (PeerSession peer : sessions) {
        if (peer.covers(first)) {
          downloads.putIfAbsent(stream, new Download());
          break;
        }
      }
    }
    deferredStreams.clear();
  }

  private @Nullable Request sendRequest(Long stream, boolean allowsBulk) {
    Download download = downloads.get(stream);
    if (download == null || (download.request != null && isPending(download.request))) {
      return null;
    }
    Id first = findFirstMissing(stream);
    if (transfer.willSupply(first)) {
      deferStream(stream);
      return null;
    }
    long queuedCount = first.sequence() - 1 - replica.getSnapshot().getSequence(stream);
    List<PeerSession> holders = new ArrayList<>();
    long backlog = 0;
    for (PeerSession peer : sessions) {
      if (peer.covers(first)) {
        holders.add(peer);
        backlog = Math.max(backlog, peer.getSequence(stream) - first.sequence());
      }
    }
    if (holders.isEmpty() && queuedCount == 0) {
      downloads.remove(stream);
    } else if (holders.isEmpty() && transfer.isRunning()) {
      deferStream(stream);
    }
    boolean isBulk = backlog >= environment.limits().bulkChanges();
    if ((isBulk && !allowsBulk) || !hasQueueSpace(stream, queuedCount)) {
      return null;
    }
    PeerSession source = chooseSource(download, first, holders);
    if (source == null) {
      return null;
    }

    downloads.putLast(stream, download);
    requested.add(download);
    backlogMonitor.recordBatchRequest(backlog);
    int creditBytes =
        recovery.isRecovering()
            ? source.estimate.getCreditBytes() * RECOVERY_CREDIT_FACTOR
            : source.estimate.getLowLatencyCreditBytes();
    download.request =
        new Request(
            source,
            first,
            isBulk,
            Math.min(creditBytes + MAX_BATCH_BYTES, (backlog + 1) * MAX_CHANGE_BYTES),
            environment.monotonicNanos().getAsLong());
    source.send(new BatchRequest(first, creditBytes, source.estimate.isFast()));
    return download.request;
  }

  /** Returns the best holder to ask now, if any; starts a state transfer if no log can help. */
  private @Nullable PeerSession chooseSource(
      Download download, Id first, List<PeerSession> holders) {
    holders.removeIf(peer -> peer.isStalled);
    List<PeerSession> candidates = new ArrayList<>(holders);
    candidates.removeIf(
        peer -> peer.trimmedSequences.getOrDefault(first.stream(), 0L) >= first.sequence());
    if (candidates.isEmpty() && !holders.isEmpty()) {
      transfer.start(first, holders);
    }
    long now = environment.getMonotonicMillis();
    candidates.removeIf(peer -> peer.busyUntilMillis.getOrDefault(first.stream(), now) > now);
    StreamHeader header = directory.find(first.stream());
    Predicate<PeerSession> isRelay = peer -> header != null && !peer.device.equals(header.device());
    // Behind a slow link every holder measures as slow. A relay that lags is still downloading, and
    // would pass on its own delay: see journal/separate-machines.md.
    long minSequence =
        candidates.stream()
                .filter(isRelay)
                .mapToLong(peer -> peer.getSequence(first.stream()))
                .max()
                .orElse(0)
            - (long) MAX_RELAY_LAG_COMMITS * environment.limits().commitChanges();
    // The origin comes last, because its uplink is the only one that the first copy can use.
    return candidates.stream()
        .max(
            // Streams wait for each other, so one slow holder would leave this device's link idle.
            Comparator.<PeerSession, Boolean>comparing(
                    peer -> peer.hasServedCheckpoint && recovery.isRecovering())
                .thenComparingInt(peer -> peer.estimate.getRank())
                .thenComparing(peer -> peer.getSequence(first.stream()) >= minSequence)
                // An origin that was tried and is no faster than a relay is spared a second copy.
                .thenComparing(peer -> peer.estimate.getRank() == 0 && isRelay.test(peer))
                .thenComparing(peer -> peer == download.lastSource)
                .thenComparing(isRelay::test))
        .orElse(null);
  }

  /** Returns whether a response is still expected, and marks a peer that is overdue as stalled. */
  private boolean isPending(Request request) {
    PeerSession peer = request.peer();
    long silentSince = Math.max(request.sentAtNanos() / 1_000_000, peer.receivedAtMillis);
    if (environment.getMonotonicMillis() - silentSince > peer.estimate.getStallTimeoutMillis()) {
      peer.isStalled = true;
    }
    return peer.isOpen && !peer.isStalled;
  }

  /**
   * Bounds the queue. A stream whose predecessor is applied and which has nothing queued may always
   * be requested, because everything else that is queued may be waiting for it.
   */
  private boolean hasQueueSpace(long stream, long queuedCount) {
    if (replica.receivedBatches.getByteCount() < MemoryLimits.MAX_QUEUED_BYTES) {
      return queuedCount
          < (long) MAX_QUEUED_COMMITS_PER_STREAM * environment.limits().commitChanges();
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
