package hometree.platform;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;

/** Starts other programs. */
final class Programs {
  private Programs() {}

  static void startInBackground(String... command) throws IOException {
    new ProcessBuilder(command)
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start();
  }
}
