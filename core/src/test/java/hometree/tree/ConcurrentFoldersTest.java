package hometree.tree;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.StreamHeader;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.store.MemoryKeyValueStore;
import hometree.store.log.Batch;
import hometree.tree.identity.Side;
import hometree.tree.service.Tree;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Folder edits of two replicas that exchange changes only on request. */
class ConcurrentFoldersTest {
  record Device(Replica replica, Tree tree, TreeEditor editor) {
    static Device open(int number) {
      return wrapReplica(
          Replica.openStandalone(new MemoryKeyValueStore(), new DeviceId(1, number)));
    }

    static Device wrapReplica(Replica replica) {
      Tree tree = new Tree(replica);
      return new Device(replica, tree, tree.getEditor());
    }

    List<Entry> listEntries(String path) {
      return tree.getView()
          .list(path, PageRequest.ofFirst(SortKey.NAME, false, PageRequest.MAX_LIMIT))
          .entries();
    }

    List<String> listNames(String path) {
      return listEntries(path).stream().map(Entry::name).toList();
    }

    List<Conflict> listConflicts() {
      return tree.getView().listConflicts(100, null).entries();
    }

    /**
     * Returns the paths of the virtual folders below {@code parent}, which is empty for the root.
     */
    List<String> listFolders(String parent) {
      return listEntries(parent + "/").stream()
          .filter(entry ->
              entry.type() == EntryType.DIRECTORY && entry.id().equals(entry.recordId().toString()))
          .map(entry -> parent + "/" + entry.name())
          .flatMap(path -> Stream.concat(Stream.of(path), listFolders(path).stream()))
          .toList();
    }

    void receiveFrom(Device source) {
      for (Id last : source.replica.getSnapshot().getFullVector().getEntries()) {
        Id first = new Id(last.stream(), replica.getSnapshot().getSequence(last.stream()) + 1);
        for (Batch batch :
            source.replica.storage.log.readBatches(
                first, last.sequence(), Integer.MAX_VALUE, Integer.MAX_VALUE, stored -> stored)) {
          replica.environment.applyExecutor().execute(() -> replica.receive(batch));
        }
      }
    }
  }

  private final Device desktop = Device.open(1);
  private final Device laptop = Device.open(2);
  private final Id volume =
      desktop.replica.write(transaction ->
          transaction.create(
              BodyCodec.encodeVolume(new Volume("media", desktop.replica.getDeviceId(), true))));
  private final Id first = createFile("first.jpg");
  private final Id second = createFile("second.jpg");
  private final Id late = createFile("late.jpg");

  @BeforeEach
  void createMergedAlbum() {
    syncDevices();
    desktop.editor.createFolder("/Album/Best", "", List.of());
    desktop.editor.addLinks("/Album", List.of(first));
    laptop.editor.createFolder("/Album/Rest", "", List.of());
    laptop.editor.addLinks("/Album", List.of(second));
    syncDevices();
  }

  @Test
  void concurrentLinkKeepsAllMergedRecords() {
    deleteWhileLinking();

    assertThat(desktop.listNames("/Album"))
        .containsExactly("Best", "Rest", "first.jpg", "late.jpg", "second.jpg");
  }

  @Test
  void dismissingTheLinkThatKeptAnAlbumKeepsTheAlbum() {
    deleteWhileLinking();
    deleteFile(late);

    desktop.editor.dismissMissing(List.of(late));

    assertIsComplete("/Album");
  }

  @Test
  void linkThatADeletionHadSeenDoesNotKeepTheAlbumBeforeItsRemovalArrives() {
    Device phone = Device.open(3);
    laptop.editor.addLinks("/Album", List.of(late));
    phone.receiveFrom(laptop);
    laptop.editor.removeLinks("/Album", List.of(late));
    syncDevices();
    Id firstDeletion = desktop.replica.write(Transaction::getNextId);
    desktop.editor.deleteFolder("/Album");

    for (Batch batch :
        desktop.replica.storage.log.readBatches(
            firstDeletion,
            Long.MAX_VALUE,
            Integer.MAX_VALUE,
            Integer.MAX_VALUE,
            stored -> stored)) {
      // A salvaged deletion has no dependencies beyond the IDs in its changes.
      StreamHeader header =
          new StreamHeader(firstDeletion.stream(), desktop.replica.getDeviceId(), Id.NONE);
      for (Batch copy :
          Batch.encode(header, batch.decodeChanges(), List.of(), batch.getChangeCount())) {
        phone.replica.environment.applyExecutor().execute(() -> phone.replica.receive(copy));
      }
    }

    assertThat(phone.listFolders("")).isEmpty();
  }

  @Test
  void ruleChangeOfASurvivorDoesNotConflictWithARename() {
    deleteWhileLinking();
    desktop.editor.moveFolder("/Album", "/Italy");
    laptop.editor.putFolder("/Album", "ext:pdf", List.of());
    syncDevices();

    assertThat(desktop.listNames("/Italy"))
        .containsExactly("Best", "Rest", "first.jpg", "late.jpg", "second.jpg");
    assertThat(desktop.listConflicts()).isEmpty();
  }

  @Test
  void losingRuleChangeKeepsTheAlbum() throws InterruptedException {
    laptop.editor.putFolder("/Album", "ext:pdf", List.of());
    Thread.sleep(2); // Gives the desktop's rule the greater timestamp.
    desktop.editor.putFolder("/Album", "ext:odt", List.of());
    desktop.editor.deleteFolder("/Album");
    syncDevices();

    assertIsComplete("/Album");
  }

  @Test
  void resolvingTheRuleOfADeletedAlbumLeavesItDeletedAndRestorable() {
    laptop.editor.putFolder("/Album", "ext:pdf", List.of());
    desktop.editor.putFolder("/Album", "ext:odt", List.of());
    syncDevices();
    Id album = desktop.editor.deleteFolder("/Album");

    keepLoser(desktop, desktop.listConflicts().getFirst());

    assertThat(desktop.listFolders("")).isEmpty();
    desktop.editor.restoreFolder(album);
    assertIsComplete("/Album");
  }

  @Test
  void detachingCopiesALinkWithoutRevivingItsAlbum() {
    desktop.editor.applyEdits(
        List.of(new Edit(first, Map.of(), List.of("holiday"), List.of(), Map.of())));
    desktop.editor.deleteFolder("/Album");
    deleteFile(first);
    desktop.editor.attachMissing(first, late);

    desktop.editor.detachEntry(late, Map.of(), Side.BOTH);

    assertThat(desktop.listFolders("")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void detachmentKeepsAConcurrentlyDeletedAlbumOnlyAfterANewLink(boolean addsLink) {
    deleteFile(first);
    desktop.editor.attachMissing(first, late);
    Id linked = createFile("linked.jpg");
    syncDevices();

    Id album = desktop.editor.deleteFolder("/Album");
    if (addsLink) {
      laptop.editor.addLinks("/Album", List.of(linked));
    }
    laptop.editor.detachEntry(late, Map.of(), Side.ENTRY);
    syncDevices();

    if (!addsLink) {
      assertThat(desktop.listFolders("")).isEmpty();
      desktop.editor.restoreFolder(album);
    }
    assertThat(desktop.listNames("/Album")).contains("Best", "Rest", "late.jpg", "second.jpg");
  }

  @Test
  void concurrentDetachmentsToOppositeSidesKeepATagThatBothSidesHeld() {
    for (Id file : List.of(first, late)) {
      desktop.editor.applyEdits(
          List.of(new Edit(file, Map.of(), List.of("holiday"), List.of(), Map.of())));
    }
    deleteFile(first);
    desktop.editor.attachMissing(first, late);
    syncDevices();

    desktop.editor.detachEntry(late, Map.of(), Side.ENTRY);
    laptop.editor.detachEntry(late, Map.of(), Side.OTHERS);
    syncDevices();

    assertThat(desktop.tree.getView().statById(late.toString()).tags()).containsExactly("holiday");
  }

  @Test
  void oneResolutionRenamesAllMergedRecords() throws InterruptedException {
    desktop.editor.moveFolder("/Album", "/Italy");
    Thread.sleep(5); // Gives the laptop's name the greater timestamp.
    laptop.editor.moveFolder("/Album", "/Summer");
    syncDevices();
    assertThat(desktop.listConflicts()).hasSize(1);

    keepLoser(desktop, desktop.listConflicts().getFirst());

    assertIsComplete("/Italy");
    assertThat(desktop.listConflicts()).isEmpty();
  }

  @Test
  void editsOfAPlaceholderRestoreNothing() {
    desktop.editor.deleteFolder("/Album");
    laptop.editor.createFolder("/Album/Best/New", "", List.of());
    syncDevices();

    desktop.editor.moveFolder("/Album", "/Italy");
    assertThat(desktop.listNames("/Italy")).containsExactly("Best");
    desktop.editor.addLinks("/Italy", List.of(late));
    assertThat(desktop.listNames("/Italy")).containsExactly("Best", "late.jpg");
    desktop.editor.putFolder("/Italy", "ext:pdf", List.of());
    desktop.editor.putFolder("/Italy/Best", "name:first*", List.of());

    assertThat(desktop.listFolders("")).containsExactly("/Italy", "/Italy/Best", "/Italy/Best/New");
    assertThat(desktop.listNames("/Italy/Best")).containsExactly("New", "first.jpg");
  }

  @Test
  void restoringRefusesToMergeWithANewAlbum() {
    Id album = desktop.editor.deleteFolder("/Album");
    desktop.editor.createFolder("/Album", "", List.of());

    assertThatThrownBy(() -> desktop.editor.restoreFolder(album))
        .hasMessageContaining("already exists");
    desktop.editor.moveFolder("/Album", "/Other");
    desktop.editor.restoreFolder(album);
    assertIsComplete("/Album");
  }

  @Test
  void undoneDeletionDoesNotExtendAConcurrentOne() throws InterruptedException {
    laptop.editor.addLinks("/Album", List.of(late));
    laptop.editor.restoreFolder(laptop.editor.deleteFolder("/Album"));
    Thread.sleep(5); // Gives the desktop's deletion the greater timestamp.
    desktop.editor.deleteFolder("/Album");
    syncDevices();

    assertThat(desktop.listNames("/Album")).contains("late.jpg");
  }

  @Test
  void moveDropsTheSuffixOfAClash() {
    desktop.editor.createFolder("/Trip", "kind:photo", List.of());
    laptop.editor.createFolder("/Trip", "kind:video", List.of());
    syncDevices();
    String path = desktop.listFolders("").getLast();

    desktop.editor.moveFolder(path, "/Archive" + path);

    assertThat(desktop.listNames("/Archive")).containsExactly("Trip");
  }

  @Test
  void moveChecksTheDepthOfTheSubtree() {
    assertThatThrownBy(() -> desktop.editor.moveFolder("/Album", "/a".repeat(64)))
        .hasMessageContaining("65 segments");
    desktop.editor.moveFolder("/Album", "/a".repeat(63));
  }

  @Test
  void editThatWouldPushOutALoserIsRefusedUntilAResolution() {
    int maxRoundCount = 4 * Transaction.MAX_OWN_LOSERS;
    List<String> losingNotes = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              for (int round = 0; round < maxRoundCount; round++) {
                setNote(desktop, "desktop " + round);
                setNote(laptop, "laptop " + round);
                syncDevices();
                losingNotes.addAll(listLosingNotes());
              }
            })
        .hasMessageContaining("resolve them first");
    syncDevices();

    assertThat(listLosingNotes())
        .hasSizeGreaterThan(Transaction.MAX_OWN_LOSERS)
        .containsAll(losingNotes);
    keepLoser(desktop, desktop.listConflicts().getFirst());
    syncDevices();
    setNote(desktop, "accepted");
    setNote(laptop, "accepted");
  }

  @Test
  void editsWithAnOldBaseAreBoundedToo() {
    assertThatThrownBy(() ->
            desktop.replica.write(transaction ->
                transaction.runWithBase(
                    _ -> false,
                    null,
                    _ ->
                        transaction.runKeepingLosers(_ ->
                            IntStream.range(0, Transaction.MAX_OWN_LOSERS + 2)
                                .mapToObj(index ->
                                    transaction.put(
                                        new RecordKey(first, Fields.NOTE),
                                        Body.ofText("note " + index)))
                                .toList()))))
        .hasMessageContaining("resolve them first");
  }

  @Test
  void concurrentDeletionsKeepAnAlbumThatNeitherHadInItsSubtree() {
    desktop.editor.createFolder("/Old", "", List.of());
    syncDevices();
    desktop.editor.createFolder("/Album/New", "", List.of());
    desktop.editor.createFolder("/Old/Draft", "", List.of());
    desktop.editor.deleteFolder("/Old");
    laptop.editor.moveFolder("/Album", "/Old/Album");
    laptop.editor.deleteFolder("/Old");
    syncDevices();

    assertThat(desktop.listNames("/Old/Album")).containsExactly("New");
  }

  @Test
  void resolvingTheNameOfASubfolderLeavesItsAlbumDeletedAndRestorable() {
    desktop.editor.moveFolder("/Album/Best", "/Album/Good");
    laptop.editor.moveFolder("/Album/Best", "/Album/Great");
    syncDevices();
    String losingName = desktop.listNames("/Album").contains("Good") ? "Great" : "Good";
    Id album = desktop.editor.deleteFolder("/Album");

    keepLoser(desktop, desktop.listConflicts().getFirst());
    syncDevices();

    assertThat(laptop.listFolders("")).isEmpty();
    laptop.editor.restoreFolder(album);
    assertThat(laptop.listNames("/Album"))
        .containsExactly(losingName, "Rest", "first.jpg", "second.jpg");
  }

  @Test
  void keepingAMoveOutOfADeletedAlbumShowsTheSubfolder() throws InterruptedException {
    laptop.editor.moveFolder("/Album/Best", "/Best");
    Thread.sleep(5); // Gives the desktop's name the greater timestamp.
    desktop.editor.moveFolder("/Album/Best", "/Album/Good");
    syncDevices();
    desktop.editor.deleteFolder("/Album");

    keepLoser(desktop, desktop.listConflicts().getFirst());

    assertThat(desktop.listFolders("")).containsExactly("/Best");
  }

  @Test
  void mergedAlbumThatAResolutionDeletedIsRestoredWhole() throws InterruptedException {
    Id album = desktop.editor.deleteFolder("/Album");
    Thread.sleep(5); // Gives the laptop's name the greater timestamp.
    laptop.editor.moveFolder("/Album", "/Italy");
    syncDevices();
    keepLoser(desktop, desktop.listConflicts().getFirst());
    assertThat(desktop.listFolders("")).isEmpty();

    desktop.editor.restoreFolder(album);

    assertIsComplete("/Album");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void placeholderWithANewLinkIsRestorable(boolean isRestoredIdShown) {
    Id album = desktop.editor.deleteFolder("/Album");
    boolean isParentOfBest =
        desktop.replica.getSnapshot().getAuthor(album).equals(desktop.replica.getDeviceId());
    laptop.editor.createFolder(
        isParentOfBest == isRestoredIdShown ? "/Album/Best/New" : "/Album/Rest/New", "", List.of());
    syncDevices();
    desktop.editor.addLinks("/Album", List.of(late));

    desktop.editor.restoreFolder(album);

    assertThat(desktop.listNames("/Album"))
        .containsExactly("Best", "Rest", "first.jpg", "late.jpg", "second.jpg");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/Album", "/Album/Best"})
  void albumWithLinksFromThousandsOfStreamsIsDeletableAndRestorable(String linkedFolder) {
    List<Id> files =
        IntStream.range(0, 3700).mapToObj(index -> createFile(index + ".jpg")).toList();
    for (Id file : files) {
      desktop.replica.endStream();
      desktop.editor.addLinks(linkedFolder, List.of(file));
    }

    Id album = desktop.editor.deleteFolder("/Album");
    assertThat(desktop.listFolders("")).isEmpty();
    desktop.editor.restoreFolder(album);
    assertThat(desktop.listNames("/Album")).contains("Best", "Rest");
    desktop.editor.deleteFolder("/Album");
    syncDevices();
    assertThat(laptop.listFolders("")).isEmpty();
  }

  @Test
  void subfolderOfADeletedAlbumIsRestorableByItsId() {
    Id subfolder = desktop.editor.createFolder("/Album/New", "", List.of());
    desktop.editor.deleteFolder("/Album");

    desktop.editor.restoreFolder(subfolder);

    assertThat(desktop.listFolders("")).containsExactly("/Album", "/Album/New");
  }

  /** A link that no deletion has seen keeps its folder's subfolders, whatever else happens. */
  @ParameterizedTest
  @MethodSource("streamSeeds")
  void onlyDeletionsAndCreationsChangeWhichFoldersExist(int seed) {
    Random random = new Random(seed);
    Map<Id, List<String>> foldersByUnseenLink = new HashMap<>();
    for (int step = 0; step < 60; step++) {
      Device device = random.nextBoolean() ? desktop : laptop;
      List<String> folders = device.listFolders("");
      Id file = List.of(first, second, late).get(random.nextInt(3));
      int action = random.nextInt(folders.isEmpty() ? 3 : 8);
      switch (action) {
        case 0 -> device.receiveFrom(device.equals(desktop) ? laptop : desktop);
        case 1 -> device.editor.createFolder("/Album/" + step, "", List.of());
        case 2 ->
            device.listConflicts().stream()
                .filter(conflict -> !conflict.winner().field().equals("folder"))
                .findFirst()
                .ifPresent(conflict -> keepLoser(device, conflict));
        case 3 -> {
          foldersByUnseenLink.keySet().removeIf(device.replica.getSnapshot()::covers);
          device.editor.deleteFolder("/Album");
        }
        case 4 ->
            device.editor.putFolder("/Album", "", List.of(random.nextBoolean() ? "year" : "kind"));
        default -> {
          foldersByUnseenLink.put(device.replica.write(Transaction::getNextId), folders);
          device.editor.addLinks("/Album", List.of(file));
          if (random.nextBoolean()) {
            device.editor.removeLinks("/Album", List.of(file));
          }
        }
      }
      if (action >= 2) {
        assertThat(device.listFolders(""))
            .as("action %d at step %d", action, step)
            .isEqualTo(action == 3 ? List.of() : folders);
      }
    }
    syncDevices();

    assertThat(desktop.listFolders("")).isEqualTo(laptop.listFolders(""));
    foldersByUnseenLink
        .values()
        .forEach(folders -> assertThat(desktop.listFolders("")).containsAll(folders));
  }

  static IntStream streamSeeds() {
    return IntStream.range(0, 100);
  }

  private void deleteWhileLinking() {
    desktop.editor.deleteFolder("/Album");
    laptop.editor.addLinks("/Album", List.of(late));
    syncDevices();
  }

  private void syncDevices() {
    desktop.receiveFrom(laptop);
    laptop.receiveFrom(desktop);
    assertThat(desktop.replica.getSnapshot().getDigest())
        .isEqualTo(laptop.replica.getSnapshot().getDigest());
  }

  static void keepLoser(Device device, Conflict conflict) {
    List<Id> losers = conflict.losers().stream().map(RevisionInfo::revision).toList();
    device.editor.resolveConflict(
        losers.getFirst(),
        Stream.concat(Stream.of(conflict.winner().revision()), losers.stream().skip(1)).toList());
  }

  private void setNote(Device device, String note) {
    device.editor.applyEdits(
        List.of(new Edit(first, Map.of(Fields.NOTE, note), List.of(), List.of(), Map.of())));
  }

  private List<String> listLosingNotes() {
    return desktop
        .replica
        .getSnapshot()
        .findState(new RecordKey(first, Fields.NOTE))
        .conflicts()
        .stream()
        .map(leaf -> leaf.body().decodeText())
        .toList();
  }

  private Id createFile(String name) {
    return desktop.replica.write(
        transaction -> transaction.create(Body.of(RecordType.FILE, volume, name.getBytes(UTF_8))));
  }

  private void deleteFile(Id file) {
    desktop.replica.write(transaction ->
        transaction.put(RecordKey.ofEntity(file), Body.ofTombstone(RecordType.FILE)));
  }

  private void assertIsComplete(String path) {
    assertThat(desktop.listNames(path)).containsExactly("Best", "Rest", "first.jpg", "second.jpg");
  }
}
