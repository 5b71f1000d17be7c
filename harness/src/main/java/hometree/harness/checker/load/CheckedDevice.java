package hometree.harness.checker.load;

import hometree.harness.Concurrency;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Failure;
import hometree.harness.checker.history.Event.Rollback;
import hometree.harness.checker.history.Event.Setup;
import hometree.harness.checker.history.Event.Stop;
import hometree.harness.checker.history.Recorder;
import hometree.harness.client.ApiClient;
import hometree.harness.client.ApiException;
import hometree.harness.client.ApiResponse;
import hometree.harness.client.PageQuery;
import hometree.harness.process.DeviceProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A device under test: its process, its disk, and requests whose failures are recorded. */
public final class CheckedDevice {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(5);

  final int index;
  final Plan plan;
  final Recorder recorder;
  final CheckedVolume volume;

  /** Held by each write and each rollback, so that a write belongs to one incarnation. */
  final ReentrantLock incarnationLock = new ReentrantLock(true);

  private final DeviceProcess process;
  private final ApiClient client;
  private final Map<String, String> slotIds = new ConcurrentHashMap<>();
  private volatile int incarnation;

  public CheckedDevice(int index, Plan plan, DeviceProcess process, Recorder recorder) {
    this(index, plan, process, process.getClient(), recorder);
  }

  CheckedDevice(int index, Plan plan, DeviceProcess process, ApiClient client, Recorder recorder) {
    this.index = index;
    this.plan = plan;
    this.process = process;
    this.recorder = recorder;
    this.client = client.withTimeout(REQUEST_TIMEOUT);
    volume = new CheckedVolume(index, process.getHomeDirectory().resolveSibling(""));
  }

  /** Creates and adds the volume, and waits for the volumes of all other devices. */
  public void setUpVolume() {
    try {
      volume.createFiles(plan);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    process.waitUntilReady();
    // Every device creates the same folders, which must show as one.
    client.putFolder(Plan.LOG_FOLDER, "tag:" + Plan.LOG_TAG + " OR ext:mark");
    client.putFolder(Plan.CONTENT_FOLDER, "ext:dat");
    addVolume();
    long fileCount =
        plan.syntheticFileCount()
            + plan.getSlotCount()
            + (long) plan.deviceCount() * Plan.CONTENT_FILE_COUNT;
    Concurrency.waitUntil(
        () -> fileCount + " files on " + process,
        SETUP_TIMEOUT,
        Duration.ofMillis(Math.min(25L * plan.intervalFactor(), 1_000)),
        () -> client.getStatus().fileCount() == fileCount);
  }

  public void recordSetup() {
    recorder.recordEvent(new Setup(index, plan.deviceCount()));
  }

  public void recordStop(long micros) {
    recorder.recordEvent(new Stop(index, micros));
  }

  /** Reads the IDs of the slots, which the writes need. */
  public void loadSlotIds() {
    process.waitUntilReady();
    client.forEachEntry(PageQuery.ofRule("ext:slot"), slot -> slotIds.put(slot.name(), slot.id()));
  }

  Map<String, String> getSlotIds() {
    return slotIds;
  }

  void addVolume() {
    client.addVolume(volume.getRoot(), Plan.VOLUME_NAME);
  }

  public DeviceProcess getProcess() {
    return process;
  }

  ApiClient getClient() {
    return client;
  }

  /** Returns a client that sends {@code token}, unless it is empty. */
  ApiClient getClient(String token) {
    return token.isEmpty() ? client : client.withHeader(ApiClient.SESSION_HEADER, token);
  }

  static String getToken(ApiResponse response) {
    return Objects.requireNonNull(response.findHeader(ApiClient.SESSION_HEADER));
  }

  String getSlotId(String name) {
    return Objects.requireNonNull(slotIds.get(name), name);
  }

  int getIncarnation() {
    return incarnation;
  }

  void setIncarnation(int incarnation) {
    this.incarnation = incarnation;
  }

  /** Returns {@code atStart} if the state directory has not been replaced since it was read. */
  int confirmIncarnation(int atStart) {
    return incarnation == atStart ? atStart : Event.UNKNOWN_INCARNATION;
  }

  /** Kills the process, runs {@code replaceState} and starts the next incarnation's numbering. */
  void rollBackState(long backupMicros, Runnable replaceState) {
    process.kill();
    incarnationLock.lock();
    try {
      replaceState.run();
      int ended = incarnation;
      recorder.recordEvent(new Rollback(index, ended, backupMicros, Event.getCurrentMicros()));
      incarnation = ended + 1;
    } finally {
      incarnationLock.unlock();
    }
  }

  /** Returns the result of {@code requests}, or records their failure and returns null. */
  <T> @Nullable T tryRequests(String operation, boolean hasForeignToken, Supplier<T> requests) {
    int atStart = incarnation;
    long startMicros = Event.getCurrentMicros();
    String code;
    String detail;
    try {
      return requests.get();
    } catch (ApiException e) {
      code = e.getResponse().getErrorCode();
      detail = e.getResponse().getText();
    } catch (UncheckedIOException e) {
      code = getFailureCode(e);
      detail = String.valueOf(e.getCause());
    }
    recorder.recordEvent(
        new Failure(
            index,
            confirmIncarnation(atStart),
            operation,
            hasForeignToken,
            code,
            detail,
            startMicros,
            Event.getCurrentMicros()));
    return null;
  }

  static String getFailureCode(UncheckedIOException failure) {
    return failure.getCause() instanceof HttpTimeoutException
        ? Failure.TIMEOUT
        : Failure.NO_RESPONSE;
  }

  /** Records it, and starts the process again, if it has ended without a fault. */
  public synchronized void restartIfExited() {
    if (!process.isRunning()) {
      long micros = Event.getCurrentMicros();
      recorder.recordEvent(
          new Failure(
              index,
              incarnation,
              "serve",
              false,
              Failure.UNEXPECTED_EXIT,
              process.readLogTail(),
              micros,
              micros));
      process.start();
    }
  }
}
