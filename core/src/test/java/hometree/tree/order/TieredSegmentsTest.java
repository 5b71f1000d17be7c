package hometree.tree.order;

import static hometree.index.RecordTable.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.HouseholdZone;
import hometree.model.Id;
import hometree.tree.ChangeLog;
import hometree.tree.TreeFixture;
import hometree.tree.column.RowColumns;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Compares the indexes of tiers, segments and unsealed rows with a scan of the rows. */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4, 5, 6})
class TieredSegmentsTest {
  private static final int ROW_COUNT = 5000;

  private final Random random;
  private final RecordTable table;
  private final RowColumns columns;
  private final HouseholdZone zone;
  private final Segments segments;

  /** Seals some rows as they arrive, some at once, and leaves the others. */
  TieredSegmentsTest(int seed) {
    random = new Random(seed);
    ChangeLog log = new ChangeLog();
    for (int index = 0; index < ROW_COUNT; index++) {
      String name = "f" + random.nextInt(random.nextBoolean() ? 5 : 10_000);
      log.create(0, TreeFixture.createFileBody(Id.NONE, name, index + random.nextInt(300)));
    }
    ReplicaSnapshot snapshot = log.createSnapshot();
    table = snapshot.getTable();
    columns = new RowColumns(table, Runnable::run);
    zone = snapshot.getHousehold().timeZone();
    segments = new Segments(columns, zone);
    for (int rowCount = 0; rowCount < 1500; rowCount += random.nextInt(200)) {
      segments.sealSegments(rowCount, Integer.MAX_VALUE);
    }
    segments.sealSegments(ROW_COUNT, 20 + random.nextInt(40));
  }

  @Test
  void lookupFindsExactlyTheMembersWithAHash() {
    for (int round = 0; round < 30; round++) {
      RoaringBitmap members = selectMembers();
      int[] hashes = random.ints(20, 0, ROW_COUNT).map(columns::getNameHash).toArray();
      assertThat(segments.createHashLookup(members).findAll(hashes))
          .containsExactlyInAnyOrder(
              members.stream()
                  .filter(row ->
                      IntStream.of(hashes).anyMatch(hash -> hash == columns.getNameHash(row)))
                  .toArray());
    }
  }

  @Test
  void pagesThatShareBoundsAreRightInAnyOrder() {
    for (int round = 0; round < 12; round++) {
      RoaringBitmap members = selectMembers();
      RowOrder order = round % 2 == 0 ? RowOrder.NAME : RowOrder.SIZE;
      boolean descending = random.nextBoolean();
      int[] expected =
          RowSorter.sortAll(new SortKeys(columns, order, zone, descending), members.toArray());
      RunBounds bounds = new RunBounds();
      for (int page = 0, offset = 0; page < 40 && expected.length > 0; page++) {
        offset =
            random.nextInt(3) == 0 ? random.nextInt(expected.length) : offset % expected.length;
        OrderedRows rows = segments.orderRows(members, order, descending).shareBounds(bounds);
        assertThat(
                random.nextInt(4) == 0
                    ? rows.readAt(offset, 20)
                    : rows.readAfter(offset == 0 ? NONE : expected[offset - 1], 20))
            .isEqualTo(
                Arrays.copyOfRange(expected, offset, Math.min(expected.length, offset + 20)));
        offset += 20;
        segments.sealSegments(ROW_COUNT, page % 10 == 0 ? 1 : 0);
      }
    }
  }

  @Test
  void keyFilterPassesEveryWordWithAKeyAndSkipsOthers() {
    for (int keyCount : new int[] {1, 10, 2000}) {
      long[] keys = random.longs(keyCount, 0, ROW_COUNT).sorted().distinct().toArray();
      KeyFilter filter = segments.createKeyFilter(RowOrder.SIZE, keys);
      int passedCount = 0;
      for (int row = 0; row < ROW_COUNT; row++) {
        boolean passes = filter.passesWord(row / Long.SIZE);
        assertThat(passes || Arrays.binarySearch(keys, table.getSize(row)) < 0).isTrue();
        passedCount += passes && row < segments.getSealedCount() << table.getSegmentShift() ? 1 : 0;
      }
      assertThat(passedCount).isLessThanOrEqualTo(4 * Long.SIZE * keyCount);
    }
  }

  private RoaringBitmap selectMembers() {
    int start = random.nextInt(ROW_COUNT / 2);
    int stride = 1 << random.nextInt(10);
    return RoaringBitmap.bitmapOf(
        IntStream.range(start, start + 1 + random.nextInt(ROW_COUNT - start))
            .filter(_ -> random.nextInt(stride) == 0)
            .toArray());
  }
}
