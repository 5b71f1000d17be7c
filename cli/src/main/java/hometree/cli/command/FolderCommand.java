package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.client.Entries;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Table;
import hometree.runtime.SpooledList;
import hometree.tree.column.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "folder",
    description = "Create and change virtual folders. No file is ever touched.")
final class FolderCommand {
  private static final String RULE_HELP = "The files to show, such as \"kind:photo taken:2019\".";
  private static final String GROUP_HELP = "Subfolders to derive, such as year,month.";

  private final CommandContext context;

  FolderCommand(CommandContext context) {
    this.context = context;
  }

  @Command(name = "create", description = "Create a virtual folder.")
  void createFolder(
      @Parameters(paramLabel = "PATH", description = "The new folder.") String path,
      @Option(names = "--rule", paramLabel = "RULE", description = RULE_HELP) @Nullable String rule,
      @Option(names = "--group-by", paramLabel = "KEYS", description = GROUP_HELP)
          @Nullable String groupBy) {
    ObjectNode definition = Json.createObject().put("rule", rule).put("group_by", groupBy);
    requestRuleWarnings(
        sendChange(
            createPutRequest(path, definition).withParameter("exclusive", true), "Created", path));
  }

  @Command(
      name = "edit",
      description = "Change a folder's rule or grouping. An empty value removes it.")
  void editFolder(
      @Parameters(paramLabel = "PATH", description = "The folder.") String path,
      @Option(names = "--rule", paramLabel = "RULE", description = RULE_HELP) @Nullable String rule,
      @Option(names = "--group-by", paramLabel = "KEYS", description = GROUP_HELP)
          @Nullable String groupBy) {
    if (rule == null && groupBy == null) {
      throw CommandException.ofUsage("nothing to change: give --rule or --group-by");
    }
    // HttpURLConnection cannot send PATCH, so the member that is not given is read first.
    JsonNode current = context.getClient().statEntry(path);
    ObjectNode definition =
        Json.createObject().put("rule", rule != null ? rule : current.path("rule").textValue());
    if (groupBy != null) {
      definition.put("group_by", groupBy);
    } else {
      definition.set("group_by", current.get("group_by"));
    }
    ObjectNode baseRevisions = definition.putObject("base_revisions");
    current.path("attribute_revisions").forEachEntry(baseRevisions::set);
    requestRuleWarnings(sendChange(createPutRequest(path, definition), "Changed", path));
  }

  @Command(name = "move", description = "Move or rename a virtual folder.")
  void moveFolder(
      @Parameters(index = "0", paramLabel = "PATH", description = "The folder.") String path,
      @Parameters(
              index = "1",
              paramLabel = "NEW_PATH",
              description = "Its new path, including its name.")
          String newPath) {
    ObjectNode body =
        Json.createObject()
            .put("from", Entries.normalizePath(path))
            .put("to", Entries.normalizePath(newPath));
    sendChange(ApiRequest.post("/v1/folders/move").withBody(body), "Moved to", newPath);
  }

  @Command(
      name = "delete",
      description = "Delete a virtual folder. \"folder restore\" brings it back.")
  void deleteFolder(
      @Parameters(paramLabel = "PATH", description = "The folder.") String path,
      @Option(
              names = {"-y", "--yes"},
              description = "Do not ask for confirmation.")
          boolean isConfirmed) {
    // The path may name another folder by the time the prompt is answered.
    JsonNode folder = context.getClient().statEntry(path);
    if (!folder.has("rule")) {
      throw new CommandException(
          Entries.normalizePath(path) + " is not a virtual folder: only those can be deleted");
    }
    if (!isConfirmed) {
      context
          .getTerminal()
          .requireConfirmation(
              "Delete the folder "
                  + Entries.normalizePath(path)
                  + " and its subfolders on every device? No file is deleted.");
    }
    sendChange(
        new ApiRequest("DELETE", "/v1/folders").withParameter("id", folder.path("id").asText()),
        "Deleted",
        path);
  }

  @Command(
      name = "restore",
      description =
          "Restore a deleted folder with its links and subfolders, or list the deleted folders.")
  void restoreFolder(
      @Parameters(
              arity = "0..1",
              paramLabel = "PATH|ID",
              description = "The folder; a path selects the last one deleted there.")
          @Nullable String selector) {
    ApiRequest request = ApiRequest.get("/v1/folders/deleted");
    if (selector == null) {
      context.printEntries(request, this::printDeletedFolders);
      return;
    }
    JsonNode body;
    try (SpooledList<JsonNode> folders = context.getClient().fetchEntries(request)) {
      body = Json.createObject().put("id", findDeletedId(folders, selector.strip()));
    }

    JsonNode result =
        context.getClient().sendRequest(ApiRequest.post("/v1/folders/restore").withBody(body));
    context.printResult(result, "Restored " + result.path("path").asText());
  }

  @Command(name = "link", description = "Add entries to a virtual folder by hand.")
  void linkEntries(
      @Parameters(index = "0", paramLabel = "FOLDER", description = "The virtual folder.")
          String folder,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "PATH", description = "The entries.")
          List<String> paths) {
    sendChange(createLinkRequest("/v1/folders/link", folder, paths), "Linked into", folder);
  }

  @Command(name = "unlink", description = "Remove links from a virtual folder.")
  void unlinkEntries(
      @Parameters(index = "0", paramLabel = "FOLDER", description = "The virtual folder.")
          String folder,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "PATH", description = "The entries.")
          List<String> paths) {
    sendChange(createLinkRequest("/v1/folders/unlink", folder, paths), "Unlinked from", folder);
  }

  /** The client prints them now, because the mount and WebDAV cannot explain an empty folder. */
  private void requestRuleWarnings(JsonNode result) {
    // The device normalizes names, so the requested path may not be that of the folder.
    ApiRequest request = ApiRequest.get("/v1/stat").withParameter("id", result.path("id").asText());
    String path = context.getClient().sendRequest(request).path("path").asText();
    context.getClient().sendRequest(Entries.createListRequest(path).withParameter("limit", 1));
  }

  private static String findDeletedId(List<JsonNode> folders, String selector) {
    String foldedPath = Names.foldText(Entries.normalizePath(selector));
    for (JsonNode folder : folders) {
      String id = folder.path("id").asText();
      if (id.equalsIgnoreCase(selector)
          || Names.foldText(folder.path("path").asText()).equals(foldedPath)) {
        return id;
      }
    }
    throw new CommandException(
        "no deleted folder is " + selector + ": \"hometree folder restore\" lists them");
  }

  private void printDeletedFolders(List<JsonNode> folders) {
    Table table = new Table("DELETED", "DEVICE", "ID", "PATH");
    for (JsonNode folder : folders) {
      table.addRow(
          Formats.formatTime(folder.path("deleted")),
          folder.path("device").asText(),
          folder.path("id").asText(),
          folder.path("path").asText());
    }
    table.printRows(context.getTerminal());
  }

  private static ApiRequest createPutRequest(String path, JsonNode definition) {
    return new ApiRequest("PUT", "/v1/folders").withPath(path).withBody(definition);
  }

  private ApiRequest createLinkRequest(String endpoint, String folder, List<String> paths) {
    ObjectNode body = Json.createObject().put("folder", Entries.normalizePath(folder));
    ArrayNode ids = body.putArray("ids");
    paths.forEach(path -> ids.add(context.getClient().statRecordedEntry(path).path("id")));
    return ApiRequest.post(endpoint).withBody(body);
  }

  private JsonNode sendChange(ApiRequest request, String action, String path) {
    JsonNode result = context.getClient().sendRequest(request);
    context.printResult(result, action + " " + Entries.normalizePath(path));
    return result;
  }
}
