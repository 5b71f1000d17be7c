package hometree.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateSyncTest {
  @Test
  void startSyncsOnlyTheTablesThatWereWrittenSinceTheStop(@TempDir Path home) throws IOException {
    try (StateDirectory state = StateDirectory.create(home)) {
      Path store = Files.createDirectories(state.getStorePath());
      Path unchanged = Files.writeString(store.resolve("000001.sst"), "table");
      Path replaced = Files.writeString(store.resolve("000002.blob"), "table");
      Path overwritten = Files.writeString(store.resolve("000003.sst"), "table");
      Path log = Files.writeString(store.resolve("000004.log"), "log");
      assertThat(startAndStop(state)).contains(unchanged, replaced, overwritten, log, store);

      Path copy = Files.copy(replaced, home.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);
      Files.move(copy, replaced, StandardCopyOption.REPLACE_EXISTING);
      overwriteKeepingModifiedTime(overwritten);

      assertThat(startAndStop(state))
          .contains(replaced, overwritten, log, store)
          .doesNotContain(unchanged);
    }
  }

  private static List<Path> startAndStop(StateDirectory state) {
    try (StateSync sync = new StateSync(state)) {
      return sync.syncRequiredFiles();
    }
  }

  /** Repeats until the next tick of the kernel's clock for file times. */
  private static void overwriteKeepingModifiedTime(Path file) throws IOException {
    FileTime modified = Files.getLastModifiedTime(file);
    Object changed = Files.getAttribute(file, "unix:ctime");
    while (Files.getAttribute(file, "unix:ctime").equals(changed)) {
      Files.setLastModifiedTime(Files.writeString(file, "table"), modified);
    }
  }
}
