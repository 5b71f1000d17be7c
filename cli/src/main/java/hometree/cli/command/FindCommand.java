package hometree.cli.command;

import hometree.cli.client.ApiRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Stack;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "find",
    description = "List the files that match a rule, such as: kind:photo taken:2019")
final class FindCommand implements Runnable {
  private static final Pattern UNQUOTED_VALUE =
      Pattern.compile("(?i)((?:device|name|note|path|tag|under|volume):)([^\\s:\"]+ [^:\"]+)");

  @Parameters(
      paramLabel = "RULE",
      arity = "1..*",
      parameterConsumer = TermConsumer.class,
      description = "The rule. Quote it if it has quotes, parentheses, *, < or >.")
  List<String> terms = new ArrayList<>();

  @Option(
      names = "--disk-paths",
      description = "List only the matches on this computer, with their paths on its disks.")
  boolean printsDiskPaths;

  @Mixin ListingOptions options = new ListingOptions();

  private final CommandContext context;

  FindCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public void run() {
    EntryPrinter printer = new EntryPrinter(context, options.longFormat);
    AtomicLong totalCount = new AtomicLong();
    context
        .getClient()
        .forEachPage(
            options.addSortParameters(
                ApiRequest.get(printsDiskPaths ? "/v1/disk-paths" : "/v1/search")
                    .withParameter("rule", String.join(" ", terms))),
            options.getLimit(),
            page -> {
              totalCount.set(page.path("total_count").asLong());
              printer.printPage(page);
            });
    printer.finishListing(totalCount.get());
    if (totalCount.get() == 0) {
      terms.forEach(this::warnOfRemovedQuotes);
    }
  }

  /** The shell turns {@code under:"/a b"} into an argument that reads as two terms. */
  private void warnOfRemovedQuotes(String term) {
    Matcher matcher = UNQUOTED_VALUE.matcher(term);
    if (matcher.matches()) {
      context
          .getTerminal()
          .printError(
              "warning: a space ends a value; if \"%2$s\" is one value, write '%1$s\"%2$s\"'"
                  .formatted(matcher.group(1), matcher.group(2)));
    }
  }

  /** Takes one term, even a negated one such as "-hidden:true", which resembles an option. */
  static final class TermConsumer implements IParameterConsumer {
    @Override
    @SuppressWarnings("JdkObsolete") // The interface prescribes Stack.
    public void consumeParameters(Stack<String> arguments, ArgSpec parameter, CommandSpec command) {
      String term = arguments.pop();
      if (term.startsWith("--")) {
        throw new ParameterException(command.commandLine(), "Unknown option: '" + term + "'");
      }
      parameter.<List<String>>getValue().add(term);
    }
  }
}
