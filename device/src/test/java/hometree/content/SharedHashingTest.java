package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.model.Sha256;
import hometree.tree.column.Digests;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedHashingTest extends ContentTestBase {
  private static final int SIZE = (int) SharedHashing.MIN_BYTES_PER_REQUEST + ChunkRun.MAX_BYTES;

  private final byte[] bytes = createBytes(1, SIZE);
  private ContentKey key;

  @BeforeEach
  void createLargeFile() {
    Id file = nas.volume.createFile("wedding.mkv", bytes);
    key = new ContentKey(file, file, SIZE);
  }

  /** A pin's plan is replaced every minute, and each plan asks for the digest again. */
  @Test
  void repeatedRequestsForADigestJoinTheFirst() throws InterruptedException {
    CompletableFuture<Boolean> diskAnswer = new CompletableFuture<>();
    nas.volume.beforeRead = diskAnswer::join;
    List<Thread> requests =
        Stream.generate(
                () -> Thread.ofPlatform().start(() -> nas.content.tryRecordDigests(List.of(key))))
            .limit(3)
            .toList();
    waitUntil(
        "all requests wait",
        () ->
            nas.volume.successfulOpenCount.get() >= requests.size()
                && requests.stream().noneMatch(each -> each.getState() == Thread.State.RUNNABLE));
    diskAnswer.complete(true);
    for (Thread request : requests) {
      request.join();
    }

    assertThat(nas.volume.readByteCount).hasValue(SIZE);
    assertThat(Digests.findDigest(nas.replica.getSnapshot(), key.file(), key.version()))
        .isEqualTo(Sha256.computeDigest(bytes));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelledHashingIsResumedUnlessTheFileMayHideWrites(boolean mayHideWrites) {
    nas.volume.mayHideWrites = mayHideWrites;
    SharedHashing hashing = new SharedHashing();
    try (ChunkReader reader = new LocalReader(nas.volume, new ServedChecksums(1 << 20), key)) {
      assertFailure(
          () -> hashing.computeDigest(key, reader, () -> true),
          ErrorCode.OWNER_UNREACHABLE,
          "cancelled");

      assertThat(hashing.computeDigest(key, reader, () -> false))
          .isEqualTo(Sha256.computeDigest(bytes));
    }
    assertThat(nas.volume.readByteCount)
        .hasValue(SIZE + (mayHideWrites ? SharedHashing.MIN_BYTES_PER_REQUEST : 0));
  }
}
