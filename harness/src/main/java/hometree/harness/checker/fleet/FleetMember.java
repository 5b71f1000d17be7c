package hometree.harness.checker.fleet;

import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Fault;
import hometree.harness.checker.history.Recorder;
import hometree.harness.checker.load.CheckedDevice;
import hometree.harness.checker.load.Plan;
import hometree.harness.checker.load.SyntheticFiles;
import hometree.harness.client.ApiClient;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.NamespaceNetwork;
import hometree.harness.workload.DeviceClass;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** One device of a fleet, and the way in which it leaves its household and returns. */
final class FleetMember {
  enum Absence {
    NONE,
    /** A laptop that is away loses its packets. */
    CUT_OFF,
    /** A laptop at home has its sync paused. */
    PAUSED,
    /** A small device sleeps. */
    FROZEN,
    /** A desktop crashes. */
    KILLED
  }

  /** A start takes several CPU-seconds of a machine that all share, so few devices restart. */
  private static final int KILLED_INDEX = 10;

  /** For devices with little to do: see {@code journal/500-devices.md} for what each saves. */
  private static final List<String> COMPACT_JAVA_OPTIONS =
      List.of(
          "-Xms32m",
          "-Xmn8m",
          "-XX:TrimNativeHeapInterval=0",
          "-Djdk.pollerMode=VTHREAD_POLLERS",
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:ActiveProcessorCount=2",
          "-Djdk.virtualThreadScheduler.parallelism=2");

  final int index;
  final Absence absence;
  final DeviceProcess process;
  final CheckedDevice device;
  final SyntheticFiles syntheticFiles;
  private final String name;
  private final Recorder recorder;
  private final NamespaceNetwork network;
  private long departureMicros;

  FleetMember(HouseholdPlan plan, int index, Path directory, Recorder recorder, FleetSite site) {
    this.index = index;
    this.recorder = recorder;
    network = site.network();
    name = plan.getName() + "/" + Plan.formatDeviceName(index);
    DeviceClass deviceClass = HouseholdPlan.listDeviceClasses(plan.getDeviceCount()).get(index);
    boolean isAway = plan.awayLaptops().contains(index);
    absence =
        switch (deviceClass) {
          case LAPTOP -> isAway ? Absence.CUT_OFF : Absence.PAUSED;
          case PHONE -> Absence.FROZEN;
          case DESKTOP, NAS, DRIVE -> index == KILLED_INDEX ? Absence.KILLED : Absence.NONE;
        };
    DeviceSpec spec = createSpec(plan, deviceClass, site.cores());
    process =
        new DeviceProcess(
            isAway ? site.addAwayHost(name, spec) : spec, directory.resolve(spec.name()));
    device = new CheckedDevice(index, plan.load(), process, recorder);
    syntheticFiles = new SyntheticFiles(device);
  }

  /** Returns a client that works on the caller's thread. */
  ApiClient getClient() {
    return process.getTimingClient();
  }

  boolean isLaptop() {
    return absence == Absence.CUT_OFF || absence == Absence.PAUSED;
  }

  /** Returns whether the device answers its clients while it is absent. */
  boolean keepsRunning() {
    return absence != Absence.FROZEN && absence != Absence.KILLED;
  }

  void startAbsence() {
    departureMicros = Event.getCurrentMicros();
    switch (absence) {
      case CUT_OFF -> network.setConnected(name, false);
      case PAUSED -> getClient().pauseSync();
      case FROZEN -> process.freeze();
      case KILLED -> process.kill();
      case NONE -> {}
    }
  }

  void endAbsence() {
    switch (absence) {
      case CUT_OFF -> network.setConnected(name, true);
      case PAUSED -> getClient().resumeSync();
      case FROZEN -> process.unfreeze();
      case KILLED -> process.start();
      case NONE -> {
        return;
      }
    }
    String kind = absence == Absence.KILLED ? "KILL" : absence.name();
    recorder.recordEvent(
        new Fault(
            index, kind, absence == Absence.FROZEN, departureMicros, Event.getCurrentMicros()));
  }

  /** Changes synthetic files, and waits until the device has recorded them. */
  void createBacklog(int changeCount) {
    syntheticFiles.openVolume().applyChurn(changeCount);
    getClient().sendRequest("POST", "/v1/volumes/rescan?volume=synthetic", null).requireSuccess();
  }

  String getAbsenceLabel() {
    return absence.name().toLowerCase(Locale.ROOT);
  }

  @Override
  public String toString() {
    return name;
  }

  private DeviceSpec createSpec(HouseholdPlan plan, DeviceClass deviceClass, CoreShares cores) {
    boolean isSmall = deviceClass == DeviceClass.PHONE;
    DeviceSpec spec =
        DeviceSpec.ofName(Plan.formatDeviceName(index))
            .withSyntheticVolumes()
            .withJavaOptions(
                List.of(
                    isSmall ? "-Xmx256m" : "-Xmx512m",
                    "-XX:ActiveProcessorCount="
                        + (isSmall || deviceClass == DeviceClass.NAS ? 2 : 4)));
    if (plan.kind() == HouseholdPlan.Kind.QUIET) {
      return spec.withCommandPrefix(CoreShares.createPrefix(cores.quietHousehold()));
    }
    boolean movesLargeFiles =
        plan.kind() == HouseholdPlan.Kind.HEAVY
            && (index == 0 || plan.awayLaptops().contains(index));
    return movesLargeFiles ? spec : spec.withJavaOptions(COMPACT_JAVA_OPTIONS);
  }
}
