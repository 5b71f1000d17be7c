package hometree.harness.checker.check;

import hometree.harness.checker.check.FaultTimeline.Interval;
import hometree.harness.checker.history.Event.Failure;
import hometree.harness.checker.history.Event.Read;
import hometree.harness.checker.history.History;
import hometree.harness.checker.history.WriteKind;

/** P2: a running device always lists, and fails in no other way than a read may. */
final class FailureCheck {
  private FailureCheck() {}

  static void checkFailures(History history, Report report) {
    FaultTimeline timeline = new FaultTimeline(history);
    ReadFailureCheck reads = new ReadFailureCheck(history, timeline, report);
    for (Failure failure : history.listEvents(Failure.class)) {
      report.addCount("failure " + failure.code(), 1);
      if (ReadFailureCheck.isRead(failure)) {
        reads.checkFailure(failure);
      } else {
        checkOtherFailure(failure, timeline, report);
      }
    }
    history.listEvents(Read.class).forEach(reads::checkSuccess);
  }

  static boolean mayBeBehind(Failure failure, FaultTimeline timeline) {
    Interval interval = new Interval(failure.startMicros(), failure.endMicros());
    return failure.hasForeignToken()
        || failure.incarnation() != 0
        || timeline.sumSuspendedMicros(failure.device(), interval) > 0;
  }

  private static void checkOtherFailure(Failure failure, FaultTimeline timeline, Report report) {
    long runningMicros =
        timeline.measureRunningMicros(
            failure.device(), new Interval(failure.startMicros(), failure.endMicros()));
    boolean isAllowed =
        switch (failure.code()) {
          // A killed device does not respond, and a restarted one has lost its cursors.
          case Failure.NO_RESPONSE, "cursor_expired" -> true;
          case Failure.TIMEOUT -> runningMicros <= ReadFailureCheck.REFUSAL_DEADLINE_MICROS;
          case "edit_conflict" -> failure.operation().equals(WriteKind.SET_NOTE.name());
          // EIO stands for every error, so it is allowed where one of the API's would be.
          case "replica_behind", Failure.MOUNT_ERROR -> mayBeBehind(failure, timeline);
          default -> false;
        };
    if (!isAllowed) {
      report.addViolation("P2", "after " + runningMicros / 1000 + " ms: " + failure);
    }
  }
}
