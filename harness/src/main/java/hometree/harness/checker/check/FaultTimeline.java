package hometree.harness.checker.check;

import hometree.harness.checker.history.Event.Disconnection;
import hometree.harness.checker.history.Event.Fault;
import hometree.harness.checker.history.Event.StatusChange;
import hometree.harness.checker.history.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/** When the devices of a history were suspended, disconnected, faulty or recovering. */
final class FaultTimeline {
  /** A connection that is up for less than this carries no request and answer. */
  private static final long MIN_CONNECTION_MICROS = 1_000_000;

  /** The clocks of two machines differ by less than this. */
  static final long CLOCK_TOLERANCE_MICROS = 500_000;

  /** After an outage, devices reconnect within this time plus a twentieth of the outage. */
  private static final long RECONNECTION_MICROS = 5_000_000;

  private static final int BACKOFF_DIVISOR = 20;

  private static final String RECOVERY = "RECOVERY";

  /** The kinds of fault that close no connection, and so need no time to reconnect. */
  private static final Set<String> CONNECTED_KINDS = Set.of(RECOVERY, Fault.CHECKER_PAUSE);

  private static final Set<String> PROCESS_ENDING_KINDS =
      Set.of("KILL", "CUT_OFF_AND_KILL", "RESTART", "RESTORE", "RESTORE_CUT_OFF", "WIPE");

  record Interval(long startMicros, long endMicros) {
    boolean overlaps(long otherStartMicros, long otherEndMicros) {
      return otherStartMicros <= endMicros && startMicros <= otherEndMicros;
    }
  }

  private final List<Fault> faults;
  private final List<Fault> suspensions;
  private final List<Disconnection> disconnections;

  FaultTimeline(History history) {
    faults = new ArrayList<>(history.listEvents(Fault.class));
    faults.removeIf(fault -> fault.kind().equals(Fault.STATE_TRANSFER));
    faults.addAll(listRecoveries(history));
    suspensions = faults.stream().filter(Fault::suspendsDevice).toList();
    disconnections =
        history.listEvents(Disconnection.class).stream()
            .sorted(Comparator.comparingLong(Disconnection::startMicros))
            .toList();
  }

  /** Returns whether {@code owner} may have been unable to serve {@code device} in the interval. */
  boolean hasOutage(int device, int owner, Interval interval) {
    return faults.stream()
            .filter(fault -> fault.device() == device || fault.device() == owner)
            .anyMatch(fault ->
                CONNECTED_KINDS.contains(fault.kind())
                    ? interval.overlaps(
                        fault.startMicros() - CLOCK_TOLERANCE_MICROS,
                        fault.endMicros() + CLOCK_TOLERANCE_MICROS)
                    : affectsInterval(fault.startMicros(), fault.endMicros(), interval))
        || disconnections.stream()
            // A power loss is recorded as the disconnection of that device alone.
            .filter(cut ->
                cut.separatesDevices(device, owner)
                    || (device == owner && cut.devices().equals(List.of(device))))
            .anyMatch(cut -> affectsInterval(cut.startMicros(), cut.endMicros(), interval));
  }

  /**
   * Returns whether a fault ended the process of {@code device}, or kept it down, in the interval.
   */
  boolean hasProcessEnd(int device, Interval interval) {
    return faults.stream()
            .filter(
                fault -> fault.device() == device && PROCESS_ENDING_KINDS.contains(fault.kind()))
            .anyMatch(fault -> interval.overlaps(fault.startMicros(), fault.endMicros()))
        || disconnections.stream()
            .filter(cut ->
                cut.devices().equals(List.of(device)) && getRestartMicros(cut) < cut.endMicros())
            .anyMatch(cut ->
                interval.overlaps(cut.startMicros() - CLOCK_TOLERANCE_MICROS, cut.endMicros()));
  }

  /** Returns the disjoint parts of {@code interval} in which the two devices were disconnected. */
  List<Interval> listDisconnections(int device, int owner, Interval interval) {
    return mergeDisconnections(device, owner, interval, Disconnection::endMicros);
  }

  /**
   * As {@link #listDisconnections}, but a power loss ends with the command that restarts the
   * device.
   */
  List<Interval> listDisconnectionsUntilRestart(int device, int owner, Interval interval) {
    return mergeDisconnections(device, owner, interval, this::getRestartMicros);
  }

  private long getRestartMicros(Disconnection disconnection) {
    return faults.stream()
        .filter(fault -> fault.kind().equals(Fault.EXTERNAL_KILL))
        .filter(fault -> disconnection.devices().equals(List.of(fault.device())))
        .mapToLong(Fault::startMicros)
        .filter(
            micros -> micros >= disconnection.startMicros() && micros < disconnection.endMicros())
        .max()
        .orElse(disconnection.endMicros());
  }

  private List<Interval> mergeDisconnections(
      int device, int owner, Interval interval, ToLongFunction<Disconnection> getEndMicros) {
    List<Interval> merged = new ArrayList<>();
    for (Disconnection disconnection : disconnections) {
      long startMicros = Math.max(disconnection.startMicros(), interval.startMicros());
      long endMicros = Math.min(getEndMicros.applyAsLong(disconnection), interval.endMicros());
      if (startMicros >= endMicros || !disconnection.separatesDevices(device, owner)) {
        continue;
      }
      if (!merged.isEmpty() && startMicros - merged.getLast().endMicros() < MIN_CONNECTION_MICROS) {
        Interval previous = merged.removeLast();
        startMicros = previous.startMicros();
        endMicros = Math.max(endMicros, previous.endMicros());
      }
      merged.add(new Interval(startMicros, endMicros));
    }
    return merged;
  }

  /** Returns the length of {@code interval} without the suspensions of {@code device}. */
  long measureRunningMicros(int device, Interval interval) {
    return interval.endMicros() - interval.startMicros() - sumSuspendedMicros(device, interval);
  }

  long sumSuspendedMicros(int device, Interval interval) {
    return suspensions.stream()
        .filter(fault -> fault.device() == device)
        .mapToLong(fault ->
            Math.max(
                0,
                Math.min(fault.endMicros(), interval.endMicros())
                    - Math.max(fault.startMicros(), interval.startMicros())))
        .sum();
  }

  private static boolean affectsInterval(long startMicros, long endMicros, Interval interval) {
    return interval.overlaps(
        startMicros - CLOCK_TOLERANCE_MICROS,
        endMicros + RECONNECTION_MICROS + (endMicros - startMicros) / BACKOFF_DIVISOR);
  }

  private static List<Fault> listRecoveries(History history) {
    List<Fault> recoveries = new ArrayList<>();
    Map<Integer, Long> nextChangeMicros = new HashMap<>();
    for (StatusChange change :
        history.listEvents(StatusChange.class).stream()
            .sorted(Comparator.comparingLong(StatusChange::micros).reversed())
            .toList()) {
      long endMicros = nextChangeMicros.getOrDefault(change.device(), Long.MAX_VALUE / 2);
      if (change.state().equals("recovering")) {
        recoveries.add(new Fault(change.device(), RECOVERY, false, change.micros(), endMicros));
      }
      nextChangeMicros.put(change.device(), change.micros());
    }
    return recoveries;
  }
}
