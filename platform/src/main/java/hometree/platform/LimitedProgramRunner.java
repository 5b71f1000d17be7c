package hometree.platform;

import hometree.media.thumbnail.MediaProgram;
import hometree.media.thumbnail.ProgramRunner;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.SystemTaskRunner;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Runs the programs of a search path under the resource limits of a POSIX shell. */
public class LimitedProgramRunner implements ProgramRunner {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** SIGKILL and SIGTERM come from outside, and so prove nothing about the decoded file. */
  private static final Set<Integer> TERMINATION_STATUSES = Set.of(128 + 9, 128 + 15);

  /** ffmpeg handles SIGTERM and SIGINT, and then exits with a status that errors have too. */
  private static final String FFMPEG_SIGNAL_MESSAGE = "Exiting normally, received signal";

  public static final long MAX_DATA_KIBIBYTES = 1 << 20;

  private final String searchPath;
  private final Duration timeout;

  public LimitedProgramRunner() {
    this(Objects.requireNonNullElse(System.getenv("PATH"), ""), DEFAULT_TIMEOUT);
  }

  LimitedProgramRunner(String searchPath, Duration timeout) {
    this.searchPath = searchPath;
    this.timeout = timeout;
  }

  @Override
  public boolean isInstalled(MediaProgram program) {
    return findExecutable(program).isPresent();
  }

  @Override
  public void runProgram(MediaProgram program, List<String> arguments, Path directory)
      throws IOException {
    String name = program.getCommand();
    File executable =
        findExecutable(program).orElseThrow(() -> new IOException(name + " is not installed"));
    List<String> command = new ArrayList<>(List.of(executable.toString()));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectOutput(Redirect.DISCARD)
            .redirectError(program == MediaProgram.FFMPEG ? Redirect.PIPE : Redirect.DISCARD);
    // libvips then uses one thread, and only the loaders that its authors fuzz.
    builder.environment().put("VIPS_CONCURRENCY", "1");
    builder.environment().put("VIPS_BLOCK_UNTRUSTED", "1");
    Process process = startLimitedProcess(builder);
    CompletableFuture<String> lastMessage =
        CompletableFuture.supplyAsync(
            () -> readLastMessage(process), SystemTaskRunner.BLOCKING_EXECUTOR);
    try {
      process.getOutputStream().close();
      if (!process.waitFor(timeout)) {
        throw new IOException(name + " did not finish within " + timeout.toSeconds() + " s");
      }
      if (TERMINATION_STATUSES.contains(process.exitValue())
          || (process.exitValue() != 0 && lastMessage.join().startsWith(FFMPEG_SIGNAL_MESSAGE))) {
        throw new HometreeException(
            ErrorCode.OWNER_UNREACHABLE,
            name + " was terminated with status " + process.exitValue() + "; try again");
      }
      if (process.exitValue() != 0) {
        throw new ExitStatusException(name + " exited with status " + process.exitValue());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new HometreeException(
          ErrorCode.OWNER_UNREACHABLE, name + " was interrupted; try again");
    } finally {
      process.destroyForcibly();
    }
  }

  private static String readLastMessage(Process process) {
    return process.errorReader().lines().reduce("", (_, line) -> line);
  }

  public String getFileName(MediaProgram program) {
    return program.getCommand();
  }

  public Process startLimitedProcess(ProcessBuilder builder) throws IOException {
    String script = "ulimit -c 0; ulimit -d " + MAX_DATA_KIBIBYTES + "; exec \"$0\" \"$@\"";
    builder.command().addAll(0, List.of("/bin/sh", "-c", script));
    return builder.start();
  }

  /** Uses {@link File}, because {@link Path} throws for a malformed entry of the search path. */
  private Optional<File> findExecutable(MediaProgram program) {
    return Arrays.stream(searchPath.split(File.pathSeparator))
        .map(directory -> new File(directory, getFileName(program)))
        .filter(file -> file.isAbsolute() && file.canExecute())
        .findFirst();
  }
}
