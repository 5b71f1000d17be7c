package hometree.transport;

import hometree.content.ContentStream;
import hometree.content.VolumeReport;
import hometree.model.DeviceId;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import hometree.sync.peer.Message.Ping;
import hometree.sync.peer.Message.Pong;
import hometree.sync.peer.MessageCodec;
import hometree.transport.channel.Link;
import hometree.transport.membership.AdmissionChain;
import hometree.transport.membership.Membership;
import hometree.transport.membership.RetirementNotice;
import hometree.transport.tls.DeviceKey;
import hometree.transport.tls.Tls;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * A transport on loopback that records its links and frames, answers pings and echoes content
 * streams.
 */
public final class TestEndpoint implements TransportHandler, AutoCloseable {
  public static final DeviceId HOUSEHOLD = new DeviceId(1, 1);

  private static final byte[] PING = MessageCodec.encode(new Ping(0));
  private static final byte[] PONG = MessageCodec.encode(new Pong(0, 0));

  final DeviceKey key;
  final DeviceId id;
  final KeyValueStore store;
  final Transport transport;
  final List<Link> openLinks = new CopyOnWriteArrayList<>();
  final List<byte[]> frames = new CopyOnWriteArrayList<>();
  final AtomicInteger sessionCount = new AtomicInteger();
  volatile VolumeReport volumeReport = VolumeReport.EMPTY;

  TestEndpoint(DeviceKey key, DeviceId household, KeyValueStore store, TransportOptions options) {
    this(key, household, AdmissionChain.EMPTY, store, options);
  }

  TestEndpoint(
      DeviceKey key,
      DeviceId household,
      AdmissionChain admissions,
      KeyValueStore store,
      TransportOptions options) {
    this.key = key;
    this.id = key.getDeviceId();
    this.store = store;
    transport = new Transport(new Tls(key), household, admissions, store, options, Optional::empty);
  }

  TestEndpoint(DeviceKey key, DeviceId household) {
    this(key, household, new MemoryKeyValueStore(), TransportOptions.ofLoopback());
  }

  /** Makes exactly {@code members} active, at their listening addresses. */
  void setMembers(TestEndpoint... members) {
    transport.setMembership(
        new Membership(
            Arrays.stream(members)
                .collect(
                    Collectors.toMap(other -> other.id, other -> other.transport.getAddresses())),
            Set.of()));
  }

  void start() {
    var _ = transport.start(this);
  }

  String getLastError(TestEndpoint other) {
    return String.valueOf(transport.getPeerState(other.id).lastError());
  }

  @Override
  public Receiver openSession(Link link) {
    sessionCount.incrementAndGet();
    openLinks.add(link);
    return new Receiver() {
      @Override
      public void receive(byte[] frame) {
        if (frame.length == PING.length && frame[0] == PING[0]) {
          link.send(
              MessageCodec.encode(new Pong(((Ping) MessageCodec.decode(frame)).sentAtNanos(), 0)));
        } else if (frame.length == PONG.length && frame[0] == PONG[0]) {
          link.getChannel().recordPong((Pong) MessageCodec.decode(frame), System.nanoTime());
        } else {
          frames.add(frame);
        }
      }

      @Override
      public void close() {
        openLinks.remove(link);
      }
    };
  }

  @Override
  public void handleRetirements(RetirementNotice notice) {}

  @Override
  public boolean isBacklogOnSlowLink() {
    return false;
  }

  @Override
  public VolumeReport reportVolumes() {
    return volumeReport;
  }

  @Override
  public void serveContent(DeviceId device, ContentStream stream) {
    try {
      stream.getInput().transferTo(stream.getOutput());
    } catch (IOException e) {
      stream.close();
    }
  }

  @Override
  public byte[] answerJoin(byte[] publicKey, byte[] request) {
    return request;
  }

  @Override
  public void close() {
    transport.close();
  }
}
