package hometree.content.peer;

import hometree.codec.ByteReader;
import hometree.codec.MalformedDataException;
import hometree.content.ChunkReader;
import hometree.content.ContentProvider;
import hometree.content.MeteredLink;
import hometree.content.OpenedFile;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.content.peer.FrameChannel.Header;
import hometree.content.peer.Protocol.FrameType;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.LoadSignal;
import hometree.runtime.SystemTaskRunner;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server side of one content stream. One thread at a time runs it. */
final class ServerSession {
  private static final Logger LOG = LoggerFactory.getLogger(ServerSession.class);

  /**
   * The first heartbeat of a wait, and then one a second, fills a TCP segment. TCP delivers in
   * order, so no heartbeat keeps a reader waiting on a path that would drop the content.
   */
  private static final int PADDED_HEARTBEAT_BYTES = 1460;

  private static final int HEARTBEATS_PER_PADDING = 10;

  /** How long a platform thread waits for the next request. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(1);

  /** A reader that is short of processor time pauses for less than this in a transfer. */
  private static final Duration MAX_TRANSFER_PAUSE = Duration.ofSeconds(5);

  private static final Duration REFUSAL_LINGER = Duration.ofSeconds(10);

  private record OpenFile(ContentKey key, ChunkReader reader) {}

  private final DeviceId device;
  private final FrameChannel channel;
  private final ContentProvider provider;
  private final ContentThrottle throttle;
  private final LoadSignal load;
  private volatile @Nullable OpenFile openFile;
  private volatile boolean isOpenForBackup;

  /** Not guarded, because a write to a client that has stalled holds the lock. */
  private volatile @Nullable Long idleSinceNanos = System.nanoTime();

  // Guarded by this, as are writes to the channel.
  private boolean busy;
  private boolean isHeartbeatScheduled;
  private int heartbeatCount;

  ServerSession(
      DeviceId device,
      FrameChannel channel,
      ContentProvider provider,
      ContentThrottle throttle,
      LoadSignal load) {
    this.load = load;
    this.device = device;
    this.channel = channel;
    this.provider = provider;
    this.throttle = throttle;
  }

  /**
   * Answers requests until the stream ends or violates the protocol. A request may wait for a disk,
   * and takes a platform thread. An idle stream takes none.
   */
  void run() {
    try {
      while (channel.awaitFrame(Protocol.IDLE_TIMEOUT)) {
        Header header = readHeader();
        SystemTaskRunner.runBlocking(() -> answerUntilPause(header));
      }
    } catch (ProtocolException | HometreeException e) {
      LOG.warn("closing a content stream from device {}: {}", device, e.getMessage());
    } catch (IOException e) {
      LOG.debug("a content stream from device {} ended: {}", device, e.toString());
    } finally {
      channel.close();
      if (openFile != null) {
        SystemTaskRunner.BLOCKING_EXECUTOR.execute(this::closeFile);
      }
      markIdle();
    }
  }

  /** Tells the client to wait. Closing before the client does could discard that with a reset. */
  void refuse() {
    try {
      sendFrame(FrameType.BUSY, new byte[0]);
      channel.discardInput(REFUSAL_LINGER);
    } catch (IOException e) {
      LOG.debug("a refused content stream from device {} ended: {}", device, e.toString());
    }
  }

  /** Returns whether the client has paused for so long that closing the stream costs it little. */
  boolean isUnused(long nowNanos) {
    return getIdleNanos(nowNanos) >= (openFile == null ? MAX_PAUSE : MAX_TRANSFER_PAUSE).toNanos();
  }

  DeviceId getDevice() {
    return device;
  }

  private void answerUntilPause(Header first) throws IOException {
    answerRequest(first);
    while (channel.awaitFrame(MAX_PAUSE)) {
      answerRequest(readHeader());
    }
  }

  private Header readHeader() throws IOException {
    channel.setReadTimeout(Protocol.IDLE_TIMEOUT);
    return channel.readHeader(Protocol.MAX_REQUEST_BYTES);
  }

  private synchronized void sendHeartbeatIfBusy(int paddingBytes) {
    try {
      if (busy) {
        sendFrame(FrameType.HEARTBEAT, new byte[paddingBytes]);
      }
    } catch (IOException e) {
      channel.close();
    }
  }

  /** A disk that is spinning up blocks the session's thread, so a timer sends the heartbeats. */
  private synchronized void scheduleHeartbeat() {
    if (busy && !isHeartbeatScheduled) {
      isHeartbeatScheduled = true;
      SystemTaskRunner.INSTANCE.startTimer(
          Protocol.HEARTBEAT_INTERVAL.toNanos(),
          () -> SystemTaskRunner.NETWORK_EXECUTOR.execute(this::sendScheduledHeartbeat));
    }
  }

  private synchronized void sendScheduledHeartbeat() {
    isHeartbeatScheduled = false;
    sendHeartbeatIfBusy(
        heartbeatCount++ % HEARTBEATS_PER_PADDING == 0 ? PADDED_HEARTBEAT_BYTES : 0);
    scheduleHeartbeat();
  }

  /** Returns for how long the session has been waiting for its client, or -1 while it works. */
  long getIdleNanos(long nowNanos) {
    Long sinceNanos = idleSinceNanos;
    return sinceNanos == null ? -1 : nowNanos - sinceNanos;
  }

  void close() {
    channel.close();
  }

  private void answerRequest(Header header) throws IOException {
    FrameType type = header.type();
    ByteReader request = new ByteReader(channel.readPayload(header.length()));
    if (type == FrameType.RELEASE) {
      closeFile();
      return;
    }
    markBusy();
    try {
      if (type == FrameType.READ) {
        ChunkRun run = readRun(request);
        throttle.acquire(run.data().length, () -> {});
        sendRun(run);
      } else {
        sendHeartbeatIfBusy(0); // The client measures the round-trip time with this one.
        byte[] result = computeResult(type, request);
        if (type == FrameType.THUMBNAIL) {
          throttle.acquire(result.length, () -> {});
        }
        sendAnswer(FrameType.RESULT, result);
      }
    } catch (HometreeException e) {
      sendAnswer(FrameType.ERROR, Protocol.encodeError(e));
    }
  }

  private byte[] computeResult(FrameType type, ByteReader request) throws ProtocolException {
    closeFile();
    isOpenForBackup = type == FrameType.OPEN_FOR_BACKUP;
    return switch (type) {
      case OPEN_NEWEST, OPEN_FOR_BACKUP -> {
        requireAllowedTransfer();
        OpenedFile opened = provider.openNewest(request.readId(), request.readId());
        openFile = new OpenFile(ContentKey.of(opened.revision()), opened.reader());
        yield Protocol.encodeOpenedFile(opened);
      }
      case OPEN_EXACT -> {
        ContentKey key = Protocol.decodeKey(request);
        openFile = new OpenFile(key, provider.openExact(key, device));
        yield Protocol.encodePermissions(openFile.reader()).toByteArray();
      }
      case DIGEST -> provider.computeDigest(Protocol.decodeKey(request));
      case VERIFY_DIGEST -> provider.verifyDigest(Protocol.decodeKey(request));
      case RECORD_DIGESTS -> {
        ContentKey[] keys = new ContentKey[request.readCount(Protocol.MAX_DIGESTS_PER_REQUEST)];
        Arrays.setAll(keys, _ -> Protocol.decodeKey(request));
        provider.recordDigests(List.of(keys));
        yield new byte[0];
      }
      case HASH_COPY ->
          provider.getCopyVerifier().hashCopy(Protocol.decodeKey(request), () -> false);
      case CONFIRM_COPY -> {
        provider.getCopyVerifier().confirmCopy(Protocol.decodeKey(request));
        yield new byte[0];
      }
      case CHECK_BACKUP -> {
        ContentKey key = Protocol.decodeKey(request);
        yield provider
            .getCopyVerifier()
            .checkBackup(request.readId(), key, request.readBoolean(), device);
      }
      case VERIFY_CHUNKS -> verifyChunks(request);
      case THUMBNAIL ->
          provider.getThumbnail(
              Protocol.decodeKey(request),
              request.readByte() == 0 ? ThumbnailSize.THUMBNAIL : ThumbnailSize.PREVIEW);
      case BACKUP_QUERY -> provider.getBackups().answerQuery(request.readBytes(), device);
      default -> throw new ProtocolException("frame type " + type + " is not a request");
    };
  }

  private byte[] verifyChunks(ByteReader request) {
    ContentKey key = Protocol.decodeKey(request);
    long position = Protocol.readPosition(request);
    int[] checksums = new int[request.readCount(ChunkRun.countChunks(ChunkRun.MAX_BYTES))];
    Arrays.setAll(checksums, _ -> (int) request.readSignedVarint());
    if (position % ChunkRun.CHUNK_BYTES != 0
        || ChunkRun.countChunks(position) + checksums.length > ChunkRun.countChunks(key.size())) {
      throw new MalformedDataException(
          checksums.length + " chunks at position " + position + " are not chunks of " + key);
    }
    provider.verifyChunks(key, position, checksums);
    return new byte[0];
  }

  private ChunkRun readRun(ByteReader request) {
    long position = Protocol.readPosition(request);
    long end = position + request.readCount(ChunkRun.MAX_BYTES);
    if (end == position || (position | end) % ChunkRun.CHUNK_BYTES != 0) {
      throw new MalformedDataException("range " + position + "-" + end + " is not whole chunks");
    }
    OpenFile file = openFile;
    if (file == null) {
      throw new HometreeException(ErrorCode.INVALID_REQUEST, "no file is open on this stream");
    }
    requireAllowedTransfer();
    try (var _ = load.startWaiter()) {
      return position < file.key().size()
          ? file.reader().read(position, end)
          : new ChunkRun(position, new byte[0], new int[0]);
    }
  }

  private void requireAllowedTransfer() {
    if (isOpenForBackup && provider.getBackups().isMetered()) {
      throw new HometreeException(ErrorCode.FORBIDDEN, MeteredLink.HOLD_REASON);
    }
  }

  private void closeFile() {
    if (openFile != null) {
      openFile.reader().close();
      openFile = null;
    }
  }

  private synchronized void markBusy() {
    busy = true;
    heartbeatCount = 0;
    idleSinceNanos = null;
    scheduleHeartbeat();
  }

  private synchronized void markIdle() {
    busy = false;
    idleSinceNanos = System.nanoTime();
  }

  private synchronized void sendRun(ChunkRun run) throws IOException {
    markIdle();
    channel.writeRun(run);
    channel.flush();
  }

  private synchronized void sendAnswer(FrameType type, byte[] payload) throws IOException {
    markIdle();
    sendFrame(type, payload);
  }

  private void sendFrame(FrameType type, byte[] payload) throws IOException {
    channel.writeFrame(type, payload);
    channel.flush();
  }
}
