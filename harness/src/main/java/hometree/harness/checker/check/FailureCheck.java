package hometree.harness.checker.check;

import hometree.harness.checker.history.Event.Failure;
import hometree.harness.checker.history.Event.Fault;
import hometree.harness.checker.history.History;
import hometree.harness.checker.history.WriteKind;
import java.util.List;

/** P2: a running device always lists, refuses a read within 3 s, and fails in no other way. */
final class FailureCheck {
  private static final long REFUSAL_DEADLINE_MICROS = 3_000_000;

  private FailureCheck() {}

  static void checkFailures(History history, Report report) {
    List<Fault> suspensions =
        history.listEvents(Fault.class).stream().filter(Fault::suspendsDevice).toList();
    for (Failure failure : history.listEvents(Failure.class)) {
      report.addCount("failure " + failure.code(), 1);
      // An owner is reachable for as long as its bytes arrive.
      long runningMicros =
          failure.endMicros()
              - failure.progressMicros()
              - sumSuspendedMicros(failure, failure.progressMicros(), suspensions);
      boolean isAllowed =
          switch (failure.code()) {
            // A killed device does not respond. A response that breaks off reports a lost owner.
            case Failure.NO_RESPONSE -> {
              boolean isTransfer = failure.operation().equals("transfer");
              report.raiseMaximum(
                  "slowest broken transfer, ms", isTransfer ? runningMicros / 1000 : 0);
              yield !isTransfer || runningMicros <= REFUSAL_DEADLINE_MICROS;
            }
            // A restarted device has lost its cursors.
            case "cursor_expired" -> true;
            case Failure.TIMEOUT -> runningMicros <= REFUSAL_DEADLINE_MICROS;
            case "owner_unreachable" -> {
              report.raiseMaximum("slowest refusal, ms", runningMicros / 1000);
              yield failure.operation().equals("read") && runningMicros <= REFUSAL_DEADLINE_MICROS;
            }
            // EIO stands for every error, so it is allowed where one of the API's would be.
            case Failure.MOUNT_ERROR -> {
              boolean isRead = failure.operation().equals("read");
              report.raiseMaximum(
                  "slowest refusal through mount, ms", isRead ? runningMicros / 1000 : 0);
              yield isRead
                  ? runningMicros <= REFUSAL_DEADLINE_MICROS
                  : mayBeBehind(failure, suspensions);
            }
            case "revision_changed" -> failure.operation().equals("read");
            case "edit_conflict" -> failure.operation().equals(WriteKind.SET_NOTE.name());
            case "replica_behind" -> mayBeBehind(failure, suspensions);
            default -> false;
          };
      if (!isAllowed) {
        report.addViolation("P2", "after " + runningMicros / 1000 + " ms: " + failure);
      }
    }
  }

  private static boolean mayBeBehind(Failure failure, List<Fault> suspensions) {
    return failure.hasForeignToken()
        || failure.incarnation() != 0
        || sumSuspendedMicros(failure, failure.startMicros(), suspensions) > 0;
  }

  private static long sumSuspendedMicros(
      Failure failure, long sinceMicros, List<Fault> suspensions) {
    return suspensions.stream()
        .filter(fault -> fault.device() == failure.device())
        .mapToLong(fault ->
            Math.max(
                0,
                Math.min(fault.endMicros(), failure.endMicros())
                    - Math.max(fault.startMicros(), sinceMicros)))
        .sum();
  }
}
