package hometree.transport.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.store.MemoryKeyValueStore;
import hometree.transport.mapping.Lease.Method;
import hometree.transport.mapping.Lease.Port;
import hometree.transport.mapping.Lease.Protocol;
import hometree.transport.mapping.MappingClient.Grant;
import hometree.transport.membership.TransportStore;
import java.io.IOException;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The router is an object in memory, so no packet is sent. */
class LeaseTableTest {
  private static final Gateway HOME = createGateway("192.0.2.1", "192.0.2.2");
  private static final Port TCP = new Port(Protocol.TCP, 7400);
  private static final Port UDP = new Port(Protocol.UDP, 7400);
  private static final List<Port> PORTS = List.of(TCP, UDP);

  private static final class FakeRouter implements MappingClient {
    final Map<Port, Lease> mappings = new HashMap<>();
    final Set<Port> occupiedPorts = new HashSet<>();
    final Set<Port> forbiddenPorts = new HashSet<>();
    final Set<Method> methods = new HashSet<>(Set.of(Method.values()));
    InetAddress externalHost = InetAddress.ofLiteral("203.0.113.10");
    boolean losesReplies;
    boolean refusesRenewals;

    MappingClient discoverClient(Method method) throws IOException {
      if (!methods.contains(method)) {
        throw new IOException("no reply");
      }
      return this;
    }

    @Override
    public Grant mapPort(Lease lease) throws IOException {
      Port external = getExternalPort(lease);
      Lease existing = mappings.get(external);
      boolean isConflict =
          occupiedPorts.contains(external)
              || (existing != null && (refusesRenewals || !existing.equals(lease)));
      if (isConflict || forbiddenPorts.contains(lease.port())) {
        throw MappingRefusedException.ofFault(lease, "fault", isConflict);
      }
      mappings.put(external, lease);
      if (losesReplies) {
        throw new IOException("no reply");
      }
      return new Grant(externalHost, external.number(), Lease.LIFETIME);
    }

    @Override
    public void unmapPort(Lease lease) {
      mappings.remove(getExternalPort(lease), lease);
    }

    private static Port getExternalPort(Lease lease) {
      return new Port(lease.port().protocol(), lease.externalPort());
    }
  }

  private final FakeRouter router = new FakeRouter();
  private final TransportStore store = new TransportStore(new MemoryKeyValueStore());
  private long nowNanos;

  @Test
  void restartRenewsTheSameLeases() throws IOException {
    openTable().mapPorts(HOME, PORTS);
    Map<Port, Lease> before = Map.copyOf(router.mappings);

    openTable().mapPorts(HOME, PORTS);

    assertThat(router.mappings).hasSize(2).isEqualTo(before);
  }

  @Test
  void mappingWhoseReplyWasLostIsRemovedAfterARestart() {
    router.losesReplies = true;
    assertThatThrownBy(() -> openTable().mapPorts(HOME, PORTS)).hasMessageContaining("(no reply)");
    assertThat(router.mappings).isNotEmpty();

    openTable().unmapPorts(HOME, _ -> true);

    assertThat(router.mappings).isEmpty();
    assertThat(openTable().hasLeases()).isFalse();
  }

  @Test
  void refusalOfOnePortLeavesNoneOpen() {
    router.forbiddenPorts.add(UDP);

    assertThatThrownBy(() -> openTable().mapPorts(HOME, PORTS))
        .hasMessageContaining("refused to map UDP port 7400");

    assertThat(router.mappings).isEmpty();
    assertThat(openTable().hasLeases()).isFalse();
  }

  @Test
  void grantOfAnAddressThatIsNotPublicIsRemoved() {
    for (String host : List.of("192.0.0.2", "100.64.0.2", "10.0.0.2", "0.0.0.0")) {
      router.externalHost = InetAddress.ofLiteral(host);
      assertThatThrownBy(() -> openTable().mapPorts(HOME, PORTS)).hasMessageContaining("relay");
      assertThat(router.mappings).isEmpty();
    }
  }

  @Test
  void occupiedPortIsReplacedByOneNumberThatRenewalsKeep() throws IOException {
    router.occupiedPorts.add(TCP);
    router.refusesRenewals = true;
    LeaseTable table = openTable();

    assertThat(table.mapPorts(HOME, PORTS)).extracting(Grant::port).containsExactly(7401, 7401);
    router.occupiedPorts.clear();

    assertThat(table.mapPorts(HOME, PORTS)).extracting(Grant::port).containsExactly(7401, 7401);
  }

  @Test
  void newLocalAddressAndFewerPortsReplaceTheEarlierMappings() throws IOException {
    LeaseTable table = openTable();
    table.mapPorts(HOME, List.of(TCP, UDP, new Port(Protocol.TCP, 7443)));
    Gateway renumbered = createGateway("192.0.2.1", "192.0.2.3");

    table.mapPorts(renumbered, PORTS);

    assertThat(router.mappings).containsOnlyKeys(PORTS);
    assertThat(router.mappings.values()).extracting(Lease::gateway).containsOnly(renumbered);
  }

  @Test
  void leaseThatCannotBeRemovedIsKeptUntilItExpires() throws IOException {
    LeaseTable table = openTable();
    table.mapPorts(HOME, PORTS);

    table.unmapPorts(createGateway("198.51.100.1", "198.51.100.2"), _ -> true);
    router.methods.clear();
    table.unmapPorts(HOME, _ -> true);

    assertThat(router.mappings).hasSize(2);
    nowNanos += Lease.LIFETIME.toNanos() - 1;
    assertThat(table.hasLeases()).isTrue();
    nowNanos++;
    assertThat(table.hasLeases()).isFalse();
    assertThat(openTable().hasLeases()).isFalse();
  }

  private LeaseTable openTable() {
    return new LeaseTable(store, (_, method) -> router.discoverClient(method), () -> nowNanos);
  }

  private static Gateway createGateway(String host, String client) {
    return new Gateway(InetAddress.ofLiteral(host), InetAddress.ofLiteral(client));
  }
}
