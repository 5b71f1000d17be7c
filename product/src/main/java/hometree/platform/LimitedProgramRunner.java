package hometree.platform;

import hometree.media.thumbnail.MediaProgram;
import hometree.media.thumbnail.ProgramRunner;
import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Runs the programs of a search path under the resource limits of a POSIX shell. */
final class LimitedProgramRunner implements ProgramRunner {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private static final long MAX_DATA_KIBIBYTES = 1 << 20;

  private final String searchPath;
  private final Duration timeout;

  LimitedProgramRunner() {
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
    Path executable =
        findExecutable(program).orElseThrow(() -> new IOException(name + " is not installed"));
    String script = "ulimit -c 0; ulimit -d " + MAX_DATA_KIBIBYTES + "; exec \"$0\" \"$@\"";
    List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", script, executable.toString()));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD);
    // libvips then uses one thread, and only the loaders that its authors fuzz.
    builder.environment().put("VIPS_CONCURRENCY", "1");
    builder.environment().put("VIPS_BLOCK_UNTRUSTED", "1");
    Process process = builder.start();
    try {
      process.getOutputStream().close();
      if (!process.waitFor(timeout)) {
        throw new IOException(name + " did not finish within " + timeout.toSeconds() + " s");
      }
      if (process.exitValue() != 0) {
        throw new IOException(name + " exited with status " + process.exitValue());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(name + " was interrupted");
    } finally {
      process.destroyForcibly();
    }
  }

  private Optional<Path> findExecutable(MediaProgram program) {
    return Arrays.stream(searchPath.split(File.pathSeparator))
        .map(directory -> Path.of(directory, program.getCommand()))
        .filter(file -> file.isAbsolute() && Files.isExecutable(file))
        .findFirst();
  }
}
