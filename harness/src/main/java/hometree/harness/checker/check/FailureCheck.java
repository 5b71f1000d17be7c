package hometree.harness.checker.check;

import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Disconnection;
import hometree.harness.checker.history.Event.Failure;
import hometree.harness.checker.history.Event.Fault;
import hometree.harness.checker.history.Event.Read;
import hometree.harness.checker.history.Event.StatusChange;
import hometree.harness.checker.history.History;
import hometree.harness.checker.history.WriteKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** P2: a running device always lists, refuses a read within 3 s, and fails in no other way. */
final class FailureCheck {
  private static final long REFUSAL_DEADLINE_MICROS = 3_000_000;
  private static final long ANSWER_DEADLINE_MICROS = 60_000_000;

  private final List<Fault> suspensions;
  private final List<Disconnection> disconnections;
  private final List<StatusChange> statusChanges;
  private final Report report;

  private FailureCheck(History history, Report report) {
    suspensions = history.listEvents(Fault.class).stream().filter(Fault::suspendsDevice).toList();
    disconnections = history.listEvents(Disconnection.class);
    statusChanges = history.listEvents(StatusChange.class);
    this.report = report;
  }

  static void checkFailures(History history, Report report) {
    FailureCheck check = new FailureCheck(history, report);
    for (Failure failure : history.listEvents(Failure.class)) {
      check.checkFailure(failure);
      check.checkWait(
          failure,
          failure.device(),
          failure.owner(),
          failure.progressMicros(),
          failure.endMicros());
    }
    for (Read read : history.listEvents(Read.class)) {
      check.checkWait(read, read.device(), read.owner(), read.startMicros(), read.endMicros());
    }
  }

  /** Whatever its outcome, a read must not wait for an unreachable owner. */
  private void checkWait(Event read, int device, int owner, long startMicros, long endMicros) {
    for (Disconnection disconnection : listDisconnections(device, owner, startMicros, endMicros)) {
      // Bytes that arrive meanwhile are from a cache or a holder, whose link may be slow.
      if (read instanceof Read && endMicros < disconnection.endMicros()) {
        continue;
      }
      long runningMicros =
          measureRunningMicros(
              device,
              Math.max(startMicros, disconnection.startMicros()),
              Math.min(endMicros, disconnection.endMicros()));
      report.raiseMaximum("longest wait for a disconnected owner, ms", runningMicros / 1000);
      if (runningMicros > REFUSAL_DEADLINE_MICROS) {
        report.addViolation("P2", "disconnected for " + runningMicros / 1000 + " ms: " + read);
      }
    }
  }

  private void checkFailure(Failure failure) {
    report.addCount("failure " + failure.code(), 1);
    long runningMicros =
        measureRunningMicros(failure.device(), findUnreachableMicros(failure), failure.endMicros());
    if (runningMicros > REFUSAL_DEADLINE_MICROS
        && runningMicros <= ANSWER_DEADLINE_MICROS
        && isAnswerOfReachableOwner(failure)) {
      report.addCount("late answers of reachable owners", 1);
      report.raiseMaximum("slowest answer of a reachable owner, ms", runningMicros / 1000);
      return;
    }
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
            yield isRead ? runningMicros <= REFUSAL_DEADLINE_MICROS : mayBeBehind(failure);
          }
          case "revision_changed" -> failure.operation().equals("read");
          case "edit_conflict" -> failure.operation().equals(WriteKind.SET_NOTE.name());
          case "replica_behind" -> mayBeBehind(failure);
          default -> false;
        };
    if (!isAllowed) {
      report.addViolation("P2", "after " + runningMicros / 1000 + " ms: " + failure);
    }
  }

  /**
   * The owner counts as unreachable from its last bytes, unless it was disconnected only later.
   * Overlapping disconnections count as one; earlier ones are left to {@link #checkWait}.
   */
  private long findUnreachableMicros(Failure failure) {
    List<Disconnection> overlapping =
        new ArrayList<>(
            listDisconnections(
                failure.device(), failure.owner(), failure.progressMicros(), failure.endMicros()));
    overlapping.sort(Comparator.comparingLong(Disconnection::startMicros));
    long startMicros = failure.progressMicros();
    long endMicros = failure.progressMicros();
    for (Disconnection disconnection : overlapping) {
      startMicros =
          disconnection.startMicros() > endMicros ? disconnection.startMicros() : startMicros;
      endMicros = Math.max(endMicros, disconnection.endMicros());
    }
    return startMicros;
  }

  private List<Disconnection> listDisconnections(
      int device, int owner, long startMicros, long endMicros) {
    return disconnections.stream()
        .filter(disconnection ->
            disconnection.startMicros() < endMicros
                && startMicros < disconnection.endMicros()
                && disconnection.separatesDevices(device, owner))
        .toList();
  }

  /**
   * A connected owner ends a response when its file has changed, and refuses reads while it
   * recovers. Either answer can be late, behind a scan or a state transfer.
   */
  private boolean isAnswerOfReachableOwner(Failure failure) {
    boolean isBrokenResponse =
        failure.operation().equals("transfer") && failure.code().equals(Failure.NO_RESPONSE);
    boolean isRefusal =
        failure.operation().equals("read")
            && List.of("owner_unreachable", Failure.MOUNT_ERROR).contains(failure.code());
    return isKnownConnected(failure)
        && (isBrokenResponse || (isRefusal && isOwnerRecovering(failure)));
  }

  private boolean isOwnerRecovering(Failure failure) {
    return statusChanges.stream()
        .filter(
            change -> change.device() == failure.owner() && change.micros() <= failure.endMicros())
        .max(Comparator.comparingLong(StatusChange::micros))
        .filter(change -> change.state().equals("recovering"))
        .isPresent();
  }

  /** A history that has any disconnection has all of them. */
  private boolean isKnownConnected(Failure failure) {
    return !disconnections.isEmpty()
        && listDisconnections(
                failure.device(), failure.owner(), failure.progressMicros(), failure.endMicros())
            .isEmpty();
  }

  private boolean mayBeBehind(Failure failure) {
    return failure.hasForeignToken()
        || failure.incarnation() != 0
        || sumSuspendedMicros(failure.device(), failure.startMicros(), failure.endMicros()) > 0;
  }

  private long measureRunningMicros(int device, long startMicros, long endMicros) {
    return endMicros - startMicros - sumSuspendedMicros(device, startMicros, endMicros);
  }

  private long sumSuspendedMicros(int device, long startMicros, long endMicros) {
    return suspensions.stream()
        .filter(fault -> fault.device() == device)
        .mapToLong(fault ->
            Math.max(
                0,
                Math.min(fault.endMicros(), endMicros)
                    - Math.max(fault.startMicros(), startMicros)))
        .sum();
  }
}
