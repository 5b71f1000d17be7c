package hometree.harness.bench.household;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.MemoryCgroups;
import hometree.harness.process.NamespaceNetwork;
import hometree.harness.process.ProcessUsage;
import hometree.harness.workload.DeviceClass;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies the limits of each device class: CPU affinity, memory, heap size and link speed. */
public final class DeviceLimits {
  public static final int PHONE_MEGABITS_PER_SECOND = 20;
  public static final int PHONE_CORE_COUNT = 2;
  public static final int PHONE_HEAP_MEBIBYTES = 256;
  private static final int FILES_PER_HEAP_MEBIBYTE = 2_000;

  private final BenchSettings settings;
  private final @Nullable NamespaceNetwork network;
  private final List<Integer> cpus;
  private final boolean pinComputers;
  private int nextCpuIndex;
  private int nextHostNumber = 1;

  /** Phones get two of this process's CPUs each; computers share all of them. */
  public DeviceLimits(BenchSettings settings, @Nullable NamespaceNetwork network) {
    this(settings, network, ProcessUsage.listAllowedCpus(), false);
  }

  private DeviceLimits(
      BenchSettings settings,
      @Nullable NamespaceNetwork network,
      List<Integer> cpus,
      boolean pinComputers) {
    this.settings = settings;
    this.network = network;
    this.cpus = cpus;
    this.pinComputers = pinComputers;
  }

  /** Returns limits that confine devices to the next {@code coreCount} CPUs, on plain loopback. */
  public synchronized DeviceLimits confineToCores(int coreCount) {
    return new DeviceLimits(settings, null, allocateCpus(coreCount), true);
  }

  /** Returns the command prefix that confines a process to the next {@code coreCount} CPUs. */
  public synchronized List<String> allocateAffinityPrefix(int coreCount) {
    return createAffinityPrefix(allocateCpus(coreCount));
  }

  /** Leaves the addresses of the next {@code hostCount} devices to another process. */
  public synchronized void skipHosts(int hostCount) {
    nextHostNumber += hostCount;
  }

  public int getCoreCount() {
    return cpus.size();
  }

  /** Returns the spec of the next device. The same sequence of calls gives the same addresses. */
  public synchronized DeviceSpec createSpec(String name, DeviceClass deviceClass) {
    boolean phone = deviceClass == DeviceClass.PHONE && !settings.uncappedPhones;
    DeviceSpec spec = DeviceSpec.ofName(name).withSyntheticVolumes();
    if (phone && settings.enforcePhoneMemory) {
      spec =
          spec.withCommandPrefix(
              MemoryCgroups.createCommandPrefix(DeviceClass.PHONE_MEMORY_MEBIBYTES));
    }
    if (!pinComputers) {
      int number = nextHostNumber++;
      spec =
          spec.withHosts(NamespaceNetwork.getApiHost(number), NamespaceNetwork.getPeerHost(number));
      if (network != null) {
        spec = spec.withCommandPrefix(network.addHost(name, number));
      }
    }
    if (phone || pinComputers) {
      spec =
          spec.withCommandPrefix(
              createAffinityPrefix(phone ? allocateCpus(PHONE_CORE_COUNT) : cpus));
    }
    int heapMebibytes = phone ? PHONE_HEAP_MEBIBYTES : getComputerHeapMebibytes();
    return spec.withJavaOptions(List.of("-Xmx" + heapMebibytes + "m"))
        .withJavaOptions(settings.javaOptions);
  }

  public boolean canLimitLinks() {
    return network != null;
  }

  /** Limits the peer link of each of {@code devices}; 0 removes the limit. */
  public void limitLinks(List<DeviceProcess> devices, int megabitsPerSecond) {
    if (network == null) {
      throw new HarnessException(
          "this scenario limits links, which needs unshare, nsenter, ip, tc and permission to"
              + " create network namespaces");
    }
    for (DeviceProcess device : devices) {
      network.limitLink(device.getName(), megabitsPerSecond);
    }
  }

  /** Describes the limits in force. A scenario that limits a link reports that itself. */
  public ObjectNode describeLimits() {
    ObjectNode limits = Json.createObject();
    limits.put("machine_cores", cpus.size());
    limits.put("computer_heap_mib", getComputerHeapMebibytes());
    limits.put("network", network == null ? "loopback" : "namespaces");
    if (!settings.uncappedPhones) {
      limits.put("phone_cores", Math.min(PHONE_CORE_COUNT, cpus.size()));
      limits.put("phone_heap_mib", PHONE_HEAP_MEBIBYTES);
      limits.put(
          "phone_memory_enforced", settings.enforcePhoneMemory && MemoryCgroups.isAvailable());
    }
    return limits;
  }

  public static List<String> createAffinityPrefix(List<Integer> allowedCpus) {
    return List.of(
        "taskset",
        "--cpu-list",
        allowedCpus.stream().map(String::valueOf).collect(Collectors.joining(",")));
  }

  private int getComputerHeapMebibytes() {
    return 512 + settings.fileCount / FILES_PER_HEAP_MEBIBYTE;
  }

  private List<Integer> allocateCpus(int count) {
    int first = nextCpuIndex;
    nextCpuIndex += count;
    return IntStream.range(first, nextCpuIndex)
        .mapToObj(index -> cpus.reversed().get(index % cpus.size()))
        .distinct()
        .toList();
  }
}
