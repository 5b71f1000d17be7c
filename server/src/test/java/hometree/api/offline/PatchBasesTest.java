package hometree.api.offline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PatchBasesTest {
  @Test
  void keepsAnUnchangedPartAndTheLastReplacedOneWhileAnotherKeepsChanging() {
    byte[] bytes = new byte[1000];
    PatchBases bases = new PatchBases(2000, 2000);
    bases.addBase("unchanged", bytes);
    bases.addBase("0", bytes);

    for (int version = 0; version < 10; version++) {
      assertThat(bases.findReplacedBase(Integer.toString(version))).isNotNull();
      bases.addBase(Integer.toString(version + 1), bytes);
      assertThat(bases.findReplacedBase(Integer.toString(version))).isNotNull();
    }

    assertThat(bases.findReplacedBase("unchanged")).isNotNull();
    assertThat(bases.findReplacedBase("0")).isNull();
  }
}
