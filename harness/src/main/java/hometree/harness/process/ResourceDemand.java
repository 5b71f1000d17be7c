package hometree.harness.process;

/**
 * The memory and process IDs that processes take under a light load. {@code journal/500-devices.md}
 * has the measurements. On Linux each thread has a process ID.
 */
public record ResourceDemand(long mebibytes, long threadCount) {
  public static final ResourceDemand NONE = new ResourceDemand(0, 0);
  public static final ResourceDemand RELAY = new ResourceDemand(300, 30);
  public static final ResourceDemand BROWSER = new ResourceDemand(400, 150);
  public static final ResourceDemand DEVICE = new ResourceDemand(190, 65);

  /** A device with the serial collector, one compiler and two processors. */
  public static final ResourceDemand COMPACT_DEVICE = new ResourceDemand(155, 42);

  public ResourceDemand add(ResourceDemand other) {
    return new ResourceDemand(mebibytes + other.mebibytes, threadCount + other.threadCount);
  }

  public ResourceDemand multiply(int factor) {
    return new ResourceDemand(mebibytes * factor, threadCount * factor);
  }
}
