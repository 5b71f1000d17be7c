package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.JsonObject;
import hometree.http.Query;
import hometree.http.Route;
import hometree.http.Timestamps;
import hometree.model.Id;
import hometree.node.Node;
import hometree.tree.ComponentDetails;
import hometree.tree.MissingAttachment;
import hometree.tree.MissingEntry;
import hometree.tree.MissingQuery;
import hometree.tree.Page;
import hometree.tree.Suggestion;
import hometree.tree.TreeEditor;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Side;
import hometree.tree.service.Tree;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Lists, attaches and dismisses missing entries, and detaches wrongly connected ones. */
public final class IdentityEndpoints implements Endpoints {
  private final Tree tree;

  public IdentityEndpoints(Node node) {
    this.tree = node.getTree();
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/v1/missing", this::sendMissing)
            .withParameters("folder", "path", "to", "suggestions", "limit", "cursor"),
        Route.of("POST", "/v1/missing/attach", this::attachMissing),
        Route.of("POST", "/v1/missing/dismiss", this::dismissMissing),
        Route.of("GET", "/v1/component", this::sendComponent).withParameters("path", "id"),
        Route.of("POST", "/v1/component/detach", this::detachEntry));
  }

  private void sendMissing(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    Page<MissingEntry> page =
        tree.getView()
            .searchMissing(
                new MissingQuery(
                    query.findString("folder"),
                    query.findString("path"),
                    query.findString("to"),
                    query.getBoolean("suggestions")),
                TreeEndpoints.parseLimit(query),
                query.findString("cursor"));
    exchange.sendJson(json -> EntryWriter.writePage(json, page, IdentityEndpoints::writeMissing));
  }

  private void attachMissing(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("id", "to", "attachments");
    List<JsonObject> items =
        body.hasMember("attachments")
            ? body.restrictTo("attachments").requireObjects("attachments", TreeEditor.MAX_EDITS)
            : List.of(body);
    MissingAttachment.Result result =
        tree.getEditor()
            .attachMissing(items.stream().map(IdentityEndpoints::parseAttachment).toList());
    exchange.sendJson(json -> {
      json.writeNumberField("conflict_count", result.conflictCount());
      json.writeNumberField("lost_value_count", result.lostValueCount());
      json.writeNumberField("remaining_value_count", result.remainingValueCount());
    });
  }

  private static MissingAttachment parseAttachment(JsonObject item) {
    String target = item.restrictTo("id", "to").findString("to");
    return new MissingAttachment(
        Id.parse(item.requireString("id")), target == null ? null : Id.parse(target));
  }

  private void dismissMissing(Exchange exchange) throws IOException {
    List<String> ids = exchange.readJson("ids").requireStrings("ids", TreeEditor.MAX_EDITS);
    tree.getEditor().dismissMissing(ids.stream().map(Id::parse).toList());
    exchange.sendSuccess();
  }

  private void sendComponent(Exchange exchange) throws IOException {
    TreeView view = tree.getView();
    ComponentDetails details =
        view.describeComponent(TreeEndpoints.resolveEntry(view, exchange.getQuery()).recordId());
    exchange.sendJson(json -> {
      Json.writeObjects(json, "members", details.members(), IdentityEndpoints::writeMember);
      Json.writeObjects(json, "values", details.values(), IdentityEndpoints::writeValue);
    });
  }

  private void detachEntry(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("id", "default_side", "sides");
    Map<String, Side> choices = new LinkedHashMap<>();
    body.getScalars("sides").forEach((name, side) -> choices.put(name, Side.parse(side)));
    String defaultSide = body.findString("default_side");
    tree.getEditor()
        .detachEntry(
            Id.parse(body.requireString("id")),
            choices,
            defaultSide == null ? null : Side.parse(defaultSide));
    exchange.sendSuccess();
  }

  private static void writeMissing(JsonGenerator json, MissingEntry entry) throws IOException {
    Anchor anchor = entry.anchor();
    json.writeStringField("id", entry.id().toString());
    json.writeStringField("name", anchor == null ? null : Names.decodeName(anchor.getName()));
    json.writeStringField("last_path", entry.lastPath());
    json.writeStringField("type", entry.type().name().toLowerCase(Locale.ROOT));
    if (anchor == null) {
      json.writeNullField("size");
      json.writeNullField("modified");
    } else {
      json.writeNumberField("size", anchor.getSize());
      json.writeStringField("modified", Timestamps.formatInstant(anchor.getModifiedMillis()));
    }
    json.writeStringField("reason", entry.reason().name().toLowerCase(Locale.ROOT));
    json.writeStringField("successor_path", entry.successorPath());
    Json.writeObjects(json, "values", entry.values(), EntryWriter::writeRevision);
    Json.writeObjects(json, "suggestions", entry.suggestions(), IdentityEndpoints::writeSuggestion);
  }

  private static void writeSuggestion(JsonGenerator json, Suggestion suggestion)
      throws IOException {
    json.writeStringField("id", suggestion.id().toString());
    json.writeStringField("path", suggestion.path());
    Json.writeStrings(
        json,
        "evidence",
        suggestion.evidence().stream()
            .map(evidence -> evidence.name().toLowerCase(Locale.ROOT))
            .toList());
    json.writeBooleanField("unambiguous", suggestion.isUnambiguous());
  }

  private static void writeMember(JsonGenerator json, ComponentDetails.OtherMember member)
      throws IOException {
    json.writeStringField("id", member.id().toString());
    json.writeStringField("path", member.path());
    json.writeBooleanField("live", member.live());
  }

  private static void writeValue(JsonGenerator json, ComponentDetails.SharedValue value)
      throws IOException {
    EntryWriter.writeRevision(json, value.revision());
    json.writeStringField("side", value.side().getWireName());
  }
}
