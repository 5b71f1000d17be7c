package hometree.platform;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts other programs. */
public final class Programs {
  private static final long OPENER_WAIT_MILLIS = 1500;

  private Programs() {}

  /** Starts {@code command} without input or output, and returns its exit status as a future. */
  public static CompletableFuture<Integer> startInBackground(String... command) throws IOException {
    return startInBackground(new ProcessBuilder(command));
  }

  /** As above, for {@code launcher} and {@code arguments} after the program {@code wrapper}. */
  public static CompletableFuture<Integer> startWrapped(
      String wrapper, String launcher, List<String> arguments) throws IOException {
    return startInBackground(
        Stream.concat(Stream.of(wrapper, launcher), arguments.stream()).toArray(String[]::new));
  }

  public static CompletableFuture<Integer> startInBackground(ProcessBuilder builder)
      throws IOException {
    // The launcher sets it for the JVM, and it would override the language of a desktop program.
    builder.environment().remove("LC_ALL");
    Process process =
        builder.redirectOutput(Redirect.DISCARD).redirectError(Redirect.DISCARD).start();
    process.getOutputStream().close();
    return process.onExit().thenApply(Process::exitValue);
  }

  /** Starts {@code command}, which may run for long, and throws if it fails at once. */
  public static void runOpener(String... command) throws IOException {
    int exitStatus =
        startInBackground(command)
            .completeOnTimeout(0, OPENER_WAIT_MILLIS, TimeUnit.MILLISECONDS)
            .join();
    if (exitStatus != 0) {
      throw new IOException(command[0] + " exited with status " + exitStatus);
    }
  }

  /** Returns the output of {@code command}, or throws a failure that ends with {@code remedy}. */
  public static String runServiceManager(List<String> command, String remedy)
      throws InterruptedException {
    String output;
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      output = process.inputReader().lines().collect(Collectors.joining("\n"));
      if (process.waitFor() == 0) {
        return output;
      }
    } catch (IOException e) {
      output = String.valueOf(e.getMessage());
    }
    throw new HometreeException(
        ErrorCode.INVALID_REQUEST,
        "\"%s\" failed (%s): %s"
            .formatted(String.join(" ", command), output.replace('\n', ' '), remedy));
  }
}
