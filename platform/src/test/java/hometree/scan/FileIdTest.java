package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.FileStatus;
import hometree.testing.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileIdTest extends ScanTestBase {
  @Test
  void rescanWithoutChangesWritesNothing() throws IOException {
    attachFiles("a/one", "a/b/two", "three");
    int rowCount = laptop.replica.getSnapshot().getRowCount();
    laptop.close();
    laptop.start();

    assertThat(laptop.rescan().scannedEntryCount()).isEqualTo(5);
    assertThat(laptop.replica.getSnapshot().getRowCount()).isEqualTo(rowCount);
    assertMatchesDisk(laptop);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renamedAndMovedFilesKeepIdAndContentVersion(boolean whileStopped) throws IOException {
    attachFiles("a/renamed", "a/moved", "a/Case", "z/kept");
    Map<String, Revision> before = laptop.listEntries();
    if (whileStopped) {
      laptop.close();
    }
    Map<String, String> moves =
        Map.of("a/renamed", "a/new", "a/moved", "n/e/w", "a/Case", "a/case");
    for (Map.Entry<String, String> move : moves.entrySet()) {
      moveEntry(move.getKey(), move.getValue());
    }
    if (whileStopped) {
      laptop.start();
    }
    laptop.rescan();

    assertMatchesDisk(laptop);
    moves.forEach((source, target) -> {
      assertThat(laptop.findEntry(target).key()).isEqualTo(before.get(source).key());
      assertThat(laptop.findEntry(target).contentVersion())
          .isEqualTo(before.get(source).contentVersion());
      assertThat(laptop.readText(target)).isEqualTo(source);
    });
  }

  @Test
  void fileMovedBetweenKnownDirectoriesKeepsIdAndLinkedOneGetsNewId() throws IOException {
    writeFile("target/other", "");
    setModifiedMillis("target", 0);
    attachFiles("source/moved", "source/linked");
    Map<String, Id> before = laptop.listIds();

    moveEntry("source/moved", "target/moved");
    Files.createLink(disk.resolve("target/linked"), disk.resolve("source/linked"));
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.getId("target/moved")).isEqualTo(before.get("source/moved"));
    assertThat(laptop.getId("source/linked")).isEqualTo(before.get("source/linked"));
  }

  @Test
  void directoryRenameIsOneChange() throws IOException {
    attachFiles("old/one", "old/sub/two");
    Map<String, Revision> before = laptop.listEntries();
    moveEntry("old", "new");
    laptop.rescan();

    assertThat(laptop.getId("new")).isEqualTo(before.get("old").key().subject());
    assertThat(laptop.listEntries().values())
        .filteredOn(entry -> !before.containsValue(entry))
        .containsExactly(laptop.findEntry("new"));
    assertThat(laptop.readText(before.get("old/sub/two"))).isEqualTo("old/sub/two");
  }

  @Test
  void swappedAndRotatedNamesKeepTheirIds() throws IOException {
    attachFiles("a", "b", "log", "log.1", "x/file", "y/file");
    setModifiedMillis("a", 1000);
    setModifiedMillis("b", 1000);
    laptop.rescan();
    Map<String, Id> before = laptop.listIds();
    swapNames("a", "b");
    swapNames("x", "y");
    moveEntry("log.1", "log.2");
    moveEntry("log", "log.1");
    writeFile("log", "fresh");
    laptop.rescan();

    Map<String, Id> after = laptop.listIds();
    Map.of("a", "b", "b", "a", "x/file", "y/file", "y", "x", "log.2", "log.1", "log.1", "log")
        .forEach((now, then) -> assertThat(after.get(now)).as(now).isEqualTo(before.get(then)));
    assertThat(before.values()).doesNotContain(after.get("log"));
    assertThat(laptop.readText("a")).isEqualTo("b");
  }

  @Test
  void parentAndChildDirectoryTradePositions() throws IOException {
    attachFiles("outer/inner/file", "outer/other");
    Map<String, Id> before = laptop.listIds();
    moveEntry("outer/inner", "inner");
    moveEntry("outer", "inner/outer");
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.listIds().values()).containsExactlyInAnyOrderElementsOf(before.values());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveByRenameKeepsIdWithNewContentVersion(boolean temporaryIsScanned) throws IOException {
    attachFiles("report");
    Revision before = laptop.findEntry("report");
    writeFile("report.tmp", "second draft");
    if (temporaryIsScanned) {
      laptop.rescan();
    }
    moveEntry("report.tmp", "report");
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.findEntry("report").key()).isEqualTo(before.key());
    assertThat(laptop.findEntry("report").contentVersion()).isNotEqualTo(before.contentVersion());
    assertThat(laptop.readText("report")).isEqualTo("second draft");
  }

  @Test
  void saveThatKeepsBackupLeavesIdWithName() throws IOException {
    attachFiles("notes");
    Id id = laptop.getId("notes");
    moveEntry("notes", "notes~");
    writeFile("notes", "edited");
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.getId("notes")).isEqualTo(id);
  }

  @Test
  void fileThatReusesInodeGetsNewId() throws IOException {
    attachFiles("aaa");
    Id id = laptop.getId("aaa");
    long modified = laptop.findEntry("aaa").body().modifiedMillis();
    // Birth times have the resolution of the kernel's tick.
    Waiting.waitUntil("the clock advances", () -> System.currentTimeMillis() > modified + 20);
    Files.delete(disk.resolve("aaa"));
    writeFile("bbb", "bbb");
    setModifiedMillis("bbb", modified);
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.getId("bbb")).isNotEqualTo(id);
  }

  @Test
  void hardLinksAreSeparateFiles() throws IOException {
    attachFiles("first");
    Files.createLink(disk.resolve("second"), disk.resolve("first"));
    Files.createLink(disk.resolve("FIRST"), disk.resolve("first"));
    laptop.rescan();
    Map<String, Id> before = laptop.listIds();
    moveEntry("second", "sub/third");
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.getId("first")).isEqualTo(before.get("first"));
    assertThat(laptop.getId("sub/third")).isEqualTo(before.get("second"));
  }

  @Test
  void entryThatChangesTypeIsReplaced() throws IOException {
    attachFiles("file", "directory/child");
    deleteTree(disk.resolve("directory"));
    Files.delete(disk.resolve("file"));
    writeFile("directory", "now a file");
    writeFile("file/child", "now a directory");
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.findEntry("directory").body().type()).isEqualTo(RecordType.FILE);
  }

  @Test
  void entriesThatReturnFromTrashGetTheirIdsBack() throws IOException {
    attachFiles("album/photo");
    Map<String, Id> before = laptop.listIds();
    Path trashed = Files.move(disk.resolve("album"), disk.resolveSibling("trash"));
    laptop.rescan();
    assertThat(laptop.listEntries()).isEmpty();
    Files.move(trashed, disk.resolve("album"));
    laptop.rescan();

    assertThat(laptop.listIds()).isEqualTo(before);
  }

  /** The root is listed before its subdirectories, so these moves go against the crawl. */
  @ParameterizedTest
  @ValueSource(strings = {"deep/inner/file", "deep/inner", "deep"})
  void moveDuringScanLosesNothing(String source) throws IOException {
    attachFiles("deep/inner/file");
    Map<String, Id> before = laptop.listIds();
    AtomicBoolean isMoved = new AtomicBoolean();
    laptop.faults.beforeListing =
        path -> {
          if (path.toString().equals("deep/inner") && !isMoved.getAndSet(true)) {
            moveEntry(source, "target");
          }
        };
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.getId("target")).isEqualTo(before.get(source));
    assertThat(laptop.listIds().values()).containsExactlyInAnyOrderElementsOf(before.values());
  }

  @Test
  void directoryRenamedAgainWithoutNotificationIsNeverDeleted() throws IOException {
    attachFiles("parent/name0/file");
    Revision before = laptop.findEntry("parent/name0/file");
    AtomicInteger renameCount = new AtomicInteger(1);
    moveEntry("parent/name0", "parent/name1");
    laptop.faults.afterListing =
        path -> {
          if (path.toString().equals("parent") && renameCount.get() < 4) {
            moveEntry(
                "parent/name" + renameCount.get(), "parent/name" + renameCount.incrementAndGet());
          }
        };
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.findEntry("parent/name" + renameCount.get() + "/file")).isEqualTo(before);
  }

  @Test
  void copyWithNewInodesPublishesNoChange() throws IOException {
    attachFiles("a/one", "a/b/two");
    Map<String, Revision> before = laptop.listEntries();
    Path copy = copyDisk("copy");
    deleteTree(disk);
    Files.move(copy, disk);
    laptop.rescan();
    assertThat(laptop.listEntries()).isEqualTo(before);

    moveEntry("a/one", "moved");
    laptop.rescan();
    assertThat(laptop.findEntry("moved").key()).isEqualTo(before.get("a/one").key());
  }

  @Test
  void roundedMtimesOnCopyKeepIds() throws IOException {
    writeFile("a/file", "text");
    setModifiedMillis("a/file", 1_600_000_001_234L);
    attachFiles();
    Map<String, Revision> before = laptop.listEntries();
    Path copy = copyDisk("copy");
    deleteTree(disk);
    Files.move(copy, disk);
    setModifiedMillis("a/file", 1_600_000_002_000L);
    laptop.rescan();
    Revision file = laptop.findEntry("a/file");
    laptop.rescan();

    assertThat(file.key()).isEqualTo(before.get("a/file").key());
    assertThat(laptop.listEntries()).isEqualTo(Map.of("a", before.get("a"), "a/file", file));
  }

  @Test
  void rewriteThatLooksLikeRoundingIsListedWithItsOwnMtime() throws IOException {
    attachFiles("a/even", "a/odd");
    setModifiedMillis("a/even", 1_600_000_001_000L);
    setModifiedMillis("a/odd", 1_600_000_000_000L);
    laptop.rescan();
    Revision original = laptop.findEntry("a/even");
    Path copy = copyDisk("copy");
    deleteTree(disk);
    Files.move(copy, disk);
    setModifiedMillis("a/even", 1_600_000_002_000L);
    setModifiedMillis("a/odd", 1_600_000_001_000L);
    laptop.rescan();
    assertThat(laptop.findEntry("a/odd").body().modifiedMillis()).isEqualTo(1_600_000_001_000L);
    assertThat(laptop.findEntry("a/even").body().modifiedMillis()).isEqualTo(1_600_000_002_000L);
    assertFailure(ErrorCode.REVISION_CHANGED, () -> laptop.open(original));
  }

  @Test
  void remountedFatKeepsIdsWhenMtimesShiftByOneHour() throws IOException {
    AtomicInteger mountCount = new AtomicInteger();
    AtomicInteger shiftMillis = new AtomicInteger();
    laptop.faults.statusFilter =
        status ->
            new FileStatus(
                status.type(),
                status.size(),
                status.modifiedMillis() / 2000 * 2000 + shiftMillis.get(),
                status.identity() + shiftMillis.get(),
                status.changeStamp() + mountCount.get(),
                status.mountId(),
                FileStatus.NO_CHANGE_TIME,
                /* hasUniqueIdentity= */ false,
                /* placeholder= */ false);
    attachFiles("a/one", "two");
    Map<String, Revision> before = laptop.listEntries();
    Map<String, Id> ids = new HashMap<>(laptop.listIds());
    mountCount.incrementAndGet();
    laptop.rescan();
    assertThat(laptop.listEntries()).isEqualTo(before);

    shiftMillis.set(3_600_000);
    laptop.rescan();
    assertThat(laptop.listIds()).isEqualTo(ids);
    assertThat(laptop.hasConflicts()).isFalse();
  }

  private void swapNames(String first, String second) throws IOException {
    moveEntry(first, "swap");
    moveEntry(second, first);
    moveEntry("swap", second);
  }
}
