package hometree.replica;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.IndexWriter;
import hometree.index.PageAllocator;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Change;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.sync.TestNetwork;
import hometree.sync.TestNetwork.Device;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreComparisonTest {
  private final TestNetwork network =
      new TestNetwork(new Limits(64, 4096, 1024, 32, 1 << 20, 32 << 20, 1024, 100_000, 4, 2000));
  private final Random random = new Random(1);
  private final Device device = network.start(0);
  private final List<Id> files = new ArrayList<>();

  /** Stores concurrent edits of two devices, half in a checkpoint and half in the log. */
  StoreComparisonTest() {
    Device peer = network.start(1);
    network.connect(device, peer);
    for (int round = 0; round < 4; round++) {
      for (Device writer : List.of(device, peer)) {
        files.addAll(
            network.write(
                writer,
                transaction ->
                    IntStream.range(0, 100)
                        .mapToObj(size -> transaction.create(createFile(size)))
                        .toList()));
      }
      network.runFor(1000);
      editFiles(device);
      editFiles(peer);
      network.runFor(1000);
      if (round == 1) {
        ReplicaSnapshot snapshot = device.replica.getSnapshot();
        device.replica.storage.writeCheckpoint(snapshot, 1, Runnable::run, () -> {});
        device.replica.storage.trimLog(snapshot.getFullVector(), false);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 37, 400, 100_000})
  void rangesOfAnySizeEqualTheIndex(int maxRecordCount) {
    assertThat(device.replica.storage.verify(device.replica::getSnapshot, maxRecordCount))
        .isEmpty();
  }

  @Test
  void noRangeHoldsMuchMoreThanItsLimit() {
    ReplicaSnapshot live = device.replica.getSnapshot();
    List<Long> fileCounts = new ArrayList<>();
    StoreComparison.requireEqualRecords(
        live,
        50,
        range -> {
          IndexWriter index = new IndexWriter(PageAllocator.HEAP);
          device.replica.storage.loader.restrictSubjects(range).loadIntact(index);
          fileCounts.add(index.createSnapshot().getFileCount());
          return index.createSnapshot();
        });
    assertThat(fileCounts).allMatch(count -> count <= 50);
    assertThat(fileCounts.stream().mapToLong(count -> count).sum()).isEqualTo(live.getFileCount());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsARecordThatDiffersOrThatOnlyTheIndexHas(boolean isOnlyInIndex) {
    IndexWriter index = device.replica.storage.loadUpTo(device.replica.getSnapshot());
    Id file = files.get(333);
    RecordKey key = isOnlyInIndex ? new RecordKey(file, "unknown") : RecordKey.ofEntity(file);
    Body body = isOnlyInIndex ? Body.ofText("") : createFile(7);
    index.applyChange(new Change(new Revision(key, files.get(334), 0, body), List.of()));

    assertThat(device.replica.storage.verify(index::createSnapshot, 37))
        .singleElement()
        .asString()
        .contains(isOnlyInIndex ? "digest" : "differs from the store");
  }

  private void editFiles(Device writer) {
    network.write(
        writer,
        transaction -> {
          for (int count = 0; count < 100; count++) {
            Id file = files.get(random.nextInt(files.size()));
            switch (random.nextInt(4)) {
              case 0 -> transaction.put(RecordKey.ofEntity(file), createFile(count));
              case 1 ->
                  transaction.put(RecordKey.ofEntity(file), Body.ofTombstone(RecordType.FILE));
              case 2 -> transaction.put(new RecordKey(file, "note"), Body.ofText("" + count));
              default ->
                  transaction.put(new RecordKey(file, Fields.FINGERPRINT), Body.ofText("" + count));
            }
          }
          return true;
        });
  }

  private static Body createFile(int size) {
    return new Body(
        RecordType.FILE, false, Id.NONE, new byte[] {'f'}, size, 0, Body.NO_DATE, Id.NONE);
  }
}
