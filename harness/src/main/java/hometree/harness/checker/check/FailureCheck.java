package hometree.harness.checker.check;

import hometree.harness.checker.check.FaultTimeline.Interval;
import hometree.harness.checker.history.Event.Failure;
import hometree.harness.checker.history.Event.Listing;
import hometree.harness.checker.history.Event.Read;
import hometree.harness.checker.history.History;
import hometree.harness.checker.history.WriteKind;

/** P2: a running device always lists, promptly, and fails in no other way than a read may. */
final class FailureCheck {
  /** For one page. It includes the 1.5 s that a request may wait for its session. */
  private static final long LISTING_DEADLINE_MICROS = 3_000_000;

  private FailureCheck() {}

  static void checkFailures(History history, Report report) {
    FaultTimeline timeline = new FaultTimeline(history);
    RecoveryWindows recoveries = new RecoveryWindows(history, timeline);
    ReadFailureCheck reads = new ReadFailureCheck(history, timeline, recoveries, report);
    for (Failure failure : history.listEvents(Failure.class)) {
      report.addCount("failure " + failure.code(), 1);
      if (ReadFailureCheck.isRead(failure)) {
        reads.checkFailure(failure);
      } else {
        checkOtherFailure(failure, timeline, recoveries, report);
      }
    }
    history.listEvents(Read.class).forEach(reads::checkSuccess);
    history.listAllListings().forEach(listing -> checkListingTime(listing, timeline, report));
  }

  /** A killed device does not respond, and a frozen one closes connections that timed out. */
  static boolean mayLoseRequest(Failure failure, FaultTimeline timeline) {
    Interval interval = new Interval(failure.startMicros(), failure.endMicros());
    return timeline.hasProcessEnd(failure.device(), interval)
        || timeline.sumSuspendedMicros(failure.device(), interval) > 0;
  }

  private static void checkListingTime(Listing listing, FaultTimeline timeline, Report report) {
    long requestMicros =
        listing.slowestRequestMicros()
            - timeline.sumSuspendedMicros(
                listing.device(), new Interval(listing.startMicros(), listing.endMicros()));
    report.raiseMaximum("slowest request of a listing, ms", requestMicros / 1000);
    if (requestMicros > LISTING_DEADLINE_MICROS) {
      report.addViolation(
          "P2",
          "d%d: a request of the %s listing from %d took %d ms"
              .formatted(
                  listing.device(),
                  listing.protocol(),
                  listing.startMicros(),
                  requestMicros / 1000));
    }
  }

  private static void checkOtherFailure(
      Failure failure, FaultTimeline timeline, RecoveryWindows recoveries, Report report) {
    Interval interval = new Interval(failure.startMicros(), failure.endMicros());
    long runningMicros = timeline.measureRunningMicros(failure.device(), interval);
    boolean isAllowed =
        switch (failure.code()) {
          case Failure.NO_RESPONSE -> mayLoseRequest(failure, timeline);
          case "cursor_expired" -> timeline.hasProcessEnd(failure.device(), interval);
          case Failure.TIMEOUT -> runningMicros <= ReadFailureCheck.REFUSAL_DEADLINE_MICROS;
          case "edit_conflict" -> failure.operation().equals(WriteKind.SET_NOTE.name());
          // EIO stands for every error, so it is allowed where one of the API's would be.
          case "replica_behind", Failure.MOUNT_ERROR -> recoveries.mayBeBehind(failure);
          default -> false;
        };
    if (!isAllowed) {
      report.addViolation("P2", "after " + runningMicros / 1000 + " ms: " + failure);
    }
  }
}
