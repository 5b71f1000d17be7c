package hometree.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.index.SalvagedEdits;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.VersionVector;
import hometree.model.Volume;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.log.ChangeLog;
import hometree.sync.TestNetwork;
import hometree.sync.TestNetwork.Device;
import hometree.tree.Entry;
import hometree.tree.MissingEntry;
import hometree.tree.PageRequest;
import hometree.tree.RevisionInfo;
import hometree.tree.SortKey;
import hometree.tree.TreeEditor;
import hometree.tree.TreeFixture;
import hometree.tree.identity.Component;
import hometree.tree.identity.Edges;
import hometree.tree.service.Tree;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The author salvages edits whose originals an absent peer holds, and that peer returns. */
class SalvageTest {
  private static final RecordKey NOTE = RecordKey.ofHousehold("note");

  private final TestNetwork network = new TestNetwork();
  private final Device absent = network.start(3);
  private final Device peer = network.start(2);
  private Device author = network.start(1);
  private List<Id> files;
  private Id olderFolder;
  private Id damagedChange;

  @BeforeEach
  void writeChangesBeforeTheDamage() {
    network.connect(author, absent);
    files = network.createFiles(author, 3);
    olderFolder = createFolder(Id.NONE, "Older");
    damagedChange = network.setNote(author, "damaged", "1");
  }

  @Test
  void copyIsNoConflictAfterItsOriginalHasLeftTheHistory() {
    network.setNote(author, "note", "old");
    salvageEdits();
    overflowHistory(absent);
    reconnectAbsentPeer();
    assertThat(readNoteLeaves()).containsExactly("edit 39");
  }

  @Test
  void originalIsNoConflictAfterItsCopyHasLeftTheHistory() {
    network.setNote(author, "note", "old");
    salvageEdits();
    overflowHistory(peer);
    reconnectAbsentPeer();
    assertThat(readNoteLeaves()).containsExactly("edit 39");
  }

  @Test
  void copyStaysAConflictOfAConcurrentEdit() {
    network.setNote(author, "note", "salvaged");
    network.setNote(peer, "note", "concurrent");
    salvageEdits();
    reconnectAbsentPeer();
    assertThat(readNoteLeaves()).containsOnly("concurrent", "salvaged");
  }

  @Test
  void copyDoesNotSupersedeAConcurrentEditThatEqualsItsParent() {
    network.setNote(peer, "note", "equal");
    network.runFor(10);
    network.setNote(author, "note", "equal");
    network.runFor(10);
    network.setNote(author, "note", "salvaged");
    salvageEdits();
    assertThat(readNoteLeaves()).containsExactly("salvaged", "equal");
  }

  /** A replica that has the parent and the copy alone would show the parent as a conflict. */
  @Test
  void copyDependsOnTheConcurrentEditThatSupersededItsParent() {
    Id parent = network.setNote(absent, "note", "parent");
    Id concurrent = network.setNote(absent, "note", "concurrent");
    network.runFor(1000);
    Id copy =
        network.write(
            author,
            transaction ->
                transaction.putSalvaged(
                    NOTE,
                    Body.ofText("salvaged"),
                    transaction.getWallClockMillis(),
                    List.of(parent)));

    assertThat(new ChangeLog(author.replica.getStore()).readBatches(copy, copy.sequence(), 1, 1))
        .singleElement()
        .matches(batch -> batch.getDependencies().covers(concurrent));
  }

  @Test
  void parentThatArrivesAfterTheSalvageIsNoConflict() {
    salvageEditWithDamagedParent(NOTE);
    reconnectAbsentPeer();
    assertThat(readNoteLeaves()).containsExactly("salvaged");
  }

  @Test
  void valueThatTheDamagedParentSupersededIsAConflictUntilThatArrives() {
    network.setNote(author, "note", "superseded");
    salvageEditWithDamagedParent(NOTE);
    assertThat(readNoteLeaves()).containsExactly("salvaged", "superseded");
    reconnectAbsentPeer();
    assertThat(readNoteLeaves()).containsExactly("salvaged");
  }

  /** The salvaging device holds the same intact changes as in the previous test. */
  @Test
  void valueThatTheDamagedParentHadNotSeenStaysAConflict() {
    network.runFor(1000);
    absent.isRunning = false;
    network.setNote(author, "note", "superseded");
    network.runFor(1000);
    absent.isRunning = true;
    damagedChange =
        network.write(
            absent, transaction -> transaction.put(NOTE, Body.ofText("parent"), List.of()));
    network.runFor(1000);
    author.isRunning = false;
    network.write(
        author,
        transaction -> transaction.put(NOTE, Body.ofText("salvaged"), List.of(damagedChange)));
    salvageEdits();
    assertThat(readNoteLeaves()).containsExactly("salvaged", "superseded");
    reconnectAbsentPeer();
    assertThat(readNoteLeaves()).containsExactly("salvaged", "superseded");
  }

  @Test
  void salvagedFolderDoesNotPrecedeAnEarlierDiskChange() {
    network.runFor(1000);
    absent.isRunning = false;
    network.createFiles(author, 1);
    createFolder(Id.NONE, "Later");
    salvageEdits();

    assertThat(new Tree(peer.replica).getView().find("/Later")).isNotNull();
    assertThat(TestNetwork.countFiles(peer)).isEqualTo(files.size() + 1);
  }

  @Test
  void diskChangesAreSalvagedUnlessTheyContradictTheTree() {
    Id volume = createVolume();
    Id outer = createEntity(createDirectoryBody(volume, "outer"));
    Id inner = createEntity(createDirectoryBody(outer, "inner"));
    List<Id> photos =
        Stream.of("a", "b", "deleted", "taken")
            .map(name -> createEntity(TreeFixture.createFileBody(volume, name, name.length())))
            .toList();
    network.runFor(1000);
    absent.isRunning = false;
    damagedChange =
        network.write(
            author,
            transaction -> {
              transaction.put(RecordKey.ofEntity(inner), createDirectoryBody(volume, "inner"));
              transaction.put(RecordKey.ofEntity(photos.get(3)), Body.ofTombstone(RecordType.FILE));
              return transaction.create(createDirectoryBody(volume, "lost"));
            });
    createEntity(TreeFixture.createFileBody(damagedChange, "in lost", 1));
    createEntity(TreeFixture.createFileBody(volume, "taken", 9));
    putBody(author, RecordKey.ofEntity(outer), createDirectoryBody(inner, "cycle"));
    createEntity(
        TreeFixture.createFileBody(createEntity(createDirectoryBody(volume, "new")), "c", 1));
    putBody(author, RecordKey.ofEntity(photos.get(2)), Body.ofTombstone(RecordType.FILE));
    network.write(
        author,
        transaction -> {
          transaction.put(
              RecordKey.ofEntity(photos.get(0)), TreeFixture.createFileBody(volume, "b", 1));
          return transaction.put(
              RecordKey.ofEntity(photos.get(1)), TreeFixture.createFileBody(volume, "a", 1));
        });
    createFolder(Id.NONE, "Later");
    salvageEdits();

    String root = "/Devices/laptop/disk";
    assertThat(listNames(root)).containsExactlyInAnyOrder("new", "outer", "a", "b", "taken");
    assertThat(listNames(root + "/new")).containsExactly("c");
    assertThat(listNames(root + "/outer")).containsExactly("inner");
    assertThat(new Tree(peer.replica).getView().resolve(root + "/a").id())
        .isEqualTo(photos.get(1).toString());
    assertThat(TestNetwork.countFiles(peer)).isEqualTo(files.size() + 4);
  }

  @Test
  void deviceIsRecoveringUntilItsEditsAreSalvaged() {
    network.runFor(1000);
    absent.isRunning = false;
    network.createFiles(author, 1);
    createFolder(Id.NONE, "Later");
    network.createFiles(author, 1);
    restartWithDamage();
    List<Long> fileCountsWhenReady = new ArrayList<>();
    author.replica.addListener(snapshot -> {
      if (!author.engine.isRecovering()) {
        fileCountsWhenReady.add(snapshot.getFileCount());
      }
    });
    network.connect(author, peer);
    network.runFor(3000);
    network.setNote(author, "note", "after the salvage");

    // No edit follows the last file, so it is left to the scanner.
    assertThat(fileCountsWhenReady).containsOnly(files.size() + 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editWithoutACopyAppliesWhereTheGapIsFilledWhileItsSalvagerIsAway(boolean isMarker) {
    RecordKey key;
    Body replacement;
    if (isMarker) {
      key = new RecordKey(files.get(0), Fields.NOTE);
      putBody(author, key, Body.ofText("replaced"));
      damagedChange = putBody(author, new RecordKey(files.get(1), Fields.NOTE), Body.ofText("new"));
      replacement = Body.MARKER;
    } else {
      damagedChange = network.createFiles(absent, 1).getFirst();
      key = new RecordKey(damagedChange, Fields.NOTE);
      putBody(absent, key, Body.ofText("replaced"));
      replacement = Body.ofText("new");
    }
    network.runFor(1000);
    author.isRunning = false;
    putBody(author, key, replacement);
    createFolder(Id.NONE, "Later");
    salvageEdits();
    author.isRunning = false;
    reconnectAbsentPeer();

    assertThat(listNames("/")).containsExactly("Devices", "Later", "Older");
    assertThat(peer.replica.getSnapshot().findWinner(key).body()).isEqualTo(replacement);

    author.isRunning = true;
    network.connect(author, peer);
    network.runFor(10_000);
    assertThat(new SharedOrphans().listBatches(peer.replica.getSnapshot())).isEmpty();
  }

  @Test
  void salvagedFolderShowsWithoutTheDiskChangeInTheDestroyedBatch() {
    network.runFor(1000);
    absent.isRunning = false;
    damagedChange = network.createFiles(author, 1).getFirst();
    createFolder(Id.NONE, "Later");
    salvageEdits();

    assertThat(listNames("/")).containsExactly("Devices", "Later", "Older");
    assertThat(TestNetwork.countFiles(peer)).isEqualTo(files.size());
  }

  @Test
  void editWhoseOnlyBatchIsDamagedLeavesThePreviousValue() {
    network.runFor(1000);
    absent.isRunning = false;
    network.setNote(author, "note", "superseded");
    damagedChange = network.setNote(author, "note", "acknowledged");
    salvageEdits();

    assertThat(readNoteLeaves()).containsExactly("superseded");
  }

  @Test
  void folderIsListedOnceWhileItsSalvagerIsAway() {
    Id original = createFolder(Id.NONE, "Trip");
    salvageEdits();
    author.isRunning = false;
    putBody(absent, RecordKey.ofEntity(original), encodeFolder(Id.NONE, "Italy"));
    reconnectAbsentPeer();
    assertThat(listNames("/")).containsExactly("Devices", "Italy", "Older");
  }

  @Test
  void folderShowsTheEditsOfItsOriginalAndOfItsCopyWhileItsSalvagerIsAway() {
    Id volume = createVolume();
    List<Id> photos =
        Stream.of("a", "b", "c", "d")
            .map(name -> createEntity(TreeFixture.createFileBody(volume, name, 7)))
            .toList();
    damagedChange = network.setNote(author, "damaged", "2");
    Id original = createFolder(Id.NONE, "Trip");
    photos.subList(0, 3).forEach(photo -> addLink(photo, original));
    createFolder(original, "Rome");
    salvageEdits();
    Tree tree = new Tree(peer.replica);
    Id copy = Id.parse(tree.getView().resolve("/Trip").id());
    Body removal = Body.ofTombstone(RecordType.PROPERTY);
    addLink(photos.get(3), copy);
    createFolder(copy, "Child");
    putBody(author, createLinkKey(photos.get(1), copy), removal);
    network.runFor(1000);
    author.isRunning = false;
    putBody(absent, RecordKey.ofEntity(original), encodeFolder(olderFolder, "Italy"));
    putBody(absent, createLinkKey(photos.get(0), original), removal);
    assertThat(listNames(tree, "/Trip")).containsExactly("Child", "Rome", "a", "c", "d");
    reconnectAbsentPeer();

    assertThat(listNames(tree, "/")).containsExactly("Devices", "Older");
    assertThat(listNames(tree, "/Older/Italy")).containsExactly("Child", "Rome", "c", "d");
    assertThat(listNames("/Older/Italy")).containsExactly("Child", "Rome", "c", "d");

    editTree(tree, editor -> editor.addLinks("/Older/Italy", photos.subList(0, 2)));
    editTree(tree, editor -> editor.removeLinks("/Older/Italy", List.of(photos.get(2))));
    List<String> expectedNames = List.of("Child", "Rome", "a", "b", "d");
    assertThat(listNames(tree, "/Older/Italy")).isEqualTo(expectedNames);
    editTree(tree, editor -> editor.deleteFolder("/Older/Italy"));
    assertThat(listNames(tree, "/Older")).isEmpty();
    editTree(tree, editor -> editor.restoreFolder(original));
    assertThat(listNames(tree, "/Older/Italy")).isEqualTo(expectedNames);

    author.isRunning = true;
    network.connect(author, peer);
    network.runFor(10_000);
    assertThat(SalvagedEdits.isMergedCopy(peer.replica.getSnapshot(), copy)).isTrue();
    assertThat(listNames(tree, "/")).containsExactly("Devices", "Older");
    assertThat(listNames(tree, "/Older/Italy")).isEqualTo(expectedNames);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionOfEitherAliasAppliesWhileTheSalvagerIsAway(boolean isCopyDeleted) {
    Id original = createFolder(Id.NONE, "Trip");
    createFolder(original, "Child");
    Id lastLink = addLink(files.get(0), original);
    salvageEdits();
    author.isRunning = false;
    if (isCopyDeleted) {
      editTree(new Tree(peer.replica), editor -> editor.deleteFolder("/Trip"));
    } else {
      deleteFolder(absent, original, lastLink);
    }
    reconnectAbsentPeer();
    assertThat(listNames("/")).containsExactly("Devices", "Older");
  }

  @Test
  void cycleThroughBothAliasesListsEachFolderOnce() {
    Id original = createFolder(Id.NONE, "Trip");
    salvageEdits();
    author.isRunning = false;
    Id copy = Id.parse(new Tree(peer.replica).getView().resolve("/Trip").id());
    putBody(peer, RecordKey.ofEntity(olderFolder), encodeFolder(copy, "Older"));
    putBody(absent, RecordKey.ofEntity(original), encodeFolder(olderFolder, "Trip"));
    reconnectAbsentPeer();
    assertThat(listNames("/")).containsExactly("Devices", "Older");
    assertThat(listNames("/Older")).containsExactly("Trip");
    assertThat(listNames("/Older/Trip")).isEmpty();
  }

  @Test
  void noteOfAFileThatWasRecordedAfterTheDamageIsOnItsCopy() {
    Id volume = createVolume();
    network.runFor(1000);
    author.isRunning = false;
    damagedChange = network.setNote(author, "damaged", "2");
    Id file = createEntity(TreeFixture.createFileBody(volume, "file", 7));
    putBody(author, new RecordKey(file, Fields.NOTE), Body.ofText("salvaged"));
    salvageEdits();

    Tree tree = new Tree(peer.replica);
    assertThat(readFileNotes(Id.parse(tree.getView().resolve("/Devices/laptop/disk/file").id())))
        .containsExactly("salvaged");
    assertThat(tree.getView().listMissing(null, 10, null).entries()).isEmpty();
  }

  @Test
  void noteOfAFileInTheDamagedBatchIsListedAsMissing() {
    network.runFor(1000);
    author.isRunning = false;
    Id file = createDamagedFile();
    putBody(author, new RecordKey(file, Fields.NOTE), Body.ofText("first"));
    putBody(author, new RecordKey(file, Fields.NOTE), Body.ofText("second"));
    salvageEdits();

    assertThat(new Tree(peer.replica).getView().listMissing(null, 10, null).entries())
        .flatMap(MissingEntry::values)
        .map(RevisionInfo::value)
        .containsExactly("second");
  }

  @Test
  void noteWithoutAnAnchorReachesItsFileOnceThatArrives() {
    RecordKey key = new RecordKey(createDamagedFile(), Fields.NOTE);
    network.runFor(1000);
    author.isRunning = false;
    putBody(author, key, Body.ofText("salvaged"));
    salvageEdits();
    reconnectAbsentPeer();

    assertThat(readFileNotes(key.subject())).containsExactly("salvaged");
    assertThat(new Tree(peer.replica).getView().listMissing(null, 10, null).entries()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noteWithoutAnAnchorSupersedesOnlyWhatItsAuthorHadSeen(boolean hasConcurrentEdit) {
    RecordKey key = new RecordKey(createDamagedFile(), Fields.NOTE);
    Id first = putBody(author, key, Body.ofText("first"));
    network.runFor(1000);
    author.isRunning = false;
    putBody(author, key, Body.ofText("second"));
    putBody(author, key, Body.ofText("third"));
    damageBatch(author.replica.getStore(), first);
    salvageEdits();
    if (hasConcurrentEdit) {
      putBody(absent, key, Body.ofText("concurrent"));
    }
    reconnectAbsentPeer();

    assertThat(readFileNotes(key.subject()))
        .isEqualTo(hasConcurrentEdit ? List.of("concurrent", "third") : List.of("third"));
  }

  @Test
  void noteWithoutAnAnchorDoesNotReturnAfterItsOriginalWasSuperseded() {
    RecordKey key = new RecordKey(createDamagedFile(), Fields.NOTE);
    putBody(author, key, Body.ofText("superseded"));
    salvageEdits();
    putBody(absent, key, Body.ofText("current"));
    reconnectAbsentPeer();

    assertThat(readFileNotes(key.subject())).containsExactly("current");
    assertThat(new Tree(peer.replica).getView().listMissing(null, 10, null).entries()).isEmpty();
  }

  @Test
  void removalWithoutAnAnchorReachesItsFileOnceThatArrives() {
    RecordKey key = new RecordKey(createDamagedFile(), Fields.NOTE);
    Id first = putBody(author, key, Body.ofText("removed"));
    network.runFor(1000);
    author.isRunning = false;
    putBody(author, key, Body.ofTombstone(RecordType.PROPERTY));
    damageBatch(author.replica.getStore(), first);
    salvageEdits();
    reconnectAbsentPeer();

    assertThat(peer.replica.getSnapshot().covers(first)).isTrue();
    assertThat(Component.of(peer.replica.getSnapshot(), key.subject()).isAnnotated()).isFalse();
  }

  @Test
  void noteWithoutAnAnchorGetsThePathOfItsOrphanedFile() {
    network.runFor(1000);
    author.isRunning = false;
    Id volume = createVolume();
    Id outer = createEntity(Body.of(RecordType.DIRECTORY, volume, "outer".getBytes(UTF_8)));
    damagedChange = network.setNote(author, "damaged", "2");
    Id inner = createEntity(Body.of(RecordType.DIRECTORY, outer, "inner".getBytes(UTF_8)));
    Id file = createEntity(TreeFixture.createFileBody(inner, "draft", 7));
    putBody(author, RecordKey.ofEntity(file), TreeFixture.createFileBody(inner, "final", 7));
    putBody(author, new RecordKey(file, Fields.NOTE), Body.ofText("salvaged"));
    putBody(author, RecordKey.ofEntity(file), Body.ofTombstone(RecordType.FILE));
    createFolder(Id.NONE, "Later");
    salvageEdits();

    assertThat(new Tree(peer.replica).getView().listMissing(null, 10, null).entries())
        .singleElement()
        .satisfies(entry -> assertThat(entry.lastPath()).endsWith("/outer/inner/final"));
  }

  @Test
  void deletedFileIsMissingOnceAfterTheOriginalOfItsSalvagedNoteArrives() {
    Id volume = createVolume();
    damagedChange = network.setNote(author, "damaged", "2");
    Body body = TreeFixture.createFileBody(volume, "file", 7);
    Id file = createEntity(body);
    putBody(author, new RecordKey(file, Fields.NOTE), Body.ofText("salvaged"));
    putBody(author, RecordKey.ofEntity(file), body.asDeleted());
    salvageEdits();
    reconnectAbsentPeer();

    assertThat(new Tree(peer.replica).getView().listMissing(null, 10, null).entries())
        .singleElement()
        .satisfies(entry -> assertThat(entry.id()).isEqualTo(file));
    assertThat(readFileNotes(file)).containsExactly("salvaged");
  }

  @Test
  void rewrittenAnchorPrecedesTheSalvagedNote() {
    network.runFor(1000);
    author.isRunning = false;
    Id file = createEntity(TreeFixture.createFileBody(createVolume(), "file", 7));
    damagedChange = network.setNote(author, "damaged", "2");
    putBody(author, new RecordKey(file, Fields.NOTE), Body.ofText("salvaged"));
    restartWithDamage();
    new Tree(author.replica).close();
    network.connect(author, peer);
    network.runFor(3000);

    ReplicaSnapshot snapshot = peer.replica.getSnapshot();
    assertThat(snapshot.findWinner(new RecordKey(file, Fields.ANCHOR)).id())
        .isLessThan(snapshot.findWinner(new RecordKey(file, Fields.NOTE)).id());
  }

  @Test
  void matchedSubstituteHasNoConflictWithTheDamagedParentOfItsNote() {
    RecordKey key = new RecordKey(createDamagedFile(), Fields.NOTE);
    Id first = putBody(author, key, Body.ofText("first"));
    network.runFor(1000);
    author.isRunning = false;
    putBody(author, key, Body.ofText("second"));
    damageBatch(author.replica.getStore(), first);
    salvageEdits();
    Id substitute =
        new Tree(author.replica).getView().listMissing(null, 10, null).entries().getFirst().id();
    network.write(
        author, transaction -> Edges.connectEntries(transaction, substitute, files.getFirst()));
    reconnectAbsentPeer();
    network.write(
        author, transaction -> Edges.connectEntries(transaction, key.subject(), files.getFirst()));
    network.runFor(1000);

    // The original has arrived too, and equal leaves are no conflict.
    assertThat(readFileNotes(key.subject())).containsOnly("second");
    assertThat(new Tree(peer.replica).getView().listConflicts(10, null).entries()).isEmpty();
  }

  @Test
  void concurrentEditOfTheDamagedParentStaysAConflict() {
    salvageEditWithDamagedParent(NOTE);
    network.setNote(absent, "note", "concurrent");
    reconnectAbsentPeer();
    assertThat(readNoteLeaves()).containsExactly("concurrent", "salvaged");
  }

  @Test
  void markerOfTheCopyAlsoSupersedesTheDamagedParent() {
    Id file = files.getFirst();
    RecordKey key = new RecordKey(file, Fields.NOTE);
    salvageEditWithDamagedParent(key);
    reconnectAbsentPeer();
    putBody(peer, key, Body.MARKER);
    assertThat(Component.of(peer.replica.getSnapshot(), file).readAnnotations()).isEmpty();
  }

  @Test
  void salvagedMarkerSupersedesTheDamagedParentThatArrivesLater() {
    RecordKey key = salvageMarkerWithDamagedParent();
    reconnectAbsentPeer();

    assertThat(peer.replica.getSnapshot().findWinner(key).body()).isEqualTo(Body.MARKER);
  }

  @Test
  void salvagedMarkerSupersedesTheDamagedParentWhileItsSalvagerIsAway() {
    RecordKey key = salvageMarkerWithDamagedParent();
    author.isRunning = false;
    reconnectAbsentPeer();

    Component component = Component.of(peer.replica.getSnapshot(), key.subject());
    assertThat(component.readAnnotations()).isEmpty();
    assertThat(component.findValueRow(Fields.NOTE)).isEqualTo(RecordTable.NONE);
    assertThat(component.isAnnotated()).isFalse();
  }

  @Test
  void salvagedMarkerLeavesAConcurrentValueWhileItsSalvagerIsAway() {
    Device other = network.start(4);
    network.connect(other, absent);
    network.runFor(1000);
    other.isRunning = false;
    putBody(other, new RecordKey(files.get(0), Fields.NOTE), Body.ofText("concurrent"));
    RecordKey key = salvageMarkerWithDamagedParent();
    author.isRunning = false;
    other.isRunning = true;
    network.connect(other, peer);
    reconnectAbsentPeer();

    assertThat(readFileNotes(key.subject())).containsExactly("concurrent");
    assertThat(peer.replica.getSnapshot().findWinner(key).body().decodeText())
        .isEqualTo("concurrent");
  }

  @Test
  void folderKeepsTheEditsOfItsOriginalAndOfItsCopy() {
    Id original = createFolder(Id.NONE, "Trip");
    addLink(files.get(0), original);
    addLink(files.get(1), original);
    salvageEdits();
    Id copy = Id.parse(new Tree(peer.replica).getView().resolve("/Trip").id());
    addLink(files.get(2), copy);
    createFolder(copy, "Child");
    putBody(absent, RecordKey.ofEntity(original), encodeFolder(Id.NONE, "Italy"));
    putBody(absent, createLinkKey(files.get(0), original), Body.ofTombstone(RecordType.PROPERTY));
    reconnectAbsentPeer();

    assertThat(listNames("/")).containsExactly("Devices", "Italy", "Older");
    assertThat(listNames("/Italy")).contains("Child");
    ReplicaSnapshot snapshot = peer.replica.getSnapshot();
    assertThat(files)
        .map(file -> snapshot.findWinner(createLinkKey(file, original)).body().deleted())
        .containsExactly(true, false, false);
    assertThat(snapshot.nextConflictedRow(0)).isNegative();
  }

  @Test
  void renameOfTheCopyAppliesToTheOriginal() {
    createFolder(createFolder(Id.NONE, "Trip"), "Child");
    salvageEdits();
    Id copy = Id.parse(new Tree(peer.replica).getView().resolve("/Trip").id());
    putBody(peer, RecordKey.ofEntity(copy), encodeFolder(Id.NONE, "Italy"));
    reconnectAbsentPeer();
    assertThat(listNames("/")).containsExactly("Devices", "Italy", "Older");
    assertThat(listNames("/Italy")).containsExactly("Child");
    assertThat(peer.replica.getSnapshot().nextConflictedRow(0)).isNegative();
  }

  @Test
  void copiesDoNotReviveFoldersThatThePeerDeleted() {
    Id original = createFolder(Id.NONE, "Trip");
    addLink(files.get(0), original);
    Id lastLink = addLink(files.get(0), olderFolder);
    salvageEdits();
    deleteFolder(absent, original, lastLink);
    deleteFolder(absent, olderFolder, lastLink);
    reconnectAbsentPeer();
    assertThat(listNames("/")).containsExactly("Devices");
  }

  @ParameterizedTest
  @ValueSource(strings = {Fields.EDITED, Fields.MOVED})
  void copiedEditMarkersDoNotReviveFoldersThatThePeerDeleted(String field) {
    Id original = createFolder(Id.NONE, "Trip");
    putBody(author, new RecordKey(original, field), Body.ofText(""));
    Id child = createFolder(olderFolder, "Child");
    Id lastMarker = putBody(author, new RecordKey(child, field), Body.ofText(""));
    salvageEdits();
    deleteFolder(absent, original, lastMarker);
    deleteFolder(absent, olderFolder, lastMarker);
    reconnectAbsentPeer();
    assertThat(listNames("/")).containsExactly("Devices");
  }

  @Test
  void copyOfASupersededEditMarkerDoesNotReviveItsFolder() {
    RecordKey key = new RecordKey(olderFolder, Fields.EDITED);
    putBody(author, key, Body.ofText(""));
    salvageEdits();
    deleteFolder(absent, olderFolder, putBody(absent, key, Body.ofText("")));
    reconnectAbsentPeer();
    assertThat(listNames("/")).containsExactly("Devices");
  }

  @Test
  void copyOfAnUnseenEditMarkerKeepsItsFolder() {
    network.runFor(1000);
    author.isRunning = false;
    putBody(author, new RecordKey(olderFolder, Fields.EDITED), Body.ofText(""));
    salvageEdits();
    deleteFolder(absent, olderFolder, damagedChange);
    reconnectAbsentPeer();
    assertThat(listNames("/")).containsExactly("Devices", "Older");
  }

  @Test
  void salvagedDeletionCoversTheSalvagedLinks() {
    Id original = createFolder(Id.NONE, "Trip");
    deleteFolder(author, original, addLink(files.get(0), original));
    salvageEdits();
    assertThat(listNames("/")).containsExactly("Devices", "Older");
  }

  @Test
  void deletionOfTheCopyAppliesToTheOriginal() {
    addLink(files.get(0), createFolder(Id.NONE, "Trip"));
    salvageEdits();
    Id copy = Id.parse(new Tree(peer.replica).getView().resolve("/Trip").id());
    deleteFolder(
        peer, copy, peer.replica.getSnapshot().findWinner(createLinkKey(files.get(0), copy)).id());
    reconnectAbsentPeer();
    assertThat(listNames("/")).containsExactly("Devices", "Older");
  }

  @Test
  void markerIsDroppedWithTheCopyOfItsValue() {
    RecordKey original = new RecordKey(files.get(0), "note");
    RecordKey copy = new RecordKey(files.get(1), "note");
    network.write(author, transaction -> transaction.put(original, Body.ofText("kept")));
    damagedChange =
        network.write(author, transaction -> transaction.put(copy, Body.ofText("kept")));
    network.write(author, transaction -> transaction.put(original, Body.MARKER));
    salvageEdits();
    assertThat(peer.replica.getSnapshot().findWinner(original).body())
        .isEqualTo(Body.ofText("kept"));
  }

  @Test
  void scannerCompletesASalvagedHalfOfAnEdge() {
    Id first = files.get(0);
    Id second = files.get(1);
    Body half = Body.of(RecordType.PROPERTY, first, new byte[0]);
    network.write(
        author,
        transaction -> transaction.put(new RecordKey(second, Fields.EDGE_PREFIX + first), half));
    salvageEdits();
    network.write(author, transaction -> Edges.connectEntries(transaction, first, second));
    assertThat(Component.of(author.replica.getSnapshot(), first).listMembers())
        .containsExactly(first, second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editOfAMissingFileWaitsForItAcrossRestarts(boolean isOwnBatchDamagedToo) {
    Id file = network.createFiles(absent, 1).getFirst();
    network.runFor(1000);
    author.isRunning = false;
    Id unsyncedChange = network.setNote(author, "unsynced", "1");
    if (isOwnBatchDamagedToo) {
      author.replica.getStore().write(List.of(ChangeLog.createDeletion(unsyncedChange)), true);
    }
    RecordKey note = new RecordKey(file, Fields.NOTE);
    putBody(author, note, Body.ofText("written while away"));
    addLink(file, createFolder(Id.NONE, "Trip"));
    damagedChange = file;
    salvageEdits();
    assertThat(listNames("/")).containsExactly("Devices", "Older", "Trip");

    author.isRunning = false;
    author = network.start(1, TestNetwork.copyStore(author.replica.getStore()));
    network.runFor(1000);
    assertThat(author.engine.isRecovering()).isFalse();
    network.connect(author, absent);
    reconnectAbsentPeer();

    ReplicaSnapshot snapshot = peer.replica.getSnapshot();
    assertThat(snapshot.findWinner(note).body()).isEqualTo(Body.ofText("written while away"));
    assertThat(listNames("/")).containsExactly("Devices", "Older", "Trip");
    Id folder = Id.parse(new Tree(peer.replica).getView().resolve("/Trip").id());
    assertThat(snapshot.findWinner(createLinkKey(file, folder)).body().deleted()).isFalse();
    assertThat(TestNetwork.countBytes(author.replica.getStore(), KeySpace.ORPHAN)).isZero();
  }

  @Test
  void ownBacklogIsAppliedBeforeTheDeviceIsReady() {
    Id file = network.createFiles(absent, 1).getFirst();
    network.runFor(1000);
    author.isRunning = false;
    putBody(author, new RecordKey(file, Fields.NOTE), Body.ofText("depends on the damaged batch"));
    RecordKey note = new RecordKey(network.createFiles(author, 100_000).getLast(), Fields.NOTE);
    Id edit = putBody(author, note, Body.ofText("follows the backlog"));
    KeyValueStore store = TestNetwork.copyStore(author.replica.getStore());
    store.write(List.of(ChangeLog.createDeletion(file)), true);

    Device restarted = network.start(1, store);
    List<Boolean> hasEditWhenReady = new ArrayList<>();
    restarted.replica.addListener(snapshot -> {
      restarted.engine.tick();
      if (!restarted.engine.isRecovering()) {
        hasEditWhenReady.add(snapshot.covers(edit));
      }
    });
    network.connect(restarted, absent);
    network.runFor(3000);

    assertThat(hasEditWhenReady).containsOnly(true);
  }

  @Test
  void manyEditsOfOneFileAreSalvagedInBoundedCommitsWithFewProperties() {
    RecordKey rating = new RecordKey(files.getFirst(), Fields.RATING);
    network.write(
        author,
        transaction ->
            IntStream.range(0, 40_000)
                .mapToObj(index -> transaction.put(rating, Body.ofText(String.valueOf(index % 5))))
                .toList());
    author.isRunning = false;
    KeyValueStore store = TestNetwork.copyStore(author.replica.getStore());
    store.write(List.of(ChangeLog.createDeletion(damagedChange)), true);

    Device restarted = network.start(1, store);
    List<Long> changeCounts = new ArrayList<>(List.of(0L));
    restarted.replica.addListener(snapshot -> changeCounts.add(snapshot.getChangeCount()));
    network.connect(restarted, peer);
    network.runFor(3000);

    assertThat(changeCounts.getLast()).isGreaterThan(40_000);
    for (int index = 1; index < changeCounts.size(); index++) {
      assertThat(changeCounts.get(index) - changeCounts.get(index - 1))
          .isLessThanOrEqualTo(Limits.DEFAULT.commitChanges());
    }
    ReplicaSnapshot snapshot = restarted.replica.getSnapshot();
    assertThat(snapshot.findState(rating).leaves())
        .map(leaf -> leaf.body().decodeText())
        .containsExactly("4");
    assertThat(snapshot.getRecordCount()).isLessThan(100);
    assertThat(SalvagedEdits.readOriginals(snapshot, files.getFirst())).hasSize(40_000);
  }

  @Test
  void orphanedBatchOfALostDeviceIsAppliedWhenAPeerFillsTheGap() {
    Device lost = network.start(4);
    network.connect(lost, author);
    network.setNote(lost, "first", "1");
    damagedChange = network.setNote(lost, "second", "2");
    network.runFor(2000);
    absent.isRunning = false;
    Id onlyOnAuthor = network.setNote(lost, "third", "3");
    network.runFor(1000);
    lost.isRunning = false;
    salvageEdits();
    assertThat(author.replica.getSnapshot().covers(onlyOnAuthor)).isFalse();

    network.connect(author, network.start(3, TestNetwork.copyStore(absent.replica.getStore())));
    network.runFor(3000);

    assertThat(peer.replica.getSnapshot().covers(onlyOnAuthor)).isTrue();
  }

  /** No peer receives the original edit, and only the absent one has its parent. */
  private void salvageEditWithDamagedParent(RecordKey key) {
    network.runFor(1000);
    damagedChange = putBody(absent, key, Body.ofText("parent"));
    network.runFor(1000);
    author.isRunning = false;
    putBody(author, key, Body.ofText("salvaged"));
    salvageEdits();
  }

  private RecordKey salvageMarkerWithDamagedParent() {
    RecordKey key = new RecordKey(files.get(0), Fields.NOTE);
    network.runFor(1000);
    damagedChange = putBody(absent, key, Body.ofText("parent"));
    network.runFor(1000);
    author.isRunning = false;
    putBody(author, new RecordKey(files.get(1), Fields.NOTE), Body.ofText("replacement"));
    putBody(author, key, Body.MARKER);
    salvageEdits();
    return key;
  }

  private void salvageEdits() {
    restartWithDamage();
    network.connect(author, peer);
    network.runFor(3000);
  }

  private void restartWithDamage() {
    network.runFor(1000);
    author.isRunning = false;
    KeyValueStore store = TestNetwork.copyStore(author.replica.getStore());
    damageBatch(store, damagedChange);
    author = network.start(1, store);
  }

  private Id createVolume() {
    DeviceId device = author.replica.getDeviceId();
    putBody(
        author,
        RecordKey.ofHousehold(Fields.MEMBER_PREFIX + device),
        BodyCodec.encodeMember(new Member(device, "laptop", "")));
    return createEntity(BodyCodec.encodeVolume(new Volume("disk", device, false)));
  }

  private static Body createDirectoryBody(Id parent, String name) {
    return Body.of(RecordType.DIRECTORY, parent, name.getBytes(UTF_8));
  }

  private Id createDamagedFile() {
    damagedChange = network.createFiles(author, 1).getFirst();
    return damagedChange;
  }

  private Id createEntity(Body body) {
    return network.write(author, transaction -> transaction.create(body));
  }

  private static void damageBatch(KeyValueStore store, Id lastChange) {
    store.putDurably(ChangeLog.createDeletion(lastChange).key(), new byte[] {1, 2, 3, 4, 5});
  }

  private List<String> readFileNotes(Id file) {
    return Component.of(peer.replica.getSnapshot(), file).readAnnotations().values().stream()
        .flatMap(annotation -> annotation.leaves().stream())
        .map(leaf -> leaf.body().decodeText())
        .toList();
  }

  private void reconnectAbsentPeer() {
    network.connect(absent, peer);
    network.runFor(5000);
  }

  private void overflowHistory(Device device) {
    for (int index = 0; index < 40; index++) {
      network.setNote(device, "note", "edit " + index);
    }
  }

  private List<String> readNoteLeaves() {
    ReplicaSnapshot snapshot = peer.replica.getSnapshot();
    return snapshot.omitSupersededLeaves(snapshot.findState(NOTE)).leaves().stream()
        .map(leaf -> leaf.body().decodeText())
        .toList();
  }

  private List<String> listNames(String path) {
    return listNames(new Tree(peer.replica), path);
  }

  /** An edit waits for its commit, which runs on this thread. */
  private void editTree(Tree tree, Consumer<TreeEditor> edit) {
    CompletableFuture<Void> result =
        CompletableFuture.runAsync(() -> edit.accept(tree.getEditor()));
    while (!result.isDone()) {
      network.runTasks();
      Thread.onSpinWait();
    }
    result.join();
    network.runFor(1);
  }

  private static List<String> listNames(Tree tree, String path) {
    PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, 10);
    return tree.getView().list(path, request).entries().stream().map(Entry::name).toList();
  }

  private Id createFolder(Id parent, String name) {
    return network.write(author, transaction -> transaction.create(encodeFolder(parent, name)));
  }

  private void deleteFolder(Device device, Id folder, Id lastSeenEdit) {
    putBody(
        device,
        new RecordKey(folder, Fields.DELETED_EDITS),
        BodyCodec.encodeVector(VersionVector.of(List.of(lastSeenEdit))));
    RecordKey key = RecordKey.ofEntity(folder);
    putBody(device, key, device.replica.getSnapshot().findWinner(key).body().asDeleted());
  }

  private Id addLink(Id file, Id folder) {
    return putBody(
        author, createLinkKey(file, folder), Body.of(RecordType.PROPERTY, folder, new byte[0]));
  }

  private Id putBody(Device device, RecordKey key, Body body) {
    return network.write(device, transaction -> transaction.put(key, body));
  }

  private static RecordKey createLinkKey(Id file, Id folder) {
    return new RecordKey(file, Fields.LINK_PREFIX + folder);
  }

  private static Body encodeFolder(Id parent, String name) {
    return BodyCodec.encodeFolder(parent, new Folder(name, "", List.of()));
  }
}
