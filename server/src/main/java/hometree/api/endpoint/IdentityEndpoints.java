package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Grant;
import hometree.http.Json;
import hometree.http.JsonObject;
import hometree.http.Query;
import hometree.http.Route;
import hometree.http.Timestamps;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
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

  /** Shows what this device excludes only to its owner, and not to a phone that it serves. */
  static TreeView openView(Tree tree, Exchange exchange) {
    TreeView view = tree.getView();
    return exchange.getGrant().equals(Grant.OWNER) ? view : view.createGuestView();
  }

  private void requireNotWithheld(Exchange exchange, List<Id> ids) {
    TreeView view = openView(tree, exchange);
    for (Id id : ids) {
      if (view.isWithheld(id)) {
        throw new HometreeException(
            ErrorCode.NOT_FOUND,
            "no missing entry has the ID " + id + ": list the missing entries again");
      }
    }
  }

  private void sendMissing(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    Page<MissingEntry> page =
        openView(tree, exchange)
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
    List<MissingAttachment> attachments =
        items.stream().map(IdentityEndpoints::parseAttachment).toList();
    requireNotWithheld(exchange, attachments.stream().map(MissingAttachment::id).toList());
    MissingAttachment.Result result = tree.getEditor().attachMissing(attachments);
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
    List<Id> ids =
        exchange.readJson("ids").requireStrings("ids", TreeEditor.MAX_EDITS).stream()
            .map(Id::parse)
            .toList();
    requireNotWithheld(exchange, ids);
    tree.getEditor().dismissMissing(ids);
    exchange.sendSuccess();
  }

  private void sendComponent(Exchange exchange) throws IOException {
    TreeView view = openView(tree, exchange);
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
