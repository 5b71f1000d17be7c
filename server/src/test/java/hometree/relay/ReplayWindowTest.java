package hometree.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ReplayWindowTest {
  @Test
  void agreesWithASetOfAllUsedNumbers() {
    Random random = new Random(1);
    ReplayWindow window = new ReplayWindow();
    TreeSet<Long> usedSequences = new TreeSet<>(Set.of(0L));
    for (int step = 0; step < 100_000; step++) {
      long highest = usedSequences.getLast();
      long sequence =
          highest + (step % 500 == 0 ? random.nextInt(3000) : random.nextInt(-1100, 20));
      boolean isExpected =
          sequence > 0 && sequence > highest - ReplayWindow.SIZE && usedSequences.add(sequence);
      assertThat(window.tryUse(sequence)).as("step %d", step).isEqualTo(isExpected);
    }
  }
}
