package hometree.transport;

import hometree.codec.ByteWriter;
import hometree.runtime.TaskGroup;
import hometree.transport.address.RelayUrl;
import hometree.transport.channel.Connection;
import hometree.transport.channel.ConnectionRace;
import hometree.transport.channel.MeteredSocket;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.channel.TunnelSocket;
import hometree.transport.dial.Dialer;
import hometree.transport.membership.Hello;
import hometree.transport.membership.Invitation;
import hometree.transport.relay.Registration;
import hometree.transport.route.Route;
import hometree.transport.tls.Tls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Connects a new device to its inviter: directly, through another member, or through a relay. */
record InviterDialer(Tls tls, Invitation invitation, TaskGroup executor) {
  /** How long each kind of route has before the next is tried as well. */
  private static final Duration ROUTE_DELAY = Duration.ofMillis(600);

  /** Returns a connection whose other side has proved that it is the inviter. */
  Connection connect(SocketRegistry sockets) throws IOException {
    ConnectionRace race = new ConnectionRace(executor, ROUTE_DELAY);
    race.addAttempt(scope ->
        createDialer(scope)
            .connect(invitation.inviter(), invitation.addresses(), Acceptor.HANDSHAKE_TIMEOUT));
    if (!invitation.memberAddresses().isEmpty()) {
      race.addAttempt(this::connectThroughMember);
    }
    for (RelayUrl relay : invitation.relays()) {
      race.addAttempt(scope -> connectThroughRelay(relay, scope));
    }
    return race.awaitWinner(sockets, Acceptor.HANDSHAKE_TIMEOUT, invitation.addresses());
  }

  /** The member needs no authentication: it sees only ciphertext, and the inviter's ID. */
  private Connection connectThroughMember(SocketRegistry scope) throws IOException {
    Dialer dialer = createDialer(scope);
    return dialer.raceAddresses(
        invitation.memberAddresses(),
        Acceptor.HANDSHAKE_TIMEOUT,
        (socket, address) -> {
          Connection carrier = tls.performHandshake(socket, address);
          if (carrier.getDevice().equals(invitation.inviter())) {
            return carrier;
          }
          carrier.sendFrame(Hello.ofJoin(Hello.Purpose.FORWARDED_JOIN).encode());
          carrier.sendFrame(new ByteWriter().writeDeviceId(invitation.inviter()).toByteArray());
          Hello.read(carrier);
          Route route = new Route.Chain(List.of(carrier.getDevice()), 2);
          return dialer.connectOver(new TunnelSocket(carrier, route), invitation.inviter());
        });
  }

  private Connection connectThroughRelay(RelayUrl relay, SocketRegistry scope) throws IOException {
    Dialer dialer = createDialer(scope);
    Registration registration =
        new Registration(
            relay,
            tls.getKey().getDeviceId(),
            dialer,
            scope,
            executor,
            new Registration.Listener() {});
    while (!registration.getDevices().contains(invitation.inviter())) {
      registration.handleNextMessage();
    }
    MeteredSocket socket = registration.connect(invitation.inviter(), scope);
    return dialer.connectOver(socket, invitation.inviter());
  }

  private Dialer createDialer(SocketRegistry scope) {
    return new Dialer(tls, scope, executor);
  }
}
