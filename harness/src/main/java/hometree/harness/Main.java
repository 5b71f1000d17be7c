package hometree.harness;

import hometree.harness.bench.BenchCommand;
import hometree.harness.bench.distributed.BenchDeviceCommand;
import hometree.harness.bench.phones.BenchPhonesCommand;
import hometree.harness.checker.CheckCommand;
import hometree.harness.demo.DemoCommand;
import hometree.harness.process.ChildProcesses;
import hometree.harness.simulation.SimulateCommand;
import java.io.UncheckedIOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/**
 * The entry point of {@code ./hometree demo}, {@code bench}, {@code simulate} and {@code check}.
 */
@Command(
    name = "hometree",
    subcommands = {
      DemoCommand.class,
      BenchCommand.class,
      BenchDeviceCommand.class,
      BenchPhonesCommand.class,
      SimulateCommand.class,
      CheckCommand.class
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  private Main() {}

  public static void main(String[] arguments) {
    CommandLine commandLine =
        new CommandLine(new Main())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setParameterExceptionHandler((failure, _) -> {
              System.err.println("hometree: " + failure.getMessage() + " (see --help)");
              return CommandLine.ExitCode.USAGE;
            })
            .setExecutionExceptionHandler((failure, _, _) -> {
              if (!(failure instanceof HarnessException
                  || failure instanceof UncheckedIOException)) {
                throw failure;
              }
              if (!ChildProcesses.isExiting()) {
                System.err.println("hometree: " + failure.getMessage());
              }
              return CommandLine.ExitCode.SOFTWARE;
            });
    System.exit(commandLine.execute(arguments));
  }
}
