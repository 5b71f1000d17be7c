package hometree.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After random changes and restarts, a restore of each earlier time equals the disk of that time.
 */
class BackupHistoryTest extends BackupFixture {
  private static final int ROUND_COUNT = 14;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void everyEarlierStateIsRestored(long seed) throws IOException {
    Random random = new Random(seed);
    Path docs = root.resolve("docs");
    for (int index = 0; index < 8; index++) {
      writeFile(choosePath(random), "initial " + index);
    }
    addBackup(DOCS);
    Map<Instant, Map<String, String>> states = new TreeMap<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      states.put(markTime(), readFiles(docs));
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        changeDisk(random, "round " + round + "." + count);
      }
      if (random.nextInt(6) == 0) {
        nas = nas.restart();
      }
      waitForCopies();
      assertThat(restoreRegularFiles(null)).as("round %d", round).isEqualTo(readFiles(docs));
      assertThat(readFiles(getBackupDirectory().resolve("current")))
          .as("round %d", round)
          .isEqualTo(readFiles(docs));
    }
    states.forEach(
        (time, files) -> assertThat(restoreRegularFiles(time)).as("%s", time).isEqualTo(files));
    assertThat(getBackupDirectory().resolve("unlisted")).doesNotExist();
  }

  private Map<String, String> restoreRegularFiles(@Nullable Instant time) {
    Map<String, String> files = restoreFiles(nas, DOCS, time);
    files.values().removeIf(content -> content.startsWith("empty_directory"));
    return files;
  }

  private void changeDisk(Random random, String content) throws IOException {
    Path docs = root.resolve("docs");
    List<Path> files = readFiles(docs).keySet().stream().map(docs::resolve).toList();
    Path file = files.get(random.nextInt(files.size()));
    Path other = files.get(random.nextInt(files.size()));
    switch (random.nextInt(files.size() < 3 ? 1 : 6)) {
      case 0 -> writeFile(choosePath(random), content);
      case 1 -> writeFile(docs.relativize(file).toString(), content);
      case 2 -> Files.delete(file);
      case 3 ->
          Files.move(
              file, other.resolveSibling(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      case 4 ->
          Files.move(file.getParent(), file.getParent().resolveSibling("renamed in " + content));
      default -> {
        if (!file.equals(other)) {
          Files.move(file, docs.resolve("swap"));
          Files.move(other, file);
          Files.move(docs.resolve("swap"), other);
        }
      }
    }
  }

  private static String choosePath(Random random) {
    return "d"
        + random.nextInt(2)
        + (random.nextBoolean() ? "/sub" : "")
        + "/f"
        + random.nextInt(5)
        + ".txt";
  }
}
