package hometree.backup;

import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.replica.Futures;
import hometree.runtime.Pacer;
import hometree.runtime.WorkClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads every copy of a backup once in {@link #INTERVAL}, and at once those that a read has found
 * damaged. It reads on a thread of its own; its methods are confined to the worker's job.
 */
final class Scrubber {
  static final Duration INTERVAL = Duration.ofDays(30);

  /** The findings and the position are saved after this long. */
  private static final Duration STEP_TIME = Duration.ofSeconds(2);

  /**
   * @param misjudgedCopies those whose {@link Copy#isDamaged} is wrong
   * @param unpromotedFiles see {@link CopyStore#isUnpromoted}
   * @param position the last file that was verified
   */
  private record Step(Map<Copy, Id> misjudgedCopies, List<Id> unpromotedFiles, Id position) {}

  private record FailedRead(Id file, Id version) {}

  private final BackupContext context;
  private final CopyStore store;
  private final Runnable onProgress;
  private final Pacer pacer;
  private final Set<Id> suspectedFiles = ConcurrentHashMap.newKeySet();
  private final Set<FailedRead> failedReads = ConcurrentHashMap.newKeySet();
  private final List<CompletableFuture<Boolean>> waiters = new ArrayList<>();
  private @Nullable CompletableFuture<Step> step;
  private List<FailedRead> failedReadsOfStep = List.of();
  private boolean isStepOfSweep;
  private boolean isRestartDue;

  /** Whether a person waits for the sweep, or a read has found a damaged copy. */
  private volatile boolean isAwaited;

  Scrubber(BackupContext context, CopyStore store, Runnable onProgress) {
    this.context = context;
    this.store = store;
    this.onProgress = onProgress;
    pacer = context.scheduler().createPacer(() -> isAwaited || !suspectedFiles.isEmpty());
  }

  /** Thread-safe. */
  void reportFailedRead(Id file, Id version) {
    failedReads.add(new FailedRead(file, version));
    reportSuspect(file);
  }

  /**
   * Returns {@code history} with the damage that reads have found and no step has saved.
   * Thread-safe.
   */
  FileHistory markFailedReads(FileHistory history) {
    return failedReads.isEmpty()
        ? history
        : history.withCopies(
            history.copies().stream()
                .map(copy ->
                    failedReads.contains(new FailedRead(history.file(), copy.version()))
                        ? copy.withDamage(true)
                        : copy)
                .toList());
  }

  private void reportSuspect(Id file) {
    suspectedFiles.add(file);
    onProgress.run();
  }

  /** Starts a sweep from the first copy, and completes {@code waiter} at its end. */
  void startSweep(CompletableFuture<Boolean> waiter) {
    waiters.add(waiter);
    isAwaited = true;
    isRestartDue = true;
  }

  void cancelWaiters(HometreeException cause) {
    waiters.forEach(waiter -> waiter.completeExceptionally(cause));
  }

  /**
   * Passes the findings of a finished step to {@code save}, starts the next step if it is due, and
   * returns whether a sweep is under way.
   */
  boolean advanceScrub(Consumer<List<FileHistory>> save) {
    CatalogState state = store.catalog.state;
    if (step != null && step.isDone()) {
      Step finished = Futures.awaitResult(step);
      step = null;
      List<FileHistory> findings = applyFindings(finished);
      // A disk that is failing may refuse the catalog's update.
      store.catalog.saveInIndex(findings);
      failedReadsOfStep.forEach(failedReads::remove);
      failedReadsOfStep = List.of();
      boolean hasSweepEnded =
          isStepOfSweep && !isRestartDue && finishSweepStep(finished.position());
      save.accept(findings);
      store.repeatPromotions(finished.unpromotedFiles());
      if (hasSweepEnded) {
        store.catalog.compactSegments();
        waiters.forEach(waiter -> waiter.complete(true));
        waiters.clear();
      }
    }
    if (state.scrubbedMillis == 0) {
      state.scrubbedMillis = context.clock().millis();
    }
    boolean isSweepDue =
        !waiters.isEmpty()
            || Math.abs(context.clock().millis() - state.scrubbedMillis) > INTERVAL.toMillis();
    if (step == null && !suspectedFiles.isEmpty()) {
      List<Id> files = List.copyOf(suspectedFiles);
      files.forEach(suspectedFiles::remove);
      failedReadsOfStep =
          failedReads.stream().filter(read -> !suspectedFiles.contains(read.file())).toList();
      startStep(
          false,
          files.stream()
              .<FileHistory>flatMap(
                  file -> Stream.ofNullable(store.catalog.index.findHistory(file)))
              .toList());
    } else if (step == null && isSweepDue) {
      state.scrubPosition = isRestartDue ? Id.NONE : state.scrubPosition;
      isRestartDue = false;
      startStep(true, store.catalog.index.listAfter(state.scrubPosition));
    }
    return isSweepDue;
  }

  /** Returns whether that was the last step. */
  private boolean finishSweepStep(Id position) {
    CatalogState state = store.catalog.state;
    state.scrubPosition = position;
    if (position.isNone()) {
      state.scrubbedMillis = context.clock().millis();
    }
    store.catalog.saveStateInIndex();
    return position.isNone();
  }

  private void startStep(boolean isOfSweep, List<FileHistory> histories) {
    isStepOfSweep = isOfSweep;
    isAwaited = !isOfSweep || !waiters.isEmpty();
    step =
        CompletableFuture.supplyAsync(
            () -> verifyHistories(histories, isOfSweep),
            context.scheduler().getExecutor(WorkClass.BLOCKING));
    var _ = step.whenComplete((_, _) -> onProgress.run());
  }

  private Step verifyHistories(List<FileHistory> histories, boolean isTimeLimited) {
    long endNanos = context.scheduler().getMonotonicNanos() + STEP_TIME.toNanos();
    Map<Copy, Id> misjudgedCopies = new HashMap<>();
    List<Id> unpromotedFiles = new ArrayList<>();
    Id position = Id.NONE;
    pacer.startSlice();
    for (FileHistory history : histories) {
      for (Copy copy : history.copies()) {
        if (store.isIntact(copy, pacer::yieldIfDue) == copy.isDamaged()) {
          misjudgedCopies.put(copy, history.file());
        }
      }
      if (history.copies().stream().anyMatch(store::isUnpromoted)) {
        unpromotedFiles.add(history.file());
      }
      position = history.file();
      if (isTimeLimited && context.scheduler().getMonotonicNanos() - endNanos > 0) {
        break;
      }
    }
    pacer.finishSlice();
    return new Step(misjudgedCopies, unpromotedFiles, position);
  }

  private List<FileHistory> applyFindings(Step finished) {
    Map<Id, FileHistory> changed = new HashMap<>();
    finished
        .misjudgedCopies()
        .forEach((verified, file) -> {
          FileHistory history =
              changed.containsKey(file) ? changed.get(file) : store.catalog.index.findHistory(file);
          Copy copy = history == null ? null : history.findCopy(verified.version());
          if (history == null || copy == null) {
            return;
          }
          if (copy.currentPath().equals(verified.currentPath())
              && copy.copiedMillis() == verified.copiedMillis()) {
            changed.put(file, history.putCopy(copy.withDamage(!verified.isDamaged())));
          } else {
            reportSuspect(file); // It was moved or fetched again meanwhile.
          }
        });
    return List.copyOf(changed.values());
  }
}
