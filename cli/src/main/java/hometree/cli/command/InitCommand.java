package hometree.cli.command;

import hometree.cli.output.Json;
import hometree.cli.output.Logging;
import hometree.node.Enrolment;
import hometree.node.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Create a household with this device.")
final class InitCommand implements Callable<Integer> {
  @Option(names = "--name", required = true, paramLabel = "NAME", description = "The device name.")
  String name = "";

  private final CommandContext context;

  InitCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public Integer call() throws IOException {
    Logging.logToConsole(Level.WARNING);
    Enrolment enrolment = Node.init(context.getHome(), name, () -> deleteSessionToken(context));
    finishEnrolment(context, enrolment, "Created a household with");
    return 0;
  }

  /** Forgets the session of any earlier device in the state directory. */
  static void deleteSessionToken(CommandContext context) {
    try {
      context.getSessionFile().deleteToken();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void finishEnrolment(CommandContext context, Enrolment enrolment, String action) {
    enrolment.notices().forEach(context.getTerminal()::printNotice);
    context.printResult(
        Json.createObject()
            .put("id", enrolment.id().toString())
            .put("name", enrolment.name())
            .put("home", context.getHome().toString()),
        "%s device \"%s\" in %s. Start it with \"hometree serve\"."
            .formatted(action, enrolment.name(), context.getHome()));
  }
}
