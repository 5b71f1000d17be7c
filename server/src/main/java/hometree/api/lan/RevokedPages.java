package hometree.api.lan;

import hometree.api.lan.MemberRecords.Client;
import hometree.model.DeviceId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells a page whose pairing was revoked, and which deletes its data, from one that this device
 * does not know, as after a restore. Thread-safe.
 */
final class RevokedPages {
  private final DeviceId self;
  private final MemberRecords members;
  private final AccessRecords access;

  RevokedPages(DeviceId self, MemberRecords members, AccessRecords access) {
    this.self = self;
    this.members = members;
    this.access = access;
  }

  /** {@code pendingIds} are the revocations that have no record yet. */
  boolean isRevoked(String browserPath, List<String> pendingIds) {
    String id = members.findPageClientId(self, browserPath);
    return id == null
        ? hasRevokedClientWithoutPage(pendingIds)
        : pendingIds.contains(id) || access.isRevoked(self, id);
  }

  /** Version 0.5.0 recorded no pages, so any unknown one may be that of such a client. */
  private boolean hasRevokedClientWithoutPage(List<String> pendingIds) {
    Set<String> knownIds = new HashSet<>(members.listPageClientIds(self));
    members.listClients().stream()
        .filter(client -> !client.device().equals(self))
        .map(Client::id)
        .forEach(knownIds::add);
    // The ID of a listener is a UUID.
    return Stream.concat(pendingIds.stream(), access.streamRevokedIds(members))
        .anyMatch(id -> id.matches("\\p{XDigit}{64}") && !knownIds.contains(id));
  }
}
