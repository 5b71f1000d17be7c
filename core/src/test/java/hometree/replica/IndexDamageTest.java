package hometree.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.codec.BodyCodec;
import hometree.codec.MalformedDataException;
import hometree.index.DamagedIndexException;
import hometree.index.IndexCompaction;
import hometree.index.Page;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Change;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.StreamHeader;
import hometree.model.Volume;
import hometree.store.KeyValueStore;
import hometree.store.log.Batch;
import hometree.store.log.ChangeLog;
import hometree.sync.TestNetwork;
import hometree.sync.TestNetwork.Device;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.TreeFixture;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.DirectorySample;
import hometree.tree.service.Tree;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexDamageTest {
  private static final RecordKey NOTE = RecordKey.ofHousehold("note");

  private final TestNetwork network = new TestNetwork();
  private final Device device = network.start(1);

  @Test
  void noFlippedBitEntersACheckpoint() {
    List<Id> files = network.createFiles(device, 600);
    for (int round = 0; round < 3; round++) {
      String text = "note " + round;
      network.write(
          device,
          transaction ->
              files.stream()
                  .map(file ->
                      transaction.put(
                          new RecordKey(file, "field " + file.sequence()), Body.ofText(text)))
                  .toList());
    }
    device
        .replica
        .prepareReplacement(new IndexCompaction(device.replica.getSnapshot()), () -> {})
        .run();
    List<RecordState> expectedStates = readStates(device);
    Random random = new Random(1);
    int rebuildCount = 0;
    for (int round = 0; round < 100; round++) {
      RecordTable table = device.replica.getSnapshot().getTable();
      List<Page> pages = List.copyOf(device.pages);
      ByteBuffer page = pages.get(random.nextInt(pages.size())).getBuffer();
      int offset = random.nextInt(256);
      page.put(offset, (byte) (page.get(offset) ^ 1 << random.nextInt(Byte.SIZE)));
      long checkpointId = round + 1L;
      BackgroundJobs.startJob(
          device.replica,
          "writing a checkpoint",
          () -> {
            device.replica.storage.writeCheckpoint(
                device.replica.getSnapshot(), checkpointId, Runnable::run, () -> {});
            return () -> {};
          },
          _ -> {});
      network.runFor(200);
      if (table.isDamaged()) {
        rebuildCount++;
        device.pages.removeAll(pages);
      }
      assertThat(readStates(device)).isEqualTo(expectedStates);
      Device restarted = network.start(1, TestNetwork.copyStore(device.replica.getStore()));
      restarted.isRunning = false;
      assertThat(readStates(restarted)).isEqualTo(expectedStates);
    }
    assertThat(rebuildCount).isGreaterThan(50);
  }

  @Test
  void aWriterCannotCopyADamagedValue() {
    writeAndDamageNote();
    CompletableFuture<Id> copy =
        device.replica.submit(transaction ->
            transaction.put(
                RecordKey.ofHousehold("copy"), transaction.findState(NOTE).winner().body()));
    network.runFor(1);
    assertThat(copy.exceptionNow()).isInstanceOf(DamagedIndexException.class);
    assertThat(device.engine.isRecovering()).isTrue();
    assertRepairedAfter(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedFieldNameDoesNotHideAValueFromAWriter(boolean isNameCached) {
    RecordKey key = new RecordKey(network.createFiles(device, 1).getFirst(), "tag:holiday");
    network.write(device, transaction -> transaction.put(key, Body.ofText("")));
    if (isNameCached) {
      readStates(device);
    }
    device.allocator.damageText("tag:holiday");

    CompletableFuture<Boolean> hasTag =
        device.replica.submit(transaction -> transaction.findState(key) != null);
    network.runFor(1);

    assertThat(hasTag).isCompletedExceptionally();
    assertThat(hasTag.exceptionNow()).isInstanceOf(DamagedIndexException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedNameEntersNoAnchorOrSample(boolean describesSample) {
    Body volume = BodyCodec.encodeVolume(new Volume("disk", device.replica.getDeviceId(), false));
    Id root = network.write(device, transaction -> transaction.create(volume));
    Body directory = Body.of(RecordType.DIRECTORY, root, "holiday".getBytes(ISO_8859_1));
    Id parent = network.write(device, transaction -> transaction.create(directory));
    Body photo =
        new Body(RecordType.FILE, false, parent, new byte[] {'p'}, 1, 0, Body.NO_DATE, Id.NONE);
    Id file = network.write(device, transaction -> transaction.create(photo));
    device.allocator.damageText("holiday");
    ReplicaSnapshot snapshot = device.replica.getSnapshot();

    assertThatThrownBy(
            describesSample
                ? () -> DirectorySample.sampleDirectory(snapshot, root)
                : () -> Anchor.describeEntry(snapshot, file))
        .isInstanceOf(DamagedIndexException.class);
  }

  @Test
  void verifyReportsDamageAndStartsTheRepair() {
    writeAndDamageNote();
    assertThat(device.replica.verify()).singleElement().asString().contains("checksum mismatch");
    assertRepairedAfter(200);
  }

  @Test
  void anUnexpectedExceptionIsReportedAsDamageOnlyIfAPageIsDamaged() {
    RuntimeException failure = new IndexOutOfBoundsException();
    writeNote();
    RecordTable table = device.replica.getSnapshot().getTable();
    assertThat(table.diagnoseFailure(failure)).isSameAs(failure);

    device.allocator.damageText("holiday");

    assertThat(table.diagnoseFailure(failure)).isInstanceOf(DamagedIndexException.class);
    assertRepairedAfter(200);
  }

  @Test
  void aFailedWriteIsDiagnosedIfItsCommitReplacesTheIndex() {
    writeNote();
    var _ =
        device.replica.submit(transaction -> {
          transaction.putConcurrent(NOTE, Body.ofText("concurrent"), List.of());
          return true;
        });
    CompletableFuture<Boolean> failed =
        device.replica.submit(_ -> {
          device.allocator.damageText("holiday");
          throw new IndexOutOfBoundsException();
        });
    network.runFor(1);

    assertThat(failed.exceptionNow()).isInstanceOf(DamagedIndexException.class);
  }

  @Test
  void aWriteThatCannotDecodeARowStartsTheRepair() {
    writeAndDamageNote();
    CompletableFuture<Boolean> failed =
        device.replica.submit(_ -> {
          throw new MalformedDataException("unexpected end of data");
        });
    network.runFor(1);

    assertThat(failed.exceptionNow()).isInstanceOf(DamagedIndexException.class);
    assertRepairedAfter(200);
  }

  @Test
  void noDamageOfAReplacedFingerprintEndsTheApplyThread() {
    RecordKey key = new RecordKey(network.createFiles(device, 1).getFirst(), Fields.FINGERPRINT);
    network.write(device, transaction -> transaction.put(key, Body.ofText("first")));
    network.createFiles(device, 300);
    KeyValueStore store = device.replica.getStore();
    int rebuildCount = 0;
    for (int trial = 0; trial < 600; trial++) {
      TestNetwork trialNetwork = new TestNetwork();
      Device damaged = trialNetwork.start(1, TestNetwork.copyStore(store));
      RecordTable table = damaged.replica.getSnapshot().getTable();
      Random random = new Random(trial * 7919L);
      List<Page> pages = List.copyOf(damaged.pages);
      ByteBuffer page = pages.get(random.nextInt(pages.size())).getBuffer();
      page.putInt(Integer.BYTES * random.nextInt(8), -1);

      var write = damaged.replica.submit(update -> update.put(key, Body.ofText("second")));
      trialNetwork.runFor(1);

      assertThat(write).isDone();
      rebuildCount += table.equals(damaged.replica.getSnapshot().getTable()) ? 0 : 1;
    }
    assertThat(rebuildCount).isPositive();
  }

  @Test
  void oneReadFindsDamageThatAnIdleDeviceDoesNotLookFor() {
    Tree tree = new Tree(device.replica);
    writeAndDamageNote();
    RecordTable table = device.replica.getSnapshot().getTable();
    tree.getBackgroundView();
    network.runFor(60_000);
    assertThat(table.isDamaged()).isFalse();
    tree.getView();
    assertRepairedAfter(1200);
  }

  @Test
  void aScrubThatWasQueuedBeforeACompactionVerifiesTheNewTable() {
    writeNote();
    device.isRunning = false;
    network.runFor(2000);
    device.replica.recordRead();
    new Compactor(device.replica, vector -> vector, () -> true)
        .tick(device.replica.environment.getMonotonicMillis());
    device.pages.clear();
    device
        .replica
        .prepareReplacement(new IndexCompaction(device.replica.getSnapshot()), () -> {})
        .run();
    RecordTable compacted = device.replica.getSnapshot().getTable();
    device.allocator.damageText("holiday");
    device.replica.recordRead();

    network.runFor(1);

    assertThat(compacted.isDamaged()).isTrue();
  }

  @Test
  void theFirstSearchAfterDamageFindsTheFileOrIsRefused() {
    Id volume = createVolume();
    network.write(
        device,
        transaction -> transaction.create(TreeFixture.createFileBody(volume, "holiday", 1)));
    Tree tree = new Tree(device.replica);
    PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, 10);
    assertThat(tree.getView().search("name:holi*", request).entries()).hasSize(1);
    device.allocator.damageText("holiday");

    assertThatThrownBy(() -> tree.getView().search("name:holid*", request))
        .hasMessageContaining("the index is damaged");
    network.runFor(1200);
    assertThat(tree.getView().search("name:holid*", request).entries()).hasSize(1);
  }

  @Test
  void aRepeatedSearchFindsANewFileWhoseRowIsDamaged() {
    Id volume = createVolume();
    network.createFiles(device, 100);
    Tree tree = new Tree(device.replica);
    PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, 10);
    assertThat(tree.getView().search("name:holid*", request).entries()).isEmpty();
    network.write(
        device,
        transaction -> transaction.create(TreeFixture.createFileBody(volume, "holiday", 1)));
    device.allocator.damageText("holiday");

    assertThatThrownBy(() -> tree.getView().search("name:holid*", request))
        .isInstanceOf(DamagedIndexException.class);
    network.runFor(1200);
    assertThat(tree.getView().search("name:holid*", request).entries()).hasSize(1);
  }

  @Test
  void aNewVolumeMakesAKnownRuleReadNoUnrelatedColumn() {
    Id volume = createVolume();
    network.write(
        device,
        transaction -> transaction.create(TreeFixture.createFileBody(volume, "holiday", 1)));
    Tree tree = new Tree(device.replica);
    PageRequest request = PageRequest.ofFirst(SortKey.SIZE, false, 10);
    assertThat(tree.getView().search("size:>1MB", request).entries()).isEmpty();
    createVolume();
    device.allocator.damageText("holiday");

    assertThat(tree.getView().search("size:>1MB", request).entries()).isEmpty();
  }

  private Id createVolume() {
    DeviceId id = device.replica.getDeviceId();
    return network.write(
        device,
        transaction -> {
          transaction.put(
              RecordKey.ofHousehold(Fields.MEMBER_PREFIX + id),
              BodyCodec.encodeMember(new Member(id, "nas", "")));
          return transaction.create(BodyCodec.encodeVolume(new Volume("disk", id, false)));
        });
  }

  @Test
  void damageToBothIndexAndStoreDoesNotFailTheApplyThread() {
    writeAndDamageNote();
    KeyValueStore store = device.replica.getStore();
    TestNetwork.copyStore(store)
        .scan(
            new byte[0],
            (key, _) -> {
              store.putDurably(key, null);
              return true;
            });
    device.replica.recordRead();

    network.runFor(1200);

    assertThat(device.replica.getReopenRequest()).isDone();
    var write =
        device.replica.submit(
            transaction -> transaction.put(RecordKey.ofHousehold("other"), Body.ofText("refused")));
    network.runFor(1);
    assertThat(write.exceptionNow()).hasMessageContaining("the index and the store are damaged");
  }

  @Test
  void aReadDuringBulkTrafficFindsAFlippedBitInALinkArray() {
    List<Id> files = network.createFiles(device, 10_000);
    ByteBuffer page = device.linkPages.getFirst();
    page.put(0, (byte) (page.get(0) ^ 1));
    RecordTable table = device.replica.getSnapshot().getTable();
    device.replica.recordRead();
    network.runFor(1200);
    assertThat(table.isDamaged()).isTrue();
    ReplicaSnapshot rebuilt = device.replica.getSnapshot();
    assertThat(files).allMatch(id -> rebuilt.findWinner(RecordKey.ofEntity(id)).id().equals(id));
  }

  @Test
  void compactionDoesNotCopyDamage() {
    writeAndDamageNote();
    assertThatThrownBy(() ->
            device.replica.prepareReplacement(
                new IndexCompaction(device.replica.getSnapshot()), () -> {}))
        .isInstanceOf(DamagedIndexException.class);
    assertRepairedAfter(200);
  }

  @Test
  void aStateTransferIntoADamagedHistoryIsRetried() {
    // With several chunks the transfer is partial, and so merges into the live index.
    network.createFiles(device, 20_000);
    writeNote();
    network.setNote(device, "note", "second");
    Device peer = network.start(2, TestNetwork.copyStore(device.replica.getStore()));
    network.setNote(peer, "note", "third");
    network.setNote(device, "note", "concurrent");
    ReplicaSnapshot snapshot = peer.replica.getSnapshot();
    peer.replica.storage.writeCheckpoint(snapshot, 1, Runnable::run, () -> {});
    peer.replica.storage.trimLog(snapshot.getFullVector(), false);
    // A compaction encodes the history into the row's details.
    device
        .replica
        .prepareReplacement(new IndexCompaction(device.replica.getSnapshot()), () -> {})
        .run();
    for (Page page : device.pages) {
      byte[] bytes = page.getBuffer().array();
      // The stream's index precedes the timestamp and the length of the text.
      int offset = new String(bytes, ISO_8859_1).lastIndexOf("holiday") - 3;
      if (offset >= 0) {
        bytes[offset] ^= 0x40;
      }
    }

    network.connect(device, peer);
    network.runFor(20_000);

    assertThat(readTexts(device, NOTE)).containsExactlyInAnyOrder("third", "concurrent");
  }

  @Test
  void aConflictingChangeOfADamagedRecordIsApplied() {
    Device peer = network.start(2);
    network.setNote(peer, "note", "concurrent");
    writeAndDamageNote();
    network.connect(device, peer);
    assertRepairedAfter(200);
    assertThat(readTexts(device, NOTE)).containsExactly("holiday", "concurrent");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void peersWithEqualVectorsKeepBothValuesAndTheAuthorsWins(int peerNumber) {
    network.createFiles(device, 1000);
    Revision note = writeNote();
    Device peer =
        startDivergedCopy(
            peerNumber, new Revision(NOTE, note.id(), note.timestamp(), Body.ofText("holidax")));
    assertConverges(peer);
    assertThat(readTexts(peer, NOTE)).containsExactly("holiday", "holidax");
  }

  @Test
  void peersWithEqualVectorsRestoreARecordWhoseKeyIsDamaged() {
    Revision note = writeNote();
    Device peer =
        startDivergedCopy(
            2,
            new Revision(RecordKey.ofHousehold("notd"), note.id(), note.timestamp(), note.body()));
    assertConverges(peer);
    assertThat(readTexts(peer, NOTE)).containsExactly("holiday");
  }

  private void assertConverges(Device peer) {
    assertThat(peer.replica.getSnapshot().getVector())
        .isEqualTo(device.replica.getSnapshot().getVector());
    assertThat(peer.replica.getSnapshot().getDigest())
        .isNotEqualTo(device.replica.getSnapshot().getDigest());
    network.connect(device, peer);
    network.runFor(1000);
    assertThat(peer.replica.getSnapshot().getDigest())
        .isEqualTo(device.replica.getSnapshot().getDigest());
  }

  /**
   * Starts a device whose store is a copy, with valid checksums, that holds {@code replacement}.
   */
  private Device startDivergedCopy(int number, Revision replacement) {
    KeyValueStore store = TestNetwork.copyStore(device.replica.getStore());
    StreamHeader header = device.replica.getSnapshot().findStreamHeader(replacement.id().stream());
    Batch batch =
        Batch.encode(header, List.of(new Change(replacement, List.of())), List.of(), 1).getFirst();
    store.write(List.of(ChangeLog.createInsertion(batch)), true);
    return network.start(number, store);
  }

  private Revision writeNote() {
    network.setNote(device, "note", "holiday");
    return device.replica.getSnapshot().findWinner(NOTE);
  }

  private void writeAndDamageNote() {
    writeNote();
    device.allocator.damageText("holiday");
  }

  private void assertRepairedAfter(long millis) {
    network.runFor(millis);
    assertThat(readTexts(device, NOTE)).startsWith("holiday");
    assertThat(device.engine.isRecovering()).isFalse();
    assertThat(device.replica.verify()).isEmpty();
  }

  private static List<String> readTexts(Device reader, RecordKey key) {
    return reader.replica.getSnapshot().findState(key).leaves().stream()
        .map(leaf -> leaf.body().decodeText())
        .toList();
  }

  private static List<RecordState> readStates(Device reader) {
    ReplicaSnapshot snapshot = reader.replica.getSnapshot();
    List<RecordState> states = new ArrayList<>();
    snapshot.forEachRowInSubjectOrder(row -> states.add(snapshot.getTable().readState(row)));
    return states;
  }
}
