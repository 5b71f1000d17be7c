package hometree.content.peer;

import hometree.codec.ByteWriter;
import hometree.content.ContentPeers;
import hometree.content.ContentStream;
import hometree.content.Deadline;
import hometree.content.ReadWindow;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.content.peer.FrameChannel.Header;
import hometree.content.peer.Protocol.FrameType;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The client side of one content stream. Not thread-safe.
 *
 * <p>Methods throw {@link IOException} when the stream fails or stays silent, and {@link
 * HometreeException} when the server refuses.
 */
final class PeerConnection implements AutoCloseable {
  private record PendingRead(long position, int length, long inFlightBytes, long sentNanos) {}

  /** TCP sends new bytes for at most this long after an acknowledgement, so they imply a reply. */
  private static final Duration MAX_UNACKNOWLEDGED_TIME = Duration.ofMillis(1500);

  private final DeviceId device;
  private final ContentStream stream;
  private final PolledInputStream input;
  private final FrameChannel channel;
  private final ContentThrottle throttle;
  private final ContentPeers peers;
  private final ReadWindow window = new ReadWindow();
  private final Deque<PendingRead> pendingReads = new ArrayDeque<>();
  private long inFlightBytes;
  private long roundTripNanos;
  private boolean midResponse;

  PeerConnection(
      DeviceId device, ContentStream stream, ContentPeers peers, ContentThrottle throttle)
      throws IOException {
    this.device = device;
    this.stream = stream;
    this.input = new PolledInputStream(stream);
    this.channel = new FrameChannel(stream, input);
    this.throttle = throttle;
    this.peers = peers;
  }

  DeviceId getDevice() {
    return device;
  }

  /** Closes the stream, on which {@link #read} has thrown {@code failure}. */
  void abortTransfer(Exception failure) {
    if (failure instanceof SocketTimeoutException) {
      stream.reportStall();
    }
    close();
  }

  boolean isSuperseded() {
    return stream.isSuperseded();
  }

  /** Sends {@code request}, with its first read in the same flight, and returns the result. */
  byte[] call(PeerRequest request, IdleTimeout timeout, Runnable onReceipt) throws IOException {
    input.setTimeout(timeout);
    long sentNanos = System.nanoTime();
    midResponse = true;
    channel.writeFrame(request.type(), request.payload().toByteArray());
    window.expireIfIdle(sentNanos);
    requestReads(request.readPosition(), request.readEnd());
    channel.flush();
    Header receipt = channel.readHeader(Protocol.MAX_RESPONSE_BYTES);
    timeout.recordReply(sentNanos);
    if (receipt.type() == FrameType.BUSY) {
      throw new ServerBusyException();
    }
    onReceipt.run();
    roundTripNanos = peers.updateRoundTrip(device, System.nanoTime() - sentNanos);
    Header header = awaitAnswer(skipHeartbeat(receipt), timeout, request.deadline());
    if (header.type() != FrameType.RESULT) {
      throw new ProtocolException("expected a result but got " + header);
    }
    byte[] result = channel.readPayload(header.length());
    midResponse = false;
    return result;
  }

  /**
   * Returns the run of the open file that contains {@code position}, reading ahead up to {@code
   * end}.
   *
   * @param sink receives every run that arrives, including those requested before a seek
   */
  ChunkRun read(
      ContentKey key, long position, long end, IdleTimeout timeout, Consumer<ChunkRun> sink)
      throws IOException {
    input.setTimeout(timeout);
    while (true) {
      if (pendingReads.isEmpty()) {
        window.expireIfIdle(System.nanoTime());
        int length = computeRequestBytes(position, end);
        throttle.acquire(
            length,
            () -> {
              timeout.deadline().recordHeartbeat(); // The device is not the cause of this wait.
              timeout.checkDevice();
            });
        requestRead(position, length);
      }
      if (position >= pendingReads.getFirst().position() && position < getRequestedEnd()) {
        requestReads(getRequestedEnd(), end);
      }
      channel.flush();
      long sentNanos = pendingReads.getFirst().sentNanos();
      ChunkRun run = receiveRun(key, timeout, timeout.deadline().getBusyDeadline());
      timeout.recordReply(sentNanos);
      sink.accept(run);
      if (run.contains(position)) {
        return run;
      }
    }
  }

  /** Closes the open file. Returns whether the stream can carry another request. */
  boolean releaseFile() {
    if (midResponse || !pendingReads.isEmpty()) {
      return false;
    }
    try {
      channel.writeFrame(FrameType.RELEASE);
      channel.flush();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void close() {
    channel.close();
  }

  private long getRequestedEnd() {
    return pendingReads.getLast().position() + pendingReads.getLast().length();
  }

  /** Requests as much of the range as the window and the throttle allow now. */
  private void requestReads(long start, long end) throws IOException {
    for (long position = start; position < end; ) {
      int length = computeRequestBytes(position, end);
      if (length == 0 || !throttle.tryAcquire(length)) {
        return;
      }
      requestRead(position, length);
      position += length;
    }
  }

  private int computeRequestBytes(long position, long end) {
    return (int) Math.min(window.computeRequestBytes(inFlightBytes), end - position);
  }

  private void requestRead(long position, int length) throws IOException {
    channel.writeFrame(
        FrameType.READ, new ByteWriter().writeVarint(position).writeVarint(length).toByteArray());
    inFlightBytes += length;
    pendingReads.addLast(new PendingRead(position, length, inFlightBytes, System.nanoTime()));
  }

  private ChunkRun receiveRun(ContentKey key, IdleTimeout timeout, Deadline deadline)
      throws IOException {
    midResponse = true;
    PendingRead read = pendingReads.removeFirst();
    inFlightBytes -= read.length();
    Header header = awaitAnswer(channel.readHeader(Protocol.MAX_RESPONSE_BYTES), timeout, deadline);
    int byteCount = Math.clamp(key.size() - read.position(), 0, read.length());
    ChunkRun run = channel.readRun(header, read.position(), byteCount);
    if (!run.isIntact(key.version())) {
      throw new ProtocolException("checksum mismatch at position " + read.position());
    }
    if (byteCount == read.length()) {
      window.recordResponse(
          byteCount,
          read.inFlightBytes(),
          read.sentNanos(),
          System.nanoTime(),
          roundTripNanos,
          stream::probeRoundTripNanos);
    }
    midResponse = false;
    return run;
  }

  /** Returns the next header if {@code header} is a heartbeat, and otherwise {@code header}. */
  private Header skipHeartbeat(Header header) throws IOException {
    if (header.type() != FrameType.HEARTBEAT) {
      return header;
    }
    channel.readPayload(header.length());
    return channel.readHeader(Protocol.MAX_RESPONSE_BYTES);
  }

  private Header awaitAnswer(Header first, IdleTimeout timeout, Deadline deadline)
      throws IOException {
    Header header = first;
    while (header.type() == FrameType.HEARTBEAT) {
      if (deadline.hasPassed()) {
        throw new HometreeException(
            ErrorCode.OWNER_UNREACHABLE, "its disk has not answered in time");
      }
      timeout.deadline().recordHeartbeat();
      timeout.recordReply(System.nanoTime() - MAX_UNACKNOWLEDGED_TIME.toNanos());
      header = skipHeartbeat(header);
    }
    if (header.type() == FrameType.ERROR) {
      byte[] error = channel.readPayload(header.length());
      midResponse = false;
      throw Protocol.decodeError(error);
    }
    return header;
  }
}
