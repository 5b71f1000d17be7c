package hometree.content;

/**
 * What datagram probes show about the route to a device. See {@code journal/congested-paths.md}.
 */
public enum PathState {
  /** Nothing explains a silent stream. This includes a route that passes no datagram. */
  NORMAL,
  /** Packets wait in a queue, so a new stream would be no faster and would add to the load. */
  CONGESTED,
  /** Small packets pass without delay, and full-sized ones do not. */
  BLACK_HOLE
}
