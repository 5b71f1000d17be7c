package hometree.runtime;

/** What waits for a task, which determines how the {@link Scheduler} runs it. */
public enum WorkClass {
  /** Computation for a client's request. */
  INTERACTIVE,
  /** Computation that produces, encodes or decodes changes. */
  REPLICATION,
  /** Work that nothing waits for. Each of its jobs has a {@link Pacer}. */
  MAINTENANCE,
  /** Work that mostly waits for a disk or a commit. It is never queued or paused. */
  BLOCKING,
  /**
   * Work that mostly waits for a socket, on a virtual thread. Such threads share a few carriers, so
   * a task must leave disk I/O to {@link SystemTaskRunner#runBlocking}.
   */
  NETWORK
}
