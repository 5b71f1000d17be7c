package hometree.platform;

import hometree.media.thumbnail.MediaProgram;
import hometree.platform.win32.JobObjects;
import java.io.IOException;

/** Runs the programs of the search path in job objects. */
final class WindowsProgramRunner extends LimitedProgramRunner {
  @Override
  String getFileName(MediaProgram program) {
    return program.getCommand() + ".exe";
  }

  @Override
  Process startLimitedProcess(ProcessBuilder builder) throws IOException {
    Process process = builder.start();
    try {
      JobObjects.limitMemory(process, MAX_DATA_KIBIBYTES << 10);
      return process;
    } catch (IOException e) {
      process.destroyForcibly();
      throw e;
    }
  }
}
