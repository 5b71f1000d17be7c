package hometree.harness.bench.phones;

import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Option;

/** The conditions that only the scenario {@code home} has. */
public final class HomeSettings {
  /** What the phones of one round find when they wake. */
  public enum Condition {
    WARM,
    RESTARTED,
    SLOW_DISK,
    NAS_OFF,
    NAS_STARTING,
    VISITS;

    /** Returns whether the desktop runs, and so answers the phones too. */
    boolean hasDesktop() {
      return this == NAS_OFF || this == NAS_STARTING;
    }

    /** Returns whether the NAS starts, with an empty page cache, just before the phones wake. */
    boolean startsNas() {
      return this == RESTARTED || this == SLOW_DISK || this == NAS_STARTING;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Option(
      names = "--conditions",
      paramLabel = "NAME",
      split = ",",
      description = "For home: one round for each.")
  public List<Condition> conditions = List.of(Condition.values());

  @Option(
      names = "--iops",
      paramLabel = "N",
      description = "For home: the slow disk's seeks per second.")
  public int seeksPerSecond = 150;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "For home: determines the files, the rules and the order of waking.")
  public long seed = 1;
}
