package hometree.harness.checker.files;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.client.ApiClient;
import hometree.harness.client.ApiException;
import hometree.harness.client.ApiResponse;
import hometree.harness.client.Entry;
import hometree.harness.client.PageQuery;
import hometree.harness.identity.DeviceClient;
import hometree.harness.identity.DeviceState;
import hometree.harness.identity.DeviceState.Leaf;
import hometree.harness.identity.DeviceState.ListedEntry;
import hometree.harness.identity.DeviceState.Metadata;
import hometree.harness.identity.FieldCollector;
import java.net.HttpURLConnection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reaches a device through its HTTP API while {@code isResponsive} holds. */
record HttpDeviceClient(ApiClient client, BooleanSupplier isResponsive) implements DeviceClient {
  /** The refusals that a rollback, or a change after the client's last read, explains. */
  private static final Set<String> EXPECTED_CODES =
      Set.of("replica_behind", "edit_conflict", "not_found");

  private static final int MAX_READ_ATTEMPTS = 3;

  /** A state takes many requests, which show one snapshot if the session token stays the same. */
  @Override
  public @Nullable DeviceState readState() {
    for (int attempt = 0; attempt < MAX_READ_ATTEMPTS && isResponsive.getAsBoolean(); attempt++) {
      try {
        String token = readSessionToken();
        List<ListedEntry> liveEntries = new ArrayList<>();
        collectEntries("/Devices", 0, liveEntries);
        DeviceState state = new DeviceState(liveEntries, listMissingEntries());
        if (token.equals(readSessionToken())) {
          return state;
        }
      } catch (ApiException e) {
        if (!EXPECTED_CODES.contains(e.getResponse().getErrorCode())) {
          throw e;
        }
      }
    }
    return null;
  }

  @Override
  public CopyReport locateCopies(String id) {
    JsonNode copies = client.sendGet("/v1/whereis?id=" + id).requireSuccess().parseJson();
    return new CopyReport(
        copies
            .required("entries")
            .valueStream()
            .map(entry -> DeviceState.toVolumePath(entry.required("path").asText()))
            .toList(),
        copies.required("device_count").asInt());
  }

  @Override
  public void createAlbum() {
    client.putFolder(ALBUM_PATH, "");
  }

  @Override
  public boolean writeField(String id, String field, @Nullable String value, @Nullable Leaf base) {
    if (field.equals(DeviceState.LINK_FIELD)) {
      return tryPost(
          value == null ? "/v1/folders/unlink" : "/v1/folders/link",
          Map.of("folder", ALBUM_PATH, "ids", List.of(id)));
    }
    Map<String, Object> edit = new HashMap<>();
    edit.put("id", id);
    edit.put("base_revisions", Map.of(field, base == null ? "" : base.revision()));
    if (field.startsWith(DeviceState.TAG_PREFIX)) {
      edit.put(
          value == null ? "remove_tags" : "add_tags",
          List.of(field.substring(DeviceState.TAG_PREFIX.length())));
    } else {
      edit.put("set", Map.of(field, Objects.requireNonNullElse(value, "")));
    }
    return tryPost("/v1/edits", Map.of("edits", List.of(edit)));
  }

  @Override
  public boolean resolveConflict(Leaf kept, List<Leaf> discarded) {
    return tryPost(
        "/v1/conflicts/resolve",
        Map.of(
            "keep", kept.revision(), "discard", discarded.stream().map(Leaf::revision).toList()));
  }

  @Override
  public boolean attachMissing(String missingId, String liveId) {
    return tryPost("/v1/missing/attach", Map.of("id", missingId, "to", liveId));
  }

  @Override
  public boolean dismissMissing(String missingId) {
    return tryPost("/v1/missing/dismiss", Map.of("ids", List.of(missingId)));
  }

  @Override
  public boolean detachEntry(String id, String side) {
    return !client.sendGet("/v1/component?id=" + id).parseJson().path("members").isEmpty()
        && tryPost("/v1/component/detach", Map.of("id", id, "default_side", side));
  }

  @Override
  public boolean isSynchronous() {
    return false;
  }

  private boolean tryPost(String target, Object body) {
    try {
      client.sendRequest("POST", target, body).requireSuccess();
      return true;
    } catch (ApiException e) {
      if (!EXPECTED_CODES.contains(e.getResponse().getErrorCode())) {
        throw e;
      }
      return false;
    }
  }

  private String readSessionToken() {
    return Objects.requireNonNull(
        client.requestStat("/").requireSuccess().findHeader(ApiClient.SESSION_HEADER));
  }

  /** The entries at {@code depth} 0 are devices, and those at 1 volumes. */
  private void collectEntries(String directory, int depth, List<ListedEntry> target) {
    for (Entry entry : client.listEntries(PageQuery.ofPath(directory))) {
      String treePath = directory + "/" + entry.name();
      if (depth > 1) {
        String path = DeviceState.toVolumePath(treePath);
        Metadata metadata =
            entry.isDirectory()
                ? Metadata.ofDirectory(path)
                : new Metadata(
                    path,
                    entry.size(),
                    Instant.parse(Objects.requireNonNull(entry.modified())).toEpochMilli());
        target.add(new ListedEntry(entry.id(), metadata, parseFields(client.statId(entry.id()))));
      }
      if (entry.isDirectory()) {
        collectEntries(treePath, depth + 1, target);
      }
    }
  }

  private List<ListedEntry> listMissingEntries() {
    ApiResponse response = client.sendGet("/v1/missing?limit=" + PageQuery.MAX_LIMIT);
    // A build without the list, such as 0.1.0, has no missing entries.
    if (response.getStatusCode() == HttpURLConnection.HTTP_NOT_FOUND) {
      return List.of();
    }
    return response
        .requireSuccess()
        .parseJson()
        .required("entries")
        .valueStream()
        .map(HttpDeviceClient::parseMissingEntry)
        .toList();
  }

  private static ListedEntry parseMissingEntry(JsonNode entry) {
    FieldCollector fields = new FieldCollector(Map.of(), List.of(), List.of());
    for (JsonNode value : entry.required("values")) {
      fields.addMissingValue(
          value.required("field").asText(),
          value.path("value").asText(null),
          value.required("revision").asText());
    }
    return new ListedEntry(
        entry.required("id").asText(),
        new Metadata(entry.required("last_path").asText(), 0, 0),
        fields.getLeaves());
  }

  private static Map<String, List<Leaf>> parseFields(JsonNode details) {
    Map<String, String> attributes = new HashMap<>();
    details
        .path("attributes")
        .forEachEntry((field, value) -> attributes.put(field, value.asText()));
    FieldCollector fields =
        new FieldCollector(
            attributes, listTexts(details.path("tags")), listTexts(details.path("links")));
    details
        .path("attribute_revisions")
        .forEachEntry((field, revision) -> fields.addWinner(field, revision.asText()));
    for (JsonNode loser : details.path("conflicts")) {
      fields.addLoser(
          loser.required("field").asText(),
          loser.path("value").asText(null),
          loser.required("revision").asText());
    }
    return fields.getLeaves();
  }

  private static List<String> listTexts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }
}
