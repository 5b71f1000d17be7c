package hometree.transport;

import hometree.runtime.SilenceClock;
import hometree.runtime.TaskGroup;
import hometree.runtime.TaskRunner;
import hometree.transport.address.Address;
import hometree.transport.dial.Dialer;
import hometree.transport.membership.RefusedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Keeps dialing one peer while it has no direct link. Thread-safe, and no method blocks. */
final class Redialer {
  /** A refusal costs both sides a TLS handshake. */
  private static final Duration MIN_DELAY_AFTER_REFUSAL = Duration.ofSeconds(1);

  /** Performs one attempt, and runs {@code connectListener} for each TCP connection. */
  interface Dial {
    void run(List<Address> addresses, Runnable connectListener) throws IOException;
  }

  private enum Trigger {
    TIMER,
    NETWORK_EVENT,
    PROBE
  }

  private static final class Attempt {
    final List<Address> addresses;
    final Trigger trigger;
    final long startNanos;
    volatile boolean hasConnected;

    Attempt(List<Address> addresses, Trigger trigger, long startNanos) {
      this.startNanos = startNanos;
      this.addresses = addresses;
      this.trigger = trigger;
    }

    /**
     * Returns whether this attempt makes {@code next} redundant. A SYN that was sent before an
     * event may have been lost, and TCP repeats it only after a second. A stalled process may not
     * have sent it yet.
     */
    boolean covers(Attempt next, SilenceClock clock) {
      return addresses.containsAll(next.addresses)
          && (next.trigger == Trigger.TIMER
              || hasConnected
              || (trigger != Trigger.TIMER
                  && clock.measureNanos(startNanos, next.startNanos)
                      < Dialer.ATTEMPT_DELAY.toNanos()));
    }
  }

  private final BooleanSupplier hasDirectLink;
  private final TaskGroup threads;
  private final SilenceClock clock;
  private final Supplier<List<Address>> addressSupplier;
  private final Supplier<Duration> minDelaySupplier;
  private final Dial dial;
  private final Backoff backoff;
  private final List<Attempt> runningAttempts = new ArrayList<>();
  private TaskRunner.@Nullable Timer timer;
  private boolean enabled;

  /** The consecutive attempts that a probe has caused and that led to no stable link. */
  private int probeAttemptCount;

  private long nextProbeAttemptNanos;

  /** {@code minDelaySupplier} returns the shortest interval between periodic attempts. */
  Redialer(
      BooleanSupplier hasDirectLink,
      TaskGroup threads,
      SilenceClock clock,
      Supplier<List<Address>> addressSupplier,
      Supplier<Duration> minDelaySupplier,
      Dial dial,
      RandomGenerator random) {
    backoff = new Backoff(threads::getMonotonicNanos, random);
    nextProbeAttemptNanos = threads.getMonotonicNanos();
    this.minDelaySupplier = minDelaySupplier;
    this.hasDirectLink = hasDirectLink;
    this.threads = threads;
    this.clock = clock;
    this.addressSupplier = addressSupplier;
    this.dial = dial;
  }

  synchronized void setEnabled(boolean enabled) {
    boolean starting = enabled && !this.enabled;
    this.enabled = enabled;
    if (starting) {
      dialNow();
    }
  }

  /** Restarts the backoff and dials every known address. */
  synchronized void dialNow() {
    backoff.reset();
    startAttempt(addressSupplier.get(), Trigger.NETWORK_EVENT);
  }

  /**
   * Dials {@code address}, from which a probe or its reply has arrived. The interval between such
   * attempts doubles, because the sender may be a device that refuses this one.
   */
  synchronized void handleProbe(Address address) {
    if (threads.getMonotonicNanos() - nextProbeAttemptNanos >= 0
        && startAttempt(List.of(address), Trigger.PROBE)) {
      double delayNanos = Math.scalb((double) Backoff.MIN_DELAY.toNanos(), probeAttemptCount++);
      nextProbeAttemptNanos =
          threads.getMonotonicNanos() + Math.min((long) delayNanos, Backoff.MAX_DELAY.toNanos());
    }
  }

  /** Reacts to the end of a link; only one that was {@code stable} restarts the backoff. */
  synchronized void handleLinkEnd(boolean stable) {
    if (stable) {
      probeAttemptCount = 0;
      nextProbeAttemptNanos = threads.getMonotonicNanos();
      dialNow();
    } else {
      scheduleAttempt(Backoff.MIN_DELAY);
    }
  }

  private synchronized boolean startAttempt(List<Address> addresses, Trigger trigger) {
    Attempt attempt = new Attempt(addresses, trigger, threads.getMonotonicNanos());
    if (!enabled
        || hasDirectLink.getAsBoolean()
        || runningAttempts.stream().anyMatch(running -> running.covers(attempt, clock))) {
      return false;
    }
    runningAttempts.add(attempt);
    threads.execute(() -> runAttempt(attempt));
    return true;
  }

  private void runAttempt(Attempt attempt) {
    Duration minimumDelay = Backoff.MIN_DELAY;
    try {
      dial.run(attempt.addresses, () -> attempt.hasConnected = true);
    } catch (IOException e) {
      minimumDelay = e instanceof RefusedException ? MIN_DELAY_AFTER_REFUSAL : minimumDelay;
    } finally {
      synchronized (this) {
        runningAttempts.remove(attempt);
        scheduleAttempt(minimumDelay);
      }
    }
  }

  private synchronized void scheduleAttempt(Duration minimumDelay) {
    if (timer != null) {
      timer.cancel();
    }
    if (enabled && !hasDirectLink.getAsBoolean()) {
      timer =
          threads.schedule(
              () -> startAttempt(addressSupplier.get(), Trigger.TIMER),
              Duration.ofNanos(
                  backoff.computeDelayNanos(
                      Collections.max(List.of(minimumDelay, minDelaySupplier.get())))));
    }
  }
}
