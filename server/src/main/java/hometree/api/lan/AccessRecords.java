package hometree.api.lan;

import hometree.api.lan.LanSettings.PairedClient;
import hometree.http.Grant;
import hometree.http.Json;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;
import java.util.List;

/**
 * Replicates revocations, changed grants and replaced listeners, so that a device that is restored
 * from a backup learns them again. They prevail over its {@link LanSettings}, and hold no token.
 * Thread-safe.
 */
final class AccessRecords {
  private final Replica replica;

  AccessRecords(Replica replica) {
    this.replica = replica;
  }

  /** Returns {@code settings} without what has been revoked, and with the current grants. */
  LanSettings applyTo(LanSettings settings) {
    return applyListener(settings)
        .withClients(
            settings.clients().stream()
                .filter(client -> !isRevoked(client.computeId()))
                .map(this::applyGrant));
  }

  /** Revokes the clients and listeners {@code ids} of this device, permanently. */
  void writeRevocations(List<String> ids) {
    replica.write(transaction -> {
      ids.forEach(id -> transaction.put(createKey("revoked", id), Body.ofText("")));
      return true;
    });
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
    return isRevoked(latest.listenerId()) ? latest.withoutListener(true) : latest;
  }

  private PairedClient applyGrant(PairedClient client) {
    Revision grant = replica.getSnapshot().findWinner(createKey("grant", client.computeId()));
    return grant == null
        ? client
        : client.withGrant(
            LanSettings.readGrant(Json.parseObject(grant.body().data(), "a client's grant")));
  }

  private boolean isRevoked(String id) {
    return replica.getSnapshot().findWinner(createKey("revoked", id)) != null;
  }

  private RecordKey createKey(String kind, String id) {
    return RecordKey.ofHousehold(Fields.LAN_PREFIX + kind + ":" + replica.getDeviceId() + ":" + id);
  }
}
