package hometree.cli.command;

import hometree.cli.output.CommandException;
import hometree.cli.output.Json;
import hometree.node.StateDirectory;
import hometree.platform.UserService;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "service", description = "Start the device at login.")
final class ServiceCommand {
  private final CommandContext context;

  ServiceCommand(CommandContext context) {
    this.context = context;
  }

  @Command(name = "install", description = "Write, enable and start the service.")
  void installService(
      @Option(names = "--no-start", description = "Only write the service's definition.")
          boolean startDisabled,
      @Parameters(
              paramLabel = "SERVE_OPTION",
              arity = "0..*",
              description = "Options for \"serve\", after \"--\".")
          @Nullable List<String> serveOptions)
      throws IOException, InterruptedException {
    DeviceStarter starter =
        new DeviceStarter(context, serveOptions == null ? List.of() : serveOptions);
    var _ = starter.getLauncher();
    if (!StateDirectory.isInitialized(context.getHome())) {
      throw new CommandException(
          context.getHome() + " holds no device: run \"hometree init\" or \"hometree join\" first");
    }
    starter.writeServiceDefinition();
    if (!startDisabled) {
      starter.startService();
    }
    printResult(startDisabled ? "Wrote " : "Installed and started ", starter.getService());
  }

  @Command(
      name = "uninstall",
      description = "Stop and remove the service. The state directory stays.")
  void uninstallService() throws IOException, InterruptedException {
    UserService service = context.getPlatform().getUserService(context.getEnvironment());
    if (!Files.exists(service.getDefinitionFile())) {
      throw new CommandException(
          "the service is not installed: " + service.getDefinitionFile() + " does not exist");
    }
    service.removeService();
    printResult("Removed ", service);
  }

  private void printResult(String summaryPrefix, UserService service) {
    String unit = service.getDefinitionFile().toString();
    context.printResult(Json.createObject().put("unit", unit), summaryPrefix + unit);
  }
}
