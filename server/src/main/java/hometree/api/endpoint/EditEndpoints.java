package hometree.api.endpoint;

import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.JsonObject;
import hometree.http.Route;
import hometree.model.Id;
import hometree.node.Node;
import hometree.tree.Edit;
import hometree.tree.TreeEditor;
import hometree.tree.TreeReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Edits attributes and tags. */
public final class EditEndpoints implements Endpoints {
  public static final int MAX_TAGS_PER_EDIT = 1000;

  private final Node node;

  public EditEndpoints(Node node) {
    this.node = node;
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(Route.of("POST", "/v1/edits", this::applyEdits));
  }

  private void applyEdits(Exchange exchange) throws IOException {
    List<Edit> edits =
        exchange.readJson("edits").requireObjects("edits", TreeEditor.MAX_EDITS).stream()
            .map(EditEndpoints::parseEdit)
            .toList();
    TreeReader view = exchange.openTree(node.getTree());
    edits.forEach(edit -> view.authorizeEdit(edit.id()));
    List<Edit> editsWithCopies = new ArrayList<>();
    for (Edit edit : edits) {
      editsWithCopies.add(edit);
      CopyEdit.listCopyEdits(view, edit).forEach(copyEdit -> editsWithCopies.add(copyEdit.edit()));
    }
    node.getTree()
        .getEditor()
        .withBindings(view.listBindings(edits.stream().map(Edit::id).toList()))
        .applyEdits(editsWithCopies);
    exchange.sendJson(json -> json.writeNumberField("edit_count", edits.size()));
  }

  private static Edit parseEdit(JsonObject edit) {
    edit.restrictTo("id", "set", "add_tags", "remove_tags", "base_revisions");
    return new Edit(
        Id.parse(edit.requireString("id")),
        edit.getScalars("set"),
        edit.getStrings("add_tags", MAX_TAGS_PER_EDIT),
        edit.getStrings("remove_tags", MAX_TAGS_PER_EDIT),
        parseBaseRevisions(edit));
  }

  static Map<String, Id> parseBaseRevisions(JsonObject edit) {
    Map<String, Id> baseRevisions = new LinkedHashMap<>();
    edit.getScalars("base_revisions")
        .forEach((field, id) -> baseRevisions.put(field, id.isEmpty() ? Id.NONE : Id.parse(id)));
    return baseRevisions;
  }
}
