package hometree.cli.command;

import hometree.cli.output.Logging;
import hometree.node.Enrolment;
import hometree.node.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "join", description = "Enrol this device in a household; \"serve\" then syncs it.")
final class JoinCommand implements Callable<Integer> {
  // A code that a terminal or a mail program has wrapped arrives as several arguments.
  @Parameters(
      arity = "1..*",
      paramLabel = "CODE",
      hideParamSyntax = true,
      description = "The output of \"hometree invite\".")
  List<String> codeParts = new ArrayList<>();

  @Option(names = "--name", required = true, paramLabel = "NAME", description = "The device name.")
  String name = "";

  private final CommandContext context;

  JoinCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public Integer call() throws IOException {
    Logging.logToConsole(Level.WARNING);
    Enrolment enrolment =
        Node.join(
            context.getHome(),
            String.join("", codeParts),
            name,
            () -> InitCommand.deleteSessionToken(context));
    InitCommand.finishEnrolment(context, enrolment, "Joined the household as");
    return 0;
  }
}
