package hometree.api.lan;

import hometree.api.lan.LanSettings.PairedClient;
import hometree.http.Grant;
import hometree.http.Json;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Replicates revocations, changed grants and replaced listeners, so that a device that is restored
 * from a backup learns them again, and any member can revoke a client. They prevail over its {@link
 * LanSettings}, and hold no token. Thread-safe.
 */
final class AccessRecords {
  private final Replica replica;

  /** The revoked IDs that have arrived outside the records, as from or on a full disk. */
  private final Supplier<Set<String>> getAnnouncedIds;

  AccessRecords(Replica replica, Supplier<Set<String>> getAnnouncedIds) {
    this.getAnnouncedIds = getAnnouncedIds;
    this.replica = replica;
  }

  /** Returns {@code settings} without what has been revoked, and with the current grants. */
  LanSettings applyTo(LanSettings settings) {
    return applyListener(settings)
        .withClients(
            settings.clients().stream()
                .filter(client -> !isOwnRevoked(client.computeId()))
                .map(this::applyGrant));
  }

  /** Revokes the client or listener {@code id} of {@code device}, permanently. */
  void writeRevocation(DeviceId device, String id) {
    if (!hasRevocationRecord(device, id)) {
      writeMark(createKey("revoked", device, id));
    }
  }

  boolean isRevoked(DeviceId device, String id) {
    return getAnnouncedIds.get().contains(id) || hasRevocationRecord(device, id);
  }

  /** Returns the clients and listeners that this device has revoked or has been told are. */
  Stream<String> streamRevokedIds(MemberRecords members) {
    return Stream.concat(
        getAnnouncedIds.get().stream(),
        members.listNames("revoked:" + replica.getDeviceId() + ":").stream());
  }

  private boolean hasRevocationRecord(DeviceId device, String id) {
    return replica.getSnapshot().findWinner(createKey("revoked", device, id)) != null;
  }

  /** Records that this device refuses the revoked client {@code id}. */
  void writeConfirmation(String id) {
    writeMark(createKey("confirmed", id));
  }

  boolean isConfirmed(DeviceId member, String id) {
    return replica.getSnapshot().findWinner(createKey("confirmed", member, id)) != null;
  }

  /** Returns the grant of a client of {@code device} if it has changed since the pairing. */
  Optional<Grant> findGrant(DeviceId device, String id) {
    return Optional.ofNullable(replica.getSnapshot().findWinner(createKey("grant", device, id)))
        .map(grant ->
            LanSettings.readGrant(Json.parseObject(grant.body().data(), "a client's grant")));
  }

  void writeGrant(PairedClient client, Grant grant) {
    byte[] value = Json.encodeObject(json -> LanSettings.writeGrant(json, grant));
    replica.write(transaction ->
        transaction.putResolved(
            createKey("grant", client.computeId()), Body.of(RecordType.PROPERTY, Id.NONE, value)));
  }

  /** Records that the listener of {@code successor} replaces the listener {@code previousId}. */
  void writeSuccessor(String previousId, LanSettings successor) {
    writeListener(createKey("successor", previousId), successor);
  }

  /** Records the new address and names of a listener that keeps its ID. */
  void writeAddress(LanSettings settings) {
    writeListener(createKey("address", settings.listenerId()), settings);
  }

  private void writeListener(RecordKey key, LanSettings settings) {
    byte[] value = Json.encodeObject(settings::writeListener);
    replica.write(
        transaction -> transaction.putResolved(key, Body.of(RecordType.PROPERTY, Id.NONE, value)));
  }

  private LanSettings applyListener(LanSettings settings) {
    if (!settings.followsSuccessor()) {
      return settings;
    }
    LanSettings latest = settings;
    Revision successor;
    while ((successor =
            replica.getSnapshot().findWinner(createKey("successor", latest.listenerId())))
        != null) {
      latest = latest.withSuccessor(Json.parseObject(successor.body().data(), "a LAN listener"));
    }
    Revision address = replica.getSnapshot().findWinner(createKey("address", latest.listenerId()));
    if (address != null) {
      latest = latest.withSuccessor(Json.parseObject(address.body().data(), "a LAN listener"));
    }
    return isOwnRevoked(latest.listenerId()) ? latest.withoutListener(true) : latest;
  }

  private PairedClient applyGrant(PairedClient client) {
    return findGrant(replica.getDeviceId(), client.computeId())
        .map(client::withGrant)
        .orElse(client);
  }

  private boolean isOwnRevoked(String id) {
    return isRevoked(replica.getDeviceId(), id);
  }

  private void writeMark(RecordKey key) {
    replica.write(transaction -> transaction.put(key, Body.ofText("")));
  }

  private RecordKey createKey(String kind, String id) {
    return createKey(kind, replica.getDeviceId(), id);
  }

  private static RecordKey createKey(String kind, DeviceId device, String id) {
    return RecordKey.ofHousehold(Fields.LAN_PREFIX + kind + ":" + device + ":" + id);
  }
}
