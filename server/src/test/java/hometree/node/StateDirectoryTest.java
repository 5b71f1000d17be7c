package hometree.node;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.testing.Namespaces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class StateDirectoryTest {
  /** A file size limit of 0 refuses an overwrite as a full Btrfs disk does. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void upgradeThatCannotWriteIsCompletedByTheNextStart(@TempDir Path home) throws Exception {
    Node.init(home, "laptop");
    Path formatFile = home.resolve("format");
    String expectedFormat = Files.readString(formatFile);
    Files.writeString(formatFile, "hometree state 3\n");

    Process process =
        Namespaces.startJava(
            List.of("sh", "-c", "ulimit -f 0 && exec \"$@\"", "sh"),
            StateDirectoryTest.class,
            home.toString());
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(formatFile).isEmptyFile();

    StateDirectory.open(home).close();
    assertThat(formatFile).hasContent(expectedFormat);
  }

  @Test
  void onlyAnUpgradeFromAFormatWithoutAMirrorDeletesIt(@TempDir Path directory) throws IOException {
    Path mirror;
    try (StateDirectory state = StateDirectory.create(directory)) {
      state.markInitialized();
      mirror = Files.createDirectories(state.getMirrorPath());
    }
    StateDirectory.open(directory).close();
    assertThat(mirror).exists();

    // An upgrade on a full disk leaves an empty file, and its process can create the mirror later.
    Files.writeString(directory.resolve("format"), "");
    StateDirectory.open(directory).close();
    assertThat(mirror).exists();

    Files.writeString(directory.resolve("format"), "hometree state 4\n");
    StateDirectory.open(directory).close();
    assertThat(mirror).exists();

    Files.writeString(directory.resolve("format"), "hometree state 3\n");
    StateDirectory.open(directory).close();
    assertThat(mirror).doesNotExist();
  }

  void main(String[] arguments) {
    StateDirectory.open(Path.of(arguments[0])).close();
  }
}
