package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.model.Sha256;
import hometree.platform.disk.TestFileSystems;
import hometree.scan.read.LocalFiles;
import hometree.scan.record.RecordedPermissions;
import hometree.tree.column.Digests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that change no timestamp, and changes of the ctime that write nothing. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InPlaceWriteTest extends ScanTestBase {
  private static final int IMAGE_BYTES = 64 << 20;

  @ParameterizedTest
  @CsvSource({"status=none, false", "oflag=direct, false", "status=none, true"})
  void currentVersionWasNeverServedWithOtherBytes(
      String writeOption, boolean isPortableImplementation) throws Exception {
    if (isPortableImplementation) {
      laptop.fileSystems = TestFileSystems::openPortable;
      laptop.faults.isWatched = true;
    }
    byte[] bytes = new byte[IMAGE_BYTES];
    Path image = Files.write(disk.resolve("image"), bytes);
    attachFiles();

    for (byte value = 1; value <= 3; value++) {
      Arrays.fill(bytes, value);
      Path source = Files.write(disk.resolveSibling("source"), bytes);
      Map<Id, Byte> firstBytesByVersion = new HashMap<>();
      Process writer =
          new ProcessBuilder(
                  "dd",
                  "if=" + source,
                  "of=" + image,
                  "bs=" + IMAGE_BYTES,
                  "conv=notrunc",
                  writeOption)
              .start();
      while (writer.isAlive()) {
        readLastByte(firstBytesByVersion);
      }
      if (isPortableImplementation) {
        // Notifications arrive in order, so that of the write precedes this one.
        String marker = "marker" + value;
        writeFile(marker, "");
        waitUntil("the marker is listed", () -> laptop.listEntries().containsKey(marker));
      }
      waitUntil("the image is read", () -> readLastByte(firstBytesByVersion));

      assertThat(writer.exitValue()).isZero();
      assertThat(firstBytesByVersion)
          .containsEntry(laptop.findEntry("image").contentVersion(), value);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "chmod 600 a",
        "sleep 0.02 && chmod u+r a",
        "ln a ../link",
        "mv a b",
        "mv a b && mv b a && chmod +x a"
      })
  void changeThatWritesNothingKeepsTheVersionAndItsReaders(String script) throws Exception {
    attachFiles("a");
    Revision before = laptop.findEntry("a");

    try (LocalFiles.Reader reader = laptop.open(before)) {
      runCommand("sh", "-c", "cd \"$0\" && " + script, disk.toString());
      assertThat(reader.read(ByteBuffer.allocate(1), 0)).isOne();
    }
    laptop.rescan();
    assertThat(laptop.readText(before)).isEqualTo("a");
  }

  @Test
  void permissionsThatChangeWithoutANewVersionAreRecorded() throws Exception {
    attachFiles("read", "renamed");
    runCommand("sh", "-c", "cd \"$0\" && chmod 644 read renamed", disk.toString());
    laptop.rescan();
    laptop.readText("read");
    Revision renamed = laptop.findEntry("renamed");
    laptop.replica.write(transaction ->
        transaction.putResolved(
            new RecordKey(renamed.key().subject(), Fields.SHA256),
            Digests.encodeBody(
                renamed.contentVersion(), Sha256.computeDigest("renamed".getBytes(UTF_8)))));

    runCommand("sh", "-c", "cd \"$0\" && mv renamed b && chmod 600 read b", disk.toString());
    laptop.rescan();
    assertThat(List.of(findPermissions("read"), findPermissions("b"))).containsOnly(0600);

    runCommand("chmod", "644", disk.resolve("read").toString());
    laptop.rescan();
    assertThat(findPermissions("read")).isEqualTo(0644);

    runCommand("sh", "-c", "cd \"$0\" && mv b c && chmod 644 c", disk.toString());
    laptop.rescan();
    assertThat(findPermissions("c")).isEqualTo(0644);
  }

  /** It leaves the status and the notifications of a mapped write whose mtime is restored. */
  @Test
  void chmodToTheSameModeFailsTheReadersOfAFileThatIsOpenForWriting() throws Exception {
    attachFiles("a");
    try (FileChannel _ = FileChannel.open(disk.resolve("a"), WRITE);
        LocalFiles.Reader reader = laptop.open(laptop.findEntry("a"))) {
      runCommand("sh", "-c", "cd \"$0\" && sleep 0.02 && chmod u+r a", disk.toString());

      assertFailure(ErrorCode.REVISION_CHANGED, () -> reader.read(ByteBuffer.allocate(1), 0));
    }
    assertThat(laptop.readText("a")).isEqualTo("a");
  }

  @Test
  void manyWritesToOtherWatchedFilesKeepTheVersionAndItsReaders() throws Exception {
    attachFiles("a", "first.log", "second.log");
    laptop.readText("first.log");
    laptop.readText("second.log");

    try (LocalFiles.Reader reader = laptop.open(laptop.findEntry("a"));
        FileChannel first = FileChannel.open(disk.resolve("first.log"), WRITE);
        FileChannel second = FileChannel.open(disk.resolve("second.log"), WRITE)) {
      // The kernel queues 16,384 events by default, and coalesces only consecutive equal ones.
      for (int index = 0; index < 18_000; index++) {
        (index % 2 == 0 ? first : second).write(ByteBuffer.allocate(1), 0);
        if (index % 1000 == 0) {
          Thread.sleep(50);
        }
      }
      assertThat(reader.read(ByteBuffer.allocate(1), 0)).isOne();
    }
  }

  @Test
  void writeThroughAnotherLinkIsNoticedAlthoughItRestoresTheMtime() throws IOException {
    attachFiles("a");
    FileTime modified = Files.getLastModifiedTime(disk.resolve("a"));

    try (LocalFiles.Reader reader = laptop.open(laptop.findEntry("a"))) {
      Path link = Files.createLink(disk.resolveSibling("link"), disk.resolve("a"));
      assertThat(reader.read(ByteBuffer.allocate(1), 0)).isOne();
      Files.setLastModifiedTime(Files.writeString(link, "b"), modified);

      assertFailure(ErrorCode.REVISION_CHANGED, () -> reader.read(ByteBuffer.allocate(1), 0));
    }
    assertThat(laptop.readText("a")).isEqualTo("b");
  }

  @Test
  void mappedWriteIsNoticedAlthoughAnotherProcessRestoresTheMtime() throws Exception {
    attachFiles("a");
    runCommand("sh", "-c", "cd \"$0\" && touch -r a ../times", disk.toString());
    try (FileChannel channel = FileChannel.open(disk.resolve("a"), READ, WRITE);
        LocalFiles.Reader reader = laptop.open(laptop.findEntry("a"))) {
      Thread.sleep(20); // A ctime has the resolution of the kernel's tick.
      channel.map(FileChannel.MapMode.READ_WRITE, 0, 1).put(0, (byte) 'b');
      // Without -c, touch would open the file for writing.
      runCommand("sh", "-c", "cd \"$0\" && touch -c -r ../times a", disk.toString());

      assertFailure(ErrorCode.REVISION_CHANGED, () -> reader.read(ByteBuffer.allocate(1), 0));
    }
  }

  @Test
  void changeAndRecoveryAreReportedWhileTheScannerIsBlocked() throws IOException {
    attachFiles("a");
    Revision before = laptop.findEntry("a");

    CompletableFuture<Boolean> release = new CompletableFuture<>();

    try (LocalFiles.Reader reader = laptop.open(before)) {
      laptop.faults.statusFilter =
          status -> {
            if (!isReaderThread()) {
              release.join();
            }
            return status;
          };
      writeFile("a", "longer");
      assertFailure(ErrorCode.REVISION_CHANGED, () -> reader.read(ByteBuffer.allocate(1), 0));

      laptop.isRecovering = true;
      assertFailure(ErrorCode.REVISION_CHANGED, () -> laptop.open(before));
      assertThatThrownBy(() -> laptop.open(before)).hasMessageContaining("catching up");
    } finally {
      release.complete(true);
    }
  }

  /** Returns false if the listed version has been replaced. */
  private boolean readLastByte(Map<Id, Byte> firstBytesByVersion) {
    Revision listed = laptop.findEntry("image");
    try (LocalFiles.Reader reader = laptop.open(listed)) {
      ByteBuffer last = ByteBuffer.allocate(1);
      reader.read(last, IMAGE_BYTES - 1);
      firstBytesByVersion.putIfAbsent(listed.contentVersion(), last.get(0));
      return true;
    } catch (HometreeException e) {
      assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.REVISION_CHANGED);
      return false;
    }
  }

  private int findPermissions(String path) {
    Revision file = laptop.findEntry(path);
    return RecordedPermissions.findPermissions(
        laptop.replica.getSnapshot(), file.key().subject(), file.contentVersion(), 0);
  }
}
