package hometree.harness.identity;

import java.time.Duration;
import java.util.List;

/** The devices under test, simulated or real. They are numbered from 0. */
public interface TestedHousehold {
  int getDeviceCount();

  Disks getDisks();

  DeviceClient getClient(int device);

  /** Runs {@code steps}, which call {@link #getDisks}, in order and concurrently with the scans. */
  void runSteps(List<Runnable> steps);

  /**
   * Creates the empty root directory of {@code volume} on {@code device}, and returns whether its
   * file system records birth times.
   */
  boolean createDisk(int device, String volume);

  default boolean isPortable(String volume) {
    return false;
  }

  void addVolume(String volume);

  void removeVolume(String volume);

  /**
   * Wipes the state of {@code device}, joins again, adds its volumes and retires the old member.
   */
  void reinstallDevice(int device, FaultListener faultListener);

  /** Lets a random time of up to a few seconds pass. */
  void sleepRandomly();

  /** Advances every clock by {@code duration}, and returns false if that is impossible. */
  boolean tryAdvanceClocks(Duration duration);

  /** Injects or repairs a random fault. */
  void injectFault(FaultListener faultListener);

  /** Ends all faults, and returns once the devices are idle and hold the same changes. */
  void awaitConvergence();

  /** Waits for further changes, within the deadline of the last {@link #awaitConvergence}. */
  default void awaitLateChanges() {
    awaitConvergence();
  }

  /** Adds {@code message} to the trace of the run. */
  void logAction(String message);
}
