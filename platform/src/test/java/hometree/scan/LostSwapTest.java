package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.store.KeyValueStore;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A device is restored from a backup that precedes a swap, and scans before it syncs. */
class LostSwapTest extends IdentityTestBase {
  private static final String SWAP_SCRIPT =
      "cd a; mv x/first t; mv y/second x/first; mv t y/second";

  private TestDevice nas;
  private KeyValueStore backup;

  @BeforeEach
  void backUpState() throws Exception {
    setRecordAge(Duration.ofDays(1));
    runScript("mkdir -p a/x a/y; echo hotel room > a/y/second");
    addVolumes(laptop, "a");
    // The order of two records is evidence for a match, and one scan lists directories in parallel.
    runAndScan("echo beach > a/x/first");
    setRecordAge(Duration.ZERO);
    nas = createSyncedDevice("nas");
    backup = laptop.copyStore();
  }

  @Test
  void tagsFollowASwapWithAFileInAReplacedDirectory() throws Exception {
    runAndScan("cd a; cp -a y copy; rm -r y; mv copy y");
    addTag(laptop, "a/x/first", "beach");
    addTag(laptop, "a/y/second", "hotel");
    runAndScan("true", SWAP_SCRIPT);

    restoreScanAndSync("true");

    assertThat(listTaggedPaths(laptop, "beach")).containsExactly("a/y/second");
    assertThat(listTaggedPaths(laptop, "hotel")).containsExactly("a/x/first");
  }

  /** Both inodes are gone, so the restored device records the save under the name's former ID. */
  @Test
  void tagStaysWithASwappedFileThatIsSavedAfterTheOtherWasDeleted() throws Exception {
    runAndScan(SWAP_SCRIPT);
    addTag(laptop, "a/y/second", "beach");
    scanAndHash(laptop);

    restoreScanAndSync("echo a later version > new; mv new a/y/second; rm a/x/first");

    assertThat(listTaggedPaths(laptop, "beach")).containsExactly("a/y/second");
  }

  @Test
  void tagsStayWithSwappedFilesThatAreBothSaved() throws Exception {
    runAndScan(SWAP_SCRIPT);
    addTag(laptop, "a/y/second", "beach");
    addTag(laptop, "a/x/first", "hotel");
    scanAndHash(laptop);

    restoreScanAndSync(
        "echo a later version > 1; echo another one > 2; mv 1 a/y/second; mv 2 a/x/first");

    assertThat(listTaggedPaths(laptop, "beach")).containsExactly("a/y/second");
    assertThat(listTaggedPaths(laptop, "hotel")).containsExactly("a/x/first");
  }

  @Test
  void savedSuccessorOfARenamedAndDeletedFileGetsNoTag() throws Exception {
    addTag(laptop, "a/x/first", "beach");
    runAndScan("mv a/x/first a/y/archived", "echo unrelated > a/x/first");

    restoreScanAndSync("echo a later version > new; mv new a/x/first; rm a/y/archived");

    assertThat(listTaggedPaths(laptop, "beach")).isEmpty();
  }

  @Test
  void fileThatIsSwappedBackAndEditedInPlaceKeepsItsTag() throws Exception {
    addTag(laptop, "a/y/second", "hotel");
    runAndScan("true", SWAP_SCRIPT);

    restoreScanAndSync(SWAP_SCRIPT + "; echo more >> y/second; rm x/first");

    assertThat(listTaggedPaths(laptop, "hotel")).containsExactly("a/y/second");
  }

  @Test
  void saveThatIsAnnotatedBeforeTheSyncKeepsItsId() throws Exception {
    runAndScan(SWAP_SCRIPT);
    addTag(laptop, "a/y/second", "beach");
    restoreAndScan("echo a later version > new; mv new a/y/second; rm a/x/first");
    addTag(laptop, "a/y/second", "later");

    syncAndScan();

    assertThat(listTaggedPaths(laptop, "later")).containsExactly("a/y/second");
    assertThat(listTaggedPaths(laptop, "beach")).isEmpty();
    assertThat(listSuggestedPaths(laptop)).containsExactly("a/y/second");
  }

  private void restoreScanAndSync(String scriptWhileStopped) throws Exception {
    restoreAndScan(scriptWhileStopped);
    syncAndScan();
  }

  private void restoreAndScan(String scriptWhileStopped) throws Exception {
    laptop.close();
    nas.receiveFrom(laptop);
    runScript(scriptWhileStopped);
    laptop.startFrom(backup);
    laptop.volumes.acceptVolume("a");
    scanAndHash(laptop);
  }

  private void syncAndScan() {
    laptop.receiveFrom(nas);
    laptop.volumes.acceptVolume("a");
    scanAndHash(laptop);
  }
}
