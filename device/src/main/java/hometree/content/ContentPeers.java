package hometree.content;

import hometree.model.DeviceId;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What content needs from the transport. Thread-safe.
 *
 * <p>The transport passes each inbound stream of an active member to {@link
 * ContentService#serveStream}. It closes a device's streams, in both directions, when that device
 * is retired or disconnects and when synchronization is paused.
 */
public interface ContentPeers {
  /**
   * Opens an authenticated connection to {@code device} that carries nothing else.
   *
   * @param timeout the limit for all attempts together, handshakes included
   * @throws IOException if the device is unreachable or synchronization is paused
   */
  ContentStream openStream(DeviceId device, Duration timeout) throws IOException;

  /**
   * Asks {@code device} for the state of its volumes, without opening a stream. Never blocks.
   *
   * @param listener gets this and all later replies, if any arrive, and must not block
   */
  void requestVolumeReport(DeviceId device, Consumer<VolumeReport> listener);

  /** Returns whether some route leads to {@code device}. Called once per listed entry. */
  boolean isReachable(DeviceId device);

  /** Returns a phrase for each route to {@code device}, such as {@code through nas}; best first. */
  List<String> describeRoutes(DeviceId device, Function<DeviceId, String> deviceNames);

  /**
   * Returns how long ago {@code device} last sent anything, on any connection. The result is that
   * of {@link java.time.temporal.ChronoUnit#FOREVER} if there is no evidence that a stream to it
   * can be opened.
   */
  Duration getSilence(DeviceId device);

  /** Returns how long ago the newest ping or request that {@code device} has answered was sent. */
  Duration getReplyAge(DeviceId device);

  /** See {@link hometree.runtime.SilenceClock#subtractStalls}. */
  default Duration subtractStalls(Duration age) {
    return age;
  }

  /** Returns what the probes of {@link #sendPing} show about the route to {@code device}. */
  default PathState getPathState(DeviceId device) {
    return PathState.NORMAL;
  }

  /** Notes an answer to a request that was sent at {@code sentNanos} of {@link System#nanoTime}. */
  void recordReply(DeviceId device, long sentNanos);

  /** Adds {@code sampleNanos} to the round-trip estimate of {@code device}, and returns that. */
  long updateRoundTrip(DeviceId device, long sampleNanos);

  /** Makes {@code device} send something on some route. Rate-limited, and never blocks. */
  void sendPing(DeviceId device);

  /**
   * Returns whether replication is moving a backlog through this device's link, and that link is
   * slow. Never blocks.
   */
  boolean isBacklogOnSlowLink();

  /** Returns the bytes of metadata sent to and received from all devices since the start. */
  long getMetadataBytes();

  /** Returns when {@code device} was last connected, or null if that is unknown. */
  @Nullable Instant findLastSeen(DeviceId device);
}
