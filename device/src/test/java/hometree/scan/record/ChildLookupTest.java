package hometree.scan.record;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.IndexCompaction;
import hometree.index.IndexWriter;
import hometree.index.PageAllocator;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Change;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.StreamHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Looks children up by their size, and compares the result with a scan of the directory. */
class ChildLookupTest {
  private static final StreamHeader STREAM = new StreamHeader(7, new DeviceId(1, 1), Id.NONE);
  private static final Id DIRECTORY = new Id(STREAM.stream(), 1);
  private static final int FILE_COUNT = 6000;
  private static final int SIZE_COUNT = 100;

  private final IndexWriter index = new IndexWriter(PageAllocator.HEAP);
  private final Random random = new Random(1);
  private final List<Revision> files = new ArrayList<>();
  private int sequence;
  private int hashedRowCount;

  private final ChildLookup lookup =
      new ChildLookup((table, row, action) -> {
        hashedRowCount++;
        action.accept(hashRow(table, row));
      });

  @BeforeEach
  void createFiles() {
    index.addStream(STREAM);
    writeRevision(DIRECTORY, createBody(RecordType.DIRECTORY, Id.NONE), List.of());
    for (int number = 0; number < FILE_COUNT; number++) {
      Id file = new Id(STREAM.stream(), sequence + 1);
      files.add(writeRevision(file, createBody(RecordType.FILE, DIRECTORY), List.of()));
    }
  }

  @Test
  void currentAndOlderSnapshotsFindTheirLiveRows() {
    List<ReplicaSnapshot> snapshots = new ArrayList<>();
    for (int round = 1; round <= 200; round++) {
      for (int snapshotIndex = 0; snapshotIndex < 2; snapshotIndex++) {
        changeFiles(random.nextInt(100));
        snapshots.add(index.createSnapshot());
      }
      assertFindsRows(snapshots.getLast());
      assertFindsRows(snapshots.get(Math.max(0, snapshots.size() - 2 - random.nextInt(8))));
      if (round == 150) {
        index.replaceTable(new IndexCompaction(index.createSnapshot()));
      }
    }
  }

  @Test
  void lookupsHashOnlyNewRows() {
    for (int round = 0; round < 100; round++) {
      changeFiles(1);
      assertFindsRows(index.createSnapshot());
    }

    assertThat(hashedRowCount).isBetween(FILE_COUNT - 1, FILE_COUNT + 100);
  }

  private void assertFindsRows(ReplicaSnapshot snapshot) {
    int hash = random.nextInt(SIZE_COUNT) - SIZE_COUNT / 2;
    ChildLookup.Candidates found = lookup.findCandidates(snapshot, DIRECTORY, IntStream.of(hash));

    assertThat(found.rows().toIntArray())
        .isEqualTo(
            Records.listChildRows(snapshot, DIRECTORY)
                .intStream()
                .filter(row -> found.isComplete() || hashRow(snapshot.getTable(), row) == hash)
                .toArray());
  }

  private static int hashRow(RecordTable table, int row) {
    return (int) table.getSize(row) - SIZE_COUNT / 2;
  }

  /** Rewrites, moves away, deletes or brings back {@code count} files. */
  private void changeFiles(int count) {
    for (int remaining = count; remaining > 0; remaining--) {
      int number = random.nextInt(FILE_COUNT);
      Body body =
          switch (random.nextInt(10)) {
            case 0 -> Body.ofTombstone(RecordType.FILE);
            case 1 -> createBody(RecordType.FILE, Id.NONE);
            default -> createBody(RecordType.FILE, DIRECTORY);
          };
      Revision previous = files.get(number);
      files.set(number, writeRevision(previous.key().subject(), body, List.of(previous.id())));
    }
  }

  private Body createBody(RecordType type, Id parent) {
    return new Body(type, false, parent, new byte[1], random.nextInt(SIZE_COUNT), 0, 0, Id.NONE);
  }

  private Revision writeRevision(Id entry, Body body, List<Id> parents) {
    Id id = new Id(STREAM.stream(), ++sequence);
    Revision revision = new Revision(RecordKey.ofEntity(entry), id, sequence, body);
    index.applyChange(new Change(revision, parents));
    index.advanceStream(id);
    return revision;
  }
}
