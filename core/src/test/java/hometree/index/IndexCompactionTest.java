package hometree.index;

import static hometree.index.RecordTable.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.Body;
import hometree.model.Change;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.StreamHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares a compacted index with one that received the same changes and was never compacted. */
class IndexCompactionTest {
  private static final StreamHeader STREAM = new StreamHeader(7, new DeviceId(1, 1), Id.NONE);
  private static final int PARENT_COUNT = 20;

  /** Everything that a snapshot says about one record, without row numbers. */
  private record RecordView(
      RecordState state, boolean isLive, boolean isConflicted, List<Id> children) {}

  private final Random random = new Random(1);
  private final IndexWriter index = createIndex();
  private final IndexWriter reference = createIndex();
  private final List<Id> entities = new ArrayList<>();
  private int sequence;

  @Test
  void everySnapshotKeepsItsRecordsWhileChangesArriveDuringCompactions() {
    for (int round = 0; round < 3; round++) {
      applyRandomChanges(6000);
      ReplicaSnapshot initial = index.createSnapshot();
      List<RecordView> expectedInitial = readRecords(reference.createSnapshot());
      IndexCompaction compaction = new IndexCompaction(initial);
      applyRandomChanges(300);
      ReplicaSnapshot compacted = compaction.copySnapshot(() -> {});
      compaction.catchUp(index.createSnapshot());
      applyRandomChanges(300);
      assertThat(index.replaceTable(compaction)).isTrue();
      applyRandomChanges(300);

      assertThat(compacted.getRowCount()).isEqualTo(expectedInitial.size());
      assertThat(readRecords(compacted)).isEqualTo(expectedInitial);
      assertThat(readRecords(initial)).isEqualTo(expectedInitial);
      assertThat(index.createSnapshot().getTable()).isSameAs(compacted.getTable());
      assertEqualsReference();
    }
  }

  @Test
  void suspendedCompactionContinues() {
    applyRandomChanges(15_000);
    IndexCompaction compaction = new IndexCompaction(index.createSnapshot());
    AtomicInteger checkCount = new AtomicInteger();
    Runnable cancelSecondBatch =
        () -> {
          if (checkCount.incrementAndGet() == 2) {
            throw new CancellationException();
          }
        };
    assertThatThrownBy(() -> compaction.copySnapshot(cancelSecondBatch))
        .isInstanceOf(CancellationException.class);
    compaction.copySnapshot(cancelSecondBatch);
    index.replaceTable(compaction);
    assertThat(index.getGarbageRowCount()).isZero();
    assertEqualsReference();
  }

  /**
   * The 50 notes have 8 MB with their histories; 4,096 of them exceed the heap of a small device.
   */
  @Test
  void longHistoriesOfLargeValuesAreCopiedInManyBatches() {
    for (int entityIndex = 0; entityIndex < 50; entityIndex++) {
      Id entity = new Id(STREAM.stream(), ++sequence);
      applyChange(RecordKey.ofEntity(entity), entity, createFileBody());
      for (int editIndex = 0; editIndex < 10; editIndex++) {
        Body note = Body.ofText(String.valueOf(editIndex).repeat(16_000));
        applyChange(new RecordKey(entity, "note"), new Id(STREAM.stream(), ++sequence), note);
      }
    }
    AtomicInteger batchCount = new AtomicInteger();
    IndexCompaction compaction = new IndexCompaction(index.createSnapshot());
    compaction.copySnapshot(batchCount::incrementAndGet);
    index.replaceTable(compaction);

    assertThat(batchCount).hasValueGreaterThan(3);
    assertEqualsReference();
  }

  @Test
  void compactionOfAnotherTableChangesNothing() {
    applyRandomChanges(100);
    RecordTable table = index.createSnapshot().getTable();
    assertThat(index.replaceTable(new IndexCompaction(reference.createSnapshot()))).isFalse();
    assertThat(index.createSnapshot().getTable()).isSameAs(table);
  }

  @Test
  void contentVersionBeforeAtOrAfterItsRevisionIsKept() {
    List<Id> versions = List.of(Id.NONE, new Id(7, 1), new Id(7, 3), new Id(7, 5));
    for (Id version : versions) {
      Id id = new Id(STREAM.stream(), ++sequence);
      applyChange(
          RecordKey.ofEntity(id),
          id,
          new Body(RecordType.FILE, false, Id.NONE, new byte[1], 0, 0, 0, version));
    }
    RecordTable table =
        new IndexCompaction(index.createSnapshot()).copySnapshot(() -> {}).getTable();
    int[] rows = {0, 1, 2, 3};
    assertThat(IntStream.of(rows).mapToObj(row -> table.readWinner(row).body().contentVersion()))
        .isEqualTo(versions);
    assertThat(table.readContentVersions(rows, table.readRevisionIds(rows)))
        .containsExactly(new Id(7, 1), new Id(7, 1), new Id(7, 3), new Id(7, 5));
  }

  private void assertEqualsReference() {
    ReplicaSnapshot actual = index.createSnapshot();
    ReplicaSnapshot expected = reference.createSnapshot();
    assertThat(readRecords(actual)).isEqualTo(readRecords(expected));
    assertThat(actual.getDigest()).isEqualTo(expected.getDigest());
    assertThat(actual.getFileCount()).isEqualTo(expected.getFileCount());
  }

  private static List<RecordView> readRecords(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    List<RecordView> records = new ArrayList<>();
    snapshot.forEachRowInSubjectOrder(row -> {
      List<Id> children = new ArrayList<>();
      snapshot.forEachChild(
          table.getRecord(row), child -> children.add(table.getRevisionId(child)));
      records.add(
          new RecordView(
              table.readState(row),
              snapshot.isLive(row),
              snapshot.nextConflictedRow(row) == row,
              children));
    });
    return records;
  }

  /** Applies creations, edits, deletions and notes, a tenth of the edits as conflicts. */
  private void applyRandomChanges(int count) {
    for (int remaining = count; remaining > 0; remaining--) {
      Id id = new Id(STREAM.stream(), ++sequence);
      if (entities.size() < PARENT_COUNT || random.nextInt(4) == 0) {
        applyChange(RecordKey.ofEntity(id), id, createFileBody());
        entities.add(id);
        continue;
      }
      // The first entities get long histories.
      Id subject = entities.get(random.nextInt(1 + random.nextInt(entities.size())));
      switch (random.nextInt(6)) {
        case 0 -> applyChange(RecordKey.ofEntity(subject), id, Body.ofTombstone(RecordType.FILE));
        case 1, 2 -> applyChange(new RecordKey(subject, "note"), id, Body.ofText("n" + sequence));
        default -> applyChange(RecordKey.ofEntity(subject), id, createFileBody());
      }
    }
  }

  private Body createFileBody() {
    Id parent =
        entities.size() < PARENT_COUNT ? Id.NONE : entities.get(random.nextInt(PARENT_COUNT));
    return new Body(
        RecordType.FILE,
        false,
        parent,
        ("file-" + random.nextInt(1000)).getBytes(UTF_8),
        random.nextInt(1 << 30),
        random.nextInt(1 << 30),
        random.nextBoolean() ? Body.NO_DATE : random.nextInt(1 << 30),
        random.nextBoolean() ? Id.NONE : parent);
  }

  private void applyChange(RecordKey key, Id id, Body body) {
    ReplicaSnapshot current = reference.createSnapshot();
    int row = current.findRow(key);
    List<Id> parents =
        row == NONE || random.nextInt(10) == 0
            ? List.of()
            : List.of(current.getTable().getRevisionId(row));
    for (IndexWriter writer : List.of(index, reference)) {
      writer.applyChange(new Change(new Revision(key, id, sequence, body), parents));
      writer.advanceStream(id);
    }
  }

  private static IndexWriter createIndex() {
    IndexWriter writer = new IndexWriter(PageAllocator.HEAP);
    writer.addStream(STREAM);
    return writer;
  }
}
