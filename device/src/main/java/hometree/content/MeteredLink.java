package hometree.content;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.store.KeyValueStore;
import hometree.store.LocalKey;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/**
 * Whether this device pays for its traffic. Transfers that nobody is waiting for are held while it
 * does; metadata and explicit reads continue. Thread-safe.
 */
public final class MeteredLink {
  /** Why a transfer is held, and the remedy. */
  public static final String HOLD_REASON =
      "it is held on a metered link; change the network, or run \"hometree sync metered off\"";

  /** The time in which the operating system classifies a new network. */
  public static final Duration SETTLE_DELAY = Duration.ofSeconds(1);

  /** A person can mark a network as metered without any change of routes. */
  private static final Duration CHECK_INTERVAL = Duration.ofMinutes(5);

  private static final byte[] KEY = LocalKey.METERED_MODE.getKey();

  /** Names are stored. */
  public enum Mode {
    ON,
    OFF,
    /** Follows the operating system. */
    AUTO;

    public static Mode parse(String text) {
      return Arrays.stream(values())
          .filter(mode -> mode.name().equalsIgnoreCase(text.strip()))
          .findAny()
          .orElseThrow(() ->
              new HometreeException(
                  ErrorCode.INVALID_REQUEST,
                  "the metered mode \"%s\" is invalid: expected on, off or auto".formatted(text)));
    }

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final KeyValueStore store;
  private final BooleanSupplier isSystemMetered;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile Mode mode;
  private volatile boolean isMetered;

  /** {@code isSystemMetered} may block. It is first called after {@link #startChecks}. */
  public MeteredLink(KeyValueStore store, BooleanSupplier isSystemMetered) {
    this.store = store;
    this.isSystemMetered = isSystemMetered;
    byte[] value = store.get(KEY);
    mode = value == null ? Mode.AUTO : Mode.parse(new String(value, StandardCharsets.US_ASCII));
    isMetered = mode == Mode.ON;
  }

  /** Never blocks. */
  public boolean isMetered() {
    return isMetered;
  }

  public Mode getMode() {
    return mode;
  }

  /** Runs {@code listener}, which must not block, after each change of {@link #isMetered}. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public synchronized void setMode(Mode newMode) {
    store.putDurably(KEY, newMode.name().getBytes(StandardCharsets.US_ASCII));
    mode = newMode;
    refreshState();
  }

  /** Starts the job that asks the operating system. Signal it after a change of network. */
  public Job startChecks(Scheduler scheduler) {
    Job job =
        scheduler.createJob("checking for a metered link", WorkClass.BLOCKING, this::refreshState);
    job.repeatEvery(CHECK_INTERVAL);
    job.signal();
    return job;
  }

  private synchronized void refreshState() {
    boolean wasMetered = isMetered;
    isMetered = mode == Mode.AUTO ? isSystemMetered.getAsBoolean() : mode == Mode.ON;
    if (isMetered != wasMetered) {
      listeners.forEach(Runnable::run);
    }
  }
}
