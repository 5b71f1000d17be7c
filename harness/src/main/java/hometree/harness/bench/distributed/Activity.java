package hometree.harness.bench.distributed;

import java.util.Locale;

/** What a device mainly did during one {@link #INTERVAL_SECONDS}. The first that applies counts. */
enum Activity {
  /** A thread was blocked on a disk at the end of the interval. */
  DISK('d'),
  /** The process kept its cores busy, or its apply thread was runnable. */
  COMPUTING('C'),
  /** Its network interface sent or received a backlog. */
  TRANSFERRING('t'),
  WAITING('.');

  static final double INTERVAL_SECONDS = 0.025;

  private static final double MIN_BUSY_FRACTION = 0.75;
  private static final double MIN_BYTES_PER_SECOND = 500_000;

  final char symbol;

  Activity(char symbol) {
    this.symbol = symbol;
  }

  /** {@code busyFraction} is the larger of the cores' and the apply thread's utilization. */
  static Activity classify(boolean isBlockedOnDisk, double busyFraction, double bytesPerSecond) {
    if (isBlockedOnDisk) {
      return DISK;
    }
    if (busyFraction >= MIN_BUSY_FRACTION) {
      return COMPUTING;
    }
    return bytesPerSecond >= MIN_BYTES_PER_SECOND ? TRANSFERRING : WAITING;
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
