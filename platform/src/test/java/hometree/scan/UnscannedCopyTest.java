package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.scan.compare.CopyComparer;
import hometree.tree.TreeView;
import hometree.tree.report.Copies;
import hometree.tree.service.Tree;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Copies in a directory that the scanner cannot examine. */
class UnscannedCopyTest extends ScanTestBase {
  private static final String BACKUP_PATH = "backup/2019/a";

  @BeforeEach
  void compareCopies() throws IOException {
    writeFile("a", "content");
    writeFile(BACKUP_PATH, "content");
    attachFiles();
    assertThat(rescanAndCountCopies()).isEqualTo(2);
  }

  @Test
  void fileBelowAnUnusableIgnoreFileIsACopyUntilItChanges() throws IOException {
    Files.writeString(disk.resolve("backup/.hometreeignore"), "Café", ISO_8859_1);
    assertThat(rescanAndCountCopies()).isEqualTo(2);

    writeFile(BACKUP_PATH, "");
    assertThat(rescanAndCountCopies()).isOne();
  }

  @Test
  void fileInAPrivateDirectoryIsNoCopyUntilItIsReadable() {
    Id version = laptop.findEntry(BACKUP_PATH).contentVersion();
    failBackupDirectory(new AccessDeniedException("backup"));
    assertThat(rescanAndCountCopies()).isOne();

    laptop.faults.beforeListing = _ -> {};
    laptop.faults.beforeReadingStatus = _ -> {};
    laptop.faults.beforeOpening = _ -> {};
    assertThat(rescanAndCountCopies()).isEqualTo(2);
    assertThat(laptop.findEntry(BACKUP_PATH).contentVersion()).isEqualTo(version);
  }

  /** Its reads are served from its confirmed copies, as those of an absent disk are. */
  @Test
  void fileOnAFailingDiskStaysACopy() {
    failBackupDirectory(new FileSystemException("backup", null, "input/output error"));

    assertThat(rescanAndCountCopies()).isEqualTo(2);
  }

  @Test
  void fileThatIsDeletedBelowAnUnusableIgnoreFileIsNoCopy() throws IOException {
    Files.writeString(disk.resolve("backup/.hometreeignore"), "Café", ISO_8859_1);
    Files.delete(disk.resolve(BACKUP_PATH));

    assertThat(rescanAndCountCopies()).isOne();
  }

  @Test
  void fileBelowAnUnusableIgnoreFileOfTheRootIsACopyUntilItChanges() throws IOException {
    Files.writeString(disk.resolve(".hometreeignore"), "Café", ISO_8859_1);
    assertThat(rescanAndCountCopies()).isEqualTo(2);

    writeFile(BACKUP_PATH, "");
    waitUntil("the changed file is no copy", () -> rescanAndCountCopies() == 1);
  }

  @Test
  void filesBelowAPrivateRootAreNoCopies() {
    laptop.faults.beforeReadingStatus =
        path -> {
          throw new AccessDeniedException(path.toString());
        };

    waitUntil("the files are no copies", () -> rescanAndCountCopies() == 1);
  }

  private void failBackupDirectory(IOException failure) {
    FaultyFileSystem.Hook failEntry =
        path -> {
          if (path.toString().startsWith("backup/")) {
            throw failure;
          }
        };
    laptop.faults.beforeReadingStatus = failEntry;
    laptop.faults.beforeOpening = failEntry;
    laptop.faults.beforeListing =
        path -> {
          if (path.toString().startsWith("backup")) {
            throw failure;
          }
        };
  }

  private long rescanAndCountCopies() {
    laptop.rescan();
    try (Tree tree = new Tree(laptop.replica)) {
      CopyComparer comparer =
          new CopyComparer(
              laptop.replica, tree::getView, laptop.volumes.getLocalFiles(), () -> false, () -> 0);
      waitUntil("the files are compared", () -> !comparer.runStep() && comparer.isIdle());
      TreeView view = tree.getView();
      return Copies.locateFile(view, view.resolveId(laptop.getId("a").toString())).fileCount();
    }
  }
}
