package hometree.managed;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.api.TestClient;
import hometree.api.TestDevice;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Sha256;
import hometree.runtime.Scheduler;
import hometree.scan.disk.VolumePath;
import hometree.scan.volume.ManagedFlag;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ManagedDirectoryTest {
  private static final long MODIFIED_MILLIS = 1_560_000_000_000L;

  @TempDir private Path temporary;
  private Path root;
  private TestDevice device;
  private Id volume;
  private ManagedDirectory directory;

  @BeforeEach
  void addManagedVolume() throws IOException {
    root = Files.createDirectory(temporary.resolve("managed"));
    device = TestDevice.createHousehold(temporary.resolve("home"), "nas");
    volume = Id.parse(addVolume(device, root, "store").requireJson().path("id").asText());
    directory = awaitDirectory(device, volume);
  }

  @AfterEach
  void stopDevice() {
    device.close();
  }

  @Test
  void commitCreatesParentsAndKeepsTheReplacedFileAsAVersion() throws IOException {
    VolumePath path = VolumePath.parse("a/é/b.txt");
    directory.applyChange(new FileChange.Put(stageText("old"), path, null));
    try (StagedFile second = stageText("new")) {
      assertRefused(new FileChange.Put(second, path, null), ErrorCode.ALREADY_EXISTS);
      directory.applyChange(new FileChange.Put(second, path, VolumePath.parse("Backups/v/1")));
    }
    assertThat(root.resolve("a/é/b.txt")).hasContent("new");
    assertThat(Files.getLastModifiedTime(root.resolve("a/é/b.txt")).toMillis())
        .isEqualTo(MODIFIED_MILLIS);
    assertThat(root.resolve("Backups/v/1")).hasContent("old");
    assertThat(root.resolve(".hometree/staging")).isEmptyDirectory();
  }

  @Test
  void directoriesOfCopiesAreClosedToOtherUsers() throws IOException {
    Files.setAttribute(root.resolve(".hometree"), "unix:mode", 02755);
    Files.createDirectory(root.resolve(".hometree/versions"));
    VolumePath path = VolumePath.parse("Backups/laptop/a.txt");
    directory.applyChange(new FileChange.Put(stageText("old"), path, null));
    directory.applyChange(
        new FileChange.Put(stageText("new"), path, VolumePath.parse(".hometree/versions/1/a.txt")));

    for (String name : List.of("Backups", ".hometree/staging", ".hometree/versions")) {
      assertThat((int) Files.getAttribute(root.resolve(name), "unix:mode") & 0777)
          .as(name)
          .isEqualTo(0700);
    }
    assertThat((int) Files.getAttribute(root.resolve(".hometree/versions"), "unix:mode") & 02000)
        .as("the set-group-ID bit")
        .isNotZero();
  }

  @Test
  void batchAppliesDependentChangesInOrderAndReportsEachFailure() {
    List<FileChange> changes = new ArrayList<>();
    for (int index = 0; index < 600; index++) {
      changes.add(createPut("d" + index % 7 + "/f" + index, "text " + index));
    }
    changes.add(createPut("x", "file"));
    changes.add(new FileChange.Move(VolumePath.parse("x"), VolumePath.parse("Backups/x"), null));
    changes.add(createPut("x/y", "child"));
    changes.add(createPut("x/y/z", "below a file"));
    changes.add(createPut("new/" + "n".repeat(256), "long name"));
    changes.add(new FileChange.Delete(VolumePath.parse("d0/f0")));

    assertThat(directory.applyChanges(changes))
        .extracting(failure -> failure.cause().getCode())
        .containsExactlyInAnyOrder(ErrorCode.NOT_A_DIRECTORY, ErrorCode.INVALID_PATH);
    assertThat(root.resolve("d4/f599")).hasContent("text 599");
    assertThat(root.resolve("Backups/x")).hasContent("file");
    assertThat(root.resolve("x/y")).hasContent("child");
    assertThat(root.resolve("d0/f0")).doesNotExist();
    assertThat(root.resolve("new")).doesNotExist();
  }

  @Test
  void directoryThatIsSwappedForALinkNeverLeadsOutside() throws IOException {
    Path outside = Files.createDirectory(temporary.resolve("outside"));
    Path link = Files.createSymbolicLink(root.resolve("link"), outside);
    assertRefused(createPut("link/file", "text"), ErrorCode.NOT_A_DIRECTORY);

    AtomicBoolean isDone = new AtomicBoolean();
    Path swapped = root.resolve("swapped");
    CompletableFuture<Void> swapper =
        CompletableFuture.runAsync(() -> {
          for (int round = 0; !isDone.get(); round++) {
            tryMove(swapped, root.resolve("old" + round));
            if (tryMove(link, swapped)) {
              tryMove(swapped, link);
            }
          }
        });
    for (int index = 0; index < 100; index++) {
      var _ = directory.applyChanges(List.of(createPut("swapped/sub/" + index, "text")));
    }
    isDone.set(true);
    swapper.join();
    assertThat(outside).isEmptyDirectory();
  }

  @Test
  void emptyMountPointIsNeverWritten() throws IOException {
    FileChange put = createPut("file", "text");
    Files.move(root, temporary.resolve("unplugged"));
    Files.createDirectory(root);
    assertRefused(put, ErrorCode.OWNER_UNREACHABLE);
    assertThatThrownBy(directory::stageFile).hasMessageContaining("not attached");
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void restartDeletesStagedFilesAndNeverListsBackups() throws IOException {
    var _ = stageText("abandoned");
    directory.applyChange(createPut("Backups/laptop/copy.txt", "copy"));
    directory.applyChange(createPut("photos/Backups/node_modules/a.tmp", "listed"));
    device = device.restart();
    waitUntil(
        "the staged file is deleted",
        () -> requireNonNull(root.resolve(".hometree/staging").toFile().list()).length == 0);

    TestClient client = device.getClient();
    client.send("POST", "/v1/volumes/rescan", "").requireJson();
    assertThat(
            client.get("/v1/list?path=/Devices/nas/store").requireJson().findValuesAsText("name"))
        .containsExactly("photos");
    client.get("/v1/stat?path=/Devices/nas/store/photos/Backups/node_modules/a.tmp").requireJson();
  }

  @Test
  void diskThatReturnsAfterTheStartLosesItsStagedFiles() throws IOException, InterruptedException {
    var _ = stageText("abandoned");
    device.close();
    Path detachedRoot = Files.move(root, temporary.resolve("detached"));
    device = TestDevice.start(temporary.resolve("home"));
    Thread.sleep(Scheduler.POLL_INTERVAL.multipliedBy(2));

    Files.move(detachedRoot, root);
    device.getClient().send("POST", "/v1/volumes/rescan", "").requireJson();

    waitUntil(
        "the staged file is deleted",
        () -> requireNonNull(root.resolve(".hometree/staging").toFile().list()).length == 0);
  }

  @Test
  void onlyAnEmptyOrFormerlyManagedDirectoryBecomesManaged() throws IOException {
    Path used = Files.createDirectory(temporary.resolve("used"));
    Files.writeString(used.resolve("letter.txt"), "text");
    assertThat(addVolume(device, used, "used").assertProblem(400, "invalid_path"))
        .contains("not empty", "letter.txt");
    assertThat(used.resolve(".hometree")).doesNotExist();

    directory.applyChange(createPut("upload.txt", "text"));
    try (TestDevice laptop = device.enrolDevice(temporary.resolve("laptop"), "laptop")) {
      assertThat(
              laptop
                  .getClient()
                  .get("/v1/volumes")
                  .requireJson()
                  .at("/volumes/0/managed")
                  .asBoolean())
          .isTrue();
      assertThat(laptop.node().getManagedVolumes().findDirectory(volume)).isNull();
    }
    device.close();
    device = TestDevice.createHousehold(temporary.resolve("reinstalled"), "nas");
    Id added = Id.parse(addVolume(device, root, "store").requireJson().path("id").asText());
    directory = awaitDirectory(device, added);
    directory.applyChange(createPut("second.txt", "text"));
    assertThat(root.resolve("upload.txt")).hasContent("text");
    assertThat(root.resolve("second.txt")).exists();
  }

  @Test
  void forgedRecordDoesNotMakeAnOrdinaryVolumeWritable() throws IOException {
    Path ordinary = Files.createDirectory(temporary.resolve("ordinary"));
    device.addVolume(ordinary, "ordinary");
    Id id = device.node().getVolumeManager().resolveVolume("ordinary");
    var replica = device.node().getReplica();
    replica.write(
        transaction -> transaction.put(new RecordKey(id, Fields.MANAGED), Body.ofText("")));
    assertThat(ManagedFlag.isManaged(replica.getSnapshot(), id)).isTrue();
    assertThatThrownBy(awaitDirectory(device, id)::stageFile).isInstanceOf(HometreeException.class);
    assertThat(ordinary.resolve(".hometree/staging")).doesNotExist();
  }

  private static TestClient.Reply addVolume(TestDevice host, Path path, String name) {
    return host.getClient()
        .sendJson(
            "POST",
            "/v1/volumes",
            "{'path':'%s','name':'%s','managed':true}".formatted(path, name));
  }

  private static ManagedDirectory awaitDirectory(TestDevice host, Id id) {
    waitUntil(
        "the disk is checked", () -> host.node().getManagedVolumes().findDirectory(id) != null);
    return requireNonNull(host.node().getManagedVolumes().findDirectory(id));
  }

  private static boolean tryMove(Path source, Path target) {
    try {
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private StagedFile stageText(String text) {
    StagedFile file = directory.stageFile();
    file.write(ByteBuffer.wrap(text.getBytes(UTF_8)));
    assertThat(file.finish(MODIFIED_MILLIS)).isEqualTo(Sha256.computeDigest(text.getBytes(UTF_8)));
    return file;
  }

  private FileChange createPut(String path, String text) {
    return new FileChange.Put(stageText(text), VolumePath.parse(path), null);
  }

  private void assertRefused(FileChange change, ErrorCode expected) {
    assertThatThrownBy(() -> directory.applyChange(change))
        .isInstanceOfSatisfying(
            HometreeException.class, failure -> assertThat(failure.getCode()).isEqualTo(expected));
  }
}
