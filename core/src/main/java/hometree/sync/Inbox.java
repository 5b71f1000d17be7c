package hometree.sync;

import hometree.codec.MalformedDataException;
import hometree.replica.Environment;
import hometree.replica.MemoryLimits;
import hometree.sync.peer.Message;
import hometree.sync.peer.Message.BatchRequest;
import hometree.sync.peer.Message.BatchResponse;
import hometree.sync.peer.Message.ChunkRequest;
import hometree.sync.peer.Message.Have;
import hometree.sync.peer.Message.HeaderRequest;
import hometree.sync.peer.Message.ManifestRequest;
import hometree.sync.peer.Message.PaddingRequest;
import hometree.sync.peer.Message.PaddingResponse;
import hometree.sync.peer.Message.Ping;
import hometree.sync.peer.Message.Pong;
import hometree.sync.peer.Message.Push;
import hometree.sync.peer.MessageCodec;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decodes the frames of all peers on their connections' threads. It answers pings and requests
 * there, and queues the other messages for the apply thread. Thread-safe.
 */
final class Inbox {
  /** Runs on the apply thread, in the order of each peer's frames. */
  interface Handler {
    /** {@code isLagging} tells whether many more messages are queued. */
    void handleMessage(PeerSession peer, Message message, long receivedAtNanos, boolean isLagging);

    void handleEnd(PeerSession peer);
  }

  /**
   * A local write waits for at most this many messages. With more waiting, a message causes no
   * request, so that the queue drains.
   */
  static final int MAX_TIMELY_MESSAGES = 64;

  /** The heap that a decoded message and its task take beyond its frame. */
  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  private final Environment environment;
  private final Uploader uploader;
  private final Handler handler;
  private final WindowedExecutor executor;
  private final AtomicLong unsolicitedBytes = new AtomicLong();

  Inbox(Environment environment, Uploader uploader, Handler handler) {
    this.environment = environment;
    this.uploader = uploader;
    this.handler = handler;
    executor = new WindowedExecutor(environment.applyExecutor(), MAX_TIMELY_MESSAGES);
  }

  /** Returns an executor whose tasks run on the apply thread, after the messages queued so far. */
  Executor getExecutor() {
    return executor;
  }

  void receiveEnd(PeerSession peer) {
    executor.execute(() -> handler.handleEnd(peer));
  }

  void receiveFrame(PeerSession peer, byte[] frame) {
    long receivedAtNanos = environment.monotonicNanos().getAsLong();
    peer.failureDetector.recordFrame(receivedAtNanos);
    if (MessageCodec.isOptional(frame)) {
      return;
    }
    Message message;
    try {
      message = MessageCodec.decode(frame);
    } catch (MalformedDataException e) {
      peer.abort("malformed frame: " + e.getMessage());
      return;
    }
    switch (message) {
      case Ping ping -> peer.send(new Pong(ping.sentAtNanos(), receivedAtNanos));
      case Pong pong -> peer.channel.recordPong(pong, receivedAtNanos);
      case PaddingRequest _ -> peer.send(new PaddingResponse());
      case HeaderRequest request -> peer.send(uploader.answer(request));
      case BatchRequest request -> peer.send(uploader.answer(peer, request));
      case ManifestRequest request -> peer.send(uploader.answer(request));
      case ChunkRequest request -> peer.send(uploader.answer(peer, request));
      case BatchResponse _ -> {
        peer.requests.recordArrival();
        queueMessage(peer, message, frame.length, receivedAtNanos);
      }
      default -> queueMessage(peer, message, frame.length, receivedAtNanos);
    }
  }

  /**
   * Requests bound the responses. A dropped push is requested later, and a new hello replaces
   * dropped announcements.
   */
  private void queueMessage(
      PeerSession peer, Message message, int frameBytes, long receivedAtNanos) {
    if (message instanceof Push
        && unsolicitedBytes.get() > MemoryLimits.MAX_UNSOLICITED_BYTES / 2) {
      return;
    }
    long byteCount =
        message instanceof Have || message instanceof Push
            ? frameBytes + MESSAGE_OVERHEAD_BYTES
            : 0;
    if (byteCount > 0 && unsolicitedBytes.get() > MemoryLimits.MAX_UNSOLICITED_BYTES) {
      peer.abort("this device is too busy to keep up with the peer's announcements");
      return;
    }
    unsolicitedBytes.addAndGet(byteCount);
    executor.execute(() -> {
      unsolicitedBytes.addAndGet(-byteCount);
      handler.handleMessage(peer, message, receivedAtNanos, executor.isOverflowing());
    });
  }
}
