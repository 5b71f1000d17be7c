package hometree.scan.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.MemoryKeyValueStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BaselineTableTest {
  private static final int ENTRY_COUNT = 70_000;

  private final Replica replica =
      Replica.openStandalone(new MemoryKeyValueStore(), new DeviceId(1, 1));
  private final BaselineTable table = new BaselineTable(replica, new Id(1, 1));

  BaselineTableTest() {
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      table.put(
          new Id(2, index),
          new Baseline(index, 0, 0, index % 10 == 0 ? Baseline.NEEDS_CAPTURE_DATE : 0));
    }
  }

  @Test
  void countsDoNotWaitForTheLockThatALoadHolds() {
    synchronized (table) {
      assertThat(CompletableFuture.supplyAsync(this::readCounts))
          .succeedsWithin(Duration.ofSeconds(20))
          .isEqualTo(List.of(ENTRY_COUNT, ENTRY_COUNT / 10));
    }
  }

  @Test
  void countsFollowLoadsRequestsAndExpiry() {
    List<Mutation> pages = new ArrayList<>();
    table.drainDirtyPages(pages::add);
    replica.getStore().write(pages, false);
    table.takeCaptureDateRequests(1000);
    assertThat(readCounts()).containsExactly(ENTRY_COUNT, ENTRY_COUNT / 10 - 1000);
    table.load();
    assertThat(table.find(new Id(2, 777))).isEqualTo(new Baseline(777, 0, 0, 0));
    assertThat(table.findByIdentity(ENTRY_COUNT)).containsExactly(new Id(2, ENTRY_COUNT));
    assertThat(readCounts()).containsExactly(ENTRY_COUNT, ENTRY_COUNT / 10);

    table.expire(id -> id.sequence() > 100);
    table.put(new Id(2, 101), new Baseline(101, 1, 0, 0));
    assertThat(readCounts()).containsExactly(101, ENTRY_COUNT / 10);
    table.expire(id -> id.sequence() > 101);
    assertThat(readCounts()).containsExactly(101, 10);
  }

  private List<Integer> readCounts() {
    return List.of(table.getSize(), table.countQueuedCaptureDates());
  }
}
