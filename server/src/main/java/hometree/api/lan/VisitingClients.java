package hometree.api.lan;

import hometree.api.access.Credential;
import hometree.api.access.HostPolicy;
import hometree.api.access.Visitors;
import hometree.api.lan.MemberRecords.Client;
import hometree.api.lan.MemberRecords.Listener;
import hometree.http.Grant;
import hometree.http.Route;
import hometree.index.Household;
import hometree.model.DeviceId;
import hometree.node.Node;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the grants and revocations of the clients that other members have paired. It reads the
 * records for each request, so a restriction applies as soon as it arrives. Thread-safe.
 */
final class VisitingClients implements Visitors {
  /** A revoked client, and the names of the members that may still accept it. */
  record Revocation(String clientName, List<String> unconfirmedDevices) {}

  private final Node node;
  private final DeviceId self;
  private final MemberRecords members;
  private final AccessRecords access;
  private final Supplier<List<String>> listPendingRevocations;

  VisitingClients(
      Node node,
      MemberRecords members,
      AccessRecords access,
      Supplier<List<String>> listPendingRevocations) {
    this.node = node;
    this.self = node.getReplica().getDeviceId();
    this.members = members;
    this.access = access;
    this.listPendingRevocations = listPendingRevocations;
  }

  @Override
  public HostPolicy getOriginPolicy() {
    return HostPolicy.ofLocalNetwork(
        members.listListeners().stream().flatMap(listener -> listener.hosts().stream()).toList());
  }

  @Override
  public @Nullable Credential findCredential(String token) {
    Client client = findNamedClient(token);
    return client != null
            && MemberTokens.computeDigest(token).equals(client.tokenDigests().get(self.toString()))
            && isAccepted(client)
        ? new Credential(token, Route.Role.GUEST, getGrant(client))
        : null;
  }

  @Override
  public boolean isRevoked(String token) {
    Client client = findNamedClient(token);
    return client != null && isRevoked(client);
  }

  @Override
  public boolean isPageRevoked(String browserPath) {
    return new RevokedPages(self, members, access)
        .isRevoked(browserPath, listPendingRevocations.get());
  }

  /** Includes the pairings that this device has lost in a restore, whose pages keep their data. */
  List<Client> listRevocableClients() {
    return members.listClients().stream()
        .filter(client ->
            client.device().equals(self) ? !isRevoked(client) : findPairingListener(client) != null)
        .toList();
  }

  /** Returns the clients that are paired with the other members. */
  List<Client> listClients() {
    return members.listClients().stream()
        .filter(client -> !client.device().equals(self) && findPairingListener(client) != null)
        .toList();
  }

  /**
   * Returns the grant of the latest pairing called {@code name} that has not been revoked. Its
   * member may be retired, or may have lost the pairing in a restore.
   */
  Optional<Grant> findLatestGrant(String name) {
    return members.listClients().stream()
        .filter(client -> client.name().equalsIgnoreCase(name) && !isRevoked(client))
        .max(Comparator.comparing(Client::pairedAt))
        .map(this::getGrant);
  }

  private Grant getGrant(Client client) {
    return access.findGrant(client.device(), client.id()).orElse(client.grant());
  }

  /** Tells the other members which revocations this device has received. */
  void confirmRevocations() {
    members.listClients().stream()
        .filter(client -> access.isRevoked(client.device(), client.id()))
        .filter(client -> isUnconfirmed(client, self))
        .forEach(client -> access.writeConfirmation(client.id()));
  }

  /** Returns the revocations that some other member has not confirmed. */
  List<Revocation> listUnconfirmedRevocations() {
    Household household = node.getReplica().getSnapshot().getHousehold();
    return members.listClients().stream()
        .filter(this::isRevoked)
        .map(client ->
            new Revocation(
                client.name(),
                household.getActiveMembers().stream()
                    .filter(
                        member -> !member.id().equals(self) && isUnconfirmed(client, member.id()))
                    .map(member -> member.name())
                    .sorted()
                    .toList()))
        .filter(revocation -> !revocation.unconfirmedDevices().isEmpty())
        .toList();
  }

  private boolean isUnconfirmed(Client client, DeviceId member) {
    return (client.device().equals(member) || client.tokenDigests().containsKey(member.toString()))
        && !access.isConfirmed(member, client.id());
  }

  /** Disabling a listener suspends its clients on every member. */
  private boolean isAccepted(Client client) {
    Listener listener = findPairingListener(client);
    return listener != null && !listener.hosts().isEmpty() && !node.isRetired();
  }

  /** Returns null once the pairing has ended. A retired member knows its clients' tokens. */
  private @Nullable Listener findPairingListener(Client client) {
    Listener listener = members.findListener(client.device());
    return listener != null
            && listener.clientIds().contains(client.id())
            && !node.isRetired(client.device())
            && !isRevoked(client)
        ? listener
        : null;
  }

  private boolean isRevoked(Client client) {
    return access.isRevoked(client.device(), client.id())
        || listPendingRevocations.get().contains(client.id());
  }

  private @Nullable Client findNamedClient(String token) {
    String[] parts = token.split("\\.", -1);
    return parts.length == 4 ? members.findClient(parts[1], parts[2]) : null;
  }
}
