package hometree.media.thumbnail;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Runs decoders in processes of their own, with limits on time and memory. Thread-safe. */
public interface ProgramRunner {
  /** The program exited in time, with a status other than 0. */
  final class ExitStatusException extends IOException {
    private static final long serialVersionUID = 1;

    public ExitStatusException(String message) {
      super(message);
    }
  }

  boolean isInstalled(MediaProgram program);

  /**
   * Runs {@code program} in the working directory {@code directory} until it exits.
   *
   * @throws IOException if it fails or exceeds a limit
   * @throws hometree.model.HometreeException if it is terminated from outside
   */
  void runProgram(MediaProgram program, List<String> arguments, Path directory) throws IOException;
}
