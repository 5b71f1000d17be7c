package hometree.scan.watch;

import hometree.scan.disk.ScanEnvironment;
import hometree.scan.status.ScanReport;
import java.time.Duration;

/** When a scanner next looks at its marker, retries its problems and rescans. */
public final class ProbeSchedule {
  /** The marker is in the page cache, so a probe does not spin up a disk. */
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);

  private static final Duration RECOVERY_PROBE_INTERVAL = Duration.ofMillis(50);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

  /** A longer gap between probes means that the device slept, and its drive may have travelled. */
  private static final Duration MIN_SLEEP_DURATION = Duration.ofSeconds(30);

  private final ScanEnvironment environment;
  private long probeNanos;
  private long lastProbeNanos;
  private boolean isProbeDue;
  private long retryNanos;
  private long lastProbeMillis;

  public ProbeSchedule(ScanEnvironment environment) {
    this.environment = environment;
    probeNanos = environment.getMonotonicNanos();
    lastProbeNanos = probeNanos;
    retryNanos = probeNanos + RETRY_INTERVAL.toNanos();
    lastProbeMillis = environment.getWallClockMillis();
  }

  public boolean isRescanDue(ScanReport report, Duration interval) {
    return Math.abs(environment.getWallClockMillis() - report.getLastScanMillis())
        > interval.toMillis();
  }

  public Duration getDelay() {
    return Duration.ofNanos(probeNanos - environment.getMonotonicNanos());
  }

  /** A probe stays due until the last one is {@code minInterval} old. */
  public boolean takeDueProbe(Duration minInterval) {
    long nowNanos = environment.getMonotonicNanos();
    if (nowNanos - probeNanos >= 0) {
      isProbeDue = true;
      postponeProbe(/* isRecovering= */ false);
    }
    if (!isProbeDue || nowNanos - lastProbeNanos < minInterval.toNanos()) {
      return false;
    }
    isProbeDue = false;
    lastProbeNanos = nowNanos;
    return true;
  }

  public void postponeProbe(boolean isRecovering) {
    Duration interval = isRecovering ? RECOVERY_PROBE_INTERVAL : PROBE_INTERVAL;
    probeNanos = environment.getMonotonicNanos() + interval.toNanos();
  }

  public boolean takeDueRetry() {
    if (environment.getMonotonicNanos() - retryNanos < 0) {
      return false;
    }
    retryNanos = environment.getMonotonicNanos() + RETRY_INTERVAL.toNanos();
    return true;
  }

  /** Returns whether the device has slept since the previous call. */
  public boolean takeWakeUp() {
    long previousMillis = lastProbeMillis;
    lastProbeMillis = environment.getWallClockMillis();
    return lastProbeMillis - previousMillis > MIN_SLEEP_DURATION.toMillis();
  }
}
