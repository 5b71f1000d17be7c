package hometree.harness.checker.load;

import hometree.harness.Concurrency;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Attempt;
import hometree.harness.checker.history.Event.Fault;
import hometree.harness.checker.history.Event.Rewrite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** The client threads of the devices that this process drives. */
public final class Load {
  private static final Duration READ_INTERVAL = Duration.ofMillis(40);
  private static final Duration REWRITE_INTERVAL = Duration.ofMillis(250);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(150);
  private static final Duration CLOCK_INTERVAL = Duration.ofMillis(20);

  /** Longer pauses of this process make its time measurements meaningless. */
  private static final long MAX_PAUSE_MICROS = 250_000;

  private static final int MAX_SESSION_LISTINGS = 20;
  private static final int MAX_SESSION_FAILURES = 3;

  private final List<CheckedDevice> devices;
  private final long startMicros;
  private final long endMicros;
  private final int intervalFactor;
  private final AtomicReference<Session> latestWriteSession = new AtomicReference<>(Session.NONE);

  private final List<Runnable> clients = new ArrayList<>();

  public Load(List<CheckedDevice> devices, long startMicros) {
    this.devices = devices;
    this.startMicros = startMicros;
    endMicros = startMicros + devices.getFirst().plan.seconds() * 1_000_000L;
    intervalFactor = devices.getFirst().plan.intervalFactor();
  }

  /** Adds a task that runs beside the clients; {@link #runClients} waits for it. */
  public void addTask(Runnable task) {
    clients.add(task);
  }

  public void addMountClients(MountClient mount) {
    clients.add(mount::mountTree);
    clients.add(
        () -> repeatStep(REWRITE_INTERVAL, () -> mount.hasMounted() && mount.recordListing()));
    clients.add(
        () -> repeatStep(READ_INTERVAL, () -> mount.hasMounted() && mount.readRandomFile()));
  }

  /**
   * Runs the load for the planned time.
   *
   * @param earlierAttempts those of a previous process that drove the only device
   * @param faultDensity that of the {@link FaultInjector} of each device
   */
  public void runClients(List<Attempt> earlierAttempts, FaultDensity faultDensity) {
    clients.add(this::recordPauses);
    Semaphore rollbackPermit = new Semaphore(1, true);
    Semaphore faultPermits =
        new Semaphore(faultDensity == FaultDensity.SPARSE ? 1 : devices.size(), true);
    for (CheckedDevice device : devices) {
      WriteClient writer =
          new WriteClient(device, startMicros, earlierAttempts, latestWriteSession::set);
      ListingClient lister = new ListingClient(device.plan.createRandom(device.index, "list"));
      ReadClient reader = new ReadClient(device, device.plan.createRandom(device.index, "read"));
      Random rewrites = device.plan.createRandom(device.index, "rewrite");
      Duration writeInterval = Duration.ofSeconds(1).dividedBy(device.plan.getWritesPerSecond());
      clients.add(() -> repeatStep(writeInterval, writer::makeNextWrite));
      clients.add(() ->
          repeatStep(READ_INTERVAL, () -> lister.recordListing(device, Session.NONE) != null));
      clients.add(() -> repeatStep(READ_INTERVAL, reader::readRandomFile));
      clients.add(() -> repeatStep(REWRITE_INTERVAL, () -> rewriteContent(device, rewrites)));
      clients.add(() -> runSessions(device.plan.createRandom(device.index, "session")));
      if (faultDensity != FaultDensity.NONE) {
        FaultInjector injector = new FaultInjector(device, devices, rollbackPermit);
        clients.add(() -> injector.injectFaults(this::isRunning, faultDensity, faultPermits));
      }
    }
    Concurrency.runInParallel(clients, Runnable::run);
    devices.forEach(CheckedDevice::restartIfExited);
  }

  private boolean isRunning() {
    return Event.getCurrentMicros() < endMicros;
  }

  private void repeatStep(Duration interval, BooleanSupplier step) {
    sleepUntilFirstStep(interval);
    while (isRunning()) {
      Duration retryDelay = step.getAsBoolean() ? Duration.ZERO : RETRY_INTERVAL;
      sleepDuringLoad(interval.multipliedBy(intervalFactor).plus(retryDelay));
    }
  }

  /** Spreads clients with long intervals, which would otherwise all step at once. */
  private void sleepUntilFirstStep(Duration interval) {
    sleepDuringLoad(interval.multipliedBy(ThreadLocalRandom.current().nextInt(intervalFactor)));
  }

  private void sleepDuringLoad(Duration duration) {
    Concurrency.sleep(
        Duration.ofNanos(
            Math.min(duration.toNanos(), (endMicros - Event.getCurrentMicros()) * 1000)));
  }

  /** Continues the session of a recent write on random devices, until it is old or stuck. */
  private void runSessions(Random random) {
    ListingClient lister = new ListingClient(random);
    sleepUntilFirstStep(READ_INTERVAL);
    while (isRunning()) {
      Session session = Objects.requireNonNull(latestWriteSession.get());
      if (!session.name().isEmpty()) {
        session =
            new Session(
                session.name()
                    + "/"
                    + Event.getCurrentMicros()
                    + "-"
                    + Thread.currentThread().threadId(),
                session.token());
      }
      int failureCount = 0;
      for (int step = 0;
          step < MAX_SESSION_LISTINGS && failureCount < MAX_SESSION_FAILURES && isRunning();
          step++) {
        Session continued =
            lister.recordListing(devices.get(random.nextInt(devices.size())), session);
        failureCount += continued == null ? 1 : 0;
        session = Objects.requireNonNullElse(continued, session);
        sleepDuringLoad(READ_INTERVAL.multipliedBy(intervalFactor));
      }
    }
  }

  private static boolean rewriteContent(CheckedDevice device, Random random) {
    ContentFile file = new ContentFile(device.index, random.nextInt(Plan.CONTENT_FILE_COUNT));
    try {
      int version = device.volume.readVersion(file) + 1;
      long rewriteMicros = Event.getCurrentMicros();
      device.volume.writeContent(file, version);
      device.recorder.recordEvent(
          new Rewrite(
              device.index, file.index(), version, rewriteMicros, Event.getCurrentMicros()));
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void recordPauses() {
    long previousMicros = Event.getCurrentMicros();
    while (previousMicros < endMicros) {
      Concurrency.sleep(CLOCK_INTERVAL);
      long micros = Event.getCurrentMicros();
      if (micros - previousMicros > MAX_PAUSE_MICROS) {
        for (CheckedDevice device : devices) {
          device.recorder.recordEvent(
              new Fault(device.index, Fault.CHECKER_PAUSE, true, previousMicros, micros));
        }
      }
      previousMicros = micros;
    }
  }
}
