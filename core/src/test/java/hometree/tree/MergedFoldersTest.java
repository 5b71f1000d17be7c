package hometree.tree;

import static hometree.tree.ConcurrentFoldersTest.keepLoser;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.replica.Environment;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.store.MemoryKeyValueStore;
import hometree.store.log.Batch;
import hometree.tree.ConcurrentFoldersTest.Device;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits of an album that two replicas have created concurrently, with its parent. */
class MergedFoldersTest {
  /** Each commit advances it, so the later of two concurrent edits wins. */
  private long clockMillis = 1_000_000;

  private final Device desktop = openDevice(1);
  private final Device laptop = openDevice(2);
  private final Id volume =
      desktop
          .replica()
          .write(transaction ->
              transaction.create(
                  BodyCodec.encodeVolume(
                      new Volume("media", desktop.replica().getDeviceId(), true))));
  private final Id late = createFile("late.jpg");

  @BeforeEach
  void createMergedAlbum() {
    Id first = createFile("first.jpg");
    Id second = createFile("second.jpg");
    syncDevices();
    desktop.editor().createFolder("/Photos/Trip", "", List.of());
    desktop.editor().addLinks("/Photos/Trip", List.of(first));
    laptop.editor().createFolder("/Photos/trip", "", List.of());
    laptop.editor().addLinks("/Photos/trip", List.of(second));
    syncDevices();
  }

  @ParameterizedTest
  @ValueSource(strings = {"link", "rule", "move"})
  void deletedAlbumDoesNotReturnWithASupersededChange(String edit) {
    Device phone = openDevice(3);
    phone.receiveFrom(desktop);
    Device relay = openDevice(4);
    switch (edit) {
      case "link" -> laptop.editor().addLinks("/Photos", List.of(late));
      case "rule" -> laptop.editor().putFolder("/Photos", "ext:pdf", List.of());
      default -> laptop.editor().createFolder("/Photos/New", "", List.of());
    }
    relay.receiveFrom(laptop);
    switch (edit) {
      case "link" -> relay.editor().addLinks("/Photos", List.of(late));
      case "rule" -> relay.editor().putFolder("/Photos", "ext:odt", List.of());
      default -> relay.editor().moveFolder("/Photos/New", "/New");
    }
    desktop.receiveFrom(relay);
    Id deletion = desktop.replica().write(Transaction::getNextId);
    desktop.editor().deleteFolder("/Photos");

    sendDesktopBatches(deletion, phone);
    boolean wasListed = phone.listNames("/").contains("Photos");
    phone.receiveFrom(laptop);

    assertThat(phone.listNames("/").contains("Photos")).isEqualTo(wasListed);
    phone.receiveFrom(relay);
    assertThat(phone.listNames("/")).doesNotContain("Photos");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionIsNotAppliedBeforeTheRemovalOfAnUncoveredLink(boolean hasConcurrentLink) {
    Device phone = openDevice(3);
    Device remover = openDevice(4);
    laptop.editor().addLinks("/Photos/Trip", List.of(late));
    phone.receiveFrom(laptop);
    remover.receiveFrom(laptop);
    remover.editor().removeLinks("/Photos/Trip", List.of(late));
    if (hasConcurrentLink) {
      desktop.editor().addLinks("/Photos/Trip", List.of(late));
    }
    desktop.receiveFrom(remover);
    // This supersedes the laptop's edit markers, so the deletion's vector omits its link.
    desktop.editor().addLinks("/Photos/Trip", List.of(createFile("other.jpg")));
    Id deletion = desktop.replica().write(Transaction::getNextId);
    desktop.editor().deleteFolder("/Photos");
    desktop.editor().createFolder("/Later", "", List.of());

    sendDesktopBatches(new Id(deletion.stream(), 1), phone);

    assertThat(phone.listNames("/")).containsExactly("Devices", "Photos");
    phone.receiveFrom(remover);
    assertThat(phone.listNames("/")).containsExactly("Devices", "Later");
  }

  @Test
  void deletionAndRestoreDoNotWaitForAnUnrelatedBacklog() {
    Device phone = openDevice(3);
    phone.receiveFrom(desktop);
    laptop.editor().createFolder("/Other", "", List.of());
    laptop.editor().moveFolder("/Other", "/Renamed");
    laptop.editor().addLinks("/Renamed", List.of(late));
    laptop.editor().removeLinks("/Renamed", List.of(late));
    desktop.receiveFrom(laptop);
    Id deletion = desktop.replica().write(Transaction::getNextId);

    Id album = desktop.editor().deleteFolder("/Photos");
    sendDesktopBatches(deletion, phone);
    assertThat(phone.listNames("/")).containsExactly("Devices");

    desktop.editor().restoreFolder(album);
    sendDesktopBatches(deletion, phone);
    assertThat(phone.listNames("/")).containsExactly("Devices", "Photos");
  }

  @Test
  void oneResolutionRestoresTheRecordsOfMergedParents() {
    laptop.editor().moveFolder("/Photos/Trip", "/Photos/Italy");
    desktop.editor().deleteFolder("/Photos/Trip");
    syncDevices();
    assertThat(desktop.listConflicts()).hasSize(1);

    keepLosingRevision();

    assertIsComplete("/Photos/Italy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"move", "rule", "delete"})
  void recordFromAFastClockHasTheWinnerOfItsAlbum(String edit) {
    // Equal timestamps are ordered by the random stream IDs, so one of the two orders differs.
    for (List<Device> order : List.of(List.of(desktop, laptop), List.of(laptop, desktop))) {
      String parent = "/" + clockMillis;
      for (Device device : order) {
        long offsetMillis = device.equals(laptop) ? 3_600_000 : 0;
        clockMillis += offsetMillis;
        device.editor().createFolder(parent + "/Album/" + offsetMillis, "", List.of());
        device.editor().putFolder(parent + "/Album", "ext:txt", List.of());
        clockMillis -= offsetMillis;
      }
      syncDevices();

      if (edit.equals("rule")) {
        order.getFirst().editor().putFolder(parent + "/Album", "ext:pdf", List.of());
        order.getLast().editor().putFolder(parent + "/Album", "ext:odt", List.of());
      } else {
        order.getFirst().editor().moveFolder(parent + "/Album", parent + "/Italy");
        if (edit.equals("move")) {
          order.getLast().editor().moveFolder(parent + "/Album", parent + "/Rome");
        } else {
          order.getLast().editor().deleteFolder(parent + "/Album");
        }
      }
      syncDevices();

      assertThat(desktop.listNames(parent))
          .allSatisfy(name -> assertThat(desktop.listNames(parent + "/" + name)).hasSize(2));
    }
    assertThat(desktop.listConflicts()).hasSize(2);
  }

  @Test
  void resolutionChoosesBetweenTwoCasesOfAName() {
    laptop.editor().moveFolder("/Photos/Trip", "/Photos/ITALY");
    desktop.editor().moveFolder("/Photos/Trip", "/Photos/italy");
    syncDevices();

    keepLosingRevision();

    assertThat(desktop.listNames("/Photos")).containsExactly("ITALY");
    assertThat(desktop.listConflicts()).isEmpty();
  }

  @Test
  void resolutionSeesAFolderEditThatIsInProgress() {
    laptop.editor().moveFolder("/Photos/Trip", "/Italy");
    desktop.editor().moveFolder("/Photos/Trip", "/Rome");
    syncDevices();
    FutureTask<Boolean> resolution = new FutureTask<>(this::keepLosingRevision, true);

    desktop
        .editor()
        .editWithFolderPaths((editor, _) -> {
          Thread resolver = Thread.ofPlatform().start(resolution);
          while (resolver.isAlive() && resolver.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
          return editor.createFolder("/Italy", "", List.of());
        });

    assertThatThrownBy(resolution::get).hasMessageContaining("/Italy already exists");
  }

  @Test
  void resolutionRefusesToMergeWithANewAlbum() {
    laptop.editor().moveFolder("/Photos/Trip", "/Italy");
    desktop.editor().moveFolder("/Photos/Trip", "/Rome");
    syncDevices();
    laptop.editor().createFolder("/Italy", "", List.of());
    syncDevices();

    assertThatThrownBy(this::keepLosingRevision).hasMessageContaining("/Italy already exists");
    desktop.editor().moveFolder("/Italy", "/Other");
    keepLosingRevision();
    assertIsComplete("/Italy");
  }

  @Test
  void resolutionMergesTheRecordsOfOneAlbumAgain() {
    desktop.editor().createFolder("/Album/Best", "", List.of());
    laptop.editor().createFolder("/Album/Rest", "", List.of());
    desktop.receiveFrom(laptop);
    desktop.editor().moveFolder("/Album", "/Italy");
    laptop.editor().moveFolder("/Album", "/Rome");
    syncDevices();

    keepLosingRevision();

    assertThat(desktop.listNames("/Italy")).containsExactly("Best", "Rest");
  }

  @Test
  void resolutionRefusesToMoveAFolderIntoItself() {
    laptop.editor().moveFolder("/Photos/Trip", "/Archive/Trip");
    desktop.editor().moveFolder("/Photos/Trip", "/Photos/Rome");
    syncDevices();
    desktop.editor().moveFolder("/Archive", "/Photos/Rome/Archive");

    assertThatThrownBy(this::keepLosingRevision).hasMessageContaining("into itself");
  }

  @Test
  void restoreRefusesToMergeASubfolderWithANewOne() {
    Id photos = deleteWhileCreating("/Photos", "/Photos/New");
    desktop.editor().createFolder("/Photos/Trip", "", List.of());

    assertThatThrownBy(() -> desktop.editor().restoreFolder(photos))
        .hasMessageContaining("/Photos/Trip already exists");
    desktop.editor().moveFolder("/Photos/Trip", "/Other");
    desktop.editor().restoreFolder(photos);
    assertIsComplete("/Photos/Trip");
  }

  @Test
  void restoreIgnoresTheSubfoldersOfANamesakeWithAnotherRule() {
    desktop.editor().putFolder("/Photos", "ext:pdf", List.of());
    Id photos = desktop.editor().deleteFolder("/Photos");
    desktop.editor().createFolder("/Photos/Trip", "", List.of());

    desktop.editor().restoreFolder(photos);

    assertThat(desktop.listFolders("")).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/Photos", "/Photos/Trip"})
  void renamedPlaceholderIsRestoredWithAllLinks(String deletedPath) {
    Id deleted = deleteWhileCreating(deletedPath, "/Photos/Trip/New");

    desktop.editor().moveFolder("/Photos/Trip", "/Photos/Italy");

    assertThat(desktop.listNames("/Photos/Italy")).containsExactly("New");
    desktop.editor().restoreFolder(deleted);
    assertThat(desktop.listNames("/Photos")).containsExactly("Italy");
    assertThat(desktop.listNames("/Photos/Italy"))
        .containsExactly("New", "first.jpg", "second.jpg");
  }

  @Test
  void offlineLinkKeepsAllRecordsOfAnAlbumInADeletedFolder() {
    Id album = desktop.listEntries("/Photos").getFirst().recordId();
    desktop.editor().deleteFolder("/Photos");

    desktop.editor().addLinkToDeletedFolder(album, late);

    assertThat(desktop.listNames("/Photos/Trip"))
        .containsExactly("first.jpg", "late.jpg", "second.jpg");
  }

  @Test
  void deletedPlaceholderIsRestorableAfterItsSubfolderHasLeft() {
    deleteWhileCreating("/Photos/Trip", "/Photos/Trip/New");
    Id placeholder = desktop.editor().deleteFolder("/Photos/Trip");
    laptop.editor().moveFolder("/Photos/Trip/New", "/New");
    syncDevices();

    desktop.editor().restoreFolder(placeholder);

    assertIsComplete("/Photos/Trip");
  }

  @Test
  void subfolderWithTheNameOfItsParentIsRestoredSeparately() {
    desktop.editor().createFolder("/Tax/Tax", "", List.of());
    syncDevices();
    Id parent = desktop.editor().deleteFolder("/Tax");
    laptop.editor().deleteFolder("/Tax/Tax");
    syncDevices();

    desktop.editor().restoreFolder(parent);

    assertThat(desktop.listNames("/Tax")).isEmpty();
  }

  @Test
  void moveDropsTheSuffixOfAClashThatHasEnded() {
    desktop.editor().createFolder("/Tax", "ext:pdf", List.of());
    laptop.editor().createFolder("/Tax", "ext:odt", List.of());
    syncDevices();
    List<String> paths = desktop.listFolders("").reversed();
    desktop.editor().deleteFolder(paths.get(1));

    desktop.editor().moveFolder(paths.getFirst(), "/Archive" + paths.getFirst());

    assertThat(desktop.listNames("/Archive")).containsExactly("Tax");
  }

  @Test
  void conflictOfAPlaceholderShowsBothNames() {
    deleteWhileCreating("/Photos/Trip", "/Photos/Trip/New");
    laptop.editor().moveFolder("/Photos/Trip", "/Photos/Italy");
    desktop.editor().moveFolder("/Photos/Trip", "/Photos/Rome");
    syncDevices();
    RevisionInfo loser = desktop.listConflicts().getFirst().losers().getFirst();

    assertThat(loser.value()).as("losing name").isEqualTo("/Photos/Italy");
    keepLosingRevision();
    assertThat(desktop.listNames("/Photos/Italy")).containsExactly("New");
  }

  @Test
  void losingRenameKeepsASubfolderOfADeletedFolder() {
    laptop.editor().moveFolder("/Photos/Trip", "/Photos/Italy");
    desktop.editor().moveFolder("/Photos/Trip", "/Photos/Rome");
    desktop.editor().deleteFolder("/Photos");
    syncDevices();

    assertIsComplete("/Photos/Rome");
    keepLosingRevision();
    assertIsComplete("/Photos/Italy");
    desktop.editor().deleteFolder("/Photos");
    assertThat(desktop.listFolders("")).isEmpty();
  }

  @Test
  void renameOfAPlaceholderKeepsAConcurrentRestore() {
    desktop.editor().restoreFolder(deleteWhileCreating("/Photos/Trip", "/Photos/Trip/New"));
    laptop.editor().moveFolder("/Photos/Trip", "/Photos/Italy");
    syncDevices();
    List<String> names = desktop.listNames("/Photos/Italy");

    assertThat(names).containsExactly("New", "first.jpg", "second.jpg");
    keepLosingRevision();
    assertThat(desktop.listNames("/Photos/Trip")).containsExactly("New", "first.jpg", "second.jpg");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepingTheNewNameOfAPlaceholderKeepsAConcurrentRestore(boolean isRenameLater) {
    Id deleted = deleteWhileCreating("/Photos/Trip", "/Photos/Trip/New");
    List<Runnable> edits =
        List.of(
            () -> desktop.editor().restoreFolder(deleted),
            () -> laptop.editor().moveFolder("/Photos/Trip", "/Photos/Italy"));
    (isRenameLater ? edits : edits.reversed()).forEach(Runnable::run);
    syncDevices();
    Conflict conflict = desktop.listConflicts().getFirst();

    if (isRenameLater) {
      desktop
          .editor()
          .resolveConflict(
              conflict.winner().revision(), List.of(conflict.losers().getFirst().revision()));
    } else {
      keepLosingRevision();
    }

    assertThat(desktop.listNames("/Photos/Italy"))
        .containsExactly("New", "first.jpg", "second.jpg");
    assertThat(desktop.listConflicts()).isEmpty();
    Id deletedAgain = desktop.editor().deleteFolder("/Photos/Italy");
    assertThat(desktop.listNames("/Photos")).isEmpty();
    desktop.editor().restoreFolder(deletedAgain);
    assertThat(desktop.listNames("/Photos/Italy"))
        .containsExactly("New", "first.jpg", "second.jpg");
  }

  @Test
  void renameOfAPlaceholderKeepsAConcurrentlyRestoredRule() {
    desktop.editor().createFolder("/Photos/Late", "name:late.jpg", List.of());
    syncDevices();
    desktop.editor().restoreFolder(deleteWhileCreating("/Photos/Late", "/Photos/Late/New"));
    laptop.editor().moveFolder("/Photos/Late", "/Photos/Last");
    syncDevices();
    assertThat(desktop.listNames("/Photos/Last")).containsExactly("New", "late.jpg");

    Id parent = desktop.editor().deleteFolder("/Photos");
    assertThat(desktop.listFolders("")).isEmpty();
    desktop.editor().restoreFolder(parent);
    assertThat(desktop.listNames("/Photos/Last")).containsExactly("New", "late.jpg");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredAndRenamedPlaceholderIsDeletedOnlyWithItsParent(boolean isRenamedAgain) {
    desktop.editor().restoreFolder(deleteWhileCreating("/Photos/Trip", "/Photos/Trip/New"));
    laptop.editor().moveFolder("/Photos/Trip", "/Photos/Italy");
    syncDevices();

    Id parent = deleteWhileCreating("/Photos", "/Photos/Italy/Newer");
    String path = isRenamedAgain ? "/Photos/Rome" : "/Photos/Italy";
    desktop.editor().moveFolder("/Photos/Italy", path);

    assertThat(desktop.tree().getView().listDeletedFolders(100, null).entries())
        .extracting(DeletedFolder::path)
        .containsExactly("/Photos");
    desktop.editor().restoreFolder(parent);
    assertThat(desktop.listNames(path)).containsExactly("New", "Newer", "first.jpg", "second.jpg");
  }

  @Test
  void placeholderThatLeftADeletedAncestorIsRestoredWithIt() {
    Id parent = deleteWhileCreating("/Photos", "/Photos/Trip/New");
    desktop.editor().moveFolder("/Photos/Trip", "/Italy");

    desktop.editor().restoreFolder(parent);

    syncDevices();
    assertThat(laptop.listNames("/Italy")).containsExactly("New", "first.jpg", "second.jpg");
    assertThat(desktop.listNames("/Italy")).containsExactly("New", "first.jpg", "second.jpg");
    assertThat(desktop.tree().getView().listDeletedFolders(100, null).entries()).isEmpty();
  }

  @Test
  void placeholderThatWasDeletedAfterItsMoveIsNotRestoredWithItsFormerAncestor() {
    Id parent = deleteWhileCreating("/Photos", "/Photos/Trip/New");
    desktop.editor().moveFolder("/Photos/Trip", "/Italy");
    desktop.editor().deleteFolder("/Italy");

    desktop.editor().restoreFolder(parent);

    assertThat(desktop.listNames("/")).contains("Photos").doesNotContain("Italy");
    assertThat(desktop.tree().getView().listDeletedFolders(100, null).entries())
        .extracting(DeletedFolder::path)
        .containsExactly("/Italy");
  }

  @Test
  void deletedMergedPlaceholderIsListedOnce() {
    deleteWhileCreating("/Photos/Trip", "/Photos/Trip/New");
    desktop.editor().moveFolder("/Photos/Trip", "/Italy");

    Id placeholder = desktop.editor().deleteFolder("/Italy");

    assertThat(desktop.tree().getView().listDeletedFolders(100, null).entries()).hasSize(1);
    // Each restore undoes one of the two deletions, for both merged records.
    desktop.editor().restoreFolder(placeholder);
    assertThat(desktop.listNames("/Italy")).containsExactly("New");
    desktop.editor().restoreFolder(placeholder);
    assertThat(desktop.listNames("/Italy")).containsExactly("New", "first.jpg", "second.jpg");
    assertThat(desktop.tree().getView().listDeletedFolders(100, null).entries()).isEmpty();
  }

  @Test
  void restoreOfAFormerAncestorDoesNotSplitAMergedPlaceholder() {
    Id parent = deleteWhileCreating("/Photos", "/Photos/Trip/New");
    desktop.editor().moveFolder("/Photos/Trip", "/Italy");
    Id placeholder = desktop.editor().deleteFolder("/Italy");
    desktop.editor().restoreFolder(placeholder);

    desktop.editor().restoreFolder(parent);

    assertThat(desktop.listNames("/Italy")).containsExactly("New");
    desktop.editor().restoreFolder(placeholder);
    assertThat(desktop.listNames("/Italy")).containsExactly("New", "first.jpg", "second.jpg");
  }

  @Test
  void placeholderThatWasDeletedBeforeItsMoveIsNotRestoredWithItsFormerAncestor() {
    Device phone = openDevice(3);
    phone.receiveFrom(desktop);
    Id parent = phone.editor().deleteFolder("/Photos");
    deleteWhileCreating("/Photos/Trip", "/Photos/Trip/New");
    desktop.receiveFrom(phone);
    desktop.editor().moveFolder("/Photos/Trip", "/Italy");

    desktop.editor().restoreFolder(parent);

    assertThat(desktop.listNames("/Italy")).containsExactly("New");
  }

  @Test
  void restoreOfAFormerAncestorKeepsTheNewParentOfAPlaceholderDeleted() {
    Id parent = deleteWhileCreating("/Photos", "/Photos/Trip/New");
    desktop.editor().createFolder("/Other", "", List.of());
    desktop.editor().moveFolder("/Photos/Trip", "/Other/Italy");
    desktop.editor().deleteFolder("/Other");

    desktop.editor().restoreFolder(parent);

    assertThat(desktop.listNames("/")).contains("Photos").doesNotContain("Other");
  }

  @Test
  void restoreOfAFormerAncestorKeepsTheNameOfAFolderThatReplacedAPlaceholder() {
    Id parent = deleteWhileCreating("/Photos", "/Photos/Trip/New");
    desktop.editor().moveFolder("/Photos/Trip", "/Italy");
    desktop.editor().deleteFolder("/Italy/New");
    desktop.editor().createFolder("/Italy", "second", List.of());

    desktop.editor().restoreFolder(parent);

    assertThat(desktop.listNames("/")).contains("Photos", "Italy");
    assertThat(desktop.listNames("/Italy")).containsExactly("second.jpg");
  }

  @Test
  void foldersWithANegationMergeInAnyOrderOfTheirWords() {
    desktop.editor().createFolder("/Photos/Rest", "jpg -first", List.of());
    laptop.editor().createFolder("/Photos/Rest", "-first jpg", List.of());
    syncDevices();

    assertThat(desktop.listNames("/Photos")).hasSize(2).contains("Rest");
  }

  private Id deleteWhileCreating(String deletedPath, String createdPath) {
    Id deleted = desktop.editor().deleteFolder(deletedPath);
    laptop.editor().createFolder(createdPath, "", List.of());
    syncDevices();
    return deleted;
  }

  private void sendDesktopBatches(Id firstChange, Device receiver) {
    for (Batch batch :
        desktop
            .replica()
            .storage
            .log
            .readBatches(
                firstChange,
                Long.MAX_VALUE,
                Integer.MAX_VALUE,
                Integer.MAX_VALUE,
                stored -> stored)) {
      receiver
          .replica()
          .environment
          .applyExecutor()
          .execute(() -> receiver.replica().receive(batch));
    }
  }

  private void keepLosingRevision() {
    keepLoser(desktop, desktop.listConflicts().getFirst());
  }

  private void syncDevices() {
    desktop.receiveFrom(laptop);
    laptop.receiveFrom(desktop);
  }

  private Device openDevice(int number) {
    Environment system = Device.open(number).replica().environment;
    Environment environment =
        new Environment(
            () -> clockMillis += 10,
            system.random(),
            system.applyExecutor(),
            system.scheduler(),
            system.pageAllocator(),
            system.limits());
    return Device.wrapReplica(
        Replica.open(new MemoryKeyValueStore(), new DeviceId(1, number), environment));
  }

  private Id createFile(String name) {
    return desktop
        .replica()
        .write(transaction ->
            transaction.create(Body.of(RecordType.FILE, volume, name.getBytes(UTF_8))));
  }

  private void assertIsComplete(String path) {
    assertThat(desktop.listNames(path)).containsExactly("first.jpg", "second.jpg");
  }
}
