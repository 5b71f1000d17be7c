package hometree.index;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.Change;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.StreamHeader;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of a record that keeps a loser. */
class ConflictedHistoryTest {
  private static final StreamHeader STREAM = new StreamHeader(7, new DeviceId(1, 1), Id.NONE);
  private static final Id FILE = new Id(STREAM.stream(), 1);
  private static final int NOTE_LENGTH = 16_000;
  private static final int REVISION_COUNT = 200;

  private final IndexWriter index = new IndexWriter(PageAllocator.HEAP);
  private final Random random = new Random(1);
  private int sequence;

  @BeforeEach
  void createFile() {
    index.addStream(STREAM);
    applyChange(RecordKey.ofEntity(FILE), 0, createFileBody(), List.of());
  }

  @Test
  void changeWritesItsLeavesAndSeldomTheHistory() {
    RecordKey note = new RecordKey(FILE, "note");
    applyChange(note, 0, Body.ofText("l".repeat(NOTE_LENGTH)), List.of());
    List<Id> parents = List.of();
    for (int number = 1; number <= REVISION_COUNT; number++) {
      Body body = Body.ofText(number + "w".repeat(NOTE_LENGTH));
      parents = List.of(applyChange(note, number, body, parents).revision().id());
    }

    ReplicaSnapshot snapshot = index.createSnapshot();
    long byteCount =
        IntStream.range(0, snapshot.getRowCount())
            .mapToLong(snapshot.getTable()::countBlobBytes)
            .sum();
    assertThat(byteCount).isLessThan(4L * NOTE_LENGTH * REVISION_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stateEqualsTheModelAcrossCompactions(boolean isEntity) {
    RecordKey key = isEntity ? RecordKey.ofEntity(FILE) : new RecordKey(FILE, "note");
    RecordState expected = index.createSnapshot().findState(key);
    IndexCompaction compaction = new IndexCompaction(index.createSnapshot());
    for (int step = 1; step <= 3000; step++) {
      List<Revision> parents = expected == null ? List.of() : selectParents(expected.leaves());
      long timestamp =
          parents.stream().mapToLong(Revision::timestamp).max().orElse(step)
              + 1
              + random.nextInt(5);
      Body body = isEntity ? createFileBody() : Body.ofText("note " + step);
      Change change =
          applyChange(key, timestamp, body, parents.stream().map(Revision::id).toList());
      expected = expected == null ? RecordState.of(change.revision()) : expected.apply(change);
      if (step % 210 == 0) {
        compaction = new IndexCompaction(index.createSnapshot());
      } else if (step % 210 == 10) {
        index.replaceTable(compaction);
      }

      assertThat(index.createSnapshot().findState(key)).as("step %d", step).isEqualTo(expected);
    }
  }

  /** Mostly one leaf; sometimes none, which adds a leaf, or all, which ends the conflict. */
  private List<Revision> selectParents(List<Revision> leaves) {
    int choice = random.nextInt(100);
    if (choice < 5) {
      return choice == 0 ? leaves : List.of();
    }
    return List.of(leaves.get(random.nextInt(leaves.size())));
  }

  private Body createFileBody() {
    return sequence > 0 && random.nextInt(10) == 0
        ? Body.ofTombstone(RecordType.FILE)
        : new Body(RecordType.FILE, false, Id.NONE, new byte[] {'a'}, sequence, 0, 0, Id.NONE);
  }

  private Change applyChange(RecordKey key, long timestamp, Body body, List<Id> parents) {
    Id id = new Id(STREAM.stream(), ++sequence);
    Change change = new Change(new Revision(key, id, timestamp, body), parents);
    index.applyChange(change);
    index.advanceStream(id);
    return change;
  }
}
