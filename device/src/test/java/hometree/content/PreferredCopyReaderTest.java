package hometree.content;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.cache.ChunkRun;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PreferredCopyReaderTest {
  private static final class ConstantReader implements ChunkReader {
    final byte value;
    Runnable beforeRead = () -> {};
    boolean isClosed;

    ConstantReader(int value) {
      this.value = (byte) value;
    }

    @Override
    public ChunkRun read(long position, long end) {
      beforeRead.run();
      return ChunkRun.of(Id.NONE, position, new byte[] {value});
    }

    @Override
    public int getPermissions() {
      return 0;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }

  private final ConstantReader original = new ConstantReader(1);
  private final ConstantReader copy = new ConstantReader(2);
  private final List<Runnable> hashingTasks = new ArrayList<>();
  private boolean wasCancelled;
  private final ChunkReader reader =
      new PreferredCopyReader(
          original,
          isCancelled -> {
            wasCancelled = isCancelled.getAsBoolean();
            return Optional.of(copy);
          },
          hashingTasks::add);

  @Test
  void readsTheOriginalUntilTheCopyIsHashedAndAfterTheCopyFails() {
    assertThat(readByte()).isEqualTo(original.value);
    hashingTasks.getFirst().run();
    assertThat(readByte()).isEqualTo(copy.value);
    copy.beforeRead = PreferredCopyReaderTest::failRead;
    assertThat(readByte()).isEqualTo(original.value);
    assertThat(copy.isClosed).isTrue();
  }

  @Test
  void continuesFromTheCopyIfTheOwnerLeaves() {
    original.beforeRead =
        () -> {
          hashingTasks.getFirst().run();
          failRead();
        };
    assertThat(readByte()).isEqualTo(copy.value);
  }

  @Test
  void closingCancelsTheHashing() {
    assertThat(readByte()).isEqualTo(original.value);
    reader.close();
    hashingTasks.getFirst().run();
    assertThat(List.of(wasCancelled, original.isClosed, copy.isClosed)).containsOnly(true);
  }

  private byte readByte() {
    return reader.read(0, ChunkRun.CHUNK_BYTES).data()[0];
  }

  private static void failRead() {
    throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, "the disk is absent");
  }
}
