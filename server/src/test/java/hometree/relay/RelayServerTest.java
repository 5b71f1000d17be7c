package hometree.relay;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.DeviceId;
import hometree.runtime.TaskGroup;
import hometree.transport.address.Address;
import hometree.transport.address.RelayToken;
import hometree.transport.address.RelayUrl;
import hometree.transport.channel.Connection;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.dial.Dialer;
import hometree.transport.relay.Registration;
import hometree.transport.relay.RelayMessage;
import hometree.transport.relay.Ticket;
import hometree.transport.tls.DeviceKey;
import hometree.transport.tls.Tls;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RelayServerTest {
  /** Below the relay's own timeouts, so that a refusal is told from an expiry. */
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private static final RelayLimits LIMITS = new RelayLimits(3, 2, 1L << 40, 100, 100);

  @TempDir Path directory;

  private final TaskGroup threads = TaskGroup.ofNetworkTasks("relay test");
  private final SocketRegistry sockets = new SocketRegistry();
  private RelayHome home;
  private RelayServer relay;
  private Address address;

  private final class Client implements Registration.Listener {
    final DeviceKey key;
    final BlockingQueue<MeteredSocket> calls = new LinkedBlockingQueue<>();
    final CompletableFuture<String> endReason = new CompletableFuture<>();
    final Registration registration;

    Client(RelayUrl url) throws IOException {
      this(url, DeviceKey.generate());
    }

    Client(RelayUrl url, DeviceKey key) throws IOException {
      this.key = key;
      Dialer dialer = new Dialer(new Tls(key), sockets, threads);
      registration = new Registration(url, key.getDeviceId(), dialer, sockets, threads, this);
      threads.execute(() -> {
        try {
          while (true) {
            registration.handleNextMessage();
          }
        } catch (IOException e) {
          endReason.complete(e.getMessage());
        }
      });
    }

    @Override
    public void serveSocket(MeteredSocket socket) {
      calls.add(socket);
    }

    Socket call(Client callee) throws IOException {
      DeviceId device = callee.key.getDeviceId();
      waitUntil("the callee is present", () -> registration.getDevices().contains(device));
      return registration.connect(device, sockets);
    }

    Socket takeCall() throws InterruptedException {
      return calls.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  @AfterEach
  void stopRelay() {
    sockets.setEnabled(false);
    relay.close();
    threads.close();
  }

  @Test
  void splicesBothDirectionsUpToTheLastByte() throws Exception {
    RelayUrl url = startRelay(LIMITS);
    Client callee = new Client(url);
    Socket outbound = new Client(url).call(callee);
    byte[] expected = new byte[20 << 20];
    new Random(1).nextBytes(expected);
    CompletableFuture<?> sending = startSending(outbound, expected);
    Socket inbound = callee.takeCall();
    assertThat(inbound.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
    sending.join();

    var _ = startSending(inbound, expected).thenRun(((MeteredSocket) inbound)::close);
    assertThat(outbound.getInputStream().readAllBytes()).isEqualTo(expected);
    waitUntil("the stream is released", () -> getMetric("streams") == 0);
    assertThat(getMetric("forwarded_bytes_total")).isEqualTo(2.0 * expected.length);
  }

  @Test
  void refusesAnUnknownTokenAndDisconnectsARevokedOne() throws Exception {
    RelayUrl url = startRelay(LIMITS);
    assertThatThrownBy(() -> new Client(new RelayUrl(address, url.key(), RelayToken.generate())))
        .hasMessageContaining("token is unknown");
    Client callee = new Client(url);
    Socket stream = new Client(url).call(callee);
    Client otherHousehold = new Client(home.createInvitation(address));

    new RelayHome(directory).revokeToken(url.encode());
    relay.enforceRevocations();
    assertThat(callee.endReason).succeedsWithin(TIMEOUT).asString().contains("revoked");
    assertClosed(stream);
    assertThatThrownBy(() -> new Client(url)).hasMessageContaining("revoked");
    assertThat(otherHousehold.endReason).isNotDone();
    assertThat(getMetric("devices")).isEqualTo(1);
  }

  @Test
  void supersededRegistrationLosesItsStreamsAndStillCalls() throws Exception {
    RelayUrl url = startRelay(LIMITS);
    Client original = new Client(url);
    Socket stream = original.call(new Client(url));
    Client copy = new Client(url, original.key);
    assertClosed(stream);
    waitUntil("the stream is released", () -> getMetric("streams") == 0);

    Client callee = new Client(url);
    original.call(callee).getOutputStream().write(1);
    assertThat(callee.takeCall().getInputStream().read()).isEqualTo(1);
    callee.call(copy).getOutputStream().write(2);
    assertThat(copy.takeCall().getInputStream().read()).isEqualTo(2);
    assertThat(original.endReason).isNotDone();

    copy.registration.close();
    assertThat(original.endReason).succeedsWithin(TIMEOUT);
    waitUntil("both registrations have ended", () -> getMetric("devices") == 2);
  }

  @Test
  void deviceRefusesARelayWithAnotherKey() throws IOException {
    RelayUrl url = startRelay(LIMITS);
    assertThatThrownBy(() -> new Client(new RelayUrl(address, new DeviceId(1, 1), url.token())))
        .hasMessageContaining("another device answers");
    assertThat(getMetric("devices")).isZero();
  }

  @Test
  void refusesTicketsThatAreForgedReplayedOrForAnotherHousehold() throws IOException {
    RelayUrl url = startRelay(LIMITS);
    Connection control = connectControl(url);
    RelayMessage.Registered own = register(control, url);
    RelayMessage.Registered foreign = register(connectControl(url), home.createInvitation(address));
    Ticket valid = Ticket.Caller.sign(own.handle(), own.handle(), 1, own.secret());
    sendBytes(valid.encode());
    assertThat(RelayMessage.decode(control.readHandshakeFrame()))
        .as("no presence of the other household comes first")
        .isInstanceOf(RelayMessage.Call.class);

    for (Ticket ticket :
        List.of(
            valid,
            Ticket.Caller.sign(own.handle(), foreign.handle(), 2, own.secret()),
            Ticket.Caller.sign(own.handle(), own.handle(), 3, foreign.secret()),
            new Ticket.Callee(RelayToken.generate()))) {
      assertClosed(sendBytes(ticket.encode()));
    }
    assertThat(getMetric("refusals_total{reason=\"ticket\"}")).isEqualTo(4);
  }

  @Test
  void refusesAClientWithoutACertificate() throws Exception {
    RelayUrl url = startRelay(LIMITS);
    KeyStore trusted = KeyStore.getInstance("PKCS12");
    trusted.load(null, null);
    trusted.setCertificateEntry("relay", home.getKey().getCertificate());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, trust.getTrustManagers(), null);
    try (Socket socket = context.getSocketFactory().createSocket(address.host(), address.port())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      byte[] frame = new RelayMessage.Register(RelayMessage.PROTOCOL_VERSION, url.token()).encode();
      assertThatThrownBy(
              () -> {
                socket
                    .getOutputStream()
                    .write(
                        ByteBuffer.allocate(4 + frame.length)
                            .putInt(frame.length)
                            .put(frame)
                            .array());
                socket.getInputStream().read();
              })
          .isInstanceOfAny(SSLException.class, SocketException.class);
    }
    waitUntil("the refusal", () -> getMetric("refusals_total{reason=\"malformed\"}") == 1);
    assertThat(getMetric("devices")).isZero();
  }

  @Test
  void refusesMalformedInputAtOnce() throws IOException {
    RelayUrl url = startRelay(LIMITS);
    assertClosed(sendBytes("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII)));
    assertClosed(sendBytes(new byte[] {0x16, 3, 1, 0, 4, 9, 0, 0, 0}));
    for (byte[] frame :
        List.of(new byte[0], new byte[] {99}, new byte[1000], new RelayMessage.Ping().encode())) {
      Connection control = connectControl(url);
      control.sendFrame(frame);
      assertThat(RelayMessage.decode(control.readHandshakeFrame()))
          .isEqualTo(new RelayMessage.Refused(Refusal.MALFORMED.getExplanation()));
    }
    Connection control = connectControl(url);
    control.sendFrame(new RelayMessage.Register(99, url.token()).encode());
    assertThat(RelayMessage.decode(control.readHandshakeFrame())).asString().contains("version");
  }

  @Test
  void limitsTheDevicesAndStreamsOfEachHousehold() throws Exception {
    RelayUrl url = startRelay(LIMITS);
    List<Client> clients = List.of(new Client(url), new Client(url), new Client(url));
    assertThatThrownBy(() -> new Client(url)).hasMessageContaining("limit of devices");
    Socket first = clients.get(0).call(clients.get(1));
    clients.get(1).call(clients.get(2));
    waitUntil("both streams count", () -> getMetric("streams") == 2);
    assertClosed(clients.get(2).call(clients.get(0)));
    assertForwards(home.createInvitation(address));

    first.close();
    waitUntil("only the other household's stream is added", () -> getMetric("streams") == 2);
    clients.get(2).call(clients.get(0));
    assertThat(clients.get(0).takeCall()).isNotNull();
  }

  @Test
  void limitsTheSilentConnectionsOfOneSource() throws IOException {
    startRelay(LIMITS);
    List<Socket> silentSockets = new ArrayList<>();
    for (int index = 0; index < HandshakeQuota.MAX_COUNT_PER_SOURCE + 5; index++) {
      silentSockets.add(sendBytes(new byte[0]));
    }
    waitUntil("the refusals", () -> getMetric("refusals_total{reason=\"handshake_limit\"}") == 5);
    silentSockets.forEach(socket -> ((MeteredSocket) socket).close());
  }

  @Test
  void throttlesABusyHouseholdAndNotAQuietOne() throws Exception {
    long bytesPerSecond = 100_000;
    RelayUrl url = startRelay(new RelayLimits(3, 2, bytesPerSecond, 100, 100));
    Client callee = new Client(url);
    long startNanos = System.nanoTime();
    CompletableFuture<?> sending = startSending(new Client(url).call(callee), new byte[64 << 20]);
    callee.takeCall().getInputStream().skipNBytes(4L * Splice.BUFFER_BYTES);
    assertForwards(home.createInvitation(address));

    double byteCount = getMetric("forwarded_bytes_total");
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    assertThat(byteCount).isLessThan(elapsedSeconds * bytesPerSecond + 3 * Splice.BUFFER_BYTES);
    assertThat(sending).isNotDone();
  }

  @Test
  void stopsReadingWhileTheReceiverDoesNot() throws Exception {
    RelayUrl url = startRelay(LIMITS);
    Client callee = new Client(url);
    byte[] content = new byte[96 << 20];
    CompletableFuture<?> sending = startSending(new Client(url).call(callee), content);
    Socket inbound = callee.takeCall();
    AtomicLong previousBytes = new AtomicLong(-1);
    waitUntil(
        "forwarding pauses",
        () -> {
          long byteCount = (long) getMetric("forwarded_bytes_total");
          return previousBytes.getAndSet(byteCount) == byteCount && byteCount > 0;
        });
    // What the kernel's socket buffers can hold.
    assertThat(previousBytes.get()).isLessThan(content.length / 2);
    inbound.getInputStream().skipNBytes(content.length);
    assertThat(sending).succeedsWithin(TIMEOUT);
  }

  private RelayUrl startRelay(RelayLimits limits) throws IOException {
    home = new RelayHome(directory);
    relay = new RelayServer(home, new Address("127.0.0.1", 0), limits);
    address = new Address("127.0.0.1", relay.getPort());
    return home.createInvitation(address);
  }

  private void assertForwards(RelayUrl url) throws Exception {
    Client callee = new Client(url);
    new Client(url).call(callee).getOutputStream().write(42);
    assertThat(callee.takeCall().getInputStream().read()).isEqualTo(42);
  }

  private Connection connectControl(RelayUrl url) throws IOException {
    Connection control =
        new Dialer(new Tls(DeviceKey.generate()), sockets, threads)
            .connect(url.key(), List.of(address), TIMEOUT);
    control.setReadTimeout(TIMEOUT);
    return control;
  }

  private static RelayMessage.Registered register(Connection control, RelayUrl url)
      throws IOException {
    control.sendFrame(
        new RelayMessage.Register(RelayMessage.PROTOCOL_VERSION, url.token()).encode());
    return (RelayMessage.Registered) RelayMessage.decode(control.readHandshakeFrame());
  }

  private Socket sendBytes(byte[] bytes) throws IOException {
    MeteredSocket socket = new MeteredSocket();
    sockets.register(socket);
    socket.connect(address.resolve());
    socket.getOutputStream().write(bytes);
    return socket;
  }

  private CompletableFuture<?> startSending(Socket socket, byte[] bytes) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    threads.execute(() -> {
      try {
        socket.getOutputStream().write(bytes);
        result.complete(true);
      } catch (IOException e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  /** A reset counts as closed, and a timeout does not. */
  private static void assertClosed(Socket socket) throws IOException {
    try {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(16);
    } catch (SocketException e) {
      assertThat(e).message().containsAnyOf("reset", "closed");
    }
  }

  private double getMetric(String name) {
    String prefix = "hometree_relay_" + name + " ";
    return relay
        .formatMetrics()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
        .findAny()
        .orElseThrow();
  }
}
