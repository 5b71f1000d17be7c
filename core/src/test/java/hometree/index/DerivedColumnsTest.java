package hometree.index;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DerivedColumnsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 7})
  void aDamagedLengthDoesNotEnterTheImage(long damagedLength, @TempDir Path directory) {
    ImageStore store =
        new FileImageStore(directory, new OffHeapPageAllocator(directory, Long.MAX_VALUE));
    RecordTable table = new IndexWriter(store).createSnapshot().getTable();
    DerivedColumns columns = new DerivedColumns(store, new BlockVerifier());
    LongColumn lengths = columns.openLongColumn(1);
    columns.openVariableColumn().set(2, 1);
    lengths.set(0, 3);
    columns.setRowCount(Long.SIZE);
    Runnable writeImage =
        () -> columns.writeTo(new ImageWriter(store, table, () -> false), Long.SIZE);
    writeImage.run();

    lengths.set(0, damagedLength);

    assertThatThrownBy(writeImage::run).isInstanceOf(DamagedIndexException.class);
  }
}
