package hometree.api.lan;

import hometree.http.Grant;
import hometree.http.Json;
import hometree.http.JsonObject;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each member publishes so that its phones can use the other members: its LAN listener, its
 * paired clients, and the hosts that its authority has certified. A record holds no secret, and
 * counts only if the member that it describes wrote it. Thread-safe.
 */
final class MemberRecords {
  private static final int MAX_HOSTS = 64;

  /**
   * A member's LAN listener.
   *
   * @param hosts its names and addresses; empty while it is disabled
   * @param authority the certificate of its authority, in Base64
   * @param clientIds the clients that are paired with it
   */
  record Listener(
      DeviceId device, int port, List<String> hosts, String authority, List<String> clientIds) {}

  /**
   * A client that is paired with {@code device}.
   *
   * @param tokenDigests by the ID of another member: the digest of the token that it accepts
   */
  record Client(
      DeviceId device,
      String id,
      String name,
      String pairedAt,
      Grant grant,
      Map<String, String> tokenDigests) {}

  /**
   * The only member that an authority certifies for one host.
   *
   * @param authority that member's, as in its {@link Listener}
   * @param certificate its cross-certificate in Base64; empty if the issuer has the host itself
   */
  record HostAssignment(String deviceId, String authority, String certificate) {}

  private final Replica replica;

  MemberRecords(Replica replica) {
    this.replica = replica;
  }

  /** Returns the listeners of the members that are not retired, disabled ones included. */
  List<Listener> listListeners() {
    return replica.getSnapshot().getHousehold().getActiveMembers().stream()
        .flatMap(member -> Stream.ofNullable(findListener(member.id())))
        .toList();
  }

  @Nullable Listener findListener(DeviceId device) {
    return findRecord(
        "listener:" + device,
        device,
        json ->
            new Listener(
                device,
                Integer.parseInt(json.requireString("port")),
                json.getStrings("hosts", MAX_HOSTS),
                json.requireString("authority"),
                json.getStrings("client_ids", LanSettings.MAX_CLIENTS)));
  }

  void writeListener(Listener listener) {
    if (!listener.equals(findListener(listener.device()))) {
      writeRecord(
          "listener:" + listener.device(),
          json -> {
            Json.writeText(json, "port", listener.port());
            Json.writeStrings(json, "hosts", listener.hosts());
            json.writeStringField("authority", listener.authority());
            Json.writeStrings(json, "client_ids", listener.clientIds());
          });
    }
  }

  /** Returns every client that a member has published, revoked ones included. */
  List<Client> listClients() {
    return listNames("client:").stream()
        .map(name -> name.split(":", 2))
        .flatMap(parts -> Stream.ofNullable(findClient(parts[0], parts[parts.length - 1])))
        .toList();
  }

  /** Returns, in order, what follows {@code prefix} in the name of each LAN record that has it. */
  List<String> listNames(String prefix) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    RecordTable table = snapshot.getTable();
    String fieldPrefix = Fields.LAN_PREFIX + prefix;
    List<String> fields = new ArrayList<>();
    snapshot.forEachProperty(
        RecordTable.HOUSEHOLD_RECORD, row -> fields.add(table.getField(table.getRecord(row))));
    return fields.stream()
        .filter(field -> field.startsWith(fieldPrefix))
        .sorted()
        .map(field -> field.substring(fieldPrefix.length()))
        .toList();
  }

  /** Records whose page is at {@code browserPath}, which only that client's token shows. */
  void writePage(DeviceId device, String browserPath, String clientId) {
    if (findPageClientId(device, browserPath) == null) {
      writeRecord(
          "page:" + device + ":" + MemberTokens.computeDigest(browserPath),
          json -> json.writeStringField("client_id", clientId));
    }
  }

  @Nullable String findPageClientId(DeviceId device, String browserPath) {
    return findPageRecord(device, MemberTokens.computeDigest(browserPath));
  }

  /** Returns the clients of {@code device} whose pages are recorded. */
  List<String> listPageClientIds(DeviceId device) {
    return listNames("page:" + device + ":").stream()
        .flatMap(digest -> Stream.ofNullable(findPageRecord(device, digest)))
        .toList();
  }

  private @Nullable String findPageRecord(DeviceId device, String pathDigest) {
    return findRecord(
        "page:" + device + ":" + pathDigest, device, json -> json.requireString("client_id"));
  }

  /** Returns null also if {@code deviceId} is malformed. */
  @Nullable Client findClient(String deviceId, String id) {
    return replica.getSnapshot().getHousehold().members().keySet().stream()
        .filter(device -> device.toString().equals(deviceId))
        .findAny()
        .map(device ->
            findRecord(
                "client:" + device + ":" + id,
                device,
                json ->
                    new Client(
                        device,
                        id,
                        json.requireString("name"),
                        json.requireString("paired_at"),
                        LanSettings.readGrant(json),
                        json.getScalars("token_digests"))))
        .orElse(null);
  }

  void writeClient(Client client) {
    if (!client.equals(findClient(client.device().toString(), client.id()))) {
      writeRecord(
          "client:" + client.device() + ":" + client.id(),
          json -> {
            json.writeStringField("name", client.name());
            json.writeStringField("paired_at", client.pairedAt());
            LanSettings.writeGrant(json, client.grant());
            json.writeObjectFieldStart("token_digests");
            for (var entry : new TreeMap<>(client.tokenDigests()).entrySet()) {
              json.writeStringField(entry.getKey(), entry.getValue());
            }
            json.writeEndObject();
          });
    }
  }

  /** Returns whether anyone has written an assignment, so that {@code host} cannot get another. */
  boolean isAssigned(Listener issuer, String host) {
    return replica.getSnapshot().findWinner(createKey(formatAssignmentName(issuer, host))) != null;
  }

  @Nullable HostAssignment findAssignment(Listener issuer, String host) {
    return findRecord(
        formatAssignmentName(issuer, host),
        issuer.device(),
        json ->
            new HostAssignment(
                json.requireString("device_id"),
                json.requireString("authority"),
                json.requireString("certificate")));
  }

  void writeAssignment(Listener issuer, String host, HostAssignment assignment) {
    writeRecord(
        formatAssignmentName(issuer, host),
        json -> {
          json.writeStringField("device_id", assignment.deviceId());
          json.writeStringField("authority", assignment.authority());
          json.writeStringField("certificate", assignment.certificate());
        });
  }

  private static String formatAssignmentName(Listener issuer, String host) {
    return "host:" + MemberTokens.computeDigest(issuer.authority()) + ":" + host;
  }

  /** Returns null also for a malformed record, which must not stop another member. */
  private <T> @Nullable T findRecord(String name, DeviceId author, Function<JsonObject, T> parser) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Revision winner = snapshot.findWinner(createKey(name));
    try {
      return winner == null || !snapshot.getAuthor(winner.id()).equals(author)
          ? null
          : parser.apply(Json.parseObject(winner.body().data(), name));
    } catch (HometreeException | NumberFormatException _) {
      return null;
    }
  }

  private void writeRecord(String name, Json.MemberWriter writer) {
    Body body = Body.of(RecordType.PROPERTY, Id.NONE, Json.encodeObject(writer));
    replica.write(transaction -> transaction.putResolved(createKey(name), body));
  }

  private static RecordKey createKey(String name) {
    return RecordKey.ofHousehold(Fields.LAN_PREFIX + name);
  }
}
