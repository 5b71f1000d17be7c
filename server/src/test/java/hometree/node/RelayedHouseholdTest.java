package hometree.node;

import static hometree.node.TestHousehold.assertRefused;
import static hometree.node.TestHousehold.createCode;
import static hometree.node.TestHousehold.hasMarker;
import static hometree.node.TestHousehold.writeMarker;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.VersionVector;
import hometree.relay.RelayHome;
import hometree.relay.RelayLimits;
import hometree.relay.RelayServer;
import hometree.runtime.SystemTaskRunner;
import hometree.transport.TransportOptions;
import hometree.transport.address.Address;
import hometree.transport.address.RelayUrl;
import hometree.transport.relay.RelayPool.State;
import hometree.transport.relay.Ticket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each device advertises a port that refuses connections, so only a configured route leads to it.
 */
class RelayedHouseholdTest {
  @TempDir Path root;

  private final List<AutoCloseable> resources = new CopyOnWriteArrayList<>();
  private final Socket closedPort = new Socket();
  private Node nas;

  @BeforeEach
  void startFounder() throws IOException {
    resources.add(closedPort);
    closedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    Node.init(root.resolve("nas"), "nas");
    nas = startNode("nas");
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : new ArrayList<>(resources).reversed()) {
      resource.close();
    }
  }

  @Test
  void deviceJoinsAndSyncsThroughARelayUntilTheHouseholdRemovesIt() throws IOException {
    assertRefused(ErrorCode.INVITER_UNREACHABLE, "cannot reach", () -> joinNode("laptop"));
    RelayUrl relay = startRelay("relay", false);
    nas.getRouteSettings().addRelay(relay);
    waitUntil("the registration", () -> listStates(nas).equals(List.of(State.REGISTERED)));
    Node laptop = joinNode("laptop");
    assertSyncs(laptop);
    assertThat(laptop.getStatus().peers().getFirst().route())
        .isEqualTo("through relay " + relay.address());

    laptop.setPaused(true);
    waitUntil("the NAS has no route", () -> nas.getStatus().peers().getFirst().route() == null);
    laptop.setPaused(false);
    assertSyncs(laptop);

    laptop.getRouteSettings().removeRelay(relay.address().toString());
    laptop.close();
    assertThat(startNode("laptop").getRouteSettings().listRelays())
        .as("the invitation's copy does not bring it back")
        .isEmpty();
  }

  @Test
  void earlierTokenOfARelayStaysInUseUntilItIsRemoved() throws IOException {
    RelayUrl first = startRelay("relay", false);
    nas.getRouteSettings().addRelay(first);
    waitUntil("the registration", () -> listStates(nas).equals(List.of(State.REGISTERED)));
    Node away = joinNode("laptop");
    assertSyncs(away);
    away.close();

    RelayUrl second = new RelayHome(root.resolve("relay")).createInvitation(first.address());
    nas.getRouteSettings().addRelay(second);
    Node laptop = startNode("laptop");
    assertSyncs(laptop);
    waitUntil("the laptop has both URLs", () -> listUrls(laptop).equals(List.of(second, first)));

    nas.getRouteSettings().removeRelay(first.encode());
    assertRefused(
        ErrorCode.NOT_FOUND,
        "no such relay",
        () -> nas.getRouteSettings().removeRelay(first.encode()));
    waitUntil("the laptop has one URL", () -> listUrls(laptop).equals(List.of(second)));
    assertSyncs(laptop);
  }

  @Test
  void removalOfAUrlThatTheReleaseReplacedKeepsTheCurrentOne() throws IOException {
    RelayUrl first = startRelay("relay", false);
    RelayUrl second = new RelayHome(root.resolve("relay")).createInvitation(first.address());
    RecordKey key = RecordKey.ofHousehold(Fields.RELAY_PREFIX + first.key());
    for (RelayUrl url : List.of(first, second)) {
      nas.getReplica()
          .write(transaction -> transaction.putResolved(key, Body.ofText(url.encode())));
    }

    assertRefused(
        ErrorCode.NOT_FOUND,
        "no such relay",
        () -> nas.getRouteSettings().removeRelay(first.encode()));
    waitUntil("the current URL remains", () -> listUrls(nas).equals(List.of(second)));

    nas.getRouteSettings().removeRelay(second.encode());
    waitUntil("no URL remains", () -> listUrls(nas).isEmpty());
  }

  @Test
  void relaysThatForwardNothingGiveWayToOneThatWorks() throws IOException {
    for (int index = 0; index < 3; index++) {
      nas.getRouteSettings().addRelay(startRelay("relay" + index, index > 0));
    }
    waitUntil(
        "the working relay is used and another has failed",
        () -> listStates(nas).containsAll(List.of(State.REGISTERED, State.FAILED)));
    assertThat(nas.getRouteSettings().listRelays())
        .anyMatch(relay -> String.valueOf(relay.lastError()).contains("forwards nothing"));
    assertSyncs(joinNode("laptop"));
  }

  @Test
  void deviceBehindARelayAsksEveryMemberForAClientsChange() throws IOException {
    nas.getRouteSettings().addRelay(startRelay("relay", false));
    waitUntil("the registration", () -> listStates(nas).equals(List.of(State.REGISTERED)));
    List<Node> nodes = List.of(nas, joinNode("laptop"), joinNode("desktop"));
    nodes.forEach(this::assertSyncs);
    waitUntil(
        "every device knows every member",
        () -> nodes.stream().allMatch(node -> node.getStatus().peers().size() == 2));
    String token =
        new SessionTokens(nas.getReplica().getDeviceId())
            .encode(VersionVector.of(List.of(new Id(1, 1))));

    for (Node node : nodes) {
      waitUntil(
          "the change is known to be lost", () -> node.getSessionGate().namesLostChange(token));
    }
  }

  @Test
  void retiredDeviceIsRefusedThroughARelay() throws IOException {
    nas.getRouteSettings().addRelay(startRelay("relay", false));
    waitUntil("the registration", () -> listStates(nas).equals(List.of(State.REGISTERED)));
    Node laptop = joinNode("laptop");
    assertSyncs(laptop);
    nas.retireDevice("laptop");

    waitUntil("the laptop knows", laptop::isRetired);
    waitUntil("it has no route", () -> laptop.getStatus().peers().getFirst().route() == null);
  }

  @Test
  void orderOfTheRecoveryKeyReachesARefusingDeviceThroughARelay() throws IOException {
    String key = RecoveryService.generateKey();
    nas.getRecoveryService().installKey(key, null);
    nas.getRouteSettings().addRelay(startRelay("relay", false));
    waitUntil("the registration", () -> listStates(nas).equals(List.of(State.REGISTERED)));
    Node laptop = joinNode("laptop");
    Node stolen = joinNode("stolen");
    assertSyncs(laptop);
    assertSyncs(stolen);
    stolen.retireDevice("nas");
    waitUntil("the laptop has refused the NAS", nas::isRetired);
    waitUntil(
        "the laptop has retired the NAS",
        () -> laptop.listDevices().stream().anyMatch(DeviceStatus::retired));

    nas.getRecoveryService().expelDevices(List.of("stolen"), key);

    waitUntil(
        "the laptop's only peer is the NAS",
        () ->
            laptop.getStatus().peers().stream()
                .filter(DeviceStatus::connected)
                .map(DeviceStatus::name)
                .toList()
                .equals(List.of("nas")));
  }

  @Test
  void addedAddressesSurviveARestartAndOwnOnesArePublished() {
    Address address = new Address("127.0.0.1", closedPort.getLocalPort());
    Address named = new Address("localhost", closedPort.getLocalPort());
    nas.getRouteSettings().addAddress("NAS", named);
    nas.close();
    nas = startNode("nas");
    RouteSettings settings = nas.getRouteSettings();
    assertThat(nas.getStatus().addresses()).containsExactly(address.toString(), named.toString());

    assertRefused(ErrorCode.NOT_FOUND, "no device", () -> settings.addAddress("other", named));
    assertRefused(
        ErrorCode.NOT_FOUND, "was not added", () -> settings.removeAddress("nas", address));
    assertRefused(
        ErrorCode.INVALID_REQUEST,
        "host and a port",
        () -> settings.addAddress("nas", Address.parse(":1")));
    settings.removeAddress("nas", named);
    assertThat(nas.getStatus().addresses()).containsExactly(address.toString());
  }

  private void assertSyncs(Node other) {
    waitUntil("the device is ready", () -> !other.getStatus().recovering());
    String marker = "marker" + System.nanoTime();
    writeMarker(other, marker);
    waitUntil("the change arrives", () -> hasMarker(nas, marker));
  }

  private static List<State> listStates(Node node) {
    return node.getRouteSettings().listRelays().stream().map(relay -> relay.state()).toList();
  }

  private static List<RelayUrl> listUrls(Node node) {
    return node.getRouteSettings().listRelays().stream().map(relay -> relay.url()).toList();
  }

  private Node joinNode(String name) {
    Node.join(root.resolve(name), createCode(nas), name);
    return startNode(name);
  }

  private Node startNode(String name) {
    List<String> advertised = List.of("127.0.0.1:" + closedPort.getLocalPort());
    Node node =
        Node.start(root.resolve(name), TransportOptions.parse("127.0.0.1:0", advertised, false));
    resources.add(node);
    return node;
  }

  private RelayUrl startRelay(String name, boolean dropsData) throws IOException {
    RelayHome home = new RelayHome(root.resolve(name));
    RelayServer relay =
        new RelayServer(home, new Address("127.0.0.1", 0), RelayLimits.ofHousehold(9, 99, 99));
    resources.add(relay);
    int port = dropsData ? startControlOnlyProxy(relay.getPort()) : relay.getPort();
    return home.createInvitation(new Address("127.0.0.1", port));
  }

  /** Returns a port that passes control connections on, and leaves data connections open. */
  private int startControlOnlyProxy(int relayPort) throws IOException {
    ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    resources.add(proxy);
    startTask(() -> {
      while (true) {
        Socket client = proxy.accept();
        resources.add(client);
        startTask(() -> {
          int type = client.getInputStream().read();
          if (Ticket.getLength(type) > 0) {
            return null;
          }
          try (Socket server = new Socket(InetAddress.getLoopbackAddress(), relayPort)) {
            server.getOutputStream().write(type);
            startTask(() -> server.getInputStream().transferTo(client.getOutputStream()));
            return client.getInputStream().transferTo(server.getOutputStream());
          }
        });
      }
    });
    return proxy.getLocalPort();
  }

  /** The task ends with an exception once its socket is closed. */
  private static void startTask(Callable<?> task) {
    SystemTaskRunner.BLOCKING_EXECUTOR.execute(new FutureTask<>(task));
  }
}
