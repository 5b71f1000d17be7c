package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Renames on a portable drive, which a host that does not know the inodes scans first. */
class SwapBetweenHostsTest extends IdentityTestBase {
  private static final String SWAP = "cd disk; mv first x; mv second first; mv x second";

  private TestDevice desktop;

  @BeforeEach
  void scanOnFirstHost() throws Exception {
    runScript("cd disk; echo one > first; echo another > second");
    laptop.addVolume(disk, "disk", true);
    desktop = createSyncedDevice("desktop");
    laptop.close();
  }

  @Test
  void secondHostFollowsASwap() throws Exception {
    Map<String, Id> before = laptop.listIds();
    runScript(SWAP);
    desktop.addVolume(disk, "disk", true);

    assertThat(desktop.listIds())
        .isEqualTo(Map.of("first", before.get("second"), "second", before.get("first")));
  }

  @ParameterizedTest
  @ValueSource(strings = {SWAP, SWAP + "; echo appended >> first"})
  void firstHostKeepsTheIdsOfTheSecond(String script) throws Exception {
    runScript(script);
    desktop.addVolume(disk, "disk", true);
    desktop.close();
    laptop.receiveFrom(desktop);
    laptop.start();
    laptop.rescan();

    assertThat(laptop.listIds()).isEqualTo(desktop.listIds());
  }
}
