package hometree.cli.command;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.output.CommandException;
import hometree.cli.output.Json;
import hometree.model.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "tag", description = "Add and remove tags.")
final class TagCommand {
  private static final String ARGUMENTS_DESCRIPTION =
      "The tags, and further paths. An argument that starts with / is a path.";

  private final CommandContext context;

  TagCommand(CommandContext context) {
    this.context = context;
  }

  @Command(name = "add", description = "Add tags to entries.")
  void addTags(
      @Option(names = "--exact", description = "Keep commas and a leading # as part of a tag.")
          boolean isExact,
      @Parameters(index = "0", paramLabel = "PATH", description = "A path in the tree.")
          String path,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "TAG",
              description = ARGUMENTS_DESCRIPTION)
          List<String> arguments) {
    editTags(/* isRemoval= */ false, isExact, path, arguments);
  }

  @Command(name = "remove", description = "Remove tags from entries.")
  void removeTags(
      @Parameters(index = "0", paramLabel = "PATH", description = "A path in the tree.")
          String path,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "TAG",
              description = ARGUMENTS_DESCRIPTION)
          List<String> arguments) {
    editTags(/* isRemoval= */ true, /* isExact= */ false, path, arguments);
  }

  private void editTags(
      boolean isRemoval, boolean isExact, String firstPath, List<String> arguments) {
    List<String> paths = new ArrayList<>(List.of(firstPath));
    ObjectNode edit = Json.createObject();
    ArrayNode tags = edit.putArray(isRemoval ? "remove_tags" : "add_tags");
    for (String argument : arguments) {
      if (!isPath(argument) || (isRemoval && hasTag(firstPath, argument))) {
        List<String> parsedTags = TagText.parseTags(argument);
        boolean isOneTag = isExact || parsedTags.isEmpty() || parsedTags.equals(List.of(argument));
        // Any of the entries may have a tag that is spelled exactly so.
        if (isOneTag || isRemoval) {
          tags.add(argument);
        }
        if (!isOneTag && !(isRemoval && hasTag(firstPath, argument))) {
          parsedTags.forEach(tags::add);
        }
      } else {
        paths.add(argument);
      }
    }
    if (tags.isEmpty()) {
      throw CommandException.ofUsage(
          "\"%s\" is a path, not a tag: give at least one tag after the paths"
              .formatted(paths.getLast()));
    }
    SetCommand.sendEdit(context, paths, edit);
  }

  /** A path may lack its leading slash, and a tag may contain slashes. */
  private boolean isPath(String argument) {
    try {
      return argument.startsWith("/")
          || argument.startsWith("Devices/")
          || (argument.contains("/")
              && !context.getClient().statEntry(argument).path("revision").isNull());
    } catch (CommandException e) {
      if (e.hasCode(ErrorCode.NOT_FOUND) || e.hasCode(ErrorCode.INVALID_PATH)) {
        return false;
      }
      throw e;
    }
  }

  private boolean hasTag(String path, String tag) {
    return context
        .getClient()
        .statEntry(path)
        .path("tags")
        .valueStream()
        .anyMatch(each -> each.asText().equals(tag));
  }
}
