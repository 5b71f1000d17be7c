package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.Entries;
import hometree.cli.output.CommandException;
import hometree.model.ErrorCode;
import hometree.runtime.SpooledList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ls", description = "List a directory or virtual folder.")
final class ListCommand implements Runnable {
  @Parameters(paramLabel = "PATH", arity = "0..1", description = "A path in the tree (default: /).")
  String path = "/";

  @Option(
      names = {"-R", "--recursive"},
      description = "List every descendant, with its path.")
  boolean recursive;

  @Option(names = "-a", description = "No effect: hidden files are always listed.")
  boolean hiddenFilesRequested;

  @Mixin ListingOptions options = new ListingOptions();

  private final CommandContext context;

  ListCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public void run() {
    EntryPrinter printer = new EntryPrinter(context, options.longFormat);
    try {
      printer.finishListing(printDirectory(printer, path));
      MissingCommand.printFolderNotice(context, path);
    } catch (CommandException e) {
      if (!e.hasCode(ErrorCode.NOT_A_DIRECTORY)) {
        throw e;
      }
      JsonNode entry = context.getClient().statEntry(path);
      if (Entries.isDirectory(entry)) {
        throw e;
      }
      printer.printEntries(List.of(entry));
      printer.finishListing(1);
    }
  }

  /** Returns the number of entries, including those beyond the limit. */
  private long printDirectory(EntryPrinter printer, String directoryPath) {
    AtomicLong ownCount = new AtomicLong();
    // Descending only after the last page keeps the cursor from expiring.
    try (SpooledList<String> subdirectories = new SpooledList<>(SpooledList.Codec.STRING)) {
      context
          .getClient()
          .forEachPage(
              options.addSortParameters(Entries.createListRequest(directoryPath)),
              options.getLimit(),
              page -> {
                ownCount.set(page.path("total_count").asLong());
                if (recursive) {
                  addPaths(page.path("entries"), directoryPath, subdirectories);
                }
                printer.printPage(page);
              });
      long totalCount = ownCount.get();
      for (String subdirectory : subdirectories) {
        totalCount += printDirectory(printer, subdirectory);
      }
      return totalCount;
    }
  }

  private static void addPaths(
      JsonNode entries, String directoryPath, List<String> subdirectories) {
    for (JsonNode entry : entries) {
      String entryPath = Entries.joinPath(directoryPath, entry);
      ((ObjectNode) entry).put("path", entryPath);
      if (Entries.isDirectory(entry)) {
        subdirectories.add(entryPath);
      }
    }
  }
}
