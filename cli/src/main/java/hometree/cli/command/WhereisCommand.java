package hometree.cli.command;

import hometree.cli.client.ApiRequest;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "whereis", description = "Show where the copies of a file are.")
final class WhereisCommand implements Runnable {
  @Parameters(paramLabel = "PATH", description = "A file in the tree.")
  String path = "";

  @Option(
      names = "--verify",
      description = "First hash the copies and all uncompared files of this size.")
  boolean verify;

  private final CommandContext context;

  WhereisCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public void run() {
    CopyReports reports = new CopyReports(context);
    reports.printReport(
        ApiRequest.get("/v1/whereis").withPath(path),
        ApiRequest.get("/v1/whereis").withPath(path).withParameter("recorded", "true"),
        verify,
        group -> List.of(group),
        reports::printGroup);
  }
}
