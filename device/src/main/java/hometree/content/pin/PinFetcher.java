package hometree.content.pin;

import hometree.content.ContentService;
import hometree.content.cache.ContentCache;
import hometree.content.cache.ContentKey;
import hometree.content.pin.PinPlan.Item;
import hometree.content.pin.PinPlan.PlannedFile;
import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.replica.Futures;
import hometree.tree.copies.Fingerprint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the cache match a plan, and remembers the files that have failed. */
final class PinFetcher {
  /** For each source volume. Hides the round trip and the fsync of each small file. */
  private static final int THREAD_COUNT = 4;

  private static final Logger LOG = LoggerFactory.getLogger(PinFetcher.class);

  /**
   * Consecutive failures for the files of one unreachable device. Each attempt asks every connected
   * device for a copy, so after many failures only a sample is tried, until one is found.
   */
  private record Outage(int failureCount, String message) {
    private static final int SAMPLING_PERIOD = 64;

    Outage add(Outage other) {
      return new Outage(failureCount + other.failureCount, message);
    }

    boolean shouldSkipFile() {
      return failureCount >= SAMPLING_PERIOD
          && ThreadLocalRandom.current().nextInt(SAMPLING_PERIOD) != 0;
    }
  }

  private final ContentService content;
  private final Executor executor;
  private final RetainedContent retained;
  private final DigestRequests digestRequests;

  final PinConfirmations confirmations;

  private final Map<Item, String> errors = new ConcurrentHashMap<>();

  /** The versions whose owner has been asked again; it may have got a decoder meanwhile. */
  private final Set<Item> confirmedAbsences = ConcurrentHashMap.newKeySet();

  /** By source volume, the revisions of renamed files that their owners have confirmed. */
  private final Map<Id, Set<Id>> confirmedRenames = new ConcurrentHashMap<>();

  private final Set<Id> sourcesWithUnconfirmedRenames = ConcurrentHashMap.newKeySet();

  PinFetcher(ContentService content, Executor executor) {
    this.executor = executor;
    this.content = content;
    digestRequests = new DigestRequests(content, executor);
    confirmations = new PinConfirmations(content);
    retained = new RetainedContent(content.getCache());
  }

  /** Returns a live view of why files have failed. They are skipped until {@link #clearErrors}. */
  Map<Item, String> getErrors() {
    return errors;
  }

  /** Makes the next plan request the thumbnails again that their owners could not decode. */
  void retryAbsentThumbnails() {
    confirmedAbsences.clear();
  }

  /** Returns whether a device or drive that returns calls for another pass. */
  boolean isWaitingForSources() {
    return !errors.isEmpty() || !sourcesWithUnconfirmedRenames.isEmpty();
  }

  void clearErrors() {
    errors.clear();
  }

  /**
   * Returns, by source volume, the task that fetches its missing files that fit the budget.
   *
   * @param isCancelled whether the tasks must stop, even in the middle of a file
   */
  Map<Id, Runnable> createTasks(PinPlan plan, BooleanSupplier isCancelled) {
    confirmations.retainFiles(plan);
    List<PlannedFile> missing = selectMissing(plan);
    // On a full disk a download evicts cached files, whose owners may be unreachable.
    for (PlannedFile file : missing) {
      PinStore store = file.item().store();
      store.getCache().startPinIfComplete(store.getStoredKey(file.key()));
    }
    Map<Id, List<PlannedFile>> missingBySource = groupBySource(missing);
    Map<Id, Runnable> tasks = new HashMap<>();
    groupBySource(plan.getFiles())
        .forEach((source, files) ->
            tasks.put(
                source,
                () -> {
                  fetchFiles(plan, missingBySource.getOrDefault(source, List.of()), isCancelled);
                  confirmations.confirmFiles(files, isCancelled);
                  confirmRenamedFiles(plan.getView().getSnapshot(), source, files, isCancelled);
                  digestRequests.recordMissingDigests(
                      plan.getView().getSnapshot(), files, isCancelled);
                }));
    digestRequests.retainFiles(plan);
    confirmedRenames.keySet().retainAll(tasks.keySet());
    sourcesWithUnconfirmedRenames.retainAll(tasks.keySet());
    return tasks;
  }

  private static Map<Id, List<PlannedFile>> groupBySource(Collection<PlannedFile> files) {
    return files.stream().collect(Collectors.groupingBy(PlannedFile::source));
  }

  /** A rename can hide an edit. The owner finds that by itself only if the file has a digest. */
  private void confirmRenamedFiles(
      ReplicaSnapshot snapshot, Id source, List<PlannedFile> files, BooleanSupplier isCancelled) {
    Set<Id> confirmed = confirmedRenames.computeIfAbsent(source, _ -> new HashSet<>());
    Set<Id> currentRenames = new HashSet<>();
    sourcesWithUnconfirmedRenames.remove(source);
    for (PlannedFile file : files) {
      Id id = file.key().file();
      Revision revision = snapshot.findWinner(RecordKey.ofEntity(id));
      if (isCancelled.getAsBoolean()) {
        return;
      }
      if (revision == null
          || !content.wasRenamed(revision)
          || !file.isPinned()
          || Fingerprint.findDigestTest(snapshot, id, revision.contentVersion()) != null) {
        continue;
      }
      currentRenames.add(revision.id());
      if (!confirmed.contains(revision.id())) {
        try {
          ContentKey current = content.confirmRenamedFile(id);
          if (current == null) {
            sourcesWithUnconfirmedRenames.add(source);
            continue;
          }
          confirmed.add(revision.id());
          // A replaced version is unreadable offline, so only one is outstanding at a time. Another
          // size waits for the next plan, which checks the budget.
          if (!current.equals(file.key()) && current.size() == file.key().size()) {
            file.item().store().copyPinned(current, isCancelled);
          }
        } catch (HometreeException e) {
          LOG.debug("cannot confirm pinned {}: {}", file.path(), e.getMessage());
        }
      }
    }
    confirmed.retainAll(currentRenames);
  }

  private void fetchFiles(PinPlan plan, List<PlannedFile> files, BooleanSupplier isCancelled) {
    Queue<PlannedFile> queue = new ConcurrentLinkedQueue<>(files);
    Map<String, Outage> outages = new ConcurrentHashMap<>();
    Map<PlannedFile, DigestRequests.Batch> batches =
        digestRequests.createBatches(plan.getView().getSnapshot(), files);
    Runnable worker = () -> fetchQueued(plan, queue, batches, outages, isCancelled);
    Futures.awaitResult(
        CompletableFuture.allOf(
            Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
                .limit(Math.min(THREAD_COUNT, queue.size()))
                .toArray(CompletableFuture<?>[]::new)));
  }

  /** Releases the entries that {@code plan} does not need. */
  void releaseUnneeded(PinPlan plan) {
    for (PinStore store : PinStore.listAll(content)) {
      ContentCache cache = store.getCache();
      PinRetention retention = new PinRetention(plan, store);
      cache.listUnevictable().stream()
          .filter(key -> !retention.isNeeded(key))
          .forEach(cache::unpin);
    }
    PinStore originals = new PinStore.Originals(content);
    retained.setKeys(
        originals.getCache().listUnevictable().stream()
            .filter(key -> {
              PlannedFile file = plan.findFile(originals, key.file());
              return file == null || !file.key().equals(key);
            })
            .collect(Collectors.toSet()));
  }

  private List<PlannedFile> selectMissing(PinPlan plan) {
    long remainingBytes = content.getSettings().pinBudgetBytes();
    for (PlannedFile file : plan.getFiles()) {
      remainingBytes -= file.isPinned() ? file.getTotalBytes() : 0;
    }
    List<PlannedFile> queue = new ArrayList<>();
    for (PlannedFile file : plan.getFiles()) {
      if (file.isPinned()) {
        if (file.lacksThumbnail()
            && !confirmedAbsences.contains(file.getVersionItem())
            && !errors.containsKey(file.getVersionItem())) {
          queue.add(file);
        }
        continue;
      }
      if (file.getTotalBytes() > remainingBytes) {
        errors.put(
            file.getVersionItem(),
            "it exceeds the pin budget; raise the budget or unpin something");
        continue;
      }
      remainingBytes -= file.getTotalBytes();
      if (!errors.containsKey(file.getVersionItem())) {
        queue.add(file);
      }
    }
    return queue;
  }

  private void fetchQueued(
      PinPlan plan,
      Queue<PlannedFile> queue,
      Map<PlannedFile, DigestRequests.Batch> batches,
      Map<String, Outage> outages,
      BooleanSupplier isCancelled) {
    for (PlannedFile file = queue.poll();
        file != null && !isCancelled.getAsBoolean();
        file = queue.poll()) {
      if (file.item().store() instanceof PinStore.Originals
          && retained.tryCopyPinned(plan.getView().getSnapshot(), file.key())) {
        continue;
      }
      Outage outage = outages.get(file.device());
      if (outage != null && outage.shouldSkipFile()) {
        errors.put(file.getVersionItem(), outage.message());
        continue;
      }
      try {
        // The digest comes first, so that no pin is ready while a rename can hide an edit.
        DigestRequests.Batch batch = batches.get(file);
        if (batch != null) {
          batch.awaitDigests(isCancelled);
        }
        file.item().store().copyPinned(file.key(), isCancelled);
        outages.remove(file.device());
        if (file.lacksThumbnail()) {
          confirmedAbsences.add(file.getVersionItem());
        }
      } catch (HometreeException e) {
        LOG.debug("cannot fetch pinned {}: {}", file.path(), e.getMessage());
        // A changed file stays queued: its new revision is about to be listed.
        if (e.getCode() != ErrorCode.REVISION_CHANGED) {
          errors.put(file.getVersionItem(), e.getMessage().intern());
        }
        if (e.getCode() == ErrorCode.OWNER_UNREACHABLE && !file.isOwnerReachable()) {
          outages.merge(file.device(), new Outage(1, e.getMessage()), Outage::add);
        }
      }
    }
  }
}
