package hometree.content.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.testing.Namespaces;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fills a small tmpfs, in a mount namespace of its own. */
class CacheFullDiskTest {
  private static final long SPARE_BYTES = 2 << 20;

  @Test
  void cacheLeavesTheReserveFreeAndKeepsWhatItHas(@TempDir Path directory)
      throws IOException, InterruptedException {
    Namespaces.assumeSupported();
    String script = "mount -t tmpfs -o size=\"$1\" tmpfs \"$2\" && shift 2 && exec \"$@\"";
    String size = Long.toString(ContentCache.DISK_RESERVE_BYTES + SPARE_BYTES);
    Process process =
        Namespaces.startJava(
            List.of("unshare", "-rm", "sh", "-c", script, "sh", size, directory.toString()),
            CacheFullDiskTest.class,
            directory.toString());
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    ContentCache cache = new ContentCache(directory, 1L << 40);
    ContentKey key = new ContentKey(new Id(1, 1), new Id(1, 1), 4 * SPARE_BYTES);
    try (CacheLease lease = Objects.requireNonNull(cache.acquireLease(key))) {
      for (long position = 0; position < key.size(); position += ChunkRun.MAX_BYTES) {
        lease.write(ChunkRun.of(key.version(), position, new byte[ChunkRun.MAX_BYTES]));
      }
      assertThat(lease.hasWriteFailed()).isTrue();
      assertThat(lease.isComplete()).isFalse();
      assertThat(lease.read(0, key.size())).isNotNull();
    }
    assertThat(directory.toFile().getUsableSpace())
        .isGreaterThanOrEqualTo(ContentCache.DISK_RESERVE_BYTES - ChunkRun.CHUNK_BYTES);
    assertPinEvictsOtherEntries(cache);
  }

  private static void assertPinEvictsOtherEntries(ContentCache cache) throws IOException {
    ContentKey key = new ContentKey(new Id(1, 2), new Id(1, 2), SPARE_BYTES / 2);
    assertThat(cache.getFreeDiskBytes()).isLessThan(key.size());
    assertThat(cache.getPinnableBytes(List.of(key))).isBetween(key.size(), 2 * SPARE_BYTES);
    try (CacheLease lease = Objects.requireNonNull(cache.acquireLease(key))) {
      lease.startPin();
      for (long position = 0; position < key.size(); position += ChunkRun.MAX_BYTES) {
        lease.write(ChunkRun.of(key.version(), position, new byte[ChunkRun.MAX_BYTES]));
      }
      assertThat(lease.isComplete()).isTrue();
    }
  }
}
