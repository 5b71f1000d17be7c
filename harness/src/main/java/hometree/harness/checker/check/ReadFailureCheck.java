package hometree.harness.checker.check;

import hometree.harness.checker.check.FaultTimeline.Interval;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Failure;
import hometree.harness.checker.history.Event.Read;
import hometree.harness.checker.history.Event.Rewrite;
import hometree.harness.checker.history.History;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * P2: a read fails only for a cause that the history shows, and promptly. After its last bytes it
 * waits at most 3 s while the owner is connected, and at most 3 s in each disconnection.
 */
final class ReadFailureCheck {
  static final long REFUSAL_DEADLINE_MICROS = 3_000_000;
  private static final long OPEN_DEADLINE_MICROS = 60_000_000;

  /** The name of a content file in a failure's detail; the group is its index. */
  private static final Pattern FILE_NAME = Pattern.compile("d\\d+-(\\d+)\\.dat");

  private final FaultTimeline timeline;
  private final RecoveryWindows recoveries;
  private final List<Rewrite> rewrites;
  private final Report report;

  ReadFailureCheck(
      History history, FaultTimeline timeline, RecoveryWindows recoveries, Report report) {
    this.timeline = timeline;
    this.recoveries = recoveries;
    this.rewrites = history.listEvents(Rewrite.class);
    this.report = report;
  }

  static boolean isRead(Failure failure) {
    return failure.operation().equals("read") || failure.operation().equals("transfer");
  }

  /** A read that succeeds must not have waited for a disconnection to end, or long in one. */
  void checkSuccess(Read read) {
    Interval interval = new Interval(read.startMicros(), read.endMicros());
    boolean hasOutage = timeline.hasOutage(read.device(), read.owner(), interval);
    report.addCount("reads that could not have been refused", hasOutage ? 0 : 1);
    for (Interval disconnection :
        timeline.listDisconnections(read.device(), read.owner(), interval)) {
      if (disconnection.endMicros() < read.endMicros()) {
        checkDisconnection(read, read.device(), disconnection);
      } else if (disconnection.startMicros() < read.firstByteMicros()) {
        // The bytes are from a cache or a holder, whose link may be slow once they have begun.
        checkDisconnection(
            read, read.device(), new Interval(disconnection.startMicros(), read.firstByteMicros()));
      }
    }
  }

  void checkFailure(Failure failure) {
    Interval stall = new Interval(failure.progressMicros(), failure.endMicros());
    timeline
        .listDisconnections(failure.device(), failure.owner(), stall)
        .forEach(disconnection -> checkDisconnection(failure, failure.device(), disconnection));
    OptionalLong rewriteMicros = findLastRewriteMicros(failure);
    if (!hasCause(failure, rewriteMicros.isPresent())) {
      report.addViolation("P2", "no fault or rewrite explains " + failure);
    }
    // An open restarts on each new revision, so its failure is timed from the last one.
    if (failure.code().equals("revision_changed")
        && failure.byteCount() == 0
        && timeline.measureRunningMicros(failure.device(), stall) <= OPEN_DEADLINE_MICROS) {
      long startMicros =
          Math.clamp(rewriteMicros.orElse(0), stall.startMicros(), stall.endMicros());
      stall = new Interval(startMicros, stall.endMicros());
    }
    long connectedMicros = measureConnectedMicros(failure, stall);
    report.raiseMaximum(
        "longest wait for a connected owner before a failure, ms", connectedMicros / 1000);
    if (connectedMicros > REFUSAL_DEADLINE_MICROS) {
      report.addViolation("P2", "stalled for " + connectedMicros / 1000 + " ms: " + failure);
    }
  }

  private boolean hasCause(Failure failure, boolean wasRewritten) {
    Interval interval = new Interval(failure.startMicros(), failure.endMicros());
    boolean hasOutage = timeline.hasOutage(failure.device(), failure.owner(), interval);
    boolean isTransfer = failure.operation().equals("transfer");
    return switch (failure.code()) {
      case Failure.NO_RESPONSE ->
          isTransfer ? hasOutage || wasRewritten : FailureCheck.mayLoseRequest(failure, timeline);
      case Failure.TIMEOUT -> hasOutage;
      case "owner_unreachable", Failure.MOUNT_ERROR -> hasOutage && !isTransfer;
      // After a rollback the owner gives unchanged bytes a new content version.
      case "revision_changed" -> (hasOutage || wasRewritten) && !isTransfer;
      case "replica_behind" -> recoveries.mayBeBehind(failure);
      default -> false;
    };
  }

  /** Returns the end of the last rewrite of the file that overlaps the read. */
  private OptionalLong findLastRewriteMicros(Failure failure) {
    Matcher name = FILE_NAME.matcher(failure.detail());
    int file = name.find() ? Integer.parseInt(name.group(1)) : -1;
    Interval interval =
        new Interval(
            failure.startMicros() - FaultTimeline.CLOCK_TOLERANCE_MICROS,
            failure.endMicros() + FaultTimeline.CLOCK_TOLERANCE_MICROS);
    return rewrites.stream()
        .filter(
            rewrite -> rewrite.device() == failure.owner() && (file < 0 || rewrite.file() == file))
        .filter(rewrite -> interval.overlaps(rewrite.startMicros(), rewrite.endMicros()))
        .mapToLong(Rewrite::endMicros)
        .max();
  }

  private long measureConnectedMicros(Failure failure, Interval stall) {
    return timeline.measureRunningMicros(failure.device(), stall)
        - timeline.listDisconnectionsUntilRestart(failure.device(), failure.owner(), stall).stream()
            .mapToLong(
                disconnection -> timeline.measureRunningMicros(failure.device(), disconnection))
            .sum();
  }

  private void checkDisconnection(Event read, int device, Interval disconnection) {
    long runningMicros = timeline.measureRunningMicros(device, disconnection);
    report.raiseMaximum("longest wait for a disconnected owner, ms", runningMicros / 1000);
    if (runningMicros > REFUSAL_DEADLINE_MICROS) {
      report.addViolation("P2", "disconnected for " + runningMicros / 1000 + " ms: " + read);
    }
  }
}
