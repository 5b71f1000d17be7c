package hometree.content.cache;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContentCacheTest {
  private static final int FILE_BYTES = 100_000;
  private static final long ENTRY_BYTES = FILE_BYTES + CacheEntry.OVERHEAD_BYTES;

  @TempDir Path directory;

  @Test
  void evictsTheLeastRecentlyUsedEntryThatIsNotInUse() {
    ContentCache cache = new ContentCache(directory, 3 * ENTRY_BYTES);
    CacheLease inUse = storeEntry(cache, 1);
    storeEntry(cache, 2).close();
    storeEntry(cache, 3).close();
    acquireLease(cache, createKey(2, FILE_BYTES)).close();
    storeEntry(cache, 4).close();
    inUse.close();

    assertThat(cache.isComplete(createKey(3, FILE_BYTES))).isFalse();
    assertThat(cache.getUsedBytes()).isEqualTo(3 * ENTRY_BYTES);
    assertThat(new ContentCache(directory, 3 * ENTRY_BYTES).getUsedBytes())
        .isEqualTo(3 * ENTRY_BYTES);
    assertThat(getCompletePath(1)).exists();
  }

  @Test
  void fileLargerThanTheCapacityDisplacesLittle() {
    ContentCache cache = new ContentCache(directory, 8 * ENTRY_BYTES);
    storeEntry(cache, 1).close();
    ContentKey large = createKey(2, 100L * ChunkRun.MAX_BYTES);
    try (CacheLease lease = acquireLease(cache, large)) {
      for (long position = 0; position < large.size(); position += ChunkRun.CHUNK_BYTES) {
        lease.write(ChunkRun.of(large.version(), position, new byte[ChunkRun.CHUNK_BYTES]));
      }
    }
    assertThat(cache.isComplete(createKey(1, FILE_BYTES))).isTrue();
    assertThat(cache.getUsedBytes()).isLessThan(3 * ENTRY_BYTES);
  }

  @Test
  void chunkBeyondFourGibibytesSurvivesARestart() {
    ContentKey key = createKey(1, 6L << 30);
    ChunkRun run = ChunkRun.of(key.version(), 5L << 30, createBytes(ChunkRun.MAX_BYTES));
    try (CacheLease lease = acquireLease(new ContentCache(directory, 8L << 30), key)) {
      lease.write(run);
    }
    try (CacheLease lease = acquireLease(new ContentCache(directory, 8L << 30), key)) {
      assertThat(lease.read(0, ChunkRun.MAX_BYTES)).isNull();
      assertThat(Objects.requireNonNull(lease.read(run.position(), key.size())).data())
          .isEqualTo(run.data());
    }
  }

  @Test
  void truncatedZeroedAndSwappedFilesAreMisses() throws IOException {
    ContentCache before = new ContentCache(directory, Long.MAX_VALUE / 2);
    for (int number = 1; number <= 4; number++) {
      storeEntry(before, number).close();
    }
    try (RandomAccessFile file = new RandomAccessFile(getCompletePath(1).toFile(), "rw")) {
      file.setLength(FILE_BYTES / 2);
    }
    Files.write(getCompletePath(2), new byte[(int) Files.size(getCompletePath(2))]);
    Files.copy(getCompletePath(4), getCompletePath(3), StandardCopyOption.REPLACE_EXISTING);
    Files.createFile(directory.resolve("not_a_cache.file"));

    ContentCache after = new ContentCache(directory, Long.MAX_VALUE / 2);
    for (int number = 1; number <= 4; number++) {
      ContentKey key = createKey(number, FILE_BYTES);
      try (CacheLease lease = acquireLease(after, key)) {
        assertThat(lease.read(0, ChunkRun.MAX_BYTES) != null).isEqualTo(number == 4);
      }
      assertThat(after.isComplete(key)).isEqualTo(number == 4);
    }
  }

  @Test
  void tornEntryThatIsCompletedAfterARestartIsVerifiedBeforeItsSync() throws IOException {
    ContentKey key = createKey(1, 2L * ChunkRun.CHUNK_BYTES);
    byte[] chunk = createBytes(ChunkRun.CHUNK_BYTES);
    try (CacheLease lease = acquireLease(new ContentCache(directory, ENTRY_BYTES), key)) {
      lease.write(ChunkRun.of(key.version(), 0, chunk));
    }
    CacheEntry.State state = CacheEntry.State.PARTIAL;
    Path path = directory.resolve(new CacheEntry(key, state).formatFileName(state));
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(chunk.length / 2);
    }

    ContentCache cache = new ContentCache(directory, ENTRY_BYTES);
    try (CacheLease lease = acquireLease(cache, key)) {
      lease.write(ChunkRun.of(key.version(), chunk.length, chunk));
    }

    assertThat(cache.syncNextEntry()).isTrue();
    assertThat(cache.isComplete(key)).isFalse();
  }

  private Path getCompletePath(int number) {
    CacheEntry.State state = CacheEntry.State.COMPLETE;
    return directory.resolve(
        new CacheEntry(createKey(number, FILE_BYTES), state).formatFileName(state));
  }

  private static CacheLease storeEntry(ContentCache cache, int number) {
    ContentKey key = createKey(number, FILE_BYTES);
    CacheLease lease = acquireLease(cache, key);
    lease.write(ChunkRun.of(key.version(), 0, createBytes(FILE_BYTES)));
    assertThat(cache.syncNextEntry()).isTrue();
    return lease;
  }

  private static CacheLease acquireLease(ContentCache cache, ContentKey key) {
    return Objects.requireNonNull(cache.acquireLease(key));
  }

  private static ContentKey createKey(int number, long size) {
    return new ContentKey(new Id(7, number), new Id(7, number), size);
  }

  private static byte[] createBytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }
}
