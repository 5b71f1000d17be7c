package hometree.mount;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.mount.MountSource.Entry;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryHandleTest {
  private static final int ENTRY_COUNT = 10_000;

  @ParameterizedTest
  @ValueSource(ints = {170, 204, 800})
  void slowListingOfAChangingTreeRefetchesEachEntryLessThanTwice(int replyEntryCount)
      throws InterruptedException {
    ChangingSource source = new ChangingSource();
    DirectoryHandle directory = new DirectoryHandle(source, "/directory");
    directory.rewindListing();

    for (int index = 0; index < ENTRY_COUNT; index++) {
      if (index % replyEntryCount == 0) {
        Thread.sleep(PathLookups.MAX_PREFETCH_AGE.plusMillis(1));
        directory.refreshAttributes(index);
      }
      assertThat(directory.findCurrentEntry(directory.findEntry(index)))
          .isEqualTo(createEntry(index, source.refetchedEntryCount));
    }

    assertThat(source.refetchedEntryCount).isBetween(ENTRY_COUNT, 2 * ENTRY_COUNT);
  }

  private static Entry createEntry(long index, long size) {
    return new Entry("id" + index, "name" + index, false, size, Instant.EPOCH);
  }

  /** A directory whose files have a new size in each refetched page. */
  private static final class ChangingSource implements MountSource {
    private int tokenCount;
    private int refetchedEntryCount;

    @Override
    public Page listEntries(String path, @Nullable String cursor, int maxEntryCount) {
      return new Page(createEntries(0, ENTRY_COUNT, 0), null);
    }

    @Override
    public List<Entry> listEntriesFrom(String path, long offset, int maxEntryCount) {
      long endOffset = Math.min(offset + maxEntryCount, ENTRY_COUNT);
      refetchedEntryCount += (int) (endOffset - offset);
      return createEntries(offset, endOffset, refetchedEntryCount);
    }

    private static List<Entry> createEntries(long offset, long endOffset, long size) {
      return LongStream.range(offset, endOffset)
          .mapToObj(index -> createEntry(index, size))
          .toList();
    }

    @Override
    public String getSessionToken() {
      return String.valueOf(tokenCount++);
    }

    @Override
    public Entry findEntry(String path) {
      return new Entry(path, path, true, 0, Instant.EPOCH);
    }

    @Override
    public String findPath(String id) {
      throw new UnsupportedOperationException();
    }

    @Override
    public OpenFile openFile(String path, Entry entry) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getTotalBytes() {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isFileChange(RuntimeException failure) {
      throw new UnsupportedOperationException();
    }
  }
}
