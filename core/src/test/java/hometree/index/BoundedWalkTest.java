package hometree.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A probe or a walk over damaged links ends, and reports the damage. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BoundedWalkTest {
  private final BlockVerifier verifier = new BlockVerifier();

  @Test
  void probeOfADictionaryWithoutAnEmptySlotReportsDamage() {
    Dictionary dictionary = new Dictionary(PageAllocator.HEAP, verifier);
    dictionary.add("note");
    IntStream.range(0, 16).forEach(slot -> dictionary.getHashTable().set(slot, 0));

    assertThatThrownBy(() -> dictionary.findIndex("rating"))
        .isInstanceOf(DamagedIndexException.class);
    assertThatThrownBy(() -> dictionary.add("rating")).isInstanceOf(DamagedIndexException.class);
    assertThat(verifier.isDamaged()).isTrue();
  }

  @Test
  void rowThatPrecedesItselfReportsDamage() {
    RecordTable table = new RecordTable(PageAllocator.HEAP, new RecordCatalog(PageAllocator.HEAP));
    table.previousRows.append(0);

    assertThatThrownBy(() -> table.getPreviousRow(0)).isInstanceOf(DamagedIndexException.class);
    assertThat(table.isDamaged()).isTrue();
  }
}
