package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.client.Entries;
import hometree.cli.output.CommandException;
import hometree.cli.output.Json;
import hometree.tree.EntryDetails;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "set",
    description = "Set display_name, note, rating (0 to 5) or hidden (true or false).")
final class SetCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "PATH", description = "A path in the tree.")
  String path = "";

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FIELD=VALUE",
      description = "An empty value removes the attribute.")
  List<String> assignments = new ArrayList<>();

  private final CommandContext context;

  SetCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public void run() {
    ObjectNode edit = Json.createObject();
    ObjectNode values = edit.putObject("set");
    for (String assignment : assignments) {
      int separatorIndex = assignment.indexOf('=');
      if (separatorIndex < 1) {
        throw CommandException.ofUsage(
            "\"" + assignment + "\" is not FIELD=VALUE: write rating=4, or note=\"several words\"");
      }
      String value = assignment.substring(separatorIndex + 1);
      values.put(
          assignment.substring(0, separatorIndex).strip().toLowerCase(Locale.ROOT),
          value.isEmpty() ? null : value);
    }
    sendEdit(context, List.of(path), edit);
  }

  /**
   * Applies {@code edit} to the entries at {@code paths}, in one request unless an entry has more
   * annotated copies than its details list.
   */
  static void sendEdit(CommandContext context, List<String> paths, ObjectNode edit) {
    ObjectNode body = Json.createObject();
    ArrayNode edits = body.putArray("edits");
    List<JsonNode> truncatedEntries = new ArrayList<>();
    for (String path : paths) {
      JsonNode entry = context.getClient().statRecordedEntry(path);
      edits.add(edit.deepCopy().put("id", entry.path("id").asText()));
      if (!entry.path("annotated_copies").isEmpty() && !hasDiskParent(context, path)) {
        entry.path("annotated_copies").forEach(copy -> edits.add(adaptEdit(edit, entry, copy)));
        if (entry.path("annotated_copies").size() >= EntryDetails.MAX_ANNOTATED_COPIES) {
          truncatedEntries.add(entry);
        }
      }
    }
    JsonNode result = context.getClient().sendRequest(ApiRequest.post("/v1/edits").withBody(body));
    truncatedEntries.forEach(entry -> editRemainingCopies(context, edit, entry));
    context.printResult(
        result,
        "Saved "
            + (paths.size() == 1
                ? Entries.normalizePath(paths.getFirst())
                : paths.size() + " entries"));
  }

  /** Once the listed copies have lost a value, the details list the next ones that have it. */
  private static void editRemainingCopies(CommandContext context, ObjectNode edit, JsonNode entry) {
    Set<JsonNode> editedIds = new HashSet<>(entry.path("annotated_copies").findValues("id"));
    ApiRequest stat = ApiRequest.get("/v1/stat").withParameter("id", entry.path("id").asText());
    while (true) {
      ObjectNode body = Json.createObject();
      ArrayNode edits = body.putArray("edits");
      for (JsonNode copy : context.getClient().sendRequest(stat).path("annotated_copies")) {
        if (editedIds.add(copy.path("id"))) {
          edits.add(adaptEdit(edit, entry, copy));
        }
      }
      if (edits.isEmpty()) {
        return;
      }
      context.getClient().sendRequest(ApiRequest.post("/v1/edits").withBody(body));
    }
  }

  /** A file in a disk directory, linked into a folder or not, does not stand for its copies. */
  private static boolean hasDiskParent(CommandContext context, String path) {
    String normalized = Entries.normalizePath(path);
    String parentPath = normalized.substring(0, normalized.lastIndexOf('/') + 1);
    return context.getClient().statEntry(parentPath).path("path").asText().startsWith("/Devices/");
  }

  /** Returns the part of {@code edit} that concerns what {@code entry} shows of {@code copy}. */
  private static ObjectNode adaptEdit(ObjectNode edit, JsonNode entry, JsonNode copy) {
    ObjectNode adapted = edit.deepCopy().put("id", copy.path("id").asText()).without("add_tags");
    List<String> shownFields =
        copy.path("attributes")
            .propertyStream()
            .filter(field -> field.getValue().equals(entry.path("attributes").get(field.getKey())))
            .map(Map.Entry::getKey)
            .toList();
    adapted.withObjectProperty("set").retain(shownFields);
    return adapted;
  }
}
