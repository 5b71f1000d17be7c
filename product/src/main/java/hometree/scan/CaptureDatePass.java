package hometree.scan;

import static hometree.scan.Baseline.NEEDS_CAPTURE_DATE;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.CaptureDateJob.Reading;
import hometree.scan.CaptureDateJob.Result;
import hometree.store.index.RecordTable;
import hometree.store.index.ReplicaSnapshot;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Reads the capture dates of the files whose baseline asks for it. The flag is cleared in the
 * commit that records the date, so the pass resumes after a restart. A file that cannot be read
 * keeps the flag, and is tried again after the next full pass.
 */
final class CaptureDatePass implements AutoCloseable {

  private static final int FILES_PER_JOB = 256;

  private static final int MAX_OPEN_JOBS = 32;

  private final ScanContext context;
  private final Executor scannerThread;
  private final ScanEnvironment.WorkerPool workers;
  private int openJobCount;

  CaptureDatePass(ScanContext context, Executor scannerThread) {
    this.context = context;
    this.scannerThread = scannerThread;
    workers = context.environment().createWorkerPool("scan-dates-", new LinkedBlockingQueue<>());
  }

  boolean isIdle() {
    return openJobCount == 0 && !context.baselines().hasQueuedCaptureDates();
  }

  void submitJobs() {
    while (openJobCount < MAX_OPEN_JOBS && context.baselines().hasQueuedCaptureDates()) {
      List<Id> files = context.baselines().takeCaptureDateRequests(FILES_PER_JOB);
      openJobCount++;
      workers.execute(() -> runJob(files));
    }
  }

  @Override
  public void close() {
    workers.close();
  }

  private void runJob(List<Id> files) {
    CaptureDateJob job = new CaptureDateJob(context);
    try {
      job.readFiles(files);
    } finally {
      scannerThread.execute(() -> recordResults(job));
    }
  }

  private void recordResults(CaptureDateJob job) {
    openJobCount--;
    if (!job.skippedFiles.isEmpty()) {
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
    } else if (reading.takenSeconds() == winner.body().takenSeconds()) {
      context.batch().putBaseline(file, baseline.withoutFlag(NEEDS_CAPTURE_DATE));
    } else {
      context
          .batch()
          .reviseRecord(
              file,
              Records.carryBody(winner, winner.body().parent(), reading.takenSeconds()),
              baseline.withoutFlag(NEEDS_CAPTURE_DATE));
    }
  }
}
