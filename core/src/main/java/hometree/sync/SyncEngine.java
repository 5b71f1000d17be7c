package hometree.sync;

import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.StreamHeader;
import hometree.model.VersionVector;
import hometree.replica.Bundle;
import hometree.replica.Compactor;
import hometree.replica.Environment;
import hometree.replica.Futures;
import hometree.replica.MemoryLimits;
import hometree.replica.Replica;
import hometree.replica.StreamDirectory;
import hometree.runtime.BackoffTimer;
import hometree.runtime.LoadSignal;
import hometree.runtime.ResourceBudget;
import hometree.store.KeyValueStore;
import hometree.store.log.Batch;
import hometree.sync.peer.Message;
import hometree.sync.peer.Message.BatchRequest;
import hometree.sync.peer.Message.BatchResponse;
import hometree.sync.peer.Message.CheckpointUnavailable;
import hometree.sync.peer.Message.ChunkRequest;
import hometree.sync.peer.Message.ChunkResponse;
import hometree.sync.peer.Message.Confirmed;
import hometree.sync.peer.Message.Have;
import hometree.sync.peer.Message.HeaderRequest;
import hometree.sync.peer.Message.Headers;
import hometree.sync.peer.Message.Hello;
import hometree.sync.peer.Message.Holders;
import hometree.sync.peer.Message.ManifestRequest;
import hometree.sync.peer.Message.ManifestResponse;
import hometree.sync.peer.Message.Offer;
import hometree.sync.peer.Message.PaddingRequest;
import hometree.sync.peer.Message.PaddingResponse;
import hometree.sync.peer.Message.Ping;
import hometree.sync.peer.Message.Pong;
import hometree.sync.peer.Message.Probe;
import hometree.sync.peer.Message.Push;
import hometree.sync.peer.Message.RecordRequest;
import hometree.sync.peer.Message.RecordResponse;
import hometree.sync.peer.Message.Skews;
import hometree.sync.peer.Message.Status;
import hometree.sync.peer.PeerLink;
import hometree.sync.peer.PeerVector;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Exchanges changes between one {@link Replica} and its connected peers. Public methods are
 * thread-safe.
 */
public final class SyncEngine {
  /** The interval of {@link #tick} while changes are being exchanged. */
  public static final long TICK_INTERVAL_MILLIS = 100;

  private final Replica replica;
  private final Environment environment;
  private final List<PeerSession> sessions = new CopyOnWriteArrayList<>();
  private final StreamDirectory directory;
  private final Confirmations confirmations;
  private final SkewRelay skewRelay;
  private final Recovery recovery;
  private final BackoffTimer timer;
  private final Compactor compactor;
  private final LoadSignal load;
  private final Forwarder forwarder;
  private final Uploader uploader;
  private final StateTransfer transfer;
  private final Downloader downloader;
  private final Announcer announcer;
  private final WritePacer pacer;
  private final ForkDetector forkDetector;
  private final DivergenceRepair divergenceRepair;
  private final StatusPublisher statusPublisher;
  private final AtomicBoolean isTickScheduled = new AtomicBoolean();
  private final VectorExpander expander;
  private final StatusExchange statusExchange;
  private final Inbox inbox;
  private final Readiness readiness;
  private final LinkDemand linkDemand;

  /** Creates the engine of {@code replica}, which must have no other. */
  public SyncEngine(Replica replica) {
    this(replica, ResourceBudget.PROCESS.getHeapBytes() / 2);
  }

  /** {@code streamCapacityBytes} is the heap that all known streams may take. */
  SyncEngine(Replica replica, long streamCapacityBytes) {
    this.replica = replica;
    environment = replica.environment;
    timer =
        new BackoffTimer(
            environment.scheduler(), Duration.ofMillis(TICK_INTERVAL_MILLIS), this::tick);
    directory = new StreamDirectory(replica, streamCapacityBytes);
    confirmations = new Confirmations(replica, directory);
    skewRelay = new SkewRelay(replica, sessions);
    recovery = new Recovery(replica);
    load = replica.environment.scheduler().getLoad();
    compactor =
        new Compactor(
            replica,
            vector -> confirmations.computeTrimmable(vector, sessions),
            () -> !sessions.isEmpty());
    forwarder = new Forwarder(replica, sessions);
    uploader = new Uploader(replica, sessions, compactor, forwarder);
    transfer = new StateTransfer(replica, sessions);
    downloader = new Downloader(replica, directory, sessions, transfer, recovery, forwarder);
    announcer = new Announcer(replica, sessions);
    pacer = new WritePacer(replica.environment, sessions);
    forkDetector = new ForkDetector(replica, directory);
    divergenceRepair = new DivergenceRepair(replica);
    statusPublisher = new StatusPublisher(replica, sessions, confirmations, transfer, forkDetector);
    expander = new VectorExpander(directory, this::handlePeerEntry);
    statusExchange = new StatusExchange(replica, sessions, announcer, recovery, transfer);
    inbox = new Inbox(environment, uploader, new InboxHandler());
    linkDemand = new LinkDemand(replica, sessions, recovery);
    readiness =
        new Readiness(
            replica,
            sessions,
            directory,
            recovery,
            expander,
            statusExchange,
            linkDemand,
            compactor);
    replica.setObserver(new Observer());
  }

  /** Makes the replica in {@code store}, which must not be open, recover from its first peer. */
  public static void markNew(KeyValueStore store) {
    Recovery.markAwaitingPeer(store);
  }

  /** Starts replicating over {@code link}, and returns the session that takes its frames. */
  public PeerSession connect(DeviceId peer, PeerLink link) {
    PeerSession session =
        new PeerSession(
            inbox, peer, link, new PeerVector(directory), environment.monotonicNanos().getAsLong());
    inbox.getExecutor().execute(() -> openSession(session));
    return session;
  }

  /** Names the active members as known outside the store; recovery waits for all of them. */
  public void setKnownMembers(Set<DeviceId> members) {
    recovery.setKnownMembers(members);
  }

  /**
   * Returns the connected peers that have announced all of {@code changes}. For the apply thread.
   */
  public List<DeviceId> listHolders(List<Id> changes) {
    return sessions.stream()
        .filter(peer -> changes.stream().allMatch(peer::covers))
        .map(peer -> peer.device)
        .toList();
  }

  /** Returns the members that must tell this device themselves that they have nothing more. */
  public Set<DeviceId> listAwaitedMembers() {
    return linkDemand.listAwaitedMembers();
  }

  /** Makes {@link #listAwaitedMembers} name every other member for a minute. */
  public void awaitAllMembers() {
    linkDemand.awaitAllMembers();
  }

  /** Returns the connected peers that store no changes, and therefore pass none on. */
  public Set<DeviceId> getStalledPeers() {
    return linkDemand.getStalledPeers();
  }

  /** Calls {@link #tick} until the result is closed. */
  public AutoCloseable startTimer() {
    timer.start();
    return timer;
  }

  /** Drives timeouts, announcements and compaction. */
  public void tick() {
    if (!isTickScheduled.getAndSet(true)) {
      inbox.getExecutor().execute(this::runTick);
    }
  }

  /**
   * Ends the time after start in which peers get a chance to report a rollback. It takes effect
   * once the vectors of the connected peers are expanded, or after at most half a second.
   */
  public void endStartupGrace() {
    inbox.getExecutor().execute(readiness::endStartupGrace);
  }

  /**
   * Returns whether clients must not be served, because they may have seen a newer state or the
   * index is being rebuilt.
   */
  public boolean isRecovering() {
    return readiness.isInStartupGrace()
        || recovery.isRecovering()
        || readiness.isSalvaging()
        || replica.getSnapshot().getTable().isDamaged();
  }

  /** Returns whether a checkpoint or a large backlog is being sent or received. Never waits. */
  public boolean isExchangingBacklog() {
    return load.hasBacklog();
  }

  /**
   * Returns whether a backlog is limited by this device's own network link: none of its links has
   * been fast, and it is the receiver, or its uplink queues, or the receiver has a fast link.
   */
  public boolean isBacklogOnSlowLink() {
    if (!isExchangingBacklog() || statusExchange.hasFastLink()) {
      return false;
    }
    SyncStatus status = getStatus();
    int bulkChanges = environment.limits().bulkChanges();
    return status.missingChanges() > bulkChanges
        || uploader.isUplinkSaturated()
        || sessions.stream()
            .filter(PeerSession::reportsFastLink)
            .map(peer -> status.peers().get(peer.device))
            .anyMatch(peer -> peer != null && peer.changesBehind() > bulkChanges);
  }

  /** Ends recovery without catching up. The future completes once that is durable. */
  public CompletableFuture<Void> submitAcceptStale() {
    return CompletableFuture.runAsync(recovery::acceptStale, environment.applyExecutor());
  }

  /** Like {@link #submitAcceptStale}, but waits and rethrows. */
  public void acceptStale() {
    Futures.awaitResult(submitAcceptStale());
  }

  /**
   * Collects the changes that some active member has not confirmed, or with {@code includesAll}
   * every record.
   */
  public CompletableFuture<Bundle> exportBundle(boolean includesAll) {
    return CompletableFuture.supplyAsync(
            () -> prepareExport(includesAll), environment.applyExecutor())
        .thenApplyAsync(Supplier::get, environment.backgroundExecutor());
  }

  /** Returns the changes of this replica that every other active member has confirmed. */
  public CompletableFuture<VersionVector> computeHeldByAll() {
    return CompletableFuture.supplyAsync(
        () -> confirmations.computeHeldByAll(replica.getSnapshot().getFullVector()),
        environment.applyExecutor());
  }

  /**
   * Returns the part of {@code held}, which this replica covers, that a second active member has
   * confirmed. A household without one can expect no second copy, and gets all of it.
   */
  public CompletableFuture<VersionVector> computeReplicated(VersionVector held) {
    return CompletableFuture.supplyAsync(
        () -> confirmations.computeHeldByAny(held), environment.applyExecutor());
  }

  /** Reads the apply thread's state, and returns the part of the export that reads the store. */
  private Supplier<Bundle> prepareExport(boolean includesAll) {
    VersionVector base =
        includesAll
            ? VersionVector.EMPTY
            : confirmations.computeHeldByAll(replica.getSnapshot().getFullVector());
    List<Bundle.Confirmation> relayed = confirmations.listConfirmations();
    return () -> Bundle.export(replica, base, relayed, environment.generateId());
  }

  /**
   * Applies an authenticated bundle. The future completes once its changes are durable and visible,
   * and fails at once if this replica lacks the bundle's base. While the disk is full the import
   * waits; completing the future, such as by a timeout, abandons it.
   */
  public CompletableFuture<Void> importBundle(Bundle bundle) {
    if (!replica.getSnapshot().covers(bundle.base())) {
      return CompletableFuture.runAsync(() -> refuseBundle(bundle), environment.applyExecutor());
    }
    return BundleImport.start(
        this,
        replica,
        inbox.getExecutor(),
        bundle,
        () -> {
          confirmations.absorbRelayed(bundle.confirmations());
          statusPublisher.markOutdated();
        });
  }

  private void refuseBundle(Bundle bundle) {
    if (bundle.wasBaseHeldBy(replica.getDeviceId())
        && !replica.getSnapshot().covers(bundle.base())) {
      recovery.handleMissingBase(bundle.base(), bundle.computeHeldVector(replica.getDeviceId()));
      statusPublisher.markOutdated();
    }
    throw new HometreeException(
        ErrorCode.REPLICA_BEHIND,
        "the bundle continues changes that this device lacks: export a complete one with --all");
  }

  public SyncStatus getStatus() {
    return statusPublisher.getStatus();
  }

  /** Returns whether a part of a peer's backlog is still to be applied. Thread-safe. */
  public boolean isReceivingBacklog() {
    return downloader.backlogEnds.isAnyMissing(
        replica.getSnapshot(), environment.getMonotonicMillis());
  }

  /**
   * Returns a status in which each connected peer has stated its vector after this call. A link
   * that died unnoticed, as during a suspend, times out first.
   */
  public CompletableFuture<SyncStatus> probePeers() {
    return CompletableFuture.supplyAsync(
            () ->
                sessions.stream()
                    .map(statusExchange::sendProbe)
                    .toArray(CompletableFuture<?>[]::new),
            inbox.getExecutor())
        .thenCompose(CompletableFuture::allOf)
        .thenComposeAsync(
            _ ->
                sessions.stream().allMatch(peer -> peer.isEstablished())
                    ? CompletableFuture.completedFuture(statusPublisher.refreshStatus())
                    : probePeers(),
            inbox.getExecutor());
  }

  private void openSession(PeerSession peer) {
    sessions.add(peer);
    timer.recordActivity();
    VersionVector vector = announcer.addPeer(peer);
    // Only what this replica holds counts: the peer's other changes may be lost permanently.
    VersionVector confirmed = confirmations.get(peer.device).intersect(replica.getSnapshot());
    peer.send(
        new Hello(
            vector,
            confirmed,
            announcer.getRunId(),
            statusExchange.createStatus(peer, Probe.NONE)));
    skewRelay.sendAll(peer);
    peer.measureRoundTrip(environment.monotonicNanos().getAsLong());
  }

  private void dispatchMessage(
      PeerSession peer, Message message, long receivedAtNanos, boolean isLagging) {
    if (peer.isClosed()) {
      return;
    }
    if (peer.isEstablished() == message instanceof Hello) {
      peer.abort("the first message, and only that, must be a hello");
      return;
    }
    if (!directory.hasCapacityFor(Message.listAnnouncedStreams(message))) {
      peer.abort(
          "this device's heap holds at most %d streams, and the household has more: raise its -Xmx"
              .formatted(directory.getMaxStreamCount()));
      return;
    }
    peer.failureDetector.clearStall();
    if (!(message instanceof Status)) {
      timer.recordActivity();
    }
    switch (message) {
      case Hello hello -> handleHello(peer, hello);
      case Status peerStatus -> handleStatus(peer, peerStatus);
      case Have have -> addPeerEntries(peer, have.entries().getEntries());
      case Offer(Id last) -> peer.receivedOffers.setSequence(last.stream(), last.sequence());
      case Headers headers -> handleHeaders(peer, headers.headers());
      case BatchResponse response -> {
        response.batches().forEach(forkDetector::observeBatch);
        downloader.handleResponse(peer, response, receivedAtNanos);
      }
      case Holders holders ->
          announcer
              .handleHolders(holders)
              .forEach(holder -> addPeerEntries(holder, List.of(holders.last())));
      case Confirmed confirmed ->
          confirmations.absorbRelayed(
              List.of(new Bundle.Confirmation(confirmed.device(), confirmed.vector())));
      case Skews skews -> skewRelay.absorbRelayed(peer, skews.skews());
      case Push push -> {
        handlePush(peer, push.batch());
        forkDetector.observeBatch(push.batch());
      }
      case ManifestResponse response -> transfer.handleManifest(peer, response.manifest());
      case ChunkResponse response -> {
        load.recordBacklog();
        transfer.handleChunk(peer, response);
      }
      case PaddingResponse _ -> transfer.handlePadding(peer, receivedAtNanos / 1_000_000);
      case CheckpointUnavailable _ -> transfer.handleSourceLoss(peer);
      case RecordRequest request -> divergenceRepair.handleRequest(peer, request);
      case RecordResponse response -> divergenceRepair.handleResponse(peer, response);
      case Ping _,
          Pong _,
          PaddingRequest _,
          HeaderRequest _,
          BatchRequest _,
          ManifestRequest _,
          ChunkRequest _ ->
          throw new AssertionError(message);
    }
    if (!isLagging) {
      downloader.sendRequests();
    }
    pacer.releaseIfCaughtUp();
    announcer.sendHoldersIfDue(environment.getMonotonicMillis());
  }

  private void handleHello(PeerSession peer, Hello hello) {
    peer.markEstablished(hello);
    statusPublisher.markOutdated();
    if (!replica.getSnapshot().covers(hello.confirmed())) {
      recovery.handleRollback(hello.confirmed(), hello.vector());
    }
    addPeerEntries(peer, hello.vector().getEntries());
    handleStatus(peer, hello.status());
    confirmations.relayTo(peer);
  }

  private void handleStatus(PeerSession peer, Status peerStatus) {
    peer.updateStatus(peerStatus, environment.wallClockMillis().getAsLong());
    if (!peer.getSourceId().isBundle()) {
      skewRelay.recordMeasurement(peer, peerStatus.changeCount());
    }
    if (recovery.isAwaitingPeer() && !peerStatus.isRecovering()) {
      recovery.catchUpTo(peer.vector.getCompressed());
    }
    divergenceRepair.handleStatus(peer, peerStatus);
    statusExchange.handleProbe(peer, peerStatus.probe());
  }

  private void handlePush(PeerSession peer, Batch batch) {
    announcer.recordReceivedPush(peer, batch);
    StreamHeader header = batch.getStreamHeader();
    if (header != null) {
      directory.add(header);
    }
    // The peer also announces the batch, so it is requested once there is space.
    if (replica.receivedBatches.getByteCount() < MemoryLimits.MAX_QUEUED_BYTES) {
      downloader.acceptBatch(peer, batch);
    }
  }

  private void handleHeaders(PeerSession peer, List<StreamHeader> headers) {
    expander.handleHeaders(peer, headers);
    markVectorChanged(peer);
    readiness.checkStartupGrace();
  }

  private void addPeerEntries(PeerSession peer, List<Id> entries) {
    expander.addEntries(peer, entries);
    markVectorChanged(peer);
  }

  private void markVectorChanged(PeerSession peer) {
    confirmations.markChanged(peer);
    statusPublisher.markOutdated();
  }

  private void handlePeerEntry(PeerSession peer, Id entry) {
    downloader.addAvailable(entry);
    if (forkDetector.revealsRollback(entry)) {
      recovery.handleRollback(VersionVector.of(List.of(entry)), peer.vector.getCompressed());
    }
  }

  private void runTick() {
    isTickScheduled.set(false);

    pacer.releaseAll();
    long now = environment.getMonotonicMillis();
    recovery.replaceUnreachableTarget(sessions);
    recovery.abandonLostTarget(sessions, now);
    readiness.updateRecovery();
    announcer.tick(now);
    sessions.forEach(peer -> statusExchange.checkLiveness(peer, now));
    statusExchange.reportAppliedBatches();
    readiness.checkStartupGrace();
    readiness.salvageIfDue();
    replica.settleFailedWrites(now);
    forwarder.removeUnqueuedBatches();
    transfer.tick(now);
    downloader.sendAllRequests();
    if (transfer.isRunning()) {
      // The transfer would outdate any checkpoint, image or compacted index.
      compactor.postponeJobs();
    } else {
      compactor.tick(now);
    }
    statusPublisher.tick(now);
    linkDemand.tick(now);
  }

  private final class InboxHandler implements Inbox.Handler {
    @Override
    public void handleMessage(
        PeerSession peer, Message message, long receivedAtNanos, boolean isLagging) {
      dispatchMessage(peer, message, receivedAtNanos, isLagging);
    }

    @Override
    public void handleEnd(PeerSession peer) {
      peer.markClosed();
      sessions.remove(peer);
      timer.recordActivity();
      announcer.removePeer(peer);
      expander.removePeer(peer);
      statusPublisher.markOutdated();
      transfer.handleSourceLoss(peer);
      downloader.releaseRanges(peer);
      downloader.sendRequests();
      statusExchange.removePeer(peer);
    }
  }

  private final class Observer implements Replica.CommitObserver {
    @Override
    public void onCommit(List<Batch> localBatches, List<Batch> receivedBatches) {
      timer.recordActivity();
      if (load.hasBacklog()
          && replica.receivedBatches.getByteCount() > 0
          && !receivedBatches.isEmpty()) {
        load.recordBacklog(); // Applying may outlast the download.
      }
      forwarder.removeBatches(receivedBatches);
      announcer.announceCommit(localBatches, receivedBatches);
      localBatches.forEach(pacer::recordLocalBatch);
      localBatches.forEach(batch -> compactor.recordBatch(batch.getChangeCount()));
      receivedBatches.forEach(batch -> compactor.recordBatch(batch.getChangeCount()));
      if (recovery.isRecovering()) {
        compactor.postponeJobs();
      }
      statusPublisher.markOutdated();
      readiness.updateRecovery();
      downloader.sendRequests();
    }

    @Override
    public void onBulkWrite(Runnable completion) {
      pacer.completeWhenCaughtUp(completion);
    }

    @Override
    public void onInvalidBatch(Batch batch, MalformedDataException cause) {
      PeerSession source = downloader.findLastSource(batch.getFirst().stream());
      forwarder.removeUnqueuedBatches();
      if (batch.isStripped()) {
        downloader.requestFullBatches(batch.getFirst().stream());
      } else if (source != null) {
        source.abort("invalid batch at " + batch.getFirst() + ": " + cause.getMessage());
      }
    }
  }
}
