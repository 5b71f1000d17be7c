package hometree.harness.bench.distributed;

import java.util.Locale;

/** How the laptop leaves and returns. None involves a request to a device. */
enum Outage {
  /** Its packets are discarded, and then pass again. */
  SILENT,
  /** Its network interface goes down and comes up. */
  INTERFACE,
  /** As {@link #SILENT}, and its process is frozen until the return. */
  WAKE,
  /** As {@link #SILENT}, with only the NAS and the first phone awake. The others wake later. */
  TWO_AWAKE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
