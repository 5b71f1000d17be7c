package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.JsonObject;
import hometree.http.Query;
import hometree.http.Route;
import hometree.http.Timestamps;
import hometree.model.Id;
import hometree.node.Node;
import hometree.tree.DeletedFolder;
import hometree.tree.FolderEdit;
import hometree.tree.Page;
import hometree.tree.Tree;
import hometree.tree.TreeEditor;
import hometree.tree.TreeReader;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Creates, changes, moves, deletes and restores virtual folders and their links. */
public final class FolderEndpoints implements Endpoints {
  private static final int MAX_GROUP_KEYS = 16;

  private final Tree tree;
  private final TreeEditor editor;

  public FolderEndpoints(Node node) {
    this.tree = node.getTree();
    this.editor = tree.getEditor();
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("PUT", "/v1/folders", this::putFolder).withParameters("path", "exclusive"),
        Route.of("PATCH", "/v1/folders", this::patchFolder).withParameters("path"),
        Route.of("DELETE", "/v1/folders", this::deleteFolder).withParameters("path"),
        Route.of("GET", "/v1/folders/deleted", this::sendDeletedFolders)
            .withParameters("limit", "cursor"),
        Route.of("POST", "/v1/folders/restore", this::restoreFolder),
        Route.of("POST", "/v1/folders/move", this::moveFolder),
        Route.of("POST", "/v1/folders/link", exchange -> editLinks(exchange, editor::addLinks)),
        Route.of(
            "POST", "/v1/folders/unlink", exchange -> editLinks(exchange, editor::removeLinks)));
  }

  private void putFolder(Exchange exchange) throws IOException {
    String path = exchange.getQuery().requireString("path");
    JsonObject body = exchange.readJson("rule", "group_by", "base_revisions");
    if (body.hasMember("base_revisions")) {
      FolderEdit edit =
          new FolderEdit(
              parseRule(body), parseGroupKeys(body), null, EditEndpoints.parseBaseRevisions(body));
      sendFolderId(exchange, editor.editFolder(path, edit));
      return;
    }
    sendFolderId(
        exchange,
        exchange.getQuery().getBoolean("exclusive")
            ? editor.createFolder(path, parseRule(body), parseGroupKeys(body))
            : editor.putFolder(path, parseRule(body), parseGroupKeys(body)));
  }

  private void patchFolder(Exchange exchange) throws IOException {
    String path = exchange.getQuery().requireString("path");
    JsonObject body = exchange.readJson("rule", "group_by", "new_path", "base_revisions");
    sendFolderId(
        exchange,
        editor.editFolder(
            path,
            new FolderEdit(
                body.hasMember("rule") ? parseRule(body) : null,
                body.hasMember("group_by") ? parseGroupKeys(body) : null,
                body.findString("new_path"),
                EditEndpoints.parseBaseRevisions(body))));
  }

  private void deleteFolder(Exchange exchange) throws IOException {
    sendFolderId(exchange, editor.deleteFolder(exchange.getQuery().requireString("path")));
  }

  private void sendDeletedFolders(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    Page<DeletedFolder> page =
        tree.getView()
            .listDeletedFolders(TreeEndpoints.parseLimit(query), query.findString("cursor"));
    exchange.sendJson(
        json -> EntryWriter.writePage(json, page, FolderEndpoints::writeDeletedFolder));
  }

  private void restoreFolder(Exchange exchange) throws IOException {
    Id id = Id.parse(exchange.readJson("id").requireString("id"));
    editor.restoreFolder(id);
    String path = tree.getView().statById(id.toString()).path();
    exchange.sendJson(json -> {
      json.writeStringField("id", id.toString());
      json.writeStringField("path", path);
    });
  }

  private void moveFolder(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("from", "to");
    editor.moveFolder(body.requireString("from"), body.requireString("to"));
    exchange.sendSuccess();
  }

  private void editLinks(Exchange exchange, BiConsumer<String, List<Id>> operation)
      throws IOException {
    JsonObject body = exchange.readJson("folder", "ids");
    List<Id> ids =
        body.requireStrings("ids", TreeEditor.MAX_EDITS).stream().map(Id::parse).toList();
    String folderPath = body.requireString("folder");
    TreeReader view = exchange.openTree(tree);
    view.authorizeLinks(folderPath);
    ids.forEach(view::authorizeEdit);
    operation.accept(folderPath, ids);
    exchange.sendSuccess();
  }

  private static String parseRule(JsonObject body) {
    return Objects.requireNonNullElse(body.findString("rule"), "");
  }

  private static List<String> parseGroupKeys(JsonObject body) {
    if (!body.isString("group_by")) {
      return body.getStrings("group_by", MAX_GROUP_KEYS);
    }
    String keys = body.requireString("group_by").strip();
    return keys.isEmpty() ? List.of() : List.of(keys.split("\\s*,\\s*", MAX_GROUP_KEYS));
  }

  private static void sendFolderId(Exchange exchange, Id id) throws IOException {
    exchange.sendJson(json -> json.writeStringField("id", id.toString()));
  }

  private static void writeDeletedFolder(JsonGenerator json, DeletedFolder folder)
      throws IOException {
    json.writeStringField("id", folder.id().toString());
    json.writeStringField("path", folder.path());
    json.writeStringField("device", folder.device());
    json.writeStringField("deleted", Timestamps.formatInstant(folder.deletedMillis()));
  }
}
