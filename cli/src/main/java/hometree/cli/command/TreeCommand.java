package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.cli.client.Entries;
import hometree.cli.output.CommandException;
import hometree.cli.output.Json;
import hometree.cli.output.Terminal;
import hometree.runtime.SpooledList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "tree", description = "Draw a directory or virtual folder with its descendants.")
final class TreeCommand implements Runnable {
  @Parameters(paramLabel = "PATH", arity = "0..1", description = "A path in the tree (default: /).")
  String path = "/";

  @Option(
      names = {"-L", "--depth"},
      paramLabel = "N",
      description = "Descend at most N levels.")
  int maxDepth = Integer.MAX_VALUE;

  @Option(
      names = {"-d", "--directories"},
      description = "Show directories only.")
  boolean directoriesOnly;

  private final CommandContext context;

  TreeCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public void run() {
    if (maxDepth < 1) {
      throw CommandException.ofUsage("--depth is " + maxDepth + ": it must be at least 1");
    }
    SpooledList<JsonNode> entries = fetchEntries(path);
    if (context.isJson()) {
      printJsonEntries(
          Json.createObject().put("path", Entries.normalizePath(path)), path, entries, 1);
      context.getTerminal().printLine("");
    } else {
      context.getTerminal().printLine(Entries.normalizePath(path));
      printBranches(path, entries, "", 1);
    }
  }

  /** Prints and closes {@code entries}. */
  private void printBranches(
      String directoryPath, SpooledList<JsonNode> entries, String indent, int depth) {
    for (int index = 0; index < entries.size(); index++) {
      JsonNode entry = entries.get(index);
      boolean last = index == entries.size() - 1;
      boolean directory = Entries.isDirectory(entry);
      context
          .getTerminal()
          .printLine(
              indent + (last ? "└── " : "├── ") + Entries.getName(entry) + (directory ? "/" : ""));
      if (directory && depth < maxDepth) {
        String childPath = Entries.joinPath(directoryPath, entry);
        printBranches(
            childPath, fetchEntries(childPath), indent + (last ? "    " : "│   "), depth + 1);
      }
    }
    entries.close();
  }

  /** Prints {@code parent} with an added {@code entries} member, and closes {@code entries}. */
  private void printJsonEntries(
      JsonNode parent, String directoryPath, SpooledList<JsonNode> entries, int depth) {
    Terminal terminal = context.getTerminal();
    String parentJson = Json.formatJson(parent);
    terminal.printText(parentJson.substring(0, parentJson.length() - 1) + ",\"entries\":[");
    String separator = "";
    for (JsonNode entry : entries) {
      terminal.printText(separator);
      separator = ",";
      if (Entries.isDirectory(entry) && depth < maxDepth) {
        String childPath = Entries.joinPath(directoryPath, entry);
        printJsonEntries(entry, childPath, fetchEntries(childPath), depth + 1);
      } else {
        terminal.printText(Json.formatJson(entry));
      }
    }
    terminal.printText("]}");
    entries.close();
  }

  private SpooledList<JsonNode> fetchEntries(String directoryPath) {
    SpooledList<JsonNode> entries = new SpooledList<>(Json.SPOOL_CODEC);
    context
        .getClient()
        .forEachEntry(
            Entries.createListRequest(directoryPath),
            entry -> {
              if (!directoriesOnly || Entries.isDirectory(entry)) {
                entries.add(entry);
              }
            });
    return entries;
  }
}
