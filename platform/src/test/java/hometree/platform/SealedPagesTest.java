package hometree.platform;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.FileImageStore;
import hometree.index.OffHeapPageAllocator;
import hometree.index.Page;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class SealedPagesTest {
  private static final int PAGE_BYTES = 1 << 20;
  private static final int PAGE_COUNT = 70;

  private final List<Page> pages = new CopyOnWriteArrayList<>();

  @TempDir Path directory;

  @Test
  void readersSeeTheSameBytesWhilePagesBeyond32MibAreSealedAndReleased() throws IOException {
    FileImageStore store = createStore(Runnable::run);
    CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> fillPages(store));
    while (!writer.isDone()) {
      store.releaseMemory();
      assertPagesAreIntact();
    }
    writer.join();
    assertPagesAreIntact();
    assertThat(countMappedFiles()).isEqualTo(PAGE_COUNT - 32);
  }

  @Test
  void theWriterSealsPagesBeyond64MibIfTheExecutorStalls() throws IOException {
    fillPages(createStore(_ -> {}));
    assertThat(countMappedFiles()).isEqualTo(PAGE_COUNT - 64);
  }

  @Test
  void aSmallDeviceKeepsAtMost16MibUnsealed() throws IOException {
    fillPages(
        new FileImageStore(
            directory.resolve("index"),
            new OffHeapPageAllocator(directory, 32 << 20),
            Platform.detectPlatform().getPageMemory(),
            _ -> {}));

    assertThat(countMappedFiles()).isEqualTo(PAGE_COUNT - 16);
  }

  @Test
  void pagesStayReadableIfNoFileCanBeWritten() throws IOException {
    Files.createFile(directory.resolve("index"));
    FileImageStore store = createStore(Runnable::run);
    fillPages(store);
    store.releaseMemory();
    assertPagesAreIntact();
  }

  @Test
  void sealingRewritesThePrefixOfADeletedFile() {
    FileImageStore store = createStore(Runnable::run);
    store.writePage(fillPage(store), PAGE_BYTES / 2, PAGE_BYTES, false);
    assertPagesAreIntact();
  }

  @Test
  void sixtyFourPagesOfAColumnAreOneMapping() throws IOException {
    FileImageStore store = createStore(Runnable::run);
    for (int index = 0; index < 2 * 64; index++) {
      Page page =
          index == 0 ? store.allocateColumnPage(1 << 16) : store.allocateNextPage(pages.getLast());
      page.getBuffer().putLong(0, index);
      pages.add(page);
      store.writePage(page, 0, 1 << 16, false);
    }

    assertThat(countMappedFiles()).isEqualTo(2);
    assertThat(pages)
        .map(page -> page.getBuffer().getLong(0))
        .isEqualTo(LongStream.range(0, 2 * 64).boxed().toList());
  }

  private FileImageStore createStore(Executor sealExecutor) {
    return new FileImageStore(
        directory.resolve("index"),
        new OffHeapPageAllocator(directory),
        Platform.detectPlatform().getPageMemory(),
        sealExecutor);
  }

  private void fillPages(FileImageStore store) {
    for (int index = 0; index < PAGE_COUNT; index++) {
      store.finishPage(fillPage(store));
    }
  }

  private Page fillPage(FileImageStore store) {
    Page page = store.allocateColumnPage(PAGE_BYTES);
    page.getBuffer().putLong(0, page.getId()).putLong(PAGE_BYTES - Long.BYTES, page.getId());
    pages.add(page);
    return page;
  }

  private void assertPagesAreIntact() {
    for (Page page : pages) {
      assertThat(page.getBuffer().getLong(0)).isEqualTo(page.getId());
      assertThat(page.getBuffer().getLong(PAGE_BYTES - Long.BYTES)).isEqualTo(page.getId());
    }
  }

  private long countMappedFiles() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(line -> line.contains(directory.toString()))
        .count();
  }
}
