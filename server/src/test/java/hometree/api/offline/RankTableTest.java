package hometree.api.offline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class RankTableTest {
  @Test
  void findsTheRanksOfRowsInSeveralContainers() {
    int[] rows = {10, 900_000, 12, 13, 70_000, 20, 21};
    RoaringBitmap members = RoaringBitmap.bitmapOf(5, 10, 13, 14, 21, 70_000, 900_000);

    assertThat(RankTable.selectRows(rows, new RankTable(rows).findRanks(members)))
        .containsExactly(10, 900_000, 13, 70_000, 21);
  }
}
