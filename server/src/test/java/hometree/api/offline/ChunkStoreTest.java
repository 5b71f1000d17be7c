package hometree.api.offline;

import static hometree.testing.KnownIssues.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store whose disk refuses every write. */
class ChunkStoreTest {
  private static final int MAX_HEAP_BYTES = 1000;

  @TempDir Path directory;

  @Test
  void refusedChunkIsReadFromTheHeap() throws IOException {
    ChunkStore store = createUnwritableStore();
    byte[] content = {1, 2, 3};

    String hash = store.putChunk(content);
    store.putFingerprints(hash, new long[] {7});

    assertThat(store.readCompressedChunk(hash)).isEqualTo(ChunkStore.compressBytes(content));
    assertThat(store.readFingerprints(hash).get()).isEqualTo(7);
  }

  @Test
  void refusedChunksMayExceedTheHeapLimit() throws IOException {
    ChunkStore store = createUnwritableStore();
    byte[] content = new byte[2 * MAX_HEAP_BYTES];
    new Random(1).nextBytes(content);

    expectFailure(
        "cannot use the chunks",
        () -> assertThatCode(() -> store.putChunk(content)).doesNotThrowAnyException());
  }

  private ChunkStore createUnwritableStore() throws IOException {
    return new ChunkStore(Files.createFile(directory.resolve("chunks")), MAX_HEAP_BYTES);
  }
}
