package hometree.index;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.tree.ChangeLog;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotValuesTest {
  private static final byte[] VALUE = {1, 2, 3};

  private final ChangeLog log = new ChangeLog();
  private final FileImageStore store;

  SnapshotValuesTest(@TempDir Path directory) {
    store = new FileImageStore(directory, new OffHeapPageAllocator(directory, Long.MAX_VALUE));
    log.moveIndex(store);
    addRow();
  }

  @Test
  void imageHasTheValuesOfItsSnapshotOnly() {
    publishValue(new SnapshotValues(log.createSnapshot()));
    assertThat(requireNonNull(writeAndReadImage()).findValue("key")).isEqualTo(VALUE);

    addRow();
    assertThat(writeAndReadImage()).isNull();
  }

  @Test
  void anotherBuildIgnoresTheValues() {
    publishValue(new SnapshotValues(log.createSnapshot(), "another build"));

    assertThat(writeAndReadImage()).isNull();
  }

  @Test
  void unchangedValueIsNotWrittenAgain() {
    publishValue(new SnapshotValues(log.createSnapshot()));
    writeAndReadImage();
    addRow();
    SnapshotValues values = publishValue(new SnapshotValues(log.createSnapshot()));

    assertThat(requireNonNull(writeAndReadImage()).findValue("key")).isEqualTo(VALUE);
    assertThat(values.streamPages().mapToInt(page -> page.storedLength).sum())
        .isEqualTo(VALUE.length);
  }

  @Test
  void damagedValueIsRefused() {
    SnapshotValues values = publishValue(new SnapshotValues(log.createSnapshot()));
    values.streamPages().forEach(page -> page.getBuffer().put(1, (byte) 9));
    ReadEpochs.startEpoch();

    assertThatThrownBy(() -> values.findValue("key")).isInstanceOf(DamagedIndexException.class);
  }

  private void addRow() {
    log.create(0, Body.of(RecordType.DIRECTORY, Id.NONE, VALUE));
  }

  private static SnapshotValues publishValue(SnapshotValues values) {
    values.putValue("key", VALUE);
    values.publish();
    return values;
  }

  private @Nullable SnapshotValues writeAndReadImage() {
    IndexImage.writeImage(store, log.createSnapshot(), () -> false);
    return requireNonNull(IndexImage.readImage(store)).createSnapshot().getTable().findValues();
  }
}
