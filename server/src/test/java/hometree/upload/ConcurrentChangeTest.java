package hometree.upload;

import static hometree.testing.Waiting.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.scan.disk.VolumePath;
import hometree.testing.KnownIssues;
import hometree.upload.FaultyDisk.Features;
import hometree.upload.Operation.OnConflict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Another program or request changes a file between two disk calls of an operation. */
class ConcurrentChangeTest extends HostedVolumeFixture {
  private static final String SAVED = "saved on the host";

  /** {@code savedName} is the file that the host's program saves. */
  record Race(Operation operation, String savedName) {}

  static Stream<Race> listRaces() {
    return Stream.of(
        new Race(createWrite("new", OnConflict.ADD_SUFFIX, Id.NONE), "new"),
        new Race(createWrite("a", OnConflict.REPLACE, Id.NONE), "a"),
        new Race(createWrite("same", OnConflict.REPLACE, Id.NONE), "same"),
        new Race(createMove("b", "a"), "a"),
        new Race(createMove("b", "new"), "new"));
  }

  @ParameterizedTest
  @MethodSource("listRaces")
  void fileThatTheHostSavesBeforeAnyDiskCallIsKept(Race race) throws IOException {
    assertSaveIsKept(race, Features.RENAME_MODES);
  }

  @Test
  void additionWithoutRenameModesKeepsASavedFile() throws IOException {
    assertSaveIsKept(listRaces().toList().getFirst(), Features.HARD_LINKS);
  }

  @Test
  void saveBetweenTheLastCheckAndAPlainRenameIsKept() {
    KnownIssues.expectFailure(
        "before renameEntry",
        () -> assertSaveIsKept(new Race(createMove("b", "a"), "a"), Features.HARD_LINKS));
  }

  private void assertSaveIsKept(Race race, Features features) throws IOException {
    disk.features = features;
    AtomicReference<String> nextCall = new AtomicReference<>();
    AtomicBoolean isSaved = new AtomicBoolean(true);
    for (int index = 0; isSaved.getAndSet(false); index++) {
      resetVolume(Map.of("a", "first", "b", "second", "same", UPLOADED));
      AtomicInteger remainingCount = new AtomicInteger(index);
      disk.interceptor =
          name -> {
            // The other calls only read, so a save before them is one before the next of these.
            if (!List.of("openDirectory", "openChild", "openFile", "write").contains(name)
                && remainingCount.getAndDecrement() == 0) {
              saveFile(race.savedName());
              isSaved.set(true);
              nextCall.set(name);
            }
          };
      try {
        execute(race.operation());
      } catch (HometreeException e) {
        assertThat(e.getCode()).isIn(ErrorCode.EDIT_CONFLICT, ErrorCode.ALREADY_EXISTS);
      }
      if (isSaved.get()) {
        disk.syncAll();
        assertThat(disk.readSyncedState())
            .as("call %d, before %s", index, nextCall.get())
            .containsValue(SAVED);
      }
    }
  }

  @Test
  void conditionIsCheckedAgainstTheDiskUntilTheRename() throws IOException {
    for (boolean isSavedEarlier : List.of(true, false)) {
      resetVolume(Map.of("a", "first"));
      Id version =
          requireNonNull(host.readRecords().findEntry(VolumePath.parse("a"))).contentVersion();
      AtomicBoolean isSaved = new AtomicBoolean();
      disk.interceptor =
          name -> {
            if (name.equals(isSavedEarlier ? "write" : "syncFile") && !isSaved.getAndSet(true)) {
              Files.writeString(root.resolve("a"), SAVED);
            }
          };
      assertThatThrownBy(() -> execute(createWrite("a", OnConflict.REPLACE, version)))
          .isInstanceOfSatisfying(
              HometreeException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.PRECONDITION_FAILED));
      disk.syncAll();
      assertThat(disk.readSyncedState().values()).containsOnly(FaultyDisk.DIRECTORY, SAVED);
    }
  }

  /** The host cannot know that the member which has forwarded the move has lost power. */
  @Test
  void laterUploadDoesNotOvertakeAWaitingMove() throws Exception {
    resetVolume(Map.of("a", "first", "other", "text"));
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    disk.interceptor =
        name -> {
          if (name.equals("syncEntries")) {
            release.join();
          }
        };
    List<Thread> threads = new ArrayList<>();
    try {
      for (Operation operation :
          List.of(
              new Operation.Delete(VolumePath.parse("other"), Id.NONE),
              createWrite("unrelated", OnConflict.REPLACE, Id.NONE),
              createMove("a", "b"),
              createWrite("a", OnConflict.REPLACE, Id.NONE))) {
        Thread thread = Thread.ofPlatform().start(() -> execute(operation));
        threads.add(thread);
        waitUntil("the request waits", () -> thread.getState() == Thread.State.WAITING);
      }
    } finally {
      release.complete(true);
    }
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(root.resolve("a")).hasContent(UPLOADED);
    assertThat(root.resolve("b")).hasContent("first");
  }

  private void saveFile(String name) throws IOException {
    Path temporary = Files.writeString(root.resolveSibling("save"), SAVED);
    Files.move(temporary, root.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }
}
