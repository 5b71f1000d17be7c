package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.platform.disk.TestFileSystems;
import hometree.scan.commit.EditBatch;
import hometree.scan.read.LocalFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What depends on the file system implementation, run against both. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class LocalFilesTest extends ScanTestBase {
  @Parameter boolean isPortableImplementation;

  @BeforeEach
  void selectImplementation() {
    if (isPortableImplementation) {
      laptop.fileSystems = TestFileSystems::openPortable;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"in place", "in place and rescanned", "renamed", "replaced"})
  void rewriteWithSameSizeAndMtimeIsNeverServedAsOldRevision(String method) throws Exception {
    attachFiles("aaa");
    Revision before = laptop.findEntry("aaa");
    FileTime modified = Files.getLastModifiedTime(disk.resolve("aaa"));
    // A ctime has the resolution of the kernel's tick.
    Thread.sleep(20);
    String path = method.equals("renamed") ? "bbb" : "aaa";
    String written = method.equals("replaced") ? "temporary" : "aaa";
    Files.setLastModifiedTime(writeFile(written, "new"), modified);
    if (!written.equals(path)) {
      moveEntry(written, path);
    }
    if (!method.equals("in place")) {
      laptop.rescan();
    }

    assertFailure(ErrorCode.REVISION_CHANGED, () -> laptop.open(before));
    assertThat(laptop.findEntry(path).key()).isEqualTo(before.key());
    assertThat(laptop.readText(laptop.findEntry(path))).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "other content"})
  void changeDuringReadFailsAndIsRecorded(String content) throws IOException {
    attachFiles("document");
    try (LocalFiles.Reader reader = laptop.open(laptop.findEntry("document"))) {
      assertThat(reader.read(ByteBuffer.allocate(4), 0)).isEqualTo(4);
      writeFile("document", content);
      assertFailure(ErrorCode.REVISION_CHANGED, () -> reader.read(ByteBuffer.allocate(4), 4));
    }
    waitUntil(
        "the change is recorded",
        () -> laptop.findEntry("document").body().size() == content.length());
    assertThat(laptop.readText(laptop.findEntry("document"))).isEqualTo(content);
  }

  @Test
  void changeBetweenTheFirstCheckAndTheReadFailsThatChunk() throws IOException {
    attachFiles("document");
    try (LocalFiles.Reader reader = laptop.open(laptop.findEntry("document"))) {
      laptop.faults.beforeReading = _ -> writeFile("document", "other content");
      assertFailure(ErrorCode.REVISION_CHANGED, () -> reader.read(ByteBuffer.allocate(4), 0));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"directory", "directory/file"})
  void symbolicLinkIsNotFollowedEvenToSameInode(String replaced) throws IOException {
    attachFiles("directory/file");
    Revision before = laptop.findEntry("directory/file");
    Path outside = Files.move(disk.resolve(replaced), disk.resolveSibling("outside"));
    Files.createSymbolicLink(disk.resolve(replaced), outside);

    assertFailure(ErrorCode.NOT_FOUND, () -> laptop.open(before));
    assertMatchesDisk(laptop);
    assertThat(laptop.findEntry(replaced).body().type()).isEqualTo(RecordType.SYMLINK);
    assertFailure(ErrorCode.NOT_A_FILE, () -> laptop.open(laptop.findEntry(replaced)));
  }

  @Test
  void linkLoopsAndFifosBlockNothing() throws Exception {
    Files.createSymbolicLink(disk.resolve("loop"), disk);
    Files.createSymbolicLink(disk.resolve("self.jpg"), Path.of("self.jpg"));
    runCommand("mkfifo", disk.resolve("fifo.jpg").toString());
    attachFiles("file");
    assertThat(laptop.listEntries()).containsOnlyKeys("file", "loop", "self.jpg");

    Revision before = laptop.findEntry("file");
    moveEntry("fifo.jpg", "file");
    assertFailure(ErrorCode.NOT_FOUND, () -> laptop.open(before));
  }

  @Test
  void sparseFileOver4GibHasCorrectRanges() throws IOException {
    long position = 5L << 30;
    try (RandomAccessFile file = new RandomAccessFile(disk.resolve("image").toFile(), "rw")) {
      file.seek(position);
      file.write(new byte[] {7, 8});
    }
    attachFiles();
    try (LocalFiles.Reader reader = laptop.open(laptop.findEntry("image"))) {
      ByteBuffer tail = ByteBuffer.allocateDirect(16).put((byte) 9);
      assertThat(reader.getSize()).isEqualTo(position + 2);
      assertThat(reader.read(tail, position - 1)).isEqualTo(3);
      assertThat(reader.read(tail, position + 2)).isZero();
      assertThat(tail.flip()).isEqualTo(ByteBuffer.wrap(new byte[] {9, 0, 7, 8}));
    }
  }

  @Test
  void unusualNamesKeepTheirBytes() throws Exception {
    String script = "cd \"$0\" && d=$(printf 'caf\\351') && mkdir $d && printf latin > $d/$d";
    runCommand("sh", "-c", script, disk.toString());
    String[] names = {
      "café",
      "cafe\u0301",
      "Test",
      "test",
      "CON",
      "dots..",
      "...",
      "new\nline",
      "100%41",
      "back\\slash",
      "<script>",
      "\u001b[31m",
      "x".repeat(255),
      "é %41?#"
    };
    attachFiles(names);

    assertThat(laptop.listEntries()).hasSize(names.length + 2);
    assertThat(laptop.readText(laptop.findEntry("caf%E9/caf%E9"))).isEqualTo("latin");
    for (String name : names) {
      assertThat(laptop.readText(laptop.findEntry(name))).isEqualTo(name);
    }
  }

  @Test
  void extremeMtimesAreAccepted() throws Exception {
    Map<String, Long> seconds = Map.of("zero", 0L, "past", -86_400L, "future", 13_000_000_000L);
    for (Map.Entry<String, Long> file : seconds.entrySet()) {
      runCommand("touch", "-d", "@" + file.getValue(), disk.resolve(file.getKey()).toString());
    }
    attachFiles();

    seconds.forEach((name, expected) ->
        assertThat(laptop.findEntry(name).body().modifiedMillis()).isEqualTo(expected * 1000));
  }

  @Test
  void depthOf200IsScannedAndRead() throws IOException {
    String path = "level/".repeat(200) + "file";
    attachFiles(path);

    assertThat(laptop.readText(laptop.findEntry(path))).isEqualTo(path);
  }

  @Test
  void directoryLargerThanBatchIsScannedAndDeleted() throws IOException {
    int fileCount = 2 * EditBatch.MAX_EDITS + 1;
    Path directory = Files.createDirectory(disk.resolve("large"));
    for (int i = 0; i < fileCount; i++) {
      Files.createFile(directory.resolve("empty" + i));
    }
    attachFiles();
    assertThat(laptop.listEntries()).hasSize(fileCount + 1);

    deleteTree(directory);
    laptop.rescan();
    assertThat(laptop.listEntries()).isEmpty();
  }
}
