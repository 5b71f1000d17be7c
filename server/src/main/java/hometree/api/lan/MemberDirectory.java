package hometree.api.lan;

import hometree.api.lan.LanSettings.PairedClient;
import hometree.api.lan.MemberRecords.Client;
import hometree.api.lan.MemberRecords.HostAssignment;
import hometree.api.lan.MemberRecords.Listener;
import hometree.model.DeviceId;
import hometree.replica.Replica;
import hometree.transport.address.Address;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Lets this device's phones reach the other members: it publishes the digests of their tokens,
 * cross-signs those members' authorities, and lists their URLs. An authority certifies each host
 * for one member only, ever, so that a stolen member has no certificate for the host of another.
 * See {@code journal/phones-use-any-member.md}. Thread-safe.
 */
final class MemberDirectory {
  /** A member that one client can call. */
  record ReachableMember(DeviceId device, List<String> urls, String token) {}

  private final Replica replica;
  private final DeviceId self;
  private final MemberRecords records;

  MemberDirectory(Replica replica, MemberRecords records) {
    this.replica = replica;
    this.self = replica.getDeviceId();
    this.records = records;
  }

  /** Writes whatever differs from the records. */
  void publishListener(
      LanSettings settings, int port, List<String> hosts, CertificateAuthority authority) {
    List<Listener> others = listOtherListeners();
    for (PairedClient client : settings.clients()) {
      Map<String, String> tokenDigests =
          Stream.concat(
                  others.stream().map(Listener::device),
                  Stream.of(self).filter(_ -> !listPublicNames(settings).isEmpty()))
              .collect(
                  Collectors.toMap(
                      DeviceId::toString,
                      member ->
                          MemberTokens.computeDigest(
                              MemberTokens.deriveToken(self, client, member))));
      records.writeClient(
          new Client(
              self,
              client.computeId(),
              client.name(),
              client.pairedAt(),
              client.credential().grant(),
              tokenDigests));
      records.writePage(self, client.credential().getBrowserPath(), client.computeId());
    }
    Listener own =
        new Listener(self, port, hosts, authority.getEncodedCertificate(), listClientIds(settings));
    records.writeListener(own);
    if (!settings.clients().isEmpty() && !authority.isShared()) {
      Stream.concat(Stream.of(own), others.stream())
          .forEach(subject ->
              listExclusiveHosts(subject).stream()
                  .filter(authority::permitsHost)
                  .forEach(host -> assignHost(own, authority, subject, host)));
    }
  }

  void publishDisabledListener(LanSettings settings) {
    Listener previous = records.findListener(self);
    if (previous != null) {
      records.writeListener(
          new Listener(self, 0, List.of(), previous.authority(), listClientIds(settings)));
    }
  }

  /**
   * Returns the other members, and this one under its public names, for a phone that is away.
   *
   * @param mappedPort the external port that the router has mapped to the listener, or 0
   */
  List<ReachableMember> listReachableMembers(
      LanSettings settings, PairedClient client, CertificateAuthority authority, int mappedPort) {
    Listener own = records.findListener(self);
    List<String> publicUrls =
        own == null
            ? List.of()
            : listPublicNames(settings).stream()
                .flatMap(name ->
                    Stream.of(mappedPort, own.port())
                        .filter(port -> port != 0)
                        .distinct()
                        .map(port -> "https://" + new Address(name, port)))
                .toList();
    Stream<ReachableMember> others =
        listOtherListeners().stream()
            .map(other ->
                new ReachableMember(
                    other.device(),
                    listExclusiveHosts(other).stream()
                        .filter(host ->
                            own != null
                                && authority.permitsHost(host)
                                && isTrusted(own, other, host))
                        .map(host -> "https://" + new Address(host, other.port()))
                        .toList(),
                    MemberTokens.deriveToken(self, client, other.device())));
    return Stream.concat(
            others,
            Stream.of(
                new ReachableMember(
                    self, publicUrls, MemberTokens.deriveToken(self, client, self))))
        .filter(member -> !member.urls().isEmpty())
        .toList();
  }

  /** Returns the retired members that a phone may have stored. */
  List<String> listRetiredMemberIds() {
    return replica.getSnapshot().getHousehold().retiredDevices().stream()
        .filter(device -> records.findListener(device) != null)
        .map(DeviceId::toString)
        .toList();
  }

  /** Returns the certificates by which other members vouch for this one at {@code host}. */
  List<X509Certificate> listCrossCertificates(String host) {
    Listener own = records.findListener(self);
    return listOtherListeners().stream()
        .flatMap(
            issuer -> Stream.ofNullable(own == null ? null : findAssignment(issuer, own, host)))
        .flatMap(
            assignment -> CertificateAuthority.parseCertificate(assignment.certificate()).stream())
        .toList();
  }

  /** Returns whether another member holds this device's certificate for {@code host}. */
  boolean isAssignedToOther(String host) {
    Listener own = records.findListener(self);
    HostAssignment assignment = own == null ? null : records.findAssignment(own, host);
    return assignment != null && !assignment.deviceId().equals(self.toString());
  }

  private boolean isTrusted(Listener issuer, Listener subject, String host) {
    return issuer.authority().equals(subject.authority())
        || findAssignment(issuer, subject, host) != null;
  }

  private @Nullable HostAssignment findAssignment(Listener issuer, Listener subject, String host) {
    HostAssignment assignment = records.findAssignment(issuer, host);
    return assignment != null
            && assignment.deviceId().equals(subject.device().toString())
            && assignment.authority().equals(subject.authority())
        ? assignment
        : null;
  }

  private void assignHost(
      Listener own, CertificateAuthority authority, Listener subject, String host) {
    String deviceId = subject.device().toString();
    HostAssignment previous = records.findAssignment(own, host);
    boolean hasNewAuthority =
        previous != null
            && previous.deviceId().equals(deviceId)
            && !previous.authority().equals(subject.authority());
    if (records.isAssigned(own, host) && !hasNewAuthority) {
      return;
    }
    try {
      String certificate =
          subject.equals(own) ? "" : authority.issueCrossCertificate(subject.authority(), host);
      records.writeAssignment(
          own, host, new HostAssignment(deviceId, subject.authority(), certificate));
    } catch (GeneralSecurityException | IOException e) {
      LoggerFactory.getLogger(MemberDirectory.class).debug("cannot certify {}", host, e);
    }
  }

  /**
   * Returns the names and IPv4 addresses that no other listener has, or all for this device. A
   * machine's IPv6 addresses can change daily, and each host costs a permanent record.
   */
  private List<String> listExclusiveHosts(Listener subject) {
    List<String> otherHosts =
        records.listListeners().stream()
            .filter(other -> !other.device().equals(subject.device()))
            .flatMap(other -> other.hosts().stream())
            .toList();
    return subject.hosts().stream()
        .filter(host -> host.matches("[a-z0-9-]+(\\.[a-z0-9-]+)*") && !host.equals("localhost"))
        .filter(host -> subject.device().equals(self) || !otherHosts.contains(host))
        .toList();
  }

  private List<Listener> listOtherListeners() {
    return records.listListeners().stream().filter(other -> !other.device().equals(self)).toList();
  }

  private static List<String> listPublicNames(LanSettings settings) {
    return settings.names().stream().filter(CertificateAuthority::isPublicName).toList();
  }

  private static List<String> listClientIds(LanSettings settings) {
    return settings.clients().stream().map(PairedClient::computeId).toList();
  }
}
