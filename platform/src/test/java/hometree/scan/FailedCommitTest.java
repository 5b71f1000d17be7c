package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Revision;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import hometree.sync.TestNetwork.RecordingAllocator;
import hometree.testing.Waiting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailedCommitTest extends IdentityTestBase {
  /** Applies each write before it fails, as a failed fsync can. */
  private static final class FailingStore implements KeyValueStore {
    private final KeyValueStore delegate = new MemoryKeyValueStore();
    private volatile boolean isFailing;
    private volatile Runnable beforeFailure = () -> {};

    @Override
    public byte @Nullable [] get(byte[] key) {
      return delegate.get(key);
    }

    @Override
    public void scan(byte[] prefix, byte[] startKey, Visitor visitor) {
      delegate.scan(prefix, startKey, visitor);
    }

    @Override
    public void write(List<Mutation> mutations, boolean sync) {
      delegate.write(mutations, sync);
      if (isFailing) {
        beforeFailure.run();
        throw new HometreeException(ErrorCode.STORAGE_FAILURE, "the disk is full");
      }
    }

    @Override
    public void reclaimSpace() {}

    @Override
    public void close() {}
  }

  @Test
  void readFindsTheMoveWhoseCommitFailed() throws Exception {
    FailingStore store = new FailingStore();
    TestDevice device = createDevice("desktop", store);
    runScript("cd disk; mkdir x y; echo original > x/first; touch -d 2001-01-01 x y");
    device.addVolume(disk, "disk", false);
    Revision original = device.findEntry("x/first");
    moveEntry("x/first", "y/moved");
    store.isFailing = true;
    assertFailure(ErrorCode.STORAGE_FAILURE, device::rescan);
    writeFile("x/first", "unrelated");
    AtomicBoolean isCrawlBlocked = new AtomicBoolean();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    device.faults.beforeListing =
        path -> {
          if (path.toString().equals("y") && !isCrawlBlocked.getAndSet(true)) {
            release.join();
          }
        };
    store.isFailing = false;
    CompletableFuture<?> rescan =
        CompletableFuture.runAsync(device::rescan, Thread::startVirtualThread);
    try {
      Waiting.waitUntil("the crawl reaches y", isCrawlBlocked::get);
      var _ = catchThrowable(() -> device.open(original).close());

      assertThat(device.listIds()).containsEntry("y/moved", original.key().subject());
    } finally {
      release.complete(true);
      rescan.join();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"echo longer > disk/file", "rm disk/file"})
  void changeThatCannotBeRecordedIsNotReportedAsAnAbsentOwner(String script) throws Exception {
    FailingStore store = new FailingStore();
    TestDevice device = createDevice("desktop", store);
    writeFile("file", "old");
    device.addVolume(disk, "disk", false);
    Revision original = device.findEntry("file");

    store.isFailing = true;
    runScript(script);
    assertFailure(ErrorCode.REVISION_CHANGED, () -> device.open(original));
    store.isFailing = false;
    device.rescan();
  }

  @Test
  void scannerSurvivesFailedCommitOfDamagedRow() throws IOException {
    RecordingAllocator allocator = new RecordingAllocator(new ArrayList<>(), new ArrayList<>());
    pageAllocator = allocator;
    FailingStore store = new FailingStore();
    TestDevice device = createDevice("desktop", store);
    writeFile("holiday", "old");
    device.addVolume(disk, "disk", false);
    writeFile("holiday", "longer");
    store.beforeFailure =
        () -> {
          store.isFailing = false;
          allocator.damageText("holiday");
        };
    store.isFailing = true;
    assertFailure(ErrorCode.STORAGE_FAILURE, device::rescan);
    // Flipping the bit back stands for the rebuild of the index.
    allocator.damageText("ioliday");
    device.rescan();

    assertThat(device.readText("holiday")).isEqualTo("longer");
  }

  @Test
  void rewriteThatOnlyTheCtimeShowsIsRecordedAfterFailedCommit() throws IOException {
    FailingStore store = new FailingStore();
    TestDevice device = createDevice("desktop", store);
    writeFile("file", "old");
    setModifiedMillis("file", 1000);
    device.addVolume(disk, "disk", false);
    Revision original = device.findEntry("file");
    writeFile("file", "new");
    setModifiedMillis("file", 1000);
    store.isFailing = true;
    assertFailure(ErrorCode.STORAGE_FAILURE, device::rescan);
    store.isFailing = false;
    device.rescan();

    assertThat(device.findEntry("file").contentVersion()).isNotEqualTo(original.contentVersion());
  }
}
