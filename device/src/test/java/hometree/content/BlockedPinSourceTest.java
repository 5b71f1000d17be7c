package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.cache.ContentKey;
import hometree.model.Id;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pins while the disk of one source does not answer. */
class BlockedPinSourceTest extends ContentTestBase {
  private static final byte[] BYTES = createBytes(1, 1000);

  private final CompletableFuture<Boolean> unblocked = new CompletableFuture<>();

  /** An owner first hashes, one at a time, the files that have no recorded digest. */
  private void pinBlockedSource(boolean hasDigests) {
    for (int index = 0; index < 40; index++) {
      Id file = nas.volume.createFile("blocked-" + index, BYTES);
      if (hasDigests) {
        var _ = nas.content.getDigest(file, "blocked-" + index);
      }
    }
    household.replicateAll();
    nas.volume.successfulOpenCount.set(0);
    AtomicInteger blockedOpenCount = new AtomicInteger();
    nas.volume.beforeOpen =
        () -> {
          blockedOpenCount.incrementAndGet();
          unblocked.join();
        };
    laptop.pins.addPin("/Devices/nas", false);
    waitUntil("the source blocks", () -> blockedOpenCount.get() >= (hasDigests ? 4 : 1));
  }

  @AfterEach
  void unblockSource() {
    unblocked.complete(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void otherSourceIsFetchedAndFollowed(boolean hasDigests) {
    pinBlockedSource(hasDigests);
    Id first = phone.volume.createFile("first", BYTES);
    household.replicateAll();
    laptop.pins.addPin("/Devices", false);
    waitUntil("the first file is pinned", () -> isPinned(first));
    Id second = phone.volume.createFile("second", BYTES);
    household.replicateAll();
    waitUntil("the second file is pinned", () -> isPinned(second));

    assertThat(laptop.pins.createReport().queuedFileCount())
        .as("files whose first attempt has not ended")
        .isEqualTo(40);
    unblockSource();
    waitUntil("the pins are ready", () -> laptop.pins.createReport().ready());
  }

  @Test
  void downloadsThatEndAfterAnUnpinAreReleased() {
    pinBlockedSource(/* hasDigests= */ true);
    laptop.pins.removePin("/Devices/nas");
    unblockSource();

    waitUntil("the downloads end", () -> nas.volume.successfulOpenCount.get() >= 4);
    Id later = publishFile("later", BYTES);
    laptop.pins.addPin("/Devices/nas/disk/later", false);
    waitUntil("the later file is pinned", () -> isPinned(later));
    waitUntil(
        "the others are released", () -> laptop.content.getCache().listUnevictable().size() == 1);
  }

  private boolean isPinned(Id file) {
    return laptop.content.getCache().isPinned(new ContentKey(file, file, BYTES.length));
  }
}
