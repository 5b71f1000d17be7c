package hometree.sync;

import static java.util.Objects.requireNonNull;

import hometree.index.IndexWriter;
import hometree.index.ReplicaSnapshot;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.replica.IndexLoader;
import hometree.replica.IndexPreloader;
import hometree.replica.Replica;
import hometree.store.log.Installation;
import hometree.store.log.Manifest;
import hometree.sync.TransferState.Fetching;
import hometree.sync.TransferState.Idle;
import hometree.sync.TransferState.Loading;
import hometree.sync.peer.Message.ChunkResponse;
import hometree.sync.peer.Message.ManifestRequest;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the unseen records of a peer's checkpoint when no peer's log reaches back far enough.
 *
 * <p>Chunks are staged in the store and published in one step. After an interruption the transfer
 * resumes, from any peer, on the same checkpoint or on one that covers it; in the second case it
 * also fetches the records of the copied range that have changed. A slow source keeps sending until
 * a <i>candidate</i> to replace it has answered with a manifest.
 *
 * <p>Chunks are fetched while the source still writes later ones. Such a transfer is published, or
 * resumed on another checkpoint, only after the complete manifest has arrived.
 *
 * @see TransferState
 */
final class StateTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(StateTransfer.class);
  private static final long RETRY_MILLIS = 100;
  private static final long MANIFEST_REFRESH_MILLIS = 1000;
  private static final long FAILURE_RETRY_MILLIS = 2000;

  /** Extends the stall timeout, because a source may have to filter a chunk before it sends it. */
  private static final long CHUNK_ALLOWANCE_MILLIS = 1000;

  /** A shorter log is replayed in less time than a peer needs to write a checkpoint. */
  private static final int MAX_REPLAYED_COMMITS = 16;

  /** After this time the log is replayed after all: the peer's disk may be full. */
  private static final long MAX_CHECKPOINT_WAIT_MILLIS = 8000;

  private final Replica replica;
  private final Collection<PeerSession> sessions;
  private final StagedTransfer staging;
  private final TransferSources sources;

  private TransferState state = new Idle();
  private @Nullable IndexPreloader preloader;

  /** What any source's checkpoint must hold, whatever is staged. */
  private ManifestRequest requirement = new ManifestRequest(VersionVector.EMPTY, 0);

  private long replayAtMillis = Long.MAX_VALUE;
  private long manifestRequestedAtMillis;
  private long retryAtMillis = Long.MIN_VALUE;

  StateTransfer(Replica replica, Collection<PeerSession> sessions) {
    this.replica = replica;
    this.sessions = sessions;
    staging = new StagedTransfer(replica);
    sources = new TransferSources(replica.environment.limits());
    if (replica.storage.wasDamagedAtStart()) {
      // The transfer may have left out what only the lost records covered.
      staging.discardChunks();
    }
  }

  boolean isRunning() {
    return state instanceof Fetching || state instanceof Loading;
  }

  /** Returns whether the running transfer, if any, includes the change {@code id}. */
  boolean willSupply(Id id) {
    return getStagedVector().covers(id);
  }

  /** Returns the vector of the running transfer's checkpoint, or an empty one. */
  VersionVector getStagedVector() {
    Installation staged = staging.findInstallation();
    return isRunning() && staged != null ? staged.getLastManifest().vector() : VersionVector.EMPTY;
  }

  /**
   * Starts or resumes a transfer from one of {@code holders} of {@code missing}, unless one runs.
   */
  void start(Id missing, List<PeerSession> holders) {
    if (!isRunning() && mayRequestManifest()) {
      requirement = new ManifestRequest(VersionVector.of(List.of(missing)), 0);
      requestManifest(requireNonNull(sources.chooseSource(holders, staging.getResumeVector())));
    }
  }

  /**
   * Starts a transfer if this replica is almost empty and peers hold many changes. A checkpoint is
   * smaller than their log, and takes half the time to load.
   *
   * @return whether requests for the log should wait for the manifest
   */
  boolean startIfFarBehind() {
    if (isRunning()) {
      return false;
    }
    long minChangeCount =
        (long) MAX_REPLAYED_COMMITS * replica.environment.limits().commitChanges();
    List<PeerSession> holders =
        sessions.stream()
            .filter(peer -> !peer.isStalled() && peer.isReady())
            .filter(peer -> peer.vector.getChangeCount() > minChangeCount)
            .filter(peer -> staging.requiresFullTransfer(peer.vector.getChangeCount()))
            .toList();
    PeerSession best = sources.chooseSource(holders, staging.getResumeVector());
    long now = replica.environment.getMonotonicMillis();
    if (best == null || now >= replayAtMillis) {
      return false;
    }
    replayAtMillis = Math.min(replayAtMillis, now + MAX_CHECKPOINT_WAIT_MILLIS);
    if (mayRequestManifest()) {
      // A checkpoint that compaction has kept current has more than this.
      requirement = new ManifestRequest(VersionVector.EMPTY, best.vector.getChangeCount() * 2 / 3);
      requestManifest(best);
    }
    return true;
  }

  void handleManifest(PeerSession peer, Manifest manifest) {
    if (peer != state.candidate()) {
      return;
    }
    if (!staging.canResumeOn(manifest)) {
      handleSourceLoss(peer);
      return;
    }
    state = state.withCandidate(null);
    if (state instanceof Fetching(ChunkWindow window, _)
        && peer == window.getSource()
        && staging.isFetching(manifest)) {
      runOrStop(() -> requestChunks(window, staging.resumeOn(manifest)));
      return;
    }
    runOrStop(() -> {
      Installation staged = staging.resumeOn(manifest);
      int firstIndex = staged.stages().getLast().nextChunk();
      ChunkWindow window = new ChunkWindow(peer, firstIndex, replica.environment.limits());
      state = new Fetching(window, null);
      LOG.info(
          "state transfer from {}: stage {}, from chunk {} of {}{}",
          replica.getSnapshot().getHousehold().getDeviceName(peer.device),
          staged.stages().size(),
          firstIndex,
          manifest.chunks().size(),
          manifest.isComplete() ? "" : " written so far");
      sources.startInterval(
          replica.environment.getMonotonicMillis(), requireNonNull(staging.getProgress()));
      requestChunks(window, staged);
    });
  }

  void handleChunk(PeerSession peer, ChunkResponse chunk) {
    Installation staged = staging.findInstallation();
    if (state instanceof Fetching(ChunkWindow window, _)
        && peer == window.getSource()
        && staged != null
        && window.completeRequest(chunk)) {
      sources.recordDelivery(peer);
      runOrStop(() -> requestChunks(window, staging.addChunk(staged, chunk)));
    } else {
      sources.addDiscardedBytes(chunk.bytes().length);
    }
  }

  void handlePadding(PeerSession peer, long receivedAtMillis) {
    sources.recordProbeResponse(peer, receivedAtMillis);
  }

  /** Stops using {@code peer}, which has disconnected or cannot serve its checkpoint now. */
  void handleSourceLoss(PeerSession peer) {
    if (peer == state.findSource() || peer == state.candidate()) {
      sources.recordRefusal(peer, replica.environment.getMonotonicMillis());
      state = peer == state.findSource() ? state.withoutSource() : state;
      state = peer == state.candidate() ? state.withCandidate(null) : state;
      retryAtMillis = replica.environment.getMonotonicMillis() + RETRY_MILLIS;
    }
  }

  void tick(long nowMillis) {
    dropIfStalled(state.candidate(), manifestRequestedAtMillis, nowMillis);
    dropIfStalled(state.findSource(), Long.MIN_VALUE, nowMillis);
    Installation staged = staging.findInstallation();
    if (state instanceof Fetching(ChunkWindow window, _)) {
      PeerSession source = window.getSource();
      sources.measureRate(source, nowMillis, requireNonNull(staging.getProgress()));
      replaceIfSlow(window, requireNonNull(staged).getLastManifest(), nowMillis);
      refreshIfIncomplete(window, requireNonNull(staged).getLastManifest());
    } else if (staged != null && replica.getSnapshot().covers(staged.getLastManifest().vector())) {
      discardTransfer();
    }
  }

  SyncStatus.@Nullable Transfer getProgress() {
    return staging.getProgress();
  }

  private boolean mayRequestManifest() {
    return state.candidate() == null && replica.environment.getMonotonicMillis() >= retryAtMillis;
  }

  private void requestManifest(PeerSession peer) {
    VersionVector required = requirement.required();
    VersionVector resumeVector = staging.getResumeVector();
    state = state.withCandidate(peer);
    manifestRequestedAtMillis = replica.environment.getMonotonicMillis();
    peer.send(
        new ManifestRequest(
            peer.vector.covers(resumeVector) ? required.join(resumeVector) : required,
            requirement.minChangeCount()));
  }

  private void refreshIfIncomplete(ChunkWindow window, Manifest manifest) {
    if (!manifest.isComplete()
        && mayRequestManifest()
        && (window.hasRequestedAll(manifest)
            || replica.environment.getMonotonicMillis() - manifestRequestedAtMillis
                >= MANIFEST_REFRESH_MILLIS)) {
      requestManifest(window.getSource());
    }
  }

  /** Dropping {@code peer} discards its responses in flight, so it needs another holder. */
  private void dropIfStalled(@Nullable PeerSession peer, long askedAtMillis, long nowMillis) {
    if (peer != null
        && peer.failureDetector.detectStall(askedAtMillis, nowMillis - CHUNK_ALLOWANCE_MILLIS)
        && sessions.stream()
            .anyMatch(other ->
                other.isEstablished()
                    && !other.isStalled()
                    && other.vector.covers(requirement.required()))) {
      handleSourceLoss(peer);
    }
  }

  private void replaceIfSlow(ChunkWindow window, Manifest manifest, long nowMillis) {
    PeerSession current = window.getSource();
    if (!(sources.isSlow(current) || sources.isProvisional(current)) || !mayRequestManifest()) {
      return;
    }
    VersionVector resumeVector = staging.getResumeVector();
    List<PeerSession> holders =
        sessions.stream()
            .filter(peer -> !peer.isStalled() && peer.vector.covers(resumeVector))
            .filter(peer -> peer.vector.covers(requirement.required()))
            .filter(peer -> peer.vector.getChangeCount() >= requirement.minChangeCount())
            .toList();
    PeerSession best = sources.chooseSource(holders, resumeVector);
    if (best == null || !sources.isMuchFaster(best, current)) {
      return;
    }
    long receivedBytes = requireNonNull(staging.getProgress()).receivedBytes();
    if (sources.isReplacementCostly(window.getCapacityBytes(manifest), nowMillis, receivedBytes)) {
      best =
          sources.probeCandidates(
              holders.stream().filter(peer -> sources.isMuchFaster(peer, current)).toList(),
              resumeVector,
              nowMillis,
              receivedBytes + window.getOldestChunkBytes(manifest));
    }
    if (best != null) {
      requestManifest(best);
    }
  }

  private void requestChunks(ChunkWindow window, Installation staged) {
    window.sendRequests(staging, staged);
    preloadChunks(staged);
    if (window.isEmpty() && staged.getLastManifest().isComplete()) {
      window.getSource().markCheckpointServed();
      state = new Loading();
      publishIfReady();
    }
  }

  private void preloadChunks(Installation staged) {
    Manifest manifest = staged.getLastManifest();
    if (preloader != null
        && !(staged.isWholeSoFar() && preloader.getCheckpointId() == manifest.checkpointId())) {
      abandonPreloader();
    }
    if (staged.isWholeSoFar()) {
      if (preloader == null) {
        preloader = new IndexPreloader(replica, manifest, () -> runOrStop(this::publishIfReady));
      }
      preloader.loadChunks(manifest, staged.stages().getLast().nextChunk());
    }
  }

  private void publishIfReady() {
    if (!(state instanceof Loading) || (preloader != null && preloader.isBusy())) {
      return;
    }
    Installation staged = requireNonNull(staging.findInstallation());
    ReplicaSnapshot snapshot = replica.getSnapshot();
    if (snapshot.covers(staged.getLastManifest().vector())) {
      discardTransfer();
      return;
    }
    IndexWriter preloaded = preloader == null ? null : preloader.finishIndex();
    abandonPreloader();
    sources.clearRates();
    state = new Idle();
    long startMillis = replica.environment.getMonotonicMillis();
    VersionVector dependencies = staged.isWhole() ? VersionVector.EMPTY : snapshot.getVector();
    replica.install(new Installation(staged.id(), true, dependencies, staged.stages()), preloaded);
    LOG.info(
        "state transfer: published {} chunks in {} ms",
        staged.stages().stream().mapToInt(stage -> stage.storedChunks().cardinality()).sum(),
        replica.environment.getMonotonicMillis() - startMillis);
  }

  private void runOrStop(Runnable step) {
    try {
      step.run();
    } catch (IndexLoader.DamagedInstallationException | HometreeException e) {
      LOG.warn("the state transfer failed and will be retried: {}", e.getMessage());
      state = state.withoutSource();
      retryAtMillis = replica.environment.getMonotonicMillis() + FAILURE_RETRY_MILLIS;
      if (e instanceof IndexLoader.DamagedInstallationException) {
        discardTransfer();
      }
    }
  }

  private void discardTransfer() {
    staging.discardChunks();
    abandonPreloader();
    sources.clearRates();
    state = new Idle().withCandidate(state.candidate());
  }

  private void abandonPreloader() {
    if (preloader != null) {
      preloader.abandonIndex();
      preloader = null;
    }
  }
}
