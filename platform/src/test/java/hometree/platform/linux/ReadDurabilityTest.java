package hometree.platform.linux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.platform.disk.NativeBuffer;
import hometree.platform.disk.Syscall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The file is in memory, where a sync waits for no other test's writes. */
@EnabledOnOs(OS.LINUX)
class ReadDurabilityTest {
  private static final int AT_FDCWD = -100;
  private static final long SYNC_MILLIS = 1_000_000_000;
  private static final long OLD_MILLIS = SYNC_MILLIS - 3_600_000;

  private final List<Runnable> pendingSyncs = new ArrayList<>();
  private long nowMillis = SYNC_MILLIS;
  private final ReadDurability durability = new ReadDurability(pendingSyncs::add, () -> nowMillis);
  private int descriptor;

  @BeforeEach
  void flushUntilASyncStarts() throws IOException {
    Path file = Files.createTempFile(Path.of("/dev/shm"), "durability", "");
    byte[] path = file.toString().getBytes(UTF_8);
    try (NativeBuffer buffer = NativeBuffer.allocate(path.length + 1)) {
      buffer.bytes().put(path);
      descriptor = (int) Syscall.OPENAT.invoke(AT_FDCWD, buffer.address(), 0, 0, 0);
    }
    Files.delete(file);
    for (int count = 0; count < 3 * ReadDurability.FLUSHES_PER_SYNC; count++) {
      assertThat(durability.syncFile(descriptor, OLD_MILLIS, 100)).isTrue();
    }
    assertThat(pendingSyncs).hasSize(1);
    pendingSyncs.removeFirst().run();
  }

  @AfterEach
  void closeFile() {
    Syscall.closeDescriptor(descriptor);
  }

  @Test
  void flushesOnlyFilesWhoseWriteMayHaveOutlastedTheStartOfTheSync() {
    nowMillis += 3_600_000;

    assertThat(durability.syncFile(descriptor, OLD_MILLIS, 100)).isFalse();
    assertThat(durability.syncFile(descriptor, OLD_MILLIS, 10L << 30)).isTrue();
    assertThat(durability.syncFile(descriptor, SYNC_MILLIS - 500, 100)).isTrue();
    assertThat(durability.syncFile(descriptor, SYNC_MILLIS + 1, 100)).isTrue();
  }

  @Test
  void flushesAFileThatWasWrittenAfterTheClockWentBack() {
    nowMillis = OLD_MILLIS;

    assertThat(durability.syncFile(descriptor, OLD_MILLIS, 100)).isTrue();
  }
}
