package hometree.sync;

import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.replica.Bundle;
import hometree.replica.Replica;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.log.Batch;
import hometree.store.log.Manifest;
import hometree.sync.peer.Message;
import hometree.sync.peer.Message.BatchRequest;
import hometree.sync.peer.Message.BatchResponse;
import hometree.sync.peer.Message.CheckpointUnavailable;
import hometree.sync.peer.Message.ChunkRequest;
import hometree.sync.peer.Message.ChunkResponse;
import hometree.sync.peer.Message.HeaderRequest;
import hometree.sync.peer.Message.Headers;
import hometree.sync.peer.Message.Hello;
import hometree.sync.peer.Message.ManifestRequest;
import hometree.sync.peer.Message.ManifestResponse;
import hometree.sync.peer.Message.Outcome;
import hometree.sync.peer.Message.Probe;
import hometree.sync.peer.Message.Status;
import hometree.sync.peer.MessageCodec;
import hometree.sync.peer.PeerLink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Presents a bundle to the sync engine as a connection to its exporter. Its changes so take the
 * same path as any others, and the importer learns what the exporter holds.
 */
final class BundleImport implements PeerLink {
  /** Has no value in the store, so deleting it only tests the disk. */
  private static final byte[] PROBE_KEY = KeySpace.NODE.startKey().toByteArray();

  private final Replica replica;
  private final Executor inbox;
  private final Bundle bundle;
  private final Runnable onApplied;
  private final NavigableMap<Id, Batch> batchesByFirstChange = new TreeMap<>();
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private @Nullable PeerSession session;

  private BundleImport(Replica replica, Executor inbox, Bundle bundle, Runnable onApplied) {
    this.inbox = inbox;
    this.replica = replica;
    this.bundle = bundle;
    this.onApplied = onApplied;
    bundle.batches().forEach(batch -> batchesByFirstChange.put(batch.getFirst(), batch));
  }

  /**
   * See {@link SyncEngine#importBundle}. Runs {@code onApplied} on the apply thread before success.
   */
  static CompletableFuture<Void> start(
      SyncEngine engine, Replica replica, Executor inbox, Bundle bundle, Runnable onApplied) {
    BundleImport link = new BundleImport(replica, inbox, bundle, onApplied);
    var _ =
        probeStore(replica)
            .whenComplete((_, failure) -> {
              if (failure == null) {
                replica.environment.applyExecutor().execute(() -> link.connect(engine));
              } else {
                link.result.completeExceptionally(failure);
              }
            });
    return link.result;
  }

  /**
   * The storage error is that of the latest commit, so another commit tests whether it persists.
   */
  private static CompletableFuture<Boolean> probeStore(Replica replica) {
    return replica.getStorageError() == null
        ? CompletableFuture.completedFuture(true)
        : replica.submit(transaction -> {
          transaction.putLocal(new Mutation(PROBE_KEY, null));
          return true;
        });
  }

  @Override
  public void send(byte[] frame) {
    String storageError = replica.getStorageError();
    if (storageError != null) {
      // The engine would retry for as long as the disk is full.
      replica
          .environment
          .applyExecutor()
          .execute(() ->
              result.completeExceptionally(
                  new HometreeException(
                      ErrorCode.STORAGE_FAILURE, "cannot import the bundle: " + storageError)));
      return;
    }
    Message message = MessageCodec.decode(frame);
    Message reply = createReply(message);
    if (reply != null && session != null && !result.isDone()) {
      session.receive(MessageCodec.encode(reply));
    }
    if (message instanceof Hello) {
      watchProgress();
    }
  }

  @Override
  public void close(String reason) {
    result.completeExceptionally(
        new HometreeException(ErrorCode.DAMAGED_DATA, "cannot import the bundle: " + reason));
  }

  private void connect(SyncEngine engine) {
    PeerSession connected = engine.connect(bundle.exporter(), this);
    session = connected;
    var _ = result.whenComplete((_, _) -> connected.close());
  }

  /**
   * Every check runs after the engine has handled the hello, which tells it the exporter's vector.
   */
  private void watchProgress() {
    Consumer<ReplicaSnapshot> listener = _ -> inbox.execute(this::checkProgress);
    replica.addListener(listener);
    var _ = result.whenComplete((_, _) -> replica.removeListener(listener));
    listener.accept(replica.getSnapshot());
  }

  private void checkProgress() {
    if (!result.isDone() && replica.getSnapshot().covers(bundle.vector())) {
      onApplied.run();
      result.complete(null);
    }
  }

  private @Nullable Message createReply(Message message) {
    Manifest checkpoint = bundle.checkpoint();
    return switch (message) {
      case Hello _ -> new Hello(bundle.vector(), VersionVector.EMPTY, 0, createStatus(Probe.NONE));
      case Status status -> status.probe() == Probe.REQUEST ? createStatus(Probe.REPLY) : null;
      case HeaderRequest _ -> new Headers(bundle.streams());
      case BatchRequest request -> readBatches(request);
      case ManifestRequest _ ->
          checkpoint == null ? new CheckpointUnavailable() : new ManifestResponse(checkpoint);
      case ChunkRequest request -> new ChunkResponse(request, bundle.chunks().get(request.index()));
      default -> null;
    };
  }

  /** A bundle may be old, so it poses as recovering: it never ends a new device's recovery. */
  private Status createStatus(Probe probe) {
    return new Status(
        replica.environment.wallClockMillis().getAsLong(),
        true,
        false,
        0,
        0,
        List.of(),
        VersionVector.EMPTY,
        List.of(),
        probe);
  }

  /** As for {@link Uploader}, a batch belongs to the range that holds its first change. */
  private Message readBatches(BatchRequest request) {
    Id start = findBatchBoundary(request.first());
    long endSequence = request.first().sequence() + request.changeCount();
    if (start.sequence() >= endSequence) {
      return new BatchResponse(request.first(), Outcome.SERVED, List.of());
    }
    List<Batch> batches = new ArrayList<>();
    long byteCount = 0;
    Batch batch = batchesByFirstChange.get(start);
    while (batch != null
        && batch.getFirst().sequence() < endSequence
        && byteCount < request.creditBytes()) {
      batches.add(batch);
      byteCount += batch.getBytes().length;
      batch = batchesByFirstChange.get(batch.getLast().next());
    }
    return new BatchResponse(
        request.first(), batches.isEmpty() ? Outcome.TRIMMED : Outcome.SERVED, batches);
  }

  /**
   * Returns the change after the batch that holds {@code id} and starts before it, or {@code id}.
   */
  private Id findBatchBoundary(Id id) {
    Map.Entry<Id, Batch> previous = batchesByFirstChange.lowerEntry(id);
    return previous != null && previous.getValue().getLast().compareTo(id) >= 0
        ? previous.getValue().getLast().next()
        : id;
  }
}
