package hometree.harness.checker.load;

/** How many faults a run injects. The fewer, the more failed reads have no excuse. */
public enum FaultDensity {
  NONE,

  /** One fault at a time in the household, each followed by time to reconnect and to be checked. */
  SPARSE,

  /** Each device has one fault after another. */
  DENSE
}
