package hometree.runtime;

/** The uses of the Java heap. Their percentages add up to 100. */
public enum HeapShare {
  /** Sorted listings. */
  LISTINGS(20),
  /** The snapshots and positions of open cursors. */
  CURSORS(11),
  /** Caches of values that rules derive from directories. */
  RULES(2),
  /**
   * The temporary data of large jobs: a bundle, a report, a grouping of copies, a decoded image.
   */
  JOBS(25),
  /** Request bodies, their parsed form, and pages being written. */
  HTTP(12),
  /** The buffers of content streams, and the entries of the content cache. */
  CONTENT(8),
  /** Received and queued batches, and their decoded changes. */
  REPLICATION(10),
  /** Watches and directory listings of the scanner. */
  SCAN(4),
  /** Libraries, small objects and room for the collector. */
  UNASSIGNED(8);

  private final int percentage;

  HeapShare(int percentage) {
    this.percentage = percentage;
  }

  int getPercentage() {
    return percentage;
  }
}
