package hometree.media.thumbnail;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Runs decoders in processes of their own, with limits on time and memory. Thread-safe. */
public interface ProgramRunner {
  boolean isInstalled(MediaProgram program);

  /**
   * Runs {@code program} in the working directory {@code directory} until it exits.
   *
   * @throws IOException if it fails or exceeds a limit
   */
  void runProgram(MediaProgram program, List<String> arguments, Path directory) throws IOException;
}
