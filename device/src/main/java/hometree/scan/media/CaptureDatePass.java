package hometree.scan.media;

import static hometree.scan.baseline.Baseline.NEEDS_CAPTURE_DATE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.media.date.CaptureDate;
import hometree.media.date.CaptureDateReader;
import hometree.media.date.Evidence;
import hometree.media.date.Sidecars;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.ScanEnvironment;
import hometree.scan.media.CaptureDateJob.Reading;
import hometree.scan.media.CaptureDateJob.Result;
import hometree.scan.record.Records;
import hometree.store.KeyValueStore.Mutation;
import hometree.tree.column.Kind;
import hometree.tree.column.TakenSources;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reads the capture dates of the files whose baseline asks for it. The flag is cleared in the
 * commit that records the date, so the pass resumes after a restart. A file that cannot be read
 * keeps the flag, and is tried again after the next full pass.
 */
public final class CaptureDatePass implements AutoCloseable {

  private static final int FILES_PER_JOB = 256;

  private static final int MAX_OPEN_JOBS = 32;

  private final DateContext context;
  private final Executor scannerThread;
  private final ScanEnvironment.WorkerPool workers;
  private final CaptureDateVersion version;

  /** A cache, which recording a job reduces to that job's directories. */
  private final ConcurrentMap<Id, Boolean> hasSidecarsByDirectory = new ConcurrentHashMap<>();

  /** Recorded in this order, so that a reading never clears the flag that a later sidecar set. */
  private final Queue<CaptureDateJob> openJobs = new ArrayDeque<>();

  private boolean isRetryRequested;

  public CaptureDatePass(DateContext context, ScanEnvironment environment, Executor scannerThread) {
    this.context = context;
    this.scannerThread = scannerThread;
    version = new CaptureDateVersion(context);
    workers = environment.createWorkerPool("scan-dates-", new LinkedBlockingQueue<>());
  }

  /** Returns whether the file {@code name} can hold its own capture date or another file's. */
  public static boolean mayHoldDate(String name, long size) {
    return Kind.isMediaFile(name, size) || Sidecars.isSidecarName(name);
  }

  public boolean isIdle() {
    return openJobs.isEmpty() && !context.baselines().hasQueuedCaptureDates();
  }

  /** Queues the files that still have their flag, once no job is reading any of them. */
  public void requestRetry() {
    isRetryRequested = true;
  }

  /** Records the results of finished jobs, and starts new ones. */
  public void submitJobs() {
    while (!openJobs.isEmpty() && openJobs.element().isFinished) {
      recordResults(openJobs.remove());
    }
    if (isRetryRequested && openJobs.isEmpty()) {
      context.batch().commit();
      context.baselines().requeueCaptureDates();
      isRetryRequested = false;
    }
    version.requestOutdatedDates(this::requestDate);
    while (openJobs.size() < MAX_OPEN_JOBS && context.baselines().hasQueuedCaptureDates()) {
      List<Id> files = context.baselines().takeCaptureDateRequests(FILES_PER_JOB);
      CaptureDateJob job = new CaptureDateJob(context, hasSidecarsByDirectory);
      openJobs.add(job);
      workers.execute(() -> runJob(job, files));
    }
  }

  @Override
  public void close() {
    workers.close();
  }

  private void runJob(CaptureDateJob job, List<Id> files) {
    try {
      job.readFiles(files);
    } finally {
      scannerThread.execute(() -> job.isFinished = true);
    }
  }

  private void requestDate(Id file) {
    if (context.batch().isPending(file)) {
      context.batch().commit();
    }
    Baseline baseline = context.baselines().find(file);
    if (baseline != null && !baseline.hasFlag(NEEDS_CAPTURE_DATE)) {
      context.batch().putBaseline(file, baseline.withFlag(NEEDS_CAPTURE_DATE));
      context.batch().commitIfDue();
    }
  }

  private void recordResults(CaptureDateJob job) {
    Set<Id> directories = new HashSet<>();
    if (!isIdle()) {
      job.results.forEach(result -> directories.add(result.revision().body().parent()));
    }
    hasSidecarsByDirectory.keySet().retainAll(directories);
    // A pending edit may create a skipped file, or move the directory of one that was not found.
    if (!job.skippedFiles.isEmpty()
        || job.results.stream().anyMatch(result -> result.reading() == null)) {
      context.batch().commit();
    }
    for (Id file : job.skippedFiles) {
      if (!Records.isDeleted(context.getSnapshot(), file)) {
        context.baselines().requeueCaptureDate(file);
      }
    }
    for (Result result : job.results) {
      Id file = result.revision().key().subject();
      if (context.batch().isPending(file)) {
        context.batch().commit();
      }
      recordResult(file, result);
    }
    job.withdrawals.forEach(this::withdrawDate);
    job.describedFiles.forEach(this::requestDate);
    if (!job.describedFiles.isEmpty()) {
      context.batch().commit();
    }
    if (!job.sidecars.isEmpty()) {
      List<Mutation> states = new ArrayList<>();
      job.sidecars.forEach((sidecar, state) ->
          states.add(
              new Mutation(SidecarState.getKey(context.volume(), sidecar), state.encodeState())));
      context.replica().getStore().write(states, false);
    }
  }

  /** Removes the source of a withdrawn date, so that the file's next reading replaces the date. */
  private void withdrawDate(CaptureDateJob.Withdrawal withdrawal) {
    Id file = withdrawal.file();
    if (context.batch().isPending(file)) {
      context.batch().commit();
    }
    Revision winner = Records.findWinner(context.getSnapshot(), file);
    String source = TakenSources.findExternalSource(context.getSnapshot(), file);
    if (winner != null
        && winner.body().takenSeconds() == withdrawal.takenSeconds()
        && Evidence.XMP_SIDECAR.getSourceName().equals(source)) {
      context.batch().putResolved(TakenSources.getKey(file), Body.ofTombstone(RecordType.PROPERTY));
      if (!winner.body().deleted()) {
        requestDate(file);
      }
    }
  }

  private void recordResult(Id file, Result result) {
    Revision winner = result.revision();
    Reading reading = result.reading();
    Baseline baseline = context.baselines().find(file);
    ReplicaSnapshot snapshot = context.getSnapshot();
    int row = Records.findRow(snapshot, file);
    if (row == RecordTable.NONE
        || !snapshot.isLive(row)
        || baseline == null
        || !baseline.hasFlag(NEEDS_CAPTURE_DATE)) {
      return;
    }
    boolean isCurrent = snapshot.getTable().getRevisionId(row).equals(winner.id());
    if (!isCurrent || reading == null || !baseline.matches(winner.id(), reading.status())) {
      if (!isCurrent || !result.directory().equals(context.findPath(winner.body().parent()))) {
        // The file has changed, or an ancestor has moved.
        context.baselines().requeueCaptureDate(file);
      }
    } else {
      recordDate(winner, reading, baseline.withoutFlag(NEEDS_CAPTURE_DATE));
    }
  }

  /**
   * Returns whether the date of {@code winner}, whose source is {@code oldProperty}, outranks
   * {@code date}.
   */
  private boolean keepsExternalDate(Revision winner, Body oldProperty, @Nullable CaptureDate date) {
    Body body = winner.body();
    String oldSource = oldProperty.decodeText();
    boolean isFromName = oldSource.equals(Evidence.NAME_DAY.getSourceName());
    if (date == null) {
      return !isFromName
          || !CaptureDateReader.hasDayOfMtime(
              context.getSnapshot().getHousehold().timeZone(),
              body.decodeText(),
              body.modifiedMillis());
    }
    // Only the source is recorded, and not the evidence.
    Evidence oldEvidence;
    if (isFromName) {
      oldEvidence =
          body.takenSeconds() % Duration.ofDays(1).toSeconds() == 0
              ? Evidence.NAME_DAY
              : Evidence.NAME_TIME;
    } else {
      // New bytes with another date may hold a later correction than the sidecar did.
      oldEvidence =
          winner.id().equals(winner.contentVersion())
                  && CaptureDateJob.toTakenSeconds(date) != oldProperty.takenSeconds()
              ? Evidence.OTHER_SIDECAR
              : Evidence.XMP_SIDECAR;
    }
    return body.takenSeconds() != Body.NO_DATE
        && !date.evidence().getSourceName().equals(oldSource)
        && oldEvidence.compareTo(date.evidence()) < 0;
  }

  private void recordDate(Revision winner, Reading reading, Baseline baseline) {
    Id file = winner.key().subject();
    CaptureDate date = reading.date();
    Body oldProperty = TakenSources.findProperty(context.getSnapshot(), file);
    long takenSeconds = CaptureDateJob.toTakenSeconds(date);
    if (oldProperty != null && keepsExternalDate(winner, oldProperty, date)) {
      // A file that is renamed, or moved away from its sidecar, keeps its date.
      context.batch().putBaseline(file, baseline);
      return;
    }
    Body property =
        date == null || date.evidence().isEmbedded()
            ? null
            : TakenSources.encodeSource(
                date.evidence().getSourceName(), reading.correctedSeconds());
    if (!Objects.equals(property, oldProperty)) {
      context
          .batch()
          .putResolved(
              TakenSources.getKey(file),
              property == null ? Body.ofTombstone(RecordType.PROPERTY) : property);
    }
    if (takenSeconds == winner.body().takenSeconds()) {
      context.batch().putBaseline(file, baseline);
    } else {
      context
          .batch()
          .reviseRecord(
              file, Records.carryBody(winner, winner.body().parent(), takenSeconds), baseline);
    }
  }
}
