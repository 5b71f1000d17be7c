package hometree.transport;

import static hometree.testing.Waiting.waitUntil;
import static hometree.transport.TestEndpoint.HOUSEHOLD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.DeviceId;
import hometree.runtime.TaskGroup;
import hometree.store.MemoryKeyValueStore;
import hometree.transport.address.Address;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.membership.AdmissionChain;
import hometree.transport.membership.Hello;
import hometree.transport.membership.Membership;
import hometree.transport.membership.PeerDirectory;
import hometree.transport.membership.TransportStore;
import hometree.transport.tls.DeviceKey;
import hometree.transport.tls.Tls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Handshakes between devices that lack each other's member records. */
class AdmissionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final List<TestEndpoint> endpoints = new ArrayList<>();
  private final DeviceKey inviter = DeviceKey.generate();
  private final TestEndpoint verifier = addInvitee(inviter, HOUSEHOLD);
  private final TestEndpoint invitee = addInvitee(inviter, HOUSEHOLD);

  @AfterEach
  void closeEndpoints() {
    endpoints.forEach(TestEndpoint::close);
  }

  @Test
  void acceptsAnInviteeUntilItsInviterIsRetired() throws IOException {
    setInviterAddresses(verifier, List.of());
    invitee.setMembers(verifier);
    endpoints.forEach(TestEndpoint::start);
    waitUntil("the link", () -> verifier.openLinks.size() == 1);
    try (var stream = verifier.transport.openStream(invitee.id, TIMEOUT)) {
      stream.getOutput().write(42);
      assertThat(stream.getInput().read()).isEqualTo(42);
    }

    Set<DeviceId> retired = Set.of(inviter.getDeviceId());
    verifier.transport.setMembership(new Membership(Map.of(), retired));
    waitUntil("the refusal", () -> invitee.getLastError(verifier).contains("through a retired"));
    waitUntil("the link ends", verifier.openLinks::isEmpty);
    assertThat(verifier.transport.getAdmittedDevices()).isEmpty();

    verifier.transport.setMembership(new Membership(Map.of(invitee.id, List.of()), retired));
    waitUntil("the member record authorizes it", () -> verifier.openLinks.size() == 1);
  }

  @Test
  void findsAnUnknownInviteeAtTheAddressOfAMember() {
    setInviterAddresses(verifier, invitee.transport.getAddresses());
    setInviterAddresses(invitee, List.of());
    invitee.start();
    verifier.start();

    waitUntil("the link", () -> verifier.openLinks.size() == 1 && invitee.openLinks.size() == 1);
    assertThat(verifier.transport.getAdmittedDevices()).containsExactly(invitee.id);
    assertThat(invitee.transport.getAdmittedDevices()).containsExactly(verifier.id);
  }

  @Test
  void refusesInviteesOfNonMembersAndOfOtherHouseholdsAndRetiredInvitees() {
    verifier.transport.setMembership(
        new Membership(Map.of(inviter.getDeviceId(), List.of()), Set.of(invitee.id)));
    verifier.start();

    assertRefused(addInvitee(DeviceKey.generate(), HOUSEHOLD), "has not heard of");
    assertRefused(addInvitee(inviter, new DeviceId(2, 2)), "has not heard of");
    assertRefused(invitee, "this device is retired");
    assertThat(verifier.transport.getAdmittedDevices()).isEmpty();
  }

  @Test
  void introductionRevealsNoAddressAndAdmitsNoNonMember() {
    DeviceKey nonMember = DeviceKey.generate();
    try (TaskGroup threads = TaskGroup.ofNetworkTasks("transport");
        Listener listener = Listener.bind(TransportOptions.ofLoopback(), 0)) {
      PeerDirectory directory =
          new PeerDirectory(HOUSEHOLD, new TransportStore(new MemoryKeyValueStore()));
      directory.setMembership(new Membership(Map.of(verifier.id, List.of()), Set.of()));
      Acceptor acceptor =
          new Acceptor(new Tls(nonMember), HOUSEHOLD, directory, new SocketRegistry(), threads);
      List<Hello> completedHellos = new CopyOnWriteArrayList<>();
      Acceptor.Dispatcher dispatcher =
          (connection, hello) -> {
            // Replaying the dialer's own chain proves nothing about this key.
            connection.sendFrame(hello.encode());
            assertThatThrownBy(connection::readHandshakeFrame).isInstanceOf(IOException.class);
            completedHellos.add(hello);
          };
      threads.execute(() -> listener.runAcceptLoop(socket -> acceptor.accept(socket, dispatcher)));
      setInviterAddresses(verifier, listener.findAddresses());
      verifier.start();

      waitUntil("the dialer closes the connection", () -> !completedHellos.isEmpty());
      assertThat(completedHellos.getFirst().purpose()).isEqualTo(Hello.Purpose.INTRODUCTION);
      assertThat(completedHellos.getFirst().addresses()).isEmpty();
      assertThat(verifier.transport.getAdmittedDevices()).isEmpty();
    }
  }

  private void assertRefused(TestEndpoint dialer, String messagePart) {
    dialer.setMembers(verifier);
    dialer.start();
    waitUntil("the refusal", () -> dialer.getLastError(verifier).contains(messagePart));
    assertThatThrownBy(() -> dialer.transport.openStream(verifier.id, TIMEOUT))
        .hasMessageContaining(messagePart);
    assertThat(verifier.sessionCount).hasValue(0);
  }

  private void setInviterAddresses(TestEndpoint endpoint, List<Address> addresses) {
    endpoint.transport.setMembership(
        new Membership(Map.of(inviter.getDeviceId(), addresses), Set.of()));
  }

  private TestEndpoint addInvitee(DeviceKey signer, DeviceId signedHousehold) {
    DeviceKey key = DeviceKey.generate();
    AdmissionChain chain =
        AdmissionChain.EMPTY.admitDevice(signer, signedHousehold, key.getDeviceId());
    endpoints.add(
        new TestEndpoint(
            key, HOUSEHOLD, chain, new MemoryKeyValueStore(), TransportOptions.ofLoopback()));
    return endpoints.getLast();
  }
}
