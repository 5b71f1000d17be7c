package hometree.cli.command;

import hometree.cli.client.ApiClient;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Terminal;
import hometree.model.HometreeException;
import hometree.platform.Platform;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.InvalidPathException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of the command line. */
public final class Main {
  /** In the order of the help text. Each has a constructor that takes a {@link CommandContext}. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          InitCommand.class,
          ServeCommand.class,
          InviteCommand.class,
          JoinCommand.class,
          VolumeCommand.class,
          ListCommand.class,
          TreeCommand.class,
          FindCommand.class,
          StatCommand.class,
          HistoryCommand.class,
          DiskUsageCommand.class,
          DuplicatesCommand.class,
          WhereisCommand.class,
          CatCommand.class,
          GetCommand.class,
          PutCommand.class,
          VersionsCommand.class,
          PinCommand.class,
          UnpinCommand.class,
          BackupCommand.class,
          CacheCommand.class,
          FolderCommand.class,
          ClutterCommand.class,
          TagCommand.class,
          SetCommand.class,
          ConflictsCommand.class,
          MissingCommand.class,
          DetachCommand.class,
          StatusCommand.class,
          DeviceCommand.class,
          RelayCommand.class,
          RemoteCommand.class,
          RecoveryKeyCommand.class,
          SyncCommand.class,
          BundleCommand.class,
          VerifyCommand.class,
          DoctorCommand.class,
          OpenCommand.class,
          WebDavCommand.class,
          LanCommand.class,
          MountCommand.class,
          ServiceCommand.class,
          CompletionCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    System.setProperty("java.awt.headless", "true");
    // Formatted numbers become patterns, file names and protocol fields, which need ASCII digits.
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
    // picocli would open every jar in search of Groovy, and load converters that no option uses.
    System.setProperty("picocli.disable.closures", "true");
    System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
    String[] typedArguments = Platform.detectPlatform().initializeProcess(Main.class, arguments);
    ApiClient.startInitialization();
    System.exit(runCommand(Terminal.ofProcess(), System.getenv(), typedArguments));
  }

  /** Runs one command and returns its exit status. */
  public static int runCommand(
      Terminal terminal, Map<String, String> environment, String... typedArguments) {
    String[] arguments = expandHelpRequest(typedArguments);
    CommandContext context = new CommandContext(terminal, environment);
    StringWriter helpText = new StringWriter();
    CommandLine commandLine =
        createCommandLine(context, selectCommands(arguments))
            .setOut(new PrintWriter(helpText))
            .setParameterExceptionHandler((failure, _) -> reportUsageError(terminal, failure))
            .setExecutionExceptionHandler((failure, _, _) -> reportFailure(terminal, failure));
    int exitStatus = commandLine.execute(arguments);
    try {
      helpText.toString().lines().forEach(terminal::printLine);
      terminal.flush();
    } catch (UncheckedIOException e) {
      return exitStatus == ExitCode.OK ? reportFailure(terminal, e) : exitStatus;
    } finally {
      context.saveSession();
    }
    return exitStatus;
  }

  /** Treats no arguments as {@code --help}, and {@code help COMMAND} as {@code COMMAND --help}. */
  private static String[] expandHelpRequest(String[] arguments) {
    if (arguments.length > 0 && !arguments[0].equals("help")) {
      return arguments;
    }
    return Stream.concat(Stream.of(arguments).skip(1), Stream.of("--help")).toArray(String[]::new);
  }

  /** Returns the parser of every command. */
  static CommandLine createCommandLine(CommandContext context) {
    return createCommandLine(context, COMMANDS);
  }

  private static CommandLine createCommandLine(CommandContext context, List<Class<?>> commands) {
    CommandLine root = new CommandLine(context);
    for (Class<?> command : commands) {
      try {
        root.addSubcommand(
            command.getDeclaredConstructor(CommandContext.class).newInstance(context));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(command + " needs a constructor that takes a CommandContext", e);
      }
    }
    // Arguments are file names and rules: "@x" names no argument file, and "-hidden:true" is not
    // a cluster of short options.
    root.setExpandAtFiles(false)
        .setPosixClusteredShortOptionsAllowed(false)
        .setAllowSubcommandsAsOptionParameters(true)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOverwrittenOptionsAllowed(true)
        .setColorScheme(CommandLine.Help.defaultColorScheme(CommandLine.Help.Ansi.OFF))
        .setUsageHelpWidth(100);
    for (CommandLine command : root.getSubcommands().values()) {
      command.setPosixClusteredShortOptionsAllowed(command.getCommand() instanceof ListCommand);
      command.setUnmatchedOptionsArePositionalParams(
          command.getCommand() instanceof FindCommand
              || command.getCommand() instanceof DuplicatesCommand);
      if (command.getCommand() instanceof ListCommand
          || command.getCommand() instanceof DiskUsageCommand) {
        replaceShortHelpOption(command.getCommandSpec());
      }
    }
    return root;
  }

  /** Gives {@code -h} the meaning that it has in the Unix commands of the same name. */
  private static void replaceShortHelpOption(CommandSpec command) {
    OptionSpec helpOption = command.findOption('h');
    command.remove(helpOption);
    command.addOption(
        OptionSpec.builder("--help").usageHelp(true).description(helpOption.description()).build());
    command.addOption(
        OptionSpec.builder("-h").description("No effect: sizes always have units.").build());
  }

  /** Returns only the command that is invoked, if known: modelling all of them slows start-up. */
  private static List<Class<?>> selectCommands(String[] arguments) {
    int nameIndex = arguments.length > 2 && arguments[0].equals("--home") ? 2 : 0;
    for (Class<?> command : COMMANDS) {
      if (nameIndex < arguments.length
          && command.getAnnotation(Command.class).name().equals(arguments[nameIndex])) {
        return List.of(command);
      }
    }
    return COMMANDS;
  }

  private static int reportUsageError(Terminal terminal, ParameterException failure) {
    String suggestion = "";
    if (failure instanceof UnmatchedArgumentException unmatched
        && !unmatched.getSuggestions().isEmpty()) {
      suggestion = " (did you mean \"" + unmatched.getSuggestions().getFirst() + "\"?)";
    }
    terminal.printError(
        "%s%s: see \"%s --help\""
            .formatted(
                failure.getMessage(),
                suggestion,
                failure.getCommandLine().getCommandSpec().qualifiedName()));
    return ExitCode.USAGE;
  }

  private static int reportFailure(Terminal terminal, Exception failure) {
    switch (failure) {
      case CommandException e -> {
        terminal.printError(e.getMessage());
        return e.getExitStatus();
      }
      case HometreeException e -> terminal.printError(e.getMessage());
      case InvalidPathException e ->
          terminal.printError(
              "\"" + e.getInput() + "\" is not a valid local path: " + e.getReason());
      case UncheckedIOException e when e.getCause() != null -> {
        return reportFailure(terminal, e.getCause());
      }
      // The reader has all it needs, as in "hometree ls | head".
      case IOException e when "Broken pipe".equals(e.getMessage()) -> {}
      case IOException e -> terminal.printError(Formats.formatIoFailure(e));
      default ->
          terminal.printError(
              "internal error, please report it: "
                  + failure
                  + (failure.getStackTrace().length > 0
                      ? " at " + failure.getStackTrace()[0]
                      : ""));
    }
    return ExitCode.SOFTWARE;
  }
}
