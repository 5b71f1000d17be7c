package hometree.api.lan;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.api.access.Credential;
import hometree.http.Grant;
import hometree.http.Json;
import hometree.http.JsonObject;
import hometree.http.Route;
import hometree.http.UploadGrant;
import hometree.model.Id;
import hometree.node.RevocationLog;
import hometree.node.StateDirectory;
import hometree.transport.address.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the LAN listener keeps across restarts.
 *
 * @param address where it listens; null while it is disabled
 * @param names the host names under which phones reach it
 * @param listenerId new each time that it is enabled, because disabling it revokes that ID
 * @param followsSuccessor false once it is disabled locally, so that no record enables it
 * @param pendingRevocations the revoked IDs that {@link AccessRecords} does not have yet
 */
record LanSettings(
    @Nullable Address address,
    List<String> names,
    List<PairedClient> clients,
    String listenerId,
    boolean followsSuccessor,
    List<String> pendingRevocations) {
  static final int MAX_CLIENTS = 64;
  static final int MAX_NAMES = 16;
  static final int MAX_FOLDERS = 64;
  static final String FILE_NAME = "lan.json";
  static final LanSettings DISABLED =
      new LanSettings(null, List.of(), List.of(), "", false, List.of());

  /** A phone or tablet with its own token; {@code pairedAt} is RFC 3339. */
  record PairedClient(String name, Credential credential, String pairedAt) {
    PairedClient(String name, String token, Grant grant, String pairedAt) {
      this(name, new Credential(token, Route.Role.GUEST, grant), pairedAt);
    }

    PairedClient withGrant(Grant grant) {
      return new PairedClient(name, credential.token(), grant, pairedAt);
    }

    /** Returns a name for the token that does not reveal it. */
    String computeId() {
      return Credential.computeClientId(credential.token());
    }
  }

  LanSettings withClients(Stream<PairedClient> newClients) {
    return new LanSettings(
        address, names, newClients.toList(), listenerId, followsSuccessor, pendingRevocations);
  }

  LanSettings withListener(Address newAddress, List<String> newNames) {
    String newId = address == null ? UUID.randomUUID().toString() : listenerId;
    return new LanSettings(newAddress, newNames, clients, newId, true, pendingRevocations);
  }

  LanSettings withoutListener(boolean newFollowsSuccessor) {
    return new LanSettings(
        null, names, clients, listenerId, newFollowsSuccessor, pendingRevocations);
  }

  LanSettings withPendingRevocations(Stream<String> ids) {
    return new LanSettings(
        address, names, clients, listenerId, followsSuccessor, ids.distinct().toList());
  }

  boolean hasSameListener(LanSettings other) {
    return listenerId.equals(other.listenerId)
        && Objects.equals(address, other.address)
        && names.equals(other.names);
  }

  /** Returns these settings with the listener that {@link #writeListener} wrote to {@code json}. */
  LanSettings withSuccessor(JsonObject json) {
    return new LanSettings(
        Address.parse(json.requireString("address")),
        json.getStrings("names", MAX_NAMES),
        clients,
        json.requireString("listener_id"),
        true,
        pendingRevocations);
  }

  void writeListener(JsonGenerator json) throws IOException {
    Json.writeText(json, "address", address);
    Json.writeStrings(json, "names", names);
    json.writeStringField("listener_id", listenerId);
  }

  static Grant readGrant(JsonObject json) {
    return new Grant(
        json.getStrings("folder_ids", MAX_FOLDERS),
        json.getBoolean("read_only", false),
        readUploadGrant(json));
  }

  static void writeGrant(JsonGenerator json, Grant grant) throws IOException {
    Json.writeStrings(json, "folder_ids", grant.folderIds());
    json.writeBooleanField("read_only", grant.isReadOnly());
    if (grant.upload() != null) {
      Json.writeText(json, "upload_directory_id", grant.upload().directoryId());
      Json.writeText(json, "upload_quota_bytes", grant.upload().quotaBytes());
    }
  }

  private static @Nullable UploadGrant readUploadGrant(JsonObject json) {
    String directoryId = json.findString("upload_directory_id");
    return directoryId == null || Id.parse(directoryId).isNone()
        ? null
        : new UploadGrant(
            Id.parse(directoryId), Long.parseLong(json.requireString("upload_quota_bytes")));
  }

  static LanSettings readFrom(StateDirectory directory) {
    return readFile(directory)
        .applyRevocations(directory.getRevocationLog().readIds(RevocationLog.Kind.LAN));
  }

  private LanSettings applyRevocations(Set<String> ids) {
    Stream<String> revokedIds =
        Stream.concat(
                Stream.of(listenerId).filter(_ -> followsSuccessor),
                // The log also has the clients of other members.
                ids.stream().filter(id -> id.matches("\\p{XDigit}{64}")).sorted())
            .filter(ids::contains);
    return (ids.contains(listenerId) ? withoutListener(false) : this)
        .withClients(clients.stream().filter(client -> !ids.contains(client.computeId())))
        .withPendingRevocations(Stream.concat(pendingRevocations.stream(), revokedIds));
  }

  private static LanSettings readFile(StateDirectory directory) {
    if (!Files.exists(directory.getPath().resolve(FILE_NAME))) {
      return DISABLED;
    }
    JsonObject settings = Json.parseObject(directory.readFile(FILE_NAME), FILE_NAME);
    String address = settings.findString("address");
    return new LanSettings(
        address == null ? null : Address.parse(address),
        settings.getStrings("names", MAX_NAMES),
        settings.requireObjects("clients", MAX_CLIENTS).stream()
            .map(client ->
                new PairedClient(
                    client.requireString("name"),
                    client.requireString("token"),
                    readGrant(client),
                    client.requireString("paired_at")))
            .toList(),
        Objects.requireNonNullElse(settings.findString("listener_id"), ""),
        address != null || settings.getBoolean("follows_successor", false),
        settings.getStrings("pending_revocations", Integer.MAX_VALUE));
  }

  void writeTo(StateDirectory directory) {
    directory.writeFileUsingReserve(
        FILE_NAME,
        Json.encodeObject(json -> {
          writeListener(json);
          json.writeBooleanField("follows_successor", followsSuccessor);
          Json.writeStrings(json, "pending_revocations", pendingRevocations);
          Json.writeObjects(
              json,
              "clients",
              clients,
              (item, client) -> {
                item.writeStringField("name", client.name());
                item.writeStringField("token", client.credential().token());
                writeGrant(item, client.credential().grant());
                item.writeStringField("paired_at", client.pairedAt());
              });
        }));
  }
}
