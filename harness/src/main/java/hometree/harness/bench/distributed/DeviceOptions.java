package hometree.harness.bench.distributed;

import hometree.harness.Options;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** All but the index, address, interface and directory are equal on all machines. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class DeviceOptions {
  private static final int MAX_FILE_COUNT = 100_000_000;
  private static final int MAX_SECONDS = 3_600;

  @Option(names = "--index", required = true, description = "This device's number, from 0.")
  int index;

  @Option(names = "--directory", required = true, description = "A new directory for its state.")
  Path directory;

  @Option(names = "--address", required = true, description = "This machine's IPv4 address.")
  String address;

  @Option(
      names = "--interface",
      required = true,
      description = "The interface with that address. Outages stop all its traffic.")
  String interfaceName;

  @Option(names = "--nas", required = true, description = "The address of device 0.")
  String nasAddress;

  @Option(names = "--port", description = "The first of three TCP ports to listen on.")
  int port = 7_500;

  @Option(names = "--devices", description = "Devices in the household.")
  int deviceCount = 14;

  @Option(names = "--files", description = "Files in the household.")
  int fileCount = 3_000_000;

  @Option(names = "--changes", description = "The laptop's backlog.")
  int changeCount = 300_000;

  @Option(names = "--backlog", description = "Its changes: ${COMPLETION-CANDIDATES}.")
  Backlog backlog = Backlog.MIXED;

  @Option(
      names = "--laptops",
      description = "The laptops that return at once, each with a backlog.")
  int laptopCount = 1;

  @Option(
      names = "--outages",
      split = ",",
      defaultValue = "silent,interface,wake,two-awake",
      description = "One for each round, of ${COMPLETION-CANDIDATES}.")
  List<Outage> outages;

  @Option(names = "--outage-seconds", description = "The least duration of an outage.")
  int outageSeconds = 600;

  @Option(names = "--cold-rounds", description = "Restart all devices before this many rounds.")
  int coldRoundCount = 1;

  @Option(names = "--period", description = "Return only at multiples of this many seconds.")
  int periodSeconds = 1;

  @Option(names = "--phase", description = "Seconds to add to those multiples.")
  int phaseSeconds;

  @Option(names = "--start", description = "The earliest first outage, in seconds since 1970.")
  long startSeconds;

  @Option(names = "--faults", description = "Kill or freeze the leading relay in each round.")
  boolean injectFaults;

  @Option(names = "--discovery", description = "Leave multicast discovery on.")
  boolean usesDiscovery;

  @Option(names = "--new-phones", description = "Finally, time a new device on each phone's link.")
  boolean addNewPhones;

  int getPeerPort() {
    return port + 1;
  }

  void validateRanges(CommandSpec command) {
    Options.requireDeviceCount(command, deviceCount);
    Options.requireRange(command, "--index", index, 0, deviceCount - 1);
    Options.requireRange(command, "--port", port, 1, 65_533);
    Options.requireRange(command, "--files", fileCount, 1_000, MAX_FILE_COUNT);
    Options.requireRange(command, "--changes", changeCount, 100, MAX_FILE_COUNT);
    Options.requireRange(command, "--laptops", laptopCount, 1, deviceCount - 1);
    Options.requireRange(command, "--outage-seconds", outageSeconds, 3, MAX_SECONDS);
    Options.requireRange(command, "--cold-rounds", coldRoundCount, 0, outages.size());
    Options.requireRange(command, "--period", periodSeconds, 1, MAX_SECONDS);
    Options.requireRange(command, "--phase", phaseSeconds, 0, periodSeconds - 1);
  }
}
