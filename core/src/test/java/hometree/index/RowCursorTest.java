package hometree.index;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.sync.TestNetwork;
import hometree.sync.TestNetwork.Device;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowCursorTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "7, 8", "0, 1024", "1, 4000", "2999, 4000"})
  void returnsWhatTheGettersOfTheTableDo(int fromRow, int toRow) {
    TestNetwork network = new TestNetwork();
    Device device = network.start(1);
    List<Id> files = network.createFiles(device, 3000);
    network.write(
        device,
        transaction -> {
          for (Id file : files.subList(0, 500)) {
            transaction.put(RecordKey.ofEntity(file), Body.ofTombstone(RecordType.FILE));
            transaction.put(new RecordKey(file, "note"), Body.ofText("text"));
          }
          return true;
        });
    RecordTable table = device.replica.getSnapshot().getTable();

    RowCursor rows = new RowCursor(table, fromRow, toRow);

    for (int row = fromRow; row < toRow; row++) {
      int previous =
          table.getPreviousRow(row) == RecordTable.NONE ? row : table.getPreviousRow(row);
      assertThat(rows.moveToNextRow()).isTrue();
      assertThat(List.of(rows.getRow(), rows.getRecord(), rows.getPreviousRow()))
          .containsExactly(row, table.getRecord(row), table.getPreviousRow(row));
      assertThat(List.of(rows.getParentRecord(), rows.getPreviousParentRecord()))
          .containsExactly(table.getParentRecord(row), table.getParentRecord(previous));
      assertThat(List.of(rows.getType(), rows.getPreviousType()))
          .containsExactly(table.getType(row), table.getType(previous));
      assertThat(List.of(rows.isDeleted(), rows.isPreviousDeleted()))
          .containsExactly(table.isDeleted(row), table.isDeleted(previous));
    }
    assertThat(rows.moveToNextRow()).isFalse();
  }
}
