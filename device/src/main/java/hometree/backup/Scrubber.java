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

  /** The copies whose {@link Copy#isDamaged} is wrong, and the last file that was verified. */
  private record Step(Map<Copy, Id> misjudgedCopies, Id position) {}

  private final BackupContext context;
  private final CopyStore store;
  private final Runnable onProgress;
  private final Pacer pacer;
  private final Set<Id> suspectedFiles = ConcurrentHashMap.newKeySet();
  private final List<CompletableFuture<Boolean>> waiters = new ArrayList<>();
  private @Nullable CompletableFuture<Step> step;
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
  void reportSuspect(Id file) {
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
      boolean hasSweepEnded =
          isStepOfSweep && !isRestartDue && finishSweepStep(finished.position());
      save.accept(findings);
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
    Id position = Id.NONE;
    pacer.startSlice();
    for (FileHistory history : histories) {
      for (Copy copy : history.copies()) {
        if (store.isIntact(copy, pacer::yieldIfDue) == copy.isDamaged()) {
          misjudgedCopies.put(copy, history.file());
        }
      }
      position = history.file();
      if (isTimeLimited && context.scheduler().getMonotonicNanos() - endNanos > 0) {
        break;
      }
    }
    pacer.finishSlice();
    return new Step(misjudgedCopies, position);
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
