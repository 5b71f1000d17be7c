package hometree.transport;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.codec.ByteWriter;
import hometree.content.ContentStream;
import hometree.content.VolumeReport;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.runtime.TaskGroup;
import hometree.store.MemoryKeyValueStore;
import hometree.transport.address.Address;
import hometree.transport.channel.Connection;
import hometree.transport.channel.Link;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.dial.Dialer;
import hometree.transport.membership.AdmissionChain;
import hometree.transport.membership.Hello;
import hometree.transport.membership.Membership;
import hometree.transport.tls.DeviceKey;
import hometree.transport.tls.Tls;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TransportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final List<TestEndpoint> endpoints = new ArrayList<>();
  private final TaskGroup threads = TaskGroup.ofNetworkTasks("transport");
  private final TestEndpoint first = addEndpoint();
  private final TestEndpoint second = addEndpoint();

  @AfterEach
  void closeEndpoints() {
    endpoints.forEach(TestEndpoint::close);
    threads.close();
  }

  @Test
  void dialsNobodyBeforeItsStart() {
    second.setMembers(first, second);
    second.start();
    first.setMembers(first, second);
    assertThatThrownBy(() -> first.transport.openStream(second.id, TIMEOUT))
        .isInstanceOf(IOException.class);
    assertThat(first.transport.getPeerState(second.id).sentBytes()).isZero();
  }

  @Test
  void deliversFramesInOrderUpToTheLimit() {
    connectPair();
    byte[] largest = new byte[Link.MAX_FRAME_BYTES];
    new Random(1).nextBytes(largest);
    List<byte[]> expected = List.of(new byte[0], new byte[] {1, 2}, largest, new byte[] {3});
    expected.forEach(first.openLinks.getFirst()::send);

    waitUntil("the frames arrive", () -> second.frames.size() == expected.size());
    for (int i = 0; i < expected.size(); i++) {
      assertThat(Arrays.mismatch(second.frames.get(i), expected.get(i))).isEqualTo(-1);
    }
    assertThat(second.transport.getPeerState(first.id).receivedBytes())
        .isBetween((long) largest.length, largest.length * 102L / 100);
    waitUntil(
        "the sender has counted them",
        () -> first.transport.getPeerState(second.id).sentBytes() > largest.length);
  }

  @Test
  void volumeReportCrossesAChainOfLinks() {
    TestEndpoint middle = addEndpoint();
    for (TestEndpoint end : List.of(first, second)) {
      end.transport.setMembership(
          new Membership(
              Map.of(
                  first.id,
                  List.of(),
                  second.id,
                  List.of(),
                  middle.id,
                  middle.transport.getAddresses()),
              Set.of()));
    }
    middle.setMembers(first, middle, second);
    endpoints.forEach(TestEndpoint::start);
    second.volumeReport = new VolumeReport(List.of(new Id(1, 2)), List.of());
    waitUntil("a route", () -> first.transport.isReachable(second.id));

    CompletableFuture<VolumeReport> report = new CompletableFuture<>();
    first.transport.requestVolumeReport(second.id, report::complete);
    assertThat(report).succeedsWithin(TIMEOUT).isEqualTo(second.volumeReport);
    assertThat(first.transport.getPeerState(second.id).sentBytes()).isZero();
  }

  @Test
  void waitingReadPingsWithoutWaitingForTheRouter() {
    connectPair();
    Object router = assertThat(first.transport).extracting("links.routes.router").actual();
    synchronized (router) {
      assertThat(CompletableFuture.runAsync(() -> first.transport.sendPing(second.id)))
          .succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void answeredPingEndsTheSilence() throws IOException {
    connectPair();
    first.transport.openStream(second.id, TIMEOUT).close();
    long startNanos = System.nanoTime();
    waitUntil(
        "a ping is answered",
        () -> {
          first.transport.sendPing(second.id);
          long elapsedNanos = System.nanoTime() - startNanos;
          return first.transport.getSilence(second.id).toNanos() < elapsedNanos
              && first.transport.getReplyAge(second.id).toNanos() < elapsedNanos;
        });
    assertThat(first.frames).isEmpty();
    assertThat(second.frames).isEmpty();
  }

  @Test
  void connectedDeviceThatWasNeverDialedCountsAsSilent() throws IOException {
    first.transport.setMembership(new Membership(Map.of(second.id, List.of()), Set.of()));
    first.start();
    try (Connection link = dialSync(second, first, 7, 100, 0)) {
      if (second.id.compareTo(first.id) < 0) {
        link.sendFrame(new byte[] {1});
      }
      waitUntil("the link", () -> first.openLinks.size() == 1);
      assertThat(first.transport.getSilence(second.id)).isGreaterThan(Duration.ofDays(1));
    }
  }

  @Test
  void streamLosesNothingToAReadTimeout() throws IOException {
    connectPair();
    try (ContentStream stream = first.transport.openStream(second.id, TIMEOUT)) {
      stream.setReadTimeout(Duration.ofMillis(1));
      assertThatThrownBy(() -> stream.getInput().read()).isInstanceOf(SocketTimeoutException.class);
      stream.setReadTimeout(TIMEOUT);
      assertEcho(stream);
    }
  }

  @Test
  void simultaneousDialsOpenOneSessionPerPair() {
    for (int i = 0; i < 4; i++) {
      addEndpoint();
    }
    int peerCount = endpoints.size() - 1;
    endpoints.forEach(endpoint -> endpoint.setMembers(endpoints.toArray(TestEndpoint[]::new)));
    endpoints.parallelStream().forEach(TestEndpoint::start);
    waitUntil(
        "all connect", () -> endpoints.stream().allMatch(e -> e.openLinks.size() == peerCount));
    endpoints.forEach(endpoint -> endpoint.openLinks.forEach(link -> link.send(new byte[1])));
    waitUntil(
        "all links work", () -> endpoints.stream().allMatch(e -> e.frames.size() == peerCount));

    assertThat(endpoints).allSatisfy(e -> assertThat(e.sessionCount).hasValue(peerCount));
  }

  @Test
  void arbiterKeepsWorkingLinkUnlessThePeerLostIt() throws IOException {
    TestEndpoint arbiter = first.id.compareTo(second.id) < 0 ? first : second;
    TestEndpoint other = first.id.compareTo(second.id) < 0 ? second : first;
    arbiter.transport.setMembership(new Membership(Map.of(other.id, List.of()), Set.of()));
    arbiter.start();
    try (Connection original = dialSync(other, arbiter, 7, 100, 0)) {
      assertThat(original.readHandshakeFrame()).containsExactly(1);
      try (Connection duplicate = dialSync(other, arbiter, 7, 101, 0)) {
        assertThat(duplicate.readHandshakeFrame()).containsExactly(0);
      }
      try (Connection replacement = dialSync(other, arbiter, 7, 102, 100)) {
        assertThat(replacement.readHandshakeFrame()).containsExactly(1);
        assertClosed(original::readHandshakeFrame);
      }
    }
  }

  @Test
  void reconnectsAfterLinkFailure() {
    connectPair();
    first.openLinks.getFirst().close("test");
    waitUntil(
        "both reconnect", () -> first.sessionCount.get() > 1 && second.sessionCount.get() > 1);
  }

  @Test
  void probesAnAbsentMemberAndAnswersOnlyWellFormedRequests() throws IOException {
    try (DatagramSocket member = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        DatagramSocket client = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      Address address = Address.of(member.getLocalAddress(), member.getLocalPort());
      first.transport.setMembership(new Membership(Map.of(second.id, List.of(address)), Set.of()));
      first.start();
      assertThat(receiveDatagram(member)).isEqualTo("h?");

      client.connect(first.transport.getAddresses().getFirst().resolve());
      for (String text : List.of("", "h!", "h?x", "h?")) {
        client.send(new DatagramPacket(text.getBytes(StandardCharsets.US_ASCII), text.length()));
      }
      assertThat(receiveDatagram(client)).isEqualTo("h!");
      client.setSoTimeout(50);
      assertThatThrownBy(() -> client.receive(new DatagramPacket(new byte[8], 8)))
          .isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void listensOnAPortThatIsInUseForUdp() throws IOException {
    int port = first.transport.getAddresses().getFirst().port();
    first.close();
    try (var _ = new DatagramSocket(port, InetAddress.getLoopbackAddress())) {
      TransportOptions options = TransportOptions.parse("127.0.0.1:" + port, List.of(), false);
      TestEndpoint restarted =
          add(new TestEndpoint(first.key, TestEndpoint.HOUSEHOLD, first.store, options));
      assertThat(restarted.transport.getAddresses())
          .containsExactly(new Address("127.0.0.1", port));
    }
  }

  @Test
  void refusesUnknownKeyAndConnectsOnceItsRecordArrives() {
    first.setMembers(second);
    first.start();
    second.start();
    waitUntil("the refusal", () -> first.getLastError(second).contains("has not heard of"));
    assertThat(second.sessionCount).hasValue(0);

    second.transport.setMembership(new Membership(Map.of(first.id, List.of()), Set.of()));
    waitUntil("the link", () -> second.openLinks.size() == 1);
  }

  @Test
  void refusesOtherHouseholdEvenForKnownKey() {
    TestEndpoint foreign = add(new TestEndpoint(DeviceKey.generate(), new DeviceId(2, 2)));
    foreign.setMembers(first);
    first.setMembers(foreign);
    first.start();
    foreign.start();

    waitUntil("the refusal", () -> foreign.getLastError(first).contains("another household"));
    assertThatThrownBy(() -> foreign.transport.openStream(first.id, TIMEOUT))
        .hasMessageContaining("another household");
    assertThat(first.sessionCount).hasValue(0);
  }

  @Test
  void retirementDropsAndRefusesEveryConnection() throws IOException {
    connectPair();
    try (ContentStream stream = second.transport.openStream(first.id, TIMEOUT)) {
      assertEcho(stream);
      first.transport.setMembership(new Membership(Map.of(), Set.of(second.id)));
      assertStreamEnds(stream);
    }
    waitUntil("the refusal", () -> second.getLastError(first).contains("this device is retired"));
    assertThat(second.transport.getPeerState(first.id).refusesThisDevice()).isTrue();
    assertThatThrownBy(() -> second.transport.openStream(first.id, TIMEOUT))
        .hasMessageContaining("retired");
    assertThat(first.sessionCount).hasValue(1);
  }

  @Test
  void dialerRejectsAnotherKeyAndTriesTheNextAddress() {
    TestEndpoint wrongKeyEndpoint = addEndpoint();
    wrongKeyEndpoint.transport.setMembership(new Membership(Map.of(first.id, List.of()), Set.of()));
    second.transport.setMembership(new Membership(Map.of(first.id, List.of()), Set.of()));
    Address wrong = wrongKeyEndpoint.transport.getAddresses().getFirst();
    first.transport.setMembership(new Membership(Map.of(second.id, List.of(wrong)), Set.of()));
    endpoints.forEach(TestEndpoint::start);
    waitUntil("the failure", () -> first.getLastError(second).contains("another device answers"));

    List<Address> both = List.of(wrong, second.transport.getAddresses().getFirst());
    first.transport.setMembership(new Membership(Map.of(second.id, both), Set.of()));
    waitUntil("the link", () -> second.openLinks.size() == 1);
    assertThat(wrongKeyEndpoint.sessionCount).hasValue(0);
  }

  @Test
  void refusesUnknownVersionAndMalformedInput() throws IOException {
    first.setMembers(second);
    first.start();
    try (Connection connection = dial(second, first)) {
      connection.sendFrame(new ByteWriter().writeInt(Hello.MAGIC).writeVarint(99).toByteArray());
      assertThatThrownBy(() -> Hello.read(connection)).hasMessageContaining("protocol version");
    }
    try (Connection connection = dial(second, first)) {
      connection.sendFrame(new byte[] {1, 2, 3});
      assertClosed(connection::readHandshakeFrame);
    }
    try (Connection connection = dial(second, first)) {
      connection.getOutput().write(new ByteWriter().writeInt(Integer.MAX_VALUE).toByteArray());
      assertClosed(connection::readHandshakeFrame);
    }
    try (Socket socket = new Socket()) {
      socket.connect(first.transport.getAddresses().getFirst().resolve());
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      assertThat(socket.getInputStream().readAllBytes().length).isLessThan(16);
    }
    assertThat(first.sessionCount).hasValue(0);
  }

  @Test
  void idleConnectionsOfAnotherHostBlockNoHandshake() throws IOException {
    first.setMembers(second);
    first.start();
    List<Socket> idleSockets = new ArrayList<>();
    try (Connection earlier = dial(second, first)) {
      for (int index = 0; index < HandshakeLimiter.MAX_HANDSHAKE_COUNT; index++) {
        Socket socket = new Socket();
        idleSockets.add(socket);
        socket.bind(new InetSocketAddress("127.0.0.2", 0));
        socket.connect(first.transport.getAddresses().getFirst().resolve());
      }
      try (Connection later = dial(second, first)) {
        for (Connection connection : List.of(earlier, later)) {
          connection.sendFrame(
              new ByteWriter().writeInt(Hello.MAGIC).writeVarint(99).toByteArray());
          assertThatThrownBy(() -> Hello.read(connection)).hasMessageContaining("protocol version");
        }
      }
    } finally {
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
  }

  @Test
  void oversizedFrameClosesTheLink() throws IOException {
    connectPair();
    Link link = first.openLinks.getFirst();
    Link receivingLink = second.openLinks.getFirst();
    link.getConnection()
        .getOutput()
        .write(new ByteWriter().writeInt(Link.MAX_FRAME_BYTES + 1).toByteArray());
    waitUntil("the link closes", receivingLink::isClosed);
    assertThat(receivingLink.getCloseReason()).contains("exceeds the limit");
    assertThat(second.frames).isEmpty();
  }

  @Test
  void pauseStopsAllTrafficAndSurvivesRestartOnTheSamePort() throws IOException {
    connectPair();
    try (ContentStream stream = second.transport.openStream(first.id, TIMEOUT)) {
      first.transport.setPaused(true);
      assertThat(first.transport.isConnected(second.id)).isFalse();
      assertStreamEnds(stream);
    }
    waitUntil("the link ends", () -> !second.transport.isConnected(first.id));
    assertThat(second.transport.findLastSeen(first.id)).isNotNull();
    first.close();

    TestEndpoint restarted =
        add(
            new TestEndpoint(
                first.key, TestEndpoint.HOUSEHOLD, first.store, TransportOptions.ofLoopback()));
    // With no published address, only the remembered one can be dialed.
    restarted.transport.setMembership(new Membership(Map.of(second.id, List.of()), Set.of()));
    restarted.start();
    assertThat(restarted.transport.getAddresses()).isEqualTo(first.transport.getAddresses());
    assertThatThrownBy(() -> restarted.transport.openStream(second.id, TIMEOUT))
        .hasMessageContaining("paused");
    assertThatThrownBy(() -> second.transport.openStream(first.id, TIMEOUT))
        .isInstanceOf(IOException.class);
    assertThat(restarted.sessionCount).hasValue(0);

    restarted.transport.setPaused(false);
    waitUntil("the link", () -> restarted.openLinks.size() == 1);
    try (ContentStream stream = restarted.transport.openStream(second.id, TIMEOUT)) {
      assertEcho(stream);
    }
  }

  @Test
  void connectsAndReportsTwoRunningClones() {
    connectPair();
    assertThat(first.transport.getPeerState(second.id).cloned()).isFalse();
    TestEndpoint clone = add(new TestEndpoint(second.key, TestEndpoint.HOUSEHOLD));
    clone.setMembers(first);
    clone.start();

    waitUntil(
        "the clone is reported",
        () -> {
          second.openLinks.getFirst().send(new byte[1]);
          return first.transport.getPeerState(second.id).cloned();
        });
    assertThat(first.openLinks).hasSize(2);
    clone.close();
    waitUntil("the report ends", () -> !first.transport.getPeerState(second.id).cloned());
  }

  @Test
  void publishesOnlyTheAdvertisedAddress() {
    TransportOptions options = TransportOptions.parse("127.0.0.1:0", List.of("[::1]:7000"), false);
    TestEndpoint proxied =
        add(
            new TestEndpoint(
                first.key, TestEndpoint.HOUSEHOLD, new MemoryKeyValueStore(), options));
    assertThat(proxied.transport.getAddresses()).containsExactly(new Address("::1", 7000));
    for (String invalid : List.of("host", "host:70000", "a b:1", "0.0.0.0:1", "host:0")) {
      assertThatThrownBy(() -> TransportOptions.parse("127.0.0.1:0", List.of(invalid), false))
          .hasMessageContaining(invalid);
    }
  }

  @Test
  void incompleteFrameEndsTheSilenceOfItsLink() throws Exception {
    connectPair();
    Link receivingLink = second.openLinks.getFirst();
    long earlierNanos = receivingLink.getLastReceiveNanos();
    Thread.sleep(2); // The failure detector counts whole milliseconds.

    first
        .openLinks
        .getFirst()
        .getConnection()
        .getOutput()
        .write(new ByteWriter().writeInt(1000).writeByte(1).toByteArray());

    waitUntil("the bytes count", () -> receivingLink.getLastReceiveNanos() > earlierNanos);
    assertThat(second.frames).isEmpty();
  }

  private TestEndpoint addEndpoint() {
    return add(new TestEndpoint(DeviceKey.generate(), TestEndpoint.HOUSEHOLD));
  }

  private TestEndpoint add(TestEndpoint endpoint) {
    endpoints.add(endpoint);
    return endpoint;
  }

  private void connectPair() {
    first.setMembers(second);
    second.setMembers(first);
    first.start();
    second.start();
    waitUntil("both connect", () -> first.openLinks.size() == 1 && second.openLinks.size() == 1);
  }

  private Connection dial(TestEndpoint client, TestEndpoint server) throws IOException {
    Connection connection =
        new Dialer(new Tls(client.key), new SocketRegistry(), threads)
            .connect(server.id, server.transport.getAddresses(), TIMEOUT);
    connection.setReadTimeout(TIMEOUT);
    return connection;
  }

  private Connection dialSync(
      TestEndpoint client, TestEndpoint server, long runId, long linkId, long lostLinkId)
      throws IOException {
    Connection connection = dial(client, server);
    connection.sendFrame(
        new Hello(
                Hello.Purpose.SYNC,
                TestEndpoint.HOUSEHOLD,
                runId,
                linkId,
                lostLinkId,
                0,
                List.of(),
                AdmissionChain.EMPTY)
            .encode());
    Hello.read(connection);
    return connection;
  }

  private static String receiveDatagram(DatagramSocket socket) throws IOException {
    DatagramPacket packet = new DatagramPacket(new byte[8], 8);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.receive(packet);
    return new String(packet.getData(), 0, packet.getLength(), StandardCharsets.US_ASCII);
  }

  private static void assertEcho(ContentStream stream) throws IOException {
    stream.getOutput().write(42);
    assertThat(stream.getInput().read()).isEqualTo(42);
  }

  private static void assertStreamEnds(ContentStream stream) {
    assertClosed(() -> {
      stream.setReadTimeout(TIMEOUT);
      new DataInputStream(stream.getInput()).readByte();
    });
  }

  private static void assertClosed(ThrowingCallable read) {
    assertThatThrownBy(read)
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(SocketTimeoutException.class);
  }
}
