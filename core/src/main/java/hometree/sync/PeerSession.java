package hometree.sync;

import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.sync.peer.FailureDetector;
import hometree.sync.peer.Message;
import hometree.sync.peer.Message.Hello;
import hometree.sync.peer.Message.Status;
import hometree.sync.peer.MessageCodec;
import hometree.sync.peer.PeerChannel;
import hometree.sync.peer.PeerLink;
import hometree.sync.peer.PeerVector;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a peer. {@link #receive} and {@link #close} are for the transport. Thread-safe,
 * except that {@link #vector}, {@link #requests} and the offers belong to the apply thread.
 */
public final class PeerSession {
  /**
   * The transitions are:
   *
   * <ul>
   *   <li>{@link AwaitingHello} to {@link Established}, with the peer's hello.
   *   <li>{@link Established} to itself, with each status.
   *   <li>Either to {@link Closed}, which is final.
   * </ul>
   */
  private sealed interface State {}

  private record AwaitingHello() implements State {}

  /** {@code runId} is 0 for a bundle, and {@code status} is the peer's latest. */
  private record Established(long runId, Status status, long clockSkewMillis) implements State {}

  private record Closed() implements State {}

  final DeviceId device;
  final PeerChannel channel;
  final FailureDetector failureDetector;
  final PeerVector vector;
  final RequestWindow requests = new RequestWindow();
  final OfferedSequences receivedOffers = new OfferedSequences();
  final OfferedSequences sentOffers = new OfferedSequences();

  private final Inbox inbox;
  private final PeerLink link;
  private final AtomicReference<State> state = new AtomicReference<>(new AwaitingHello());
  private volatile boolean hasServedCheckpoint;
  private volatile long relayedAtMillis = Long.MIN_VALUE;

  /** An imported bundle has the device of its exporter, but not the rate of that device's link. */
  record SourceId(DeviceId device, boolean isBundle) {}

  PeerSession(Inbox inbox, DeviceId device, PeerLink link, PeerVector vector, long nowNanos) {
    this.inbox = inbox;
    this.device = device;
    this.link = link;
    this.vector = vector;
    channel = link.openChannel(nowNanos);
    failureDetector = channel.getFailureDetector();
  }

  /**
   * Handles one frame. Must be called in frame order, from one thread at a time, which it may use
   * to read the store. A malformed frame closes the link and changes nothing.
   */
  public void receive(byte[] frame) {
    inbox.receiveFrame(this, frame);
  }

  /** Reports that the connection has ended. Frames that were received before are still handled. */
  public void close() {
    inbox.receiveEnd(this);
  }

  /** Ends the connection from this side, and discards the frames that are not handled yet. */
  void abort(String reason) {
    markClosed();
    link.close(reason);
    close();
  }

  void markEstablished(Hello hello) {
    state.updateAndGet(current ->
        current instanceof AwaitingHello
            ? new Established(hello.runId(), hello.status(), 0)
            : current);
  }

  void updateStatus(Status status, long wallClockMillis) {
    state.updateAndGet(current ->
        current instanceof Established established
            ? new Established(
                established.runId(), status, status.wallClockMillis() - wallClockMillis)
            : current);
  }

  void markClosed() {
    state.set(new Closed());
  }

  boolean isEstablished() {
    return state.get() instanceof Established;
  }

  boolean isClosed() {
    return state.get() instanceof Closed;
  }

  /** Returns the ID of the peer's process run, or 0 unless the session is established. */
  long getRunId() {
    return state.get() instanceof Established established ? established.runId() : 0;
  }

  /** Returns whether the session is established and the peer is not recovering. */
  boolean isReady() {
    return state.get() instanceof Established established && !established.status().isRecovering();
  }

  /** Returns the peer's latest status, or null unless the session is established. */
  @Nullable Status findStatus() {
    return state.get() instanceof Established established ? established.status() : null;
  }

  List<DeviceId> getKnownMembers() {
    Status status = findStatus();
    return status == null ? List.of() : status.knownMembers();
  }

  boolean reportsFastLink() {
    return state.get() instanceof Established established && established.status().hasFastLink();
  }

  long getClockSkewMillis() {
    return state.get() instanceof Established established ? established.clockSkewMillis() : 0;
  }

  boolean isStalled() {
    return failureDetector.isStalled();
  }

  void markCheckpointServed() {
    hasServedCheckpoint = true;
  }

  boolean hasServedCheckpoint() {
    return hasServedCheckpoint;
  }

  /** Records that the peer has requested the newest changes of a third device. */
  void recordRelay(long nowMillis) {
    relayedAtMillis = nowMillis;
  }

  long getRelayedAtMillis() {
    return relayedAtMillis;
  }

  void send(Message message) {
    link.send(MessageCodec.encode(message));
  }

  /** Sends a ping, at most once per {@link PeerChannel#PING_INTERVAL_NANOS}. */
  void measureRoundTrip(long nowNanos) {
    if (channel.claimPing(nowNanos, PeerChannel.PING_INTERVAL_NANOS)) {
      send(new Message.Ping(nowNanos));
    }
  }

  /**
   * Returns the time until the peer has delivered its pending responses and {@code byteCount} more.
   */
  long estimateDeliveryNanos(long byteCount) {
    return channel.estimateDeliveryNanos(requests.countExpectedBytes() + byteCount);
  }

  long getUnsentBytes() {
    return link.getQueuedBytes();
  }

  long getSequence(long stream) {
    return vector.getSequence(stream);
  }

  /** Returns the last change of {@code stream} that the peer holds or has offered. */
  long getServableSequence(long stream) {
    return Math.max(getSequence(stream), receivedOffers.getSequence(stream));
  }

  boolean covers(Id id) {
    return getSequence(id.stream()) >= id.sequence();
  }

  SourceId getSourceId() {
    return new SourceId(device, link instanceof BundleImport);
  }
}
