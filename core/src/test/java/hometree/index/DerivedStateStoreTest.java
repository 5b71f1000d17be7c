package hometree.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DerivedStateStoreTest {
  private final DerivedStateStore store =
      new DerivedStateStore(PageAllocator.HEAP, new BlockVerifier());

  @Test
  void damageIsFoundInColumnOfReplacedState() {
    LongColumn replaced = publishColumn();
    publishColumn();
    assertThat(store.streamPages()).allMatch(Page::isIntact);

    replaced.set(0, 3);

    assertThat(store.streamPages()).anyMatch(page -> !page.isIntact());
  }

  private LongColumn publishColumn() {
    LongColumn column = store.createColumn().column();
    column.set(0, 1);
    store.publishState(
        new DerivedState(1, () -> new byte[0], List.of(new DerivedState.Prefix(column, 1))));
    return column;
  }
}
