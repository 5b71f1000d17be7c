package hometree.upload;

import hometree.content.peer.ContentThrottle;
import hometree.content.peer.Protocol;
import hometree.replica.Futures;
import hometree.upload.UploadChannel.FrameType;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * One operation that this device forwards on an upload stream. The calling thread sends the body.
 * Another reads the answer, and closes the stream if the host is silent, which ends a blocked
 * write.
 */
final class ForwardedCall {
  /** The stream has failed, as opposed to the client's body. */
  static final class StreamException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StreamException(IOException cause) {
      super(cause);
    }
  }

  /** Heartbeats can wait behind other traffic on a slow link. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(20);

  private final UploadChannel channel;
  private final Requester requester;
  private final CompletableFuture<Boolean> isBodyRequested = new CompletableFuture<>();
  private final CompletableFuture<Reply> reply = new CompletableFuture<>();
  private final Runnable onReceipt;
  private volatile boolean isReceived;
  private volatile boolean isHostBusy;

  ForwardedCall(UploadChannel channel, Requester requester, Runnable onReceipt) {
    this.onReceipt = onReceipt;
    this.requester = requester;
    this.channel = channel;
  }

  /** Returns false if the host has evidently not begun the operation. */
  boolean isReceived() {
    return isReceived;
  }

  /** Returns whether the call has failed because the host had no room for its stream. */
  boolean isHostBusy() {
    return isHostBusy;
  }

  /**
   * Returns the host's reply, or throws its refusal.
   *
   * @throws IOException only if {@code body} fails
   */
  Reply execute(byte[] request, InputStream body, ContentThrottle throttle, Executor executor)
      throws IOException {
    try {
      channel.getStream().setReadTimeout(SILENCE_TIMEOUT);
      channel.sendFrame(FrameType.REQUEST, request);
    } catch (IOException e) {
      throw new StreamException(e);
    }
    executor.execute(this::readAnswer);
    if (Futures.awaitResult(isBodyRequested)) {
      sendBody(body, throttle);
    }
    return Futures.awaitResult(reply);
  }

  private void sendBody(InputStream body, ContentThrottle throttle) throws IOException {
    byte[] frame = new byte[UploadChannel.HEADER_BYTES + UploadChannel.MAX_DATA_BYTES];
    for (int count = -1; count != 0 && !reply.isDone(); ) {
      count = body.readNBytes(frame, UploadChannel.HEADER_BYTES, UploadChannel.MAX_DATA_BYTES);
      try {
        throttle.acquireBytes(count);
        channel.sendBuffer(FrameType.DATA, frame, count);
      } catch (IOException reportedByTheReader) {
        channel.close();
        return;
      }
    }
  }

  private void readAnswer() {
    try {
      for (boolean isConfirming = false; !reply.isDone(); ) {
        FrameType type = channel.readHeader();
        byte[] payload = channel.readPayload();
        if (!isReceived && type != FrameType.BUSY) {
          isReceived = true;
          onReceipt.run();
        }
        isConfirming |= type == FrameType.CONFIRM;
        // Closing the stream keeps the host from starting a change that nobody waits for.
        if (isConfirming
            && (type == FrameType.CONFIRM || type == FrameType.HEARTBEAT)
            && !requester.isConnected()) {
          throw new EOFException("the client has closed its connection");
        }
        switch (type) {
          case HEARTBEAT -> {}
          case CONFIRM -> channel.sendFrame(FrameType.CONFIRM, new byte[0]);
          case CONTINUE -> isBodyRequested.complete(true);
          case REPLY -> reply.complete(UploadCodec.decodeReply(payload));
          case ERROR -> throw Protocol.decodeError(payload);
          case BUSY -> {
            isHostBusy = !isReceived;
            throw new EOFException("the host is serving its limit of streams");
          }
          case REQUEST, DATA ->
              throw new ProtocolException("the host sent a frame of type " + type);
        }
      }
    } catch (IOException | RuntimeException e) {
      reply.completeExceptionally(e instanceof IOException io ? new StreamException(io) : e);
      channel.close();
    } finally {
      isBodyRequested.complete(false);
    }
  }
}
