package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.JsonObject;
import hometree.http.Query;
import hometree.http.Route;
import hometree.http.Timestamps;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.node.Node;
import hometree.tree.DeletedFolder;
import hometree.tree.FolderEdit;
import hometree.tree.Page;
import hometree.tree.TreeEditor;
import hometree.tree.TreeReader;
import hometree.tree.name.TreePaths;
import hometree.tree.service.Tree;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates, changes, moves, deletes and restores virtual folders and their links. */
public final class FolderEndpoints implements Endpoints {
  private static final int MAX_GROUP_KEYS = 16;

  private interface LinkOperation {
    void editLinks(TreeEditor editor, String folderPath, List<Id> ids);
  }

  private final Tree tree;
  private final TreeEditor editor;

  public FolderEndpoints(Node node) {
    this.tree = node.getTree();
    this.editor = tree.getEditor();
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("PUT", "/v1/folders", this::putFolder)
            .withParameters("path", "parent_id", "exclusive"),
        Route.of("PATCH", "/v1/folders", this::patchFolder).withParameters("path", "id"),
        Route.of("DELETE", "/v1/folders", this::deleteFolder).withParameters("path", "id"),
        Route.of("GET", "/v1/folders/deleted", this::sendDeletedFolders)
            .withParameters("limit", "cursor"),
        Route.of("POST", "/v1/folders/restore", this::restoreFolder),
        Route.of("POST", "/v1/folders/move", this::moveFolder),
        Route.of("POST", "/v1/folders/link", exchange -> editLinks(exchange, TreeEditor::addLinks)),
        Route.of(
            "POST",
            "/v1/folders/unlink",
            exchange -> editLinks(exchange, TreeEditor::removeLinks)));
  }

  private void putFolder(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    String requestedPath = query.requireString("path");
    String parentId = query.findString("parent_id");
    JsonObject body = exchange.readJson("rule", "group_by", "base_revisions");
    String rule = parseRule(body);
    List<String> groupKeys = parseGroupKeys(body);
    sendFolderId(
        exchange,
        editor.editWithFolderPaths((writer, getPath) -> {
          String path =
              parentId == null
                  ? requestedPath
                  : joinName(getPath.apply(Id.parse(parentId)), getBaseName(requestedPath));
          if (body.hasMember("base_revisions")) {
            return writer.editFolder(
                path,
                new FolderEdit(rule, groupKeys, null, EditEndpoints.parseBaseRevisions(body)));
          }
          return query.getBoolean("exclusive")
              ? writer.createFolder(path, rule, groupKeys)
              : writer.putFolder(path, rule, groupKeys);
        }));
  }

  private void patchFolder(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("rule", "group_by", "new_path", "name", "base_revisions");
    String name = body.findString("name");
    checkExclusive("name", name, "new_path", body.findString("new_path"));
    sendFolderId(
        exchange,
        editor.editWithFolderPaths((writer, getPath) -> {
          String path = resolveFolder(exchange.getQuery(), getPath);
          return writer.editFolder(
              path,
              new FolderEdit(
                  body.hasMember("rule") ? parseRule(body) : null,
                  body.hasMember("group_by") ? parseGroupKeys(body) : null,
                  name == null ? body.findString("new_path") : joinName(getParentPath(path), name),
                  EditEndpoints.parseBaseRevisions(body)));
        }));
  }

  private void deleteFolder(Exchange exchange) throws IOException {
    sendFolderId(
        exchange,
        editor.editWithFolderPaths(
            (writer, getPath) -> writer.deleteFolder(resolveFolder(exchange.getQuery(), getPath))));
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
    JsonObject body = exchange.readJson("from", "id", "to", "into", "into_id");
    String id = body.findString("id");
    String into = body.findString("into");
    String intoId = body.findString("into_id");
    checkExclusive("id", id, "from", body.findString("from"));
    checkExclusive("into", into, "to", body.findString("to"));
    checkExclusive("into_id", intoId, "to", body.findString("to"));
    editor.editWithFolderPaths((writer, getPath) -> {
      String path = id == null ? body.requireString("from") : getPath.apply(Id.parse(id));
      String parentPath =
          TreePaths.joinPath(
              intoId == null ? TreePaths.ROOT : getPath.apply(Id.parse(intoId)),
              Objects.requireNonNullElse(into, ""));
      writer.moveFolder(
          path,
          into == null && intoId == null
              ? body.requireString("to")
              : joinName(parentPath, tree.getView().resolve(path).name()));
      return true;
    });
    exchange.sendSuccess();
  }

  private void editLinks(Exchange exchange, LinkOperation operation) throws IOException {
    JsonObject body = exchange.readJson("folder", "folder_id", "ids");
    List<Id> ids =
        body.requireStrings("ids", TreeEditor.MAX_EDITS).stream().map(Id::parse).toList();
    TreeReader view = exchange.openTree(tree);
    writeLinks(
        view,
        body,
        editor,
        (writer, path) -> {
          ids.forEach(view::authorizeEdit);
          operation.editLinks(writer.withBindings(view.listBindings(ids)), path, ids);
        });
    exchange.sendSuccess();
  }

  /**
   * Authorizes the folder that {@code folder_id}, or else {@code folder}, of {@code body} names,
   * and passes its path to {@code edit}.
   */
  public static void writeLinks(
      TreeReader view, JsonObject body, TreeEditor editor, BiConsumer<TreeEditor, String> edit) {
    String id = body.findString("folder_id");
    String pathInView =
        id == null
            ? body.requireString("folder")
            : Objects.requireNonNull(view.resolveId(id).path());
    view.authorizeLinks(pathInView);
    editor.editWithFolderPaths((writer, getPath) -> {
      edit.accept(writer, id == null ? pathInView : getPath.apply(Id.parse(id)));
      return true;
    });
  }

  /** Returns the path of the folder that the parameter {@code path} or {@code id} names. */
  private static String resolveFolder(Query query, Function<Id, String> getPath) {
    String id = query.findString("id");
    checkExclusive("id", id, "path", query.findString("path"));
    return id == null ? query.requireString("path") : getPath.apply(Id.parse(id));
  }

  private static void checkExclusive(
      String name, @Nullable String value, String otherName, @Nullable String otherValue) {
    if (value != null && otherValue != null) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "give only one of \"%s\" and \"%s\"".formatted(name, otherName));
    }
  }

  private static String getBaseName(String path) {
    List<String> segments = TreePaths.splitPath(path);
    return segments.isEmpty() ? "" : segments.getLast();
  }

  private static String getParentPath(String path) {
    List<String> segments = TreePaths.splitPath(path);
    return TreePaths.ROOT + String.join("/", segments.subList(0, Math.max(0, segments.size() - 1)));
  }

  private static String joinName(String parentPath, String name) {
    if (!TreePaths.splitPath(name).equals(List.of(name))) {
      throw new HometreeException(
          ErrorCode.INVALID_PATH,
          "\"" + name + "\" is not a folder name: expected one segment of a path");
    }
    return TreePaths.joinPath(parentPath, name);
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
