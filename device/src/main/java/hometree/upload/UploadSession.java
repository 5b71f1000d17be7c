package hometree.upload;

import hometree.content.peer.Protocol;
import hometree.model.HometreeException;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.upload.UploadChannel.FrameType;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.time.Duration;

/** The host's side of one upload stream. One thread runs it, and a job sends its heartbeats. */
final class UploadSession implements Requester {
  /** Longer than a client may stall at the member that forwards for it. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  /** Closing with unread bytes would reset the connection, and could discard the error. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  /** Later requests for the same paths wait this long for a member that has failed. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(20);

  @FunctionalInterface
  interface Host {
    Reply execute(Uploader uploader, Operation operation, InputStream body, Requester requester)
        throws IOException;
  }

  /** The body of the current request. Its first read asks the member to send it. */
  private final class Body extends InputStream {
    private boolean isRequested;
    private boolean isEnded;

    @Override
    public int read() throws IOException {
      byte[] single = new byte[1];
      return read(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if (!isRequested) {
        isRequested = true;
        channel.sendFrame(FrameType.CONTINUE, new byte[0]);
      }
      if (!isEnded && channel.getRemainingBytes() == 0) {
        requireType(FrameType.DATA);
        isEnded = channel.getRemainingBytes() == 0;
      }
      return isEnded ? -1 : channel.readPayloadPart(target, offset, length);
    }
  }

  private final UploadChannel channel;
  private final Host host;
  private final Job heartbeats;

  /** Guarded by this, so that no heartbeat follows an answer. */
  private boolean isBusy;

  private volatile boolean hasEnded;

  UploadSession(UploadChannel channel, Host host, Scheduler scheduler) {
    this.channel = channel;
    this.host = host;
    heartbeats =
        scheduler.createJob("sending a heartbeat", WorkClass.BLOCKING, this::sendHeartbeat);
  }

  /** Answers requests until the stream ends or one is refused. */
  void run() throws IOException {
    try (heartbeats;
        channel) {
      channel.getStream().setReadTimeout(IDLE_TIMEOUT);
      while (true) {
        requireType(FrameType.REQUEST);
        byte[] payload = channel.readPayload();
        markBusy();
        try {
          UploadCodec.Request request = UploadCodec.decodeRequest(payload);
          Reply reply = host.execute(request.uploader(), request.operation(), new Body(), this);
          sendAnswer(FrameType.REPLY, UploadCodec.encodeReply(reply));
        } catch (HometreeException e) {
          sendAnswer(FrameType.ERROR, Protocol.encodeError(e));
          drainInput();
          return;
        }
      }
    }
  }

  /** Tells the member to wait, and ends the stream. */
  void refuse() throws IOException {
    try (heartbeats;
        channel) {
      channel.sendFrame(FrameType.BUSY, new byte[0]);
      drainInput();
    }
  }

  private void drainInput() throws IOException {
    channel.getStream().setReadTimeout(DRAIN_TIMEOUT);
    channel.getStream().getInput().transferTo(OutputStream.nullOutputStream());
  }

  @Override
  public boolean isForwarded() {
    return true;
  }

  @Override
  public boolean isConnected() {
    return !hasEnded;
  }

  @Override
  public boolean confirmWaiting() {
    try {
      channel.getStream().setReadTimeout(CONFIRMATION_TIMEOUT);
      channel.sendFrame(FrameType.CONFIRM, new byte[0]);
      requireType(FrameType.CONFIRM);
      var _ = channel.readPayload();
      channel.getStream().setReadTimeout(IDLE_TIMEOUT);
    } catch (IOException e) {
      endStream();
    }
    return !hasEnded;
  }

  private void endStream() {
    hasEnded = true;
    channel.close();
  }

  private void requireType(FrameType expected) throws IOException {
    FrameType type = channel.readHeader();
    if (type != expected) {
      throw new ProtocolException("expected a frame of type " + expected + " but got " + type);
    }
  }

  private synchronized void markBusy() {
    isBusy = true;
    sendHeartbeat();
  }

  private synchronized void sendHeartbeat() {
    try {
      if (isBusy) {
        channel.sendFrame(FrameType.HEARTBEAT, new byte[0]);
        heartbeats.signalAfter(UploadChannel.HEARTBEAT_INTERVAL);
      }
    } catch (IOException e) {
      endStream();
    }
  }

  private synchronized void sendAnswer(FrameType type, byte[] payload) throws IOException {
    isBusy = false;
    channel.sendFrame(type, payload);
  }
}
