package hometree.content.pin;

import hometree.content.ContentService;
import hometree.content.cache.ContentKey;
import hometree.content.peer.Protocol;
import hometree.content.pin.PinPlan.PlannedFile;
import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.replica.Futures;
import hometree.tree.copies.Fingerprint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has owners record the digests of pinned files, once per content version and start. With a digest,
 * an owner finds an edit that a rename has hidden without being asked for the file. Thread-safe.
 */
final class DigestRequests {
  private static final Logger LOG = LoggerFactory.getLogger(DigestRequests.class);

  /** A batch is still in the owner's page cache when its files are fetched. */
  private static final long MAX_BATCH_BYTES = 64 << 20;

  private static final long CANCELLATION_POLL_MILLIS = 100;

  private final ContentService content;
  private final Executor executor;
  private final Set<Id> hashedVersions = ConcurrentHashMap.newKeySet();

  DigestRequests(ContentService content, Executor executor) {
    this.content = content;
    this.executor = executor;
  }

  /** Files of one volume that the owner hashes for one request. */
  final class Batch {
    private final List<ContentKey> keys = new ArrayList<>();
    private long byteCount;
    private @Nullable CompletableFuture<?> result;

    /**
     * Returns once the owner has answered, or if it is known to be offline.
     *
     * @throws HometreeException if the request has failed, or with {@code REVISION_CHANGED} if
     *     {@code isCancelled} has ended the wait
     */
    void awaitDigests(BooleanSupplier isCancelled) {
      CompletableFuture<?> request = startRequest();
      while (!request.isDone()) {
        if (isCancelled.getAsBoolean()) {
          throw new HometreeException(ErrorCode.REVISION_CHANGED, "its pin's plan was replaced");
        }
        Futures.awaitResult(
            request
                .copy()
                .completeOnTimeout(null, CANCELLATION_POLL_MILLIS, TimeUnit.MILLISECONDS));
      }
      Futures.awaitResult(request);
    }

    private synchronized CompletableFuture<?> startRequest() {
      if (result == null) {
        result = CompletableFuture.runAsync(this::recordDigests, executor);
      }
      return result;
    }

    private void recordDigests() {
      try {
        if (content.tryRecordDigests(keys)) {
          keys.forEach(key -> hashedVersions.add(key.version()));
        }
      } catch (HometreeException e) {
        if (e.getCode() == ErrorCode.OWNER_UNREACHABLE) {
          throw e;
        }
        // An owner whose disk is full records nothing, and still serves its files.
        LOG.debug("cannot record the digests of {} pinned files", keys.size(), e);
      }
    }
  }

  /** Returns the batch of each of {@code files}, which share a source, that has no digest. */
  Map<PlannedFile, Batch> createBatches(ReplicaSnapshot snapshot, List<PlannedFile> files) {
    Map<PlannedFile, Batch> batches = new LinkedHashMap<>();
    Batch batch = new Batch();
    for (PlannedFile file : files) {
      ContentKey key = file.key();
      if (file.item().store() instanceof PinStore.Originals
          && !hashedVersions.contains(key.version())
          && Fingerprint.findDigestTest(snapshot, key.file(), key.version()) == null) {
        if (batch.keys.size() == Protocol.MAX_DIGESTS_PER_REQUEST
            || batch.byteCount + key.size() > MAX_BATCH_BYTES) {
          batch = new Batch();
        }
        batch.keys.add(key);
        batch.byteCount += key.size();
        batches.put(file, batch);
      }
    }
    return batches;
  }

  /** Covers the {@code files} that an earlier release has pinned, or a pin without their owner. */
  void recordMissingDigests(
      ReplicaSnapshot snapshot, List<PlannedFile> files, BooleanSupplier isCancelled) {
    List<PlannedFile> pinned =
        files.stream().filter(file -> file.isOwnerReachable() && file.isPinned()).toList();
    try {
      createBatches(snapshot, pinned).values().forEach(batch -> batch.awaitDigests(isCancelled));
    } catch (HometreeException e) {
      LOG.debug("cannot record the digests of pinned files: {}", e.getMessage());
    }
  }

  void retainFiles(PinPlan plan) {
    hashedVersions.retainAll(
        plan.getFiles().stream().map(file -> file.key().version()).collect(Collectors.toSet()));
  }
}
