package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.testing.KnownIssues;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a directory's own entries keep out of the tree is shared only once a deletion has ended. */
class PendingRelaxationsTest extends ScanTestBase {
  @ParameterizedTest
  @CsvSource({
    ".hometreeignore, Private/, Private/secret",
    "format, hometree state 5, store/secret",
    "CACHEDIR.TAG, Signature: 8a477f597d28d172789f06886806bc55, data/secret",
    ".profile, text, snap/secret"
  })
  void restrictionEndsOnceItsDirectoryHasStoppedShrinking(String name, String text, String secret)
      throws IOException {
    writeFile("Project/" + name, text);
    writeFile("Project/" + secret, "private");
    attachFiles("letter");
    assertThat(laptop.findEntry("Project/" + secret)).isNull();
    Files.delete(disk.resolve("Project/" + name));
    // As during rm -r, each count of the directory finds one entry fewer, and the last one none.
    Deque<Path> remaining = new ConcurrentLinkedDeque<>();
    remaining.add(writeFile("Project/" + secret + "-1", "private"));
    remaining.add(writeFile("Project/" + secret + "-2", "private"));
    remaining.add(disk.resolve("Project/" + secret));
    AtomicBoolean wasShared = new AtomicBoolean();
    laptop.faults.beforeListing =
        path -> {
          if (path.toString().equals("Project")) {
            wasShared.compareAndSet(false, laptop.findEntry("Project/" + secret) != null);
            if (isCounting() && !remaining.isEmpty()) {
              Files.delete(remaining.remove());
            }
          }
        };

    laptop.rescan();
    assertThat(remaining).isEmpty();
    assertThat(wasShared).isFalse();
    assertMatchesDisk(laptop);
  }

  @Test
  void rescanReturnsWithTheFilesOfADeletedIgnoreFile() throws IOException {
    writeFile(".hometreeignore", "Private/\n!.notes");
    attachFiles("Private/secret", ".notes");
    Files.delete(disk.resolve(".hometreeignore"));

    laptop.rescan();
    assertThat(laptop.listEntries()).containsOnlyKeys("Private", "Private/secret");
  }

  @Test
  void filesThatArriveBeforeTheirIgnoreFileAreNotShared() throws IOException {
    attachFiles("letter");
    writeFile("Project/secret", "private");
    laptop.rescan();
    Set<String> pathsDuringCopy = laptop.listEntries().keySet();
    writeFile("Project/.hometreeignore", "secret");
    laptop.rescan();

    assertThat(laptop.listEntries()).doesNotContainKey("Project/secret");
    KnownIssues.expectFailure(
        "not to contain", () -> assertThat(pathsDuringCopy).doesNotContain("Project/secret"));
  }

  @Test
  void deletionThatPausesAfterTheIgnoreFileSharesNothing() throws IOException {
    writeFile("Project/.hometreeignore", "secret");
    attachFiles("Project/secret");
    Files.delete(disk.resolve("Project/.hometreeignore"));
    laptop.rescan();

    Set<String> pathsDuringPause = laptop.listEntries().keySet();
    KnownIssues.expectFailure(
        "not to contain", () -> assertThat(pathsDuringPause).doesNotContain("Project/secret"));
  }

  static boolean isCounting() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith("SubtreeSize")));
  }
}
