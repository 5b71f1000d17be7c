package hometree.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.testing.KnownIssues;
import hometree.testing.Namespaces;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ZstdLibraryTest {
  /** A file size limit below the library's size fails its extraction as a full disk does. */
  private static final String SIZE_LIMIT_SCRIPT = "ulimit -f 200 && exec \"$@\"";

  @Test
  @EnabledOnOs(OS.LINUX)
  void secondStartWritesNoCopyOfTheLibrary(@TempDir Path cacheDirectory) throws Exception {
    assertStarts(cacheDirectory, "exec \"$@\"");
    assertStarts(cacheDirectory, SIZE_LIMIT_SCRIPT);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void firstStartNeedsNoSpaceInAnyDirectory(@TempDir Path cacheDirectory) {
    KnownIssues.expectFailure(
        "Cannot unpack libzstd", () -> assertStarts(cacheDirectory, SIZE_LIMIT_SCRIPT));
  }

  private static void assertStarts(Path cacheDirectory, String script) throws Exception {
    Process process =
        Namespaces.startJava(
            List.of("env", "XDG_CACHE_HOME=" + cacheDirectory, "sh", "-c", script, "sh"),
            ZstdLibraryTest.class);
    String output = process.inputReader().readAllAsString();

    assertThat(process.waitFor()).as(output).isZero();
  }

  void main() {
    ColumnCompression.warmUp();
  }
}
