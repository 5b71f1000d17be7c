package hometree.upload;

import hometree.content.ContentStream;
import hometree.content.peer.ContentThrottle;
import hometree.model.DeviceId;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Takes operations to other devices, and reuses their streams for a few seconds. Thread-safe. */
final class UploadForwarder {
  private static final Duration OPEN_TIMEOUT = Duration.ofMillis(2500);
  private static final Duration REUSE_TIMEOUT = Duration.ofSeconds(5);

  /** Compared by identity, since its channel may be idle again later. */
  private static final class IdleChannel {
    final DeviceId host;
    final UploadChannel channel;

    IdleChannel(DeviceId host, UploadChannel channel) {
      this.host = host;
      this.channel = channel;
    }
  }

  private final UploadService.Dialer dialer;
  private final ContentThrottle throttle;
  private final Scheduler scheduler;
  private final Executor executor;
  private final List<IdleChannel> idleChannels = new ArrayList<>();

  UploadForwarder(UploadService.Dialer dialer, ContentThrottle throttle, Scheduler scheduler) {
    this.dialer = dialer;
    this.throttle = throttle;
    this.scheduler = scheduler;
    executor = scheduler.getExecutor(WorkClass.BLOCKING);
  }

  /** Throws {@link ForwardedCall.StreamException}, or {@link IOException} if {@code body} fails. */
  Reply forwardRequest(
      DeviceId host, UploadCodec.Request request, InputStream body, Requester requester)
      throws IOException {
    byte[] payload = UploadCodec.encodeRequest(request);
    UploadChannel reused = takeIdleChannel(host);
    if (reused != null) {
      ForwardedCall call = new ForwardedCall(reused, requester);
      try {
        return executeCall(host, reused, call, payload, body);
      } catch (ForwardedCall.StreamException e) {
        if (call.isReceived()) {
          throw e;
        }
      }
    }
    ContentStream stream;
    try {
      stream = dialer.openUploadStream(host, OPEN_TIMEOUT);
    } catch (IOException e) {
      throw new ForwardedCall.StreamException(e);
    }
    UploadChannel channel = new UploadChannel(stream);
    return executeCall(host, channel, new ForwardedCall(channel, requester), payload, body);
  }

  private Reply executeCall(
      DeviceId host, UploadChannel channel, ForwardedCall call, byte[] payload, InputStream body)
      throws IOException {
    try {
      Reply reply = call.execute(payload, body, throttle, executor);
      releaseChannel(new IdleChannel(host, channel));
      return reply;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  private synchronized @Nullable UploadChannel takeIdleChannel(DeviceId host) {
    for (int index = idleChannels.size() - 1; index >= 0; index--) {
      IdleChannel idle = idleChannels.get(index);
      if (idle.host.equals(host) && !idle.channel.getStream().isSuperseded()) {
        return idleChannels.remove(index).channel;
      }
    }
    return null;
  }

  private synchronized void releaseChannel(IdleChannel idle) {
    idleChannels.add(idle);
    scheduler.startTimer(REUSE_TIMEOUT, () -> executor.execute(() -> closeIfIdle(idle)));
  }

  private synchronized void closeIfIdle(IdleChannel idle) {
    if (idleChannels.remove(idle)) {
      idle.channel.close();
    }
  }
}
