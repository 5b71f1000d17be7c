package hometree.sync;

import hometree.codec.MalformedDataException;
import hometree.index.ReplicaSnapshot;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.StreamHeader;
import hometree.replica.Compactor;
import hometree.replica.Limits;
import hometree.replica.MemoryLimits;
import hometree.replica.Replica;
import hometree.runtime.LoadSignal;
import hometree.store.log.Batch;
import hometree.store.log.CheckpointStore;
import hometree.store.log.ChunkCodec;
import hometree.store.log.HashRanges;
import hometree.store.log.Manifest;
import hometree.sync.peer.Message;
import hometree.sync.peer.Message.BatchRequest;
import hometree.sync.peer.Message.BatchResponse;
import hometree.sync.peer.Message.CheckpointUnavailable;
import hometree.sync.peer.Message.ChunkRequest;
import hometree.sync.peer.Message.ChunkResponse;
import hometree.sync.peer.Message.HeaderRequest;
import hometree.sync.peer.Message.Headers;
import hometree.sync.peer.Message.ManifestRequest;
import hometree.sync.peer.Message.ManifestResponse;
import hometree.sync.peer.Message.Outcome;
import hometree.sync.peer.PeerChannel;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers peers' requests from the published snapshot, the store and the {@link Forwarder}.
 * Thread-safe: it runs on the connections' threads, so a request never waits for a commit.
 */
final class Uploader {
  private static final Logger LOG = LoggerFactory.getLogger(Uploader.class);
  private static final int COMMITS_PER_RESPONSE = 4;

  /** About one commit of ordinary changes; a backlog may also be a few large ones. */
  private static final int MIN_BACKLOG_BYTES = 256 << 10;

  private final Replica replica;
  private final Collection<PeerSession> sessions;
  private final Compactor compactor;
  private final Forwarder forwarder;
  private final LoadSignal load;
  private final UploadLeases leases;

  /** {@code sessions} must be thread-safe. */
  Uploader(
      Replica replica, Collection<PeerSession> sessions, Compactor compactor, Forwarder forwarder) {
    this.forwarder = forwarder;
    this.sessions = sessions;
    leases = new UploadLeases(replica.environment, sessions);
    this.replica = replica;
    this.compactor = compactor;
    load = replica.environment.scheduler().getLoad();
  }

  Message answer(HeaderRequest request) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Set<StreamHeader> headers = new LinkedHashSet<>();
    for (long stream : request.streams()) {
      StreamHeader header = snapshot.findStreamHeader(stream);
      for (int i = 0; i < request.depth() && header != null && headers.add(header); i++) {
        header = snapshot.findStreamHeader(header.predecessor().stream());
      }
    }
    return new Headers(List.copyOf(headers));
  }

  Message answer(PeerSession peer, BatchRequest request) {
    Id first = request.first();
    if (request.isLinkFast()) {
      peer.channel.recordFastUpload();
    }
    if (isCongested(peer)) {
      return new BatchResponse(first, Outcome.BUSY, List.of());
    }
    Limits limits = replica.environment.limits();
    long lastSequence =
        Math.max(
            forwarder.findLastSequence(first.stream()),
            replica.getSnapshot().getSequence(first.stream()));
    StreamHeader header = replica.getSnapshot().findStreamHeader(first.stream());
    boolean isOrigin = header != null && header.device().equals(replica.getDeviceId());
    if (lastSequence - request.heldSequence() > limits.bulkChanges()) {
      long nowNanos = replica.environment.monotonicNanos().getAsLong();
      sessions.forEach(session -> session.measureRoundTrip(nowNanos));
      if (!leases.admitRequest(peer, request, lastSequence, isOrigin)) {
        return new BatchResponse(first, Outcome.BUSY, List.of());
      }
    } else if (!isOrigin) {
      peer.recordRelay(replica.environment.getMonotonicMillis());
    }
    if (lastSequence - first.sequence() >= limits.commitChanges()) {
      load.recordBacklog();
    }
    List<Batch> batches = List.of();
    try {
      Id start = first.sequence() == request.heldSequence() + 1 ? first : findBatchBoundary(first);
      long changeCount = request.changeCount() - (start.sequence() - first.sequence());
      if (changeCount <= 0) {
        return new BatchResponse(first, Outcome.SERVED, List.of());
      }
      int maxBytes = Math.min(request.creditBytes(), PeerChannel.MAX_CREDIT_BYTES);
      int maxChanges =
          (int) Math.min(changeCount, (long) COMMITS_PER_RESPONSE * limits.commitChanges());
      UnaryOperator<Batch> converter =
          batch -> request.acceptsStripped() ? batch.stripInheritedValues() : batch;
      // Read first: a batch leaves the forwarder only after its snapshot is published.
      List<Batch> forwarded = forwarder.readBatches(start, maxBytes, maxChanges, converter);
      // The store may already hold later batches whose sync has not finished.
      long appliedSequence = replica.getSnapshot().getSequence(first.stream());
      if (start.sequence() <= appliedSequence) {
        batches =
            replica.storage.log.readBatches(
                start, appliedSequence, maxBytes, maxChanges, converter);
      } else if (forwarded.isEmpty()) {
        return new BatchResponse(first, Outcome.BUSY, List.of());
      } else {
        batches = forwarded;
      }
    } catch (HometreeException e) {
      reportDamage(e);
    }
    if (!batches.isEmpty()) {
      long byteCount = batches.stream().mapToLong(Batch::getByteCount).sum();
      long changeCount = batches.stream().mapToLong(Batch::getChangeCount).sum();
      if ((lastSequence - batches.getLast().getLast().sequence()) * byteCount / changeCount
          >= MIN_BACKLOG_BYTES) {
        load.recordBacklog();
      }
    }
    return new BatchResponse(first, batches.isEmpty() ? Outcome.TRIMMED : Outcome.SERVED, batches);
  }

  private Id findBatchBoundary(Id id) {
    Id boundary = forwarder.findBatchBoundary(id);
    return boundary.equals(id) ? replica.storage.log.findBatchBoundary(id) : boundary;
  }

  Message answer(ManifestRequest request) {
    // This is read first, so that a checkpoint that is committed meanwhile is not missed.
    Manifest incomplete = replica.storage.findIncompleteManifest();
    Manifest manifest = replica.storage.checkpoints.findWholeCheckpoint(request.required());
    if (manifest != null && request.isSatisfiedBy(manifest)) {
      return new ManifestResponse(manifest);
    }
    ReplicaSnapshot snapshot = replica.getSnapshot();
    if (snapshot.covers(request.required())
        && snapshot.getChangeCount() >= request.minChangeCount()) {
      compactor.requestCheckpoint();
    }
    return incomplete != null && request.isSatisfiedBy(incomplete)
        ? new ManifestResponse(incomplete)
        : new CheckpointUnavailable();
  }

  Message answer(PeerSession peer, ChunkRequest request) {
    compactor.recordChunkRequest();
    if (isCongested(peer)) {
      return new CheckpointUnavailable();
    }
    load.recordBacklog();
    try {
      CheckpointStore checkpoints = replica.storage.checkpoints;
      Manifest incomplete = replica.storage.findIncompleteManifest();
      Manifest manifest =
          incomplete != null && incomplete.checkpointId() == request.checkpointId()
              ? incomplete
              : checkpoints.findWholeCheckpoint(request.checkpointId());
      byte[] bytes = checkpoints.readChunk(request.checkpointId(), request.index());
      if (manifest != null && bytes != null) {
        byte[] chunk = ChunkCodec.filterChunk(manifest, request.index(), bytes, request.held());
        return new ChunkResponse(
            request, request.acceptsStripped() ? HashRanges.stripChunk(chunk) : chunk);
      }
      // A manifest is removed before its chunks, so the second lookup excludes a replacement.
      if (manifest != null
          && request.index() >= 0
          && request.index() < manifest.chunks().size()
          && checkpoints.findWholeCheckpoint(request.checkpointId()) != null) {
        reportDamage(new MalformedDataException("chunk " + request.index() + " is missing"));
      }
    } catch (HometreeException e) {
      reportDamage(e);
    }
    return new CheckpointUnavailable();
  }

  boolean isUplinkSaturated() {
    return leases.isUplinkSaturated();
  }

  /** Returns whether {@code peer} has more than its part of too many unsent responses. */
  private boolean isCongested(PeerSession peer) {
    return peer.getUnsentBytes() * sessions.size() > MemoryLimits.MAX_UNSENT_BYTES
        && sessions.stream().mapToLong(PeerSession::getUnsentBytes).sum()
            > MemoryLimits.MAX_UNSENT_BYTES;
  }

  /** The index still holds every record, so a new checkpoint replaces what is damaged. */
  private void reportDamage(HometreeException cause) {
    LOG.error("stored records are damaged; rewriting them from the index: {}", cause.getMessage());
    compactor.requestCheckpoint();
  }
}
