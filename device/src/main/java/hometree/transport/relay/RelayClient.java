package hometree.transport.relay;

import hometree.model.DeviceId;
import hometree.runtime.TaskGroup;
import hometree.transport.address.RelayUrl;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.dial.Dialer;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this device registered with one relay, for as long as that forwards. Thread-safe. */
final class RelayClient implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RelayClient.class);

  /** Three processes with one key replace each other's registration, and must back off. */
  private static final Duration MIN_AGE_FOR_PROMPT_RETRY = Duration.ofSeconds(2);

  /** It allows one retransmitted SYN. */
  private static final Duration RETEST_TIMEOUT = Duration.ofMillis(1200);

  /** From the end of one test to the next. A fault within it delays the switch of relays. */
  private static final long RETEST_INTERVAL_NANOS = Duration.ofMillis(300).toNanos();

  /** Traffic that is this recent shows as much as a test. */
  private static final Duration RECENT_TRAFFIC_AGE = Duration.ofMillis(300);

  private final RelayUrl url;
  private final DeviceId localDevice;
  private final Dialer dialer;
  private final SocketRegistry sockets;
  private final TaskGroup threads;
  private final Registration.Listener listener;
  private final Semaphore wakeUps = new Semaphore(0);

  /** Whether the last test has failed. A registration is then used only once it has passed one. */
  private volatile boolean isSuspect;

  /** A renewal then opens no test connections, which would slow the return of a restarted relay. */
  private volatile boolean hasPassedTest;

  private volatile @Nullable Registration registration;

  private volatile @Nullable String lastError;
  private volatile long registeredNanos;
  private long nextTestNanos;
  private boolean isTesting;

  /** How the last attempt ended. For the thread that registers. */
  private boolean hasTimedOut;

  /** Starts at once. {@code listener} also gets a change of presence for each change of state. */
  RelayClient(
      RelayUrl url,
      DeviceId localDevice,
      Dialer dialer,
      SocketRegistry sockets,
      TaskGroup threads,
      Registration.Listener listener) {
    this.url = url;
    this.localDevice = localDevice;
    this.dialer = dialer;
    this.sockets = sockets.createChild();
    this.threads = threads;
    this.listener = listener;
    nextTestNanos = threads.getMonotonicNanos();
    threads.execute(this::runRegistrations);
  }

  @Nullable Registration findRegistration() {
    return registration;
  }

  /** Returns null while registered, and during the first attempt. */
  @Nullable String findLastError() {
    return lastError;
  }

  RelaySelection.State getState() {
    if (registration == null) {
      return lastError == null ? RelaySelection.State.CONNECTING : RelaySelection.State.FAILED;
    }
    return threads.getMonotonicNanos() - registeredNanos > RelaySelection.STABLE_AGE.toNanos()
        ? RelaySelection.State.STABLE
        : RelaySelection.State.REGISTERED;
  }

  /** Makes the next attempt start at once, if there is no registration. */
  void skipBackoff() {
    wakeUps.release();
  }

  /** Ends the registration unless the relay still forwards. Rate-limited, and never blocks. */
  synchronized void requestTest() {
    Registration current = registration;
    if (current != null
        && !isTesting
        && threads.getMonotonicNanos() - nextTestNanos >= 0
        && !current.hasForwardedWithin(RECENT_TRAFFIC_AGE)) {
      isTesting = true;
      threads.execute(() -> {
        if (!current.testForwarding(RETEST_TIMEOUT)) {
          isSuspect = true;
          current.close();
        }
        endTest();
      });
    }
  }

  private synchronized void endTest() {
    isTesting = false;
    nextTestNanos = threads.getMonotonicNanos() + RETEST_INTERVAL_NANOS;
  }

  @Override
  public void close() {
    sockets.setEnabled(false);
    wakeUps.release();
  }

  private void runRegistrations() {
    try {
      RelayBackoff backoff = new RelayBackoff(threads.getMonotonicNanos());
      while (sockets.isEnabled()) {
        long startNanos = threads.getMonotonicNanos();
        wakeUps.drainPermits();
        if (runRegistration()
            && threads.getMonotonicNanos() - startNanos > MIN_AGE_FOR_PROMPT_RETRY.toNanos()) {
          backoff.recordSuccess(threads.getMonotonicNanos());
          continue; // Reads are waiting, and a relay that is down fails the next attempt quickly.
        }
        long delayMillis =
            backoff.computeDelayMillis(
                threads.getMonotonicNanos(), hasTimedOut && listener.expectsCall());
        // An attempt that has waited in a busy relay's queue has had its delay.
        long jitteredMillis =
            ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis)
                - TimeUnit.NANOSECONDS.toMillis(threads.getMonotonicNanos() - startNanos);
        if (!sockets.isEnabled() || wakeUps.tryAcquire(jitteredMillis, TimeUnit.MILLISECONDS)) {
          backoff.recordEvent(threads.getMonotonicNanos());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether the registration was in use when it ended. */
  private boolean runRegistration() {
    Attempt attempt = new Attempt();
    String error;
    try (Registration next =
        new Registration(url, localDevice, dialer, sockets, threads, listener)) {
      if (!isSuspect) {
        attempt.activate(next);
      }
      // A link can arrive before the test has ended, and its files need the route.
      next.setForwardingListener(() -> attempt.activate(next));
      if (isSuspect || !hasPassedTest) {
        threads.execute(() -> attempt.runTest(next));
      }
      while (true) {
        next.handleNextMessage();
      }
    } catch (IOException e) {
      hasTimedOut = e instanceof SocketTimeoutException;
      error = attempt.finish(Objects.requireNonNullElse(e.getMessage(), "closed by the relay"));
    }
    if (!error.equals(lastError) && sockets.isEnabled()) {
      LOG.info("cannot use {}: {}", url, error);
    }
    lastError = error;
    listener.handlePresenceChange();
    return attempt.wasActive();
  }

  /** Orders the end of a registration against the end of its first test. */
  private final class Attempt {
    private boolean isFinished;
    private boolean hasFailedTest;
    private boolean wasActive;

    synchronized boolean wasActive() {
      return wasActive;
    }

    void runTest(Registration next) {
      boolean isForwarding = next.testForwarding(Registration.TIMEOUT.dividedBy(2));
      synchronized (this) {
        if (isFinished) {
          return;
        }
        hasFailedTest = !isForwarding;
        isSuspect = hasFailedTest;
        hasPassedTest = isForwarding;
      }
      if (isForwarding) {
        activate(next);
      } else {
        next.close();
      }
    }

    void activate(Registration next) {
      synchronized (this) {
        if (isFinished || registration != null) {
          return;
        }
        registeredNanos = threads.getMonotonicNanos();
        registration = next;
        wasActive = true;
        lastError = null;
      }
      LOG.info("registered with {}", url);
      listener.handlePresenceChange();
    }

    /** Returns the cause to report. */
    synchronized String finish(String error) {
      isFinished = true;
      registration = null;
      return hasFailedTest ? "it accepts connections but forwards nothing" : error;
    }
  }
}
