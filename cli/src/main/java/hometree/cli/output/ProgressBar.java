package hometree.cli.output;

import java.time.Duration;

/** One line of progress on standard error, redrawn at a bounded rate and erased on close. */
public final class ProgressBar implements AutoCloseable {
  public static final Duration REDRAW_INTERVAL = Duration.ofMillis(100);

  private static final int WIDTH = 24;
  private static final int MARKER_WIDTH = 4;

  private final Terminal terminal;
  private final long startNanos = System.nanoTime();
  private long lastDrawNanos = startNanos;
  private int drawCount;

  public ProgressBar(Terminal terminal) {
    this.terminal = terminal;
  }

  /** Shows {@code completed} out of {@code total}; a total of zero means that it is unknown. */
  public synchronized void showProgress(long completed, long total, String description) {
    long now = System.nanoTime();
    if (now - lastDrawNanos < REDRAW_INTERVAL.toNanos()) {
      return;
    }
    lastDrawNanos = now;
    String bar;
    String percentage = "";
    if (total > 0) {
      double fraction = Math.clamp((double) completed / total, 0, 1);
      bar = "#".repeat((int) (fraction * WIDTH));
      percentage = " " + (int) (fraction * 100) + "%";
    } else {
      bar = "-".repeat(drawCount++ % (WIDTH - MARKER_WIDTH + 1)) + "#".repeat(MARKER_WIDTH);
    }
    terminal.showProgress(
        "[" + bar + "-".repeat(WIDTH - bar.length()) + "]" + percentage + " " + description);
  }

  public Duration getElapsedTime() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  @Override
  public void close() {
    terminal.clearProgress();
  }
}
