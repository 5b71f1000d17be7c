package hometree.content;

import hometree.codec.BodyCodec;
import hometree.content.peer.NegativeCache;
import hometree.content.pin.PinHold;
import hometree.content.pin.PinManager;
import hometree.media.TestPrograms;
import hometree.media.thumbnail.ProgramRunner;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.replica.Replica;
import hometree.runtime.Scheduler;
import hometree.runtime.SystemTaskRunner;
import hometree.store.MemoryKeyValueStore;
import hometree.sync.PeerSession;
import hometree.sync.SyncEngine;
import hometree.sync.peer.PeerLink;
import hometree.testing.Waiting;
import hometree.tree.service.Tree;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Devices whose content travels over loopback sockets and whose metadata moves only on request. */
public final class ContentHousehold implements AutoCloseable {
  public record SocketStream(Socket socket, InputStream input, OutputStream output)
      implements ContentStream {
    public SocketStream(Socket socket) throws IOException {
      this(socket, socket.getInputStream(), socket.getOutputStream());
      socket.setTcpNoDelay(true);
    }

    @Override
    public InputStream getInput() {
      return input;
    }

    @Override
    public OutputStream getOutput() {
      return output;
    }

    @Override
    public void setReadTimeout(Duration timeout) throws IOException {
      socket.setSoTimeout((int) timeout.toMillis());
    }

    @Override
    public void close() {
      try {
        socket.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static final class StalledInputStream extends InputStream {
    @Override
    public int read() throws IOException {
      throw new SocketTimeoutException("the stream is stalled");
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      return read();
    }
  }

  /** Delivers 2 KB a second, and fails after 8 KB. */
  private static final class TricklingInputStream extends FilterInputStream {
    private int remainingBytes = 8000;

    TricklingInputStream(InputStream source) {
      super(source);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      if (remainingBytes <= 0) {
        throw new SocketTimeoutException("the stream is stalled");
      }
      int count = in.read(target, offset, Math.min(length, 100));
      remainingBytes -= count;
      return count;
    }
  }

  private final Path directory;
  private final Map<DeviceId, Device> devices = new ConcurrentHashMap<>();

  ContentHousehold(Path directory) {
    this.directory = directory;
  }

  public final class Device implements ContentPeers {
    public final Replica replica;
    final MemoryVolume volume;
    public final Tree tree;
    final Path cacheDirectory;
    final AtomicInteger acceptedStreamCount = new AtomicInteger();
    volatile ContentService content;
    final MeteredLink meteredLink;
    volatile PinManager pins;

    /** Takes effect at the next {@link #restart}. */
    volatile ProgramRunner programs = TestPrograms.NONE;

    volatile BooleanSupplier isRecovering = () -> false;

    final AtomicInteger receivedPingCount = new AtomicInteger();
    public final AtomicLong metadataBytes = new AtomicLong();
    public volatile boolean hasBacklogOnSlowLink;

    /** Accepts streams and never answers. Any other device is heard, however slow the machine. */
    volatile boolean frozen;

    /** Like {@link #frozen}, but what it sent earlier keeps arriving. */
    volatile boolean receivesNothing;

    /** How many of the next streams to this device time out at every read, without waiting. */
    final AtomicInteger stalledStreamCount = new AtomicInteger();

    /** How many of the next streams to this device lose every packet, so that their reads wait. */
    final AtomicInteger droppedStreamCount = new AtomicInteger();

    /** How many of the next streams to this device fail, after those that lose every packet. */
    final AtomicInteger resetStreamCount = new AtomicInteger();

    /** Whether the streams to this device pass only one small segment every 50 ms. */
    volatile boolean isTrickling;

    private final SyncEngine engine;
    private final List<ContentStream> streams = new CopyOnWriteArrayList<>();
    private volatile boolean connected = true;

    private Device(String name, boolean portable) {
      DeviceId id = new DeviceId(0, devices.size() + 1);
      replica = Replica.openStandalone(new MemoryKeyValueStore(), id);
      engine = new SyncEngine(replica);
      engine.endStartupGrace();
      replica.write(transaction ->
          transaction.put(
              RecordKey.ofHousehold(Fields.MEMBER_PREFIX + id),
              BodyCodec.encodeMember(new Member(id, name, "AAAA"))));
      volume = new MemoryVolume(replica, portable ? "travel" : "disk", portable);
      meteredLink = new MeteredLink(replica.getStore(), () -> false);
      tree = new Tree(replica);
      cacheDirectory = directory.resolve(name);
      content = createService();
      pins =
          PinManager.start(
              Scheduler.ofSystem(),
              replica,
              tree::getView,
              content,
              () -> isRecovering.getAsBoolean(),
              new PinHold(meteredLink, volume));
    }

    void restart() {
      stop();
      content = createService();
      pins =
          PinManager.start(
              Scheduler.ofSystem(),
              replica,
              tree::getView,
              content,
              () -> isRecovering.getAsBoolean(),
              new PinHold(meteredLink, volume));
    }

    void setConnected(boolean value) {
      connected = value;
      closeStreams();
    }

    void closeStreams() {
      streams.forEach(ContentStream::close);
    }

    ContentHandle openFile(Id file) {
      return content.open(ReadRequest.of(file, "/file"));
    }

    public byte[] readFile(Id file) {
      return readAll(openFile(file));
    }

    byte[] readRevision(Id file, Id revision) {
      return readAll(content.open(new ReadRequest(file, "/file", revision, 0)));
    }

    Availability getAvailability(Id file) {
      return content.getAvailability(Objects.requireNonNull(tree.getView().findById(file)));
    }

    @Override
    public ContentStream openStream(DeviceId device, Duration timeout) throws IOException {
      Device target = Objects.requireNonNull(devices.get(device));
      try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        Socket socket = new Socket(listener.getInetAddress(), listener.getLocalPort());
        boolean isStalled =
            target.stalledStreamCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
        ContentStream client =
            isStalled
                ? new SocketStream(socket, new StalledInputStream(), socket.getOutputStream())
                : target.isTrickling
                    ? new SocketStream(
                        socket,
                        new TricklingInputStream(socket.getInputStream()),
                        socket.getOutputStream())
                    : new SocketStream(socket);
        ContentStream server = new SocketStream(listener.accept());
        streams.add(client);
        target.streams.add(server);
        target.acceptedStreamCount.incrementAndGet();
        boolean isDropped =
            target.droppedStreamCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
        if (!isDropped
            && target.resetStreamCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
          server.close();
        } else if (!target.frozen && !target.receivesNothing && !isStalled && !isDropped) {
          SystemTaskRunner.BLOCKING_EXECUTOR.execute(
              () -> target.content.serveStream(replica.getDeviceId(), server));
        }
        return client;
      }
    }

    @Override
    public void requestVolumeReport(DeviceId device, Consumer<VolumeReport> listener) {
      Device target = Objects.requireNonNull(devices.get(device));
      if (!target.frozen && !target.receivesNothing) {
        SystemTaskRunner.NETWORK_EXECUTOR.execute(
            () -> listener.accept(target.content.reportVolumes()));
      }
    }

    @Override
    public List<String> describeRoutes(DeviceId device, Function<DeviceId, String> deviceNames) {
      return isReachable(device) ? List.of("direct") : List.of();
    }

    @Override
    public boolean isReachable(DeviceId device) {
      Device target = devices.get(device);
      return connected && target != null && !target.equals(this) && target.connected;
    }

    @Override
    public Duration getSilence(DeviceId device) {
      return Objects.requireNonNull(devices.get(device)).frozen
          ? Duration.ofDays(1)
          : Duration.ZERO;
    }

    @Override
    public Duration getReplyAge(DeviceId device) {
      return Objects.requireNonNull(devices.get(device)).receivesNothing
          ? Duration.ofDays(1)
          : getSilence(device);
    }

    @Override
    public void recordReply(DeviceId device, long sentNanos) {}

    @Override
    public long updateRoundTrip(DeviceId device, long sampleNanos) {
      return sampleNanos;
    }

    @Override
    public void sendPing(DeviceId device) {
      Objects.requireNonNull(devices.get(device)).receivedPingCount.incrementAndGet();
    }

    @Override
    public boolean isBacklogOnSlowLink() {
      return hasBacklogOnSlowLink;
    }

    @Override
    public long getMetadataBytes() {
      return metadataBytes.get();
    }

    @Override
    public Instant findLastSeen(DeviceId device) {
      return Instant.now().minus(Duration.ofDays(3));
    }

    /** Its refusals never expire, so that no test depends on how soon it asks again. */
    private ContentService createService() {
      return new ContentService(
          replica,
          tree,
          volume,
          this,
          cacheDirectory,
          cacheDirectory.resolve("served"),
          programs,
          new NegativeCache(() -> 0));
    }

    private void stop() {
      pins.close();
      content.close();
      closeStreams();
    }
  }

  /** Queues frames for the session at the other end. */
  private static final class QueueLink implements PeerLink {
    final Queue<byte[]> frames = new ArrayDeque<>();

    @Override
    public synchronized void send(byte[] frame) {
      frames.add(frame);
    }

    @Override
    public void close(String reason) {}

    void deliverTo(PeerSession session) {
      for (byte[] frame = pollFrame(); frame.length > 0; frame = pollFrame()) {
        session.receive(frame);
      }
    }

    private synchronized byte[] pollFrame() {
      return frames.isEmpty() ? new byte[0] : frames.remove();
    }
  }

  public static byte[] createBytes(int seed, int size) {
    byte[] bytes = new byte[size];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  static byte[] readAll(ContentHandle handle) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (handle) {
      handle.transferTo(0, Long.MAX_VALUE, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  Device addDevice(String name, boolean portable) {
    Device device = new Device(name, portable);
    devices.put(device.replica.getDeviceId(), device);
    return device;
  }

  /** Exchanges metadata between all devices, whatever their content connectivity. */
  void replicateAll() {
    for (Device left : devices.values()) {
      for (Device right : devices.values()) {
        if (left.replica.getDeviceId().compareTo(right.replica.getDeviceId()) < 0) {
          replicatePair(left, right);
        }
      }
    }
  }

  @Override
  public void close() {
    devices.values().forEach(Device::stop);
  }

  private static void replicatePair(Device left, Device right) {
    QueueLink toRight = new QueueLink();
    QueueLink toLeft = new QueueLink();
    PeerSession leftSession = left.engine.connect(right.replica.getDeviceId(), toRight);
    PeerSession rightSession = right.engine.connect(left.replica.getDeviceId(), toLeft);
    Waiting.waitUntil(
        "the replicas are equal",
        () -> {
          left.engine.tick();
          right.engine.tick();
          toRight.deliverTo(rightSession);
          toLeft.deliverTo(leftSession);
          return left.replica.getSnapshot().covers(right.replica.getSnapshot().getVector())
              && right.replica.getSnapshot().covers(left.replica.getSnapshot().getVector());
        });
    leftSession.close();
    rightSession.close();
  }
}
