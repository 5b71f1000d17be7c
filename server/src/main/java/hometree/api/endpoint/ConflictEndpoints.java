package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.JsonObject;
import hometree.http.Query;
import hometree.http.Route;
import hometree.model.Id;
import hometree.node.Node;
import hometree.tree.Conflict;
import hometree.tree.Page;
import hometree.tree.TreeView;
import java.io.IOException;
import java.util.List;

/** Lists and resolves conflicts. */
public final class ConflictEndpoints implements Endpoints {
  private static final int MAX_DISCARDED_REVISIONS = 1000;

  private final Node node;

  public ConflictEndpoints(Node node) {
    this.node = node;
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/v1/conflicts", this::sendConflicts)
            .withParameters("limit", "cursor", "revision"),
        Route.of("POST", "/v1/conflicts/resolve", this::resolveConflict));
  }

  private void sendConflicts(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    TreeView view = IdentityEndpoints.openView(node.getTree(), exchange);
    String revision = query.findString("revision");
    Page<Conflict> page =
        revision == null
            ? view.listConflicts(TreeEndpoints.parseLimit(query), query.findString("cursor"))
            : view.findConflict(Id.parse(revision));
    exchange.sendJson(json -> EntryWriter.writePage(json, page, ConflictEndpoints::writeConflict));
  }

  private void resolveConflict(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("keep", "discard");
    List<Id> discard =
        body.requireStrings("discard", MAX_DISCARDED_REVISIONS).stream().map(Id::parse).toList();
    node.getTree().getEditor().resolveConflict(Id.parse(body.requireString("keep")), discard);
    exchange.sendSuccess();
  }

  private static void writeConflict(JsonGenerator json, Conflict conflict) throws IOException {
    json.writeStringField("id", conflict.id().toString());
    json.writeStringField("path", conflict.path());
    json.writeStringField("name", conflict.name());
    json.writeStringField("field", conflict.winner().field());
    json.writeObjectFieldStart("winner");
    EntryWriter.writeRevision(json, conflict.winner());
    json.writeEndObject();
    Json.writeObjects(json, "losers", conflict.losers(), EntryWriter::writeRevision);
  }
}
