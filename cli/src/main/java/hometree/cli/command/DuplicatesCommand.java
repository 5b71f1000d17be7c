package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.Formats;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "duplicates",
    description = "List files with the same content, by the space they take. Deletes nothing.")
final class DuplicatesCommand implements Runnable {
  @Parameters(
      paramLabel = "RULE",
      arity = "0..*",
      parameterConsumer = FindCommand.TermConsumer.class,
      description = "Only the groups in which a file matches this rule.")
  List<String> terms = new ArrayList<>();

  @Option(names = "--limit", paramLabel = "N", description = "Groups to show. Default: 50.")
  int limit = 50;

  @Option(
      names = "--verify",
      description = "First hash the files shown and all uncompared files of their sizes.")
  boolean verify;

  private final CommandContext context;

  DuplicatesCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public void run() {
    CopyReports reports = new CopyReports(context);
    ApiRequest request =
        ApiRequest.get("/v1/duplicates")
            .withParameter("rule", String.join(" ", terms))
            .withParameter("limit", limit);
    reports.printReport(
        request,
        request,
        verify,
        report -> report.path("groups"),
        report -> {
          report.path("groups").forEach(reports::printGroup);
          context.getTerminal().printLine(formatSummary(report));
          long uncomparedCount = report.path("uncompared_count").asLong();
          if (uncomparedCount > 0) {
            context
                .getTerminal()
                .printLine(
                    "Not compared yet: %s with the size of another."
                        .formatted(Formats.formatCount(uncomparedCount, "file")));
          }
        });
  }

  private static String formatSummary(JsonNode report) {
    long groupCount = report.path("total_count").asLong();
    int shownCount = report.path("groups").size();
    return "%s in extra copies, in %s%s"
        .formatted(
            Formats.formatSize(report.path("redundant_bytes").asLong()),
            Formats.formatCount(groupCount, "group"),
            shownCount < groupCount ? "; the largest " + shownCount + " are shown" : "");
  }
}
