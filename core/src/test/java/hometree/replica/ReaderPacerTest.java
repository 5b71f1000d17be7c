package hometree.replica;

import static hometree.sync.TestNetwork.countFiles;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.sync.TestNetwork;
import hometree.sync.TestNetwork.Device;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class ReaderPacerTest {
  private static final int FILE_COUNT = 100_000;

  private final TestNetwork network = new TestNetwork();
  private final Device receiver = network.start(2);
  private final ReaderPacer pacer = receiver.replica.getReaderPacer();
  private final List<ReplicaSnapshot> published = new ArrayList<>();

  @BeforeEach
  void queueBacklog() {
    Device sender = network.start(1);
    Id first = network.createFiles(sender, FILE_COUNT).getFirst();
    sender
        .replica
        .storage
        .log
        .readBatches(first, Id.MAX_SEQUENCE, Integer.MAX_VALUE, FILE_COUNT)
        .forEach(receiver.replica::receive);
  }

  @Test
  void backlogWithoutAReaderIsAppliedAtOnce() {
    runFor(1);

    assertThat(countFiles(receiver)).isEqualTo(FILE_COUNT);
  }

  @Test
  void atMostTwoCommitsWaitForTheirPreparation() {
    browse();
    runFor(50);
    assertThat(published).hasSize(2);

    pacer.recordPreparation(published.getFirst());
    runFor(10);

    assertThat(published).hasSize(3);
    assertThat(published.get(2).getChangeCount() - published.get(1).getChangeCount())
        .isEqualTo(Limits.DEFAULT.commitChanges() / 2);
  }

  @Test
  void stalledPreparationDelaysNeitherALocalEditNorTheBacklogForLong() {
    browse();
    runFor(10);

    Id edit = network.setNote(receiver, "n", "text");
    assertThat(receiver.replica.getSnapshot().covers(edit)).isTrue();
    runFor(1500);

    assertThat(countFiles(receiver)).isEqualTo(FILE_COUNT);
  }

  private void runFor(int millis) {
    for (int count = 0; count < millis; count++) {
      receiver.taskRunner.runDueTimers();
      network.runFor(1);
    }
  }

  private void browse() {
    receiver.replica.addListener(published::add);
    receiver.replica.addListener(pacer::recordRequest);
  }
}
