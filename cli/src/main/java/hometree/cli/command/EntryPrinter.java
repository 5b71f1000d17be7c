package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.cli.client.Entries;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Table;
import hometree.cli.output.Terminal;
import java.time.LocalDate;
import java.time.ZoneOffset;

/**
 * Prints entries as they arrive, so that a listing of any size needs the memory of one page. The
 * JSON form is {@code {entries, total_count}}; it stays incomplete if the listing fails.
 */
final class EntryPrinter {
  private static final String JSON_PREFIX = "{\"entries\":[";

  private final Terminal terminal;
  private final boolean json;
  private final boolean longFormat;
  private final Table table = new Table().alignRight(0).withMinimumWidths(8, 16, 10, 7);
  private boolean hasEntries;
  private long clutterCount;
  private boolean hasReportedReferenceDate;

  EntryPrinter(CommandContext context, boolean longFormat) {
    this.terminal = context.getTerminal();
    this.json = context.isJson();
    this.longFormat = longFormat;
  }

  void printPage(JsonNode page) {
    reportReferenceDate(page);
    clutterCount += page.path("clutter_count").asLong();
    printEntries(page.path("entries"));
  }

  /**
   * Prints each entry under the first that it has of {@code disk_path}, {@code path} and its name.
   */
  void printEntries(Iterable<JsonNode> entries) {
    for (JsonNode entry : entries) {
      boolean directory = Entries.isDirectory(entry);
      String label =
          entry.path("disk_path").asText(entry.path("path").asText(Entries.getName(entry)))
              + (directory ? "/" : "");
      if (json) {
        terminal.printText((hasEntries ? "," : JSON_PREFIX) + Json.formatJson(entry));
      } else if (longFormat) {
        table.addRow(
            formatSize(entry),
            hasModifiedTime(entry) ? Formats.formatTime(entry.path("modified")) : Formats.ABSENT,
            Formats.formatValue(entry.path("device")),
            directory ? Formats.ABSENT : entry.path("availability").asText(),
            label);
      } else {
        terminal.printLine(label);
      }
      hasEntries = true;
    }
    table.printRows(terminal);
  }

  /** Explains old entries in {@code page} if its rule is relative to a date before yesterday. */
  private void reportReferenceDate(JsonNode page) {
    String date = page.path("reference_date").textValue();
    if (date != null
        && !hasReportedReferenceDate
        && LocalDate.parse(date).isBefore(LocalDate.now(ZoneOffset.UTC).minusDays(1))) {
      hasReportedReferenceDate = true;
      terminal.printError(
          "warning: relative dates count from %s, the latest date that a second device has confirmed: sync with another device to advance it"
              .formatted(date));
    }
  }

  void finishListing(long totalCount) {
    if (json) {
      String clutter = clutterCount == 0 ? "" : ",\"clutter_count\":" + clutterCount;
      terminal.printLine(
          (hasEntries ? "" : JSON_PREFIX) + "],\"total_count\":" + totalCount + clutter + "}");
    } else if (clutterCount > 0) {
      terminal.printNotice(
          "Left out %s of programs, such as dependencies and caches: add clutter:include to the rule to list them"
              .formatted(Formats.formatCount(clutterCount, "file")));
    }
  }

  private static String formatSize(JsonNode entry) {
    return switch (entry.path("type").asText()) {
      case "directory" -> Formats.ABSENT;
      case "symlink" -> "symlink";
      default -> Formats.formatSize(entry.path("size").asLong());
    };
  }

  /** The API gives a directory that is not on a disk the time zero. */
  private static boolean hasModifiedTime(JsonNode entry) {
    return !Entries.isDirectory(entry)
        || !entry.path("modified").asText().equals("1970-01-01T00:00:00Z");
  }
}
