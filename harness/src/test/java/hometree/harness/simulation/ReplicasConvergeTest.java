package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.Body;
import hometree.model.RecordKey;
import org.junit.jupiter.api.Test;

class ReplicasConvergeTest {
  private final World world = new World(1);

  @Test
  void repeatedWaitsShareOneDeadline() {
    Simulation.foundHousehold(world, 2);
    ReplicasConverge.await(world, 0);
    writeNoteAt(50 * SECOND);
    ReplicasConverge.await(world, 0);

    writeNoteAt(70 * SECOND);

    assertThatThrownBy(() -> ReplicasConverge.await(world, 0))
        .hasMessageContaining("a replica changed 70 s after the last fault");
  }

  private void writeNoteAt(long timeMicros) {
    world.events.runFor(timeMicros - world.events.getNowMicros());
    SimulatedProcess process = world.getRunningProcesses().getFirst();
    process.runBlockingTask(() ->
        process.replica.write(transaction ->
            transaction.put(RecordKey.ofHousehold("note"), Body.ofText("at " + timeMicros))));
  }
}
