package hometree.api;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A restore compares its own subtree instead of waiting for the backup's plan. */
class RestoreDuringPlanTest extends BackupFixture {
  @Test
  void restoreDoesNotWaitForARunningPlan() throws IOException {
    writeFile("taxes/2024.pdf", "return");
    writeFile("deleted.txt", "deleted");
    addBackup(DOCS);
    stopBackup();
    Files.delete(root.resolve("docs/deleted.txt"));
    syncDisk();
    CompletableFuture<Boolean> isBlocked = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    // The plan withdraws the deleted file's copy, and cannot end before that is committed.
    nas.node()
        .getReplica()
        .setChangeGuard(() -> {
          isBlocked.complete(true);
          release.join();
        });
    try {
      sendRequest(laptop, "PUT", "?to=" + VAULT + "&path=" + DOCS).requireJson();
      waitUntil("the plan is blocked", isBlocked::isDone);

      assertThat(restoreFiles(nas, DOCS + "/taxes", null)).isEqualTo(Map.of("2024.pdf", "return"));
    } finally {
      release.complete(true);
    }
  }

  @Test
  void subtreeHasTheUnplannedChangesThatConcernIt() throws IOException {
    writeFile("office/Taxes/kept.txt", "kept");
    writeFile("office/Taxes/left.txt", "left");
    writeFile("bank/statement.txt", "statement");
    writeFile("passed.txt", "passed");
    addBackup(DOCS);
    stopBackup();
    moveEntry("passed.txt", "office/Taxes/passed.txt");
    Instant earlierTime = markTime();
    moveEntry("office/Taxes/passed.txt", "passed.txt");
    moveEntry("office/Taxes/left.txt", "left.txt");
    moveEntry("bank", "office/Taxes/bank");
    writeFile("office/Taxes/new.txt", "new");
    writeFile("office/other.txt", "other");
    syncDisk();

    assertThat(restoreFiles(nas, DOCS + "/office/taxes", null))
        .containsOnlyKeys("kept.txt", "bank/statement.txt", "new.txt")
        .containsEntry("bank/statement.txt", "statement");
    assertThat(restoreFiles(nas, DOCS + "/office/taxes", earlierTime))
        .containsOnlyKeys("kept.txt", "left.txt", "passed.txt");
    assertThat(restoreFiles(nas, DOCS + "/office/Taxes/new.txt", null)).containsOnlyKeys("new.txt");
  }

  private void stopBackup() {
    sendRequest(nas, "DELETE", "?path=" + DOCS).requireJson();
    sendRequest(nas, "POST", "/accept").requireJson(); // Returns once no plan is running.
    var vector = nas.node().getReplica().getSnapshot().getVector();
    waitUntil(
        "the laptop has caught up", () -> laptop.node().getReplica().getSnapshot().covers(vector));
  }

  private void moveEntry(String source, String target) throws IOException {
    Files.move(root.resolve("docs").resolve(source), root.resolve("docs").resolve(target));
    syncDisk();
  }
}
