package hometree.mount;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.mount.MountSource.Entry;
import hometree.mount.MountSource.Page;
import hometree.runtime.SpooledList;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An open directory: one snapshot of its listing, fetched ahead of the reader. */
public final class DirectoryHandle {
  /** The kernel fails a whole listing that contains a longer name. */
  public static final int MAX_NAME_BYTES = 1024;

  private static final int MAX_BYTES_PER_CHAR = 3;

  /** The reader waits for the whole first page. This is about one reply to the kernel. */
  private static final int FIRST_PAGE_SIZE = 200;

  private static final int PAGE_SIZE = 1_000;

  /** Covers the C library's buffer of 32 KiB. */
  private static final int MIN_REFRESH_PAGE_SIZE = 250;

  /** A slow reader of a directory that fits in these pages needs no cursor, which can expire. */
  private static final int READ_AHEAD_PAGE_COUNT = 20;

  private static final SpooledList.Codec<Entry> CODEC =
      new SpooledList.Codec<>(
          entry ->
              List.of(
                  entry.id(),
                  entry.name(),
                  Boolean.toString(entry.directory()),
                  Long.toString(entry.size()),
                  Long.toString(entry.modified().toEpochMilli())),
          fields ->
              new Entry(
                  fields.get(0),
                  fields.get(1),
                  Boolean.parseBoolean(fields.get(2)),
                  Long.parseLong(fields.get(3)),
                  Instant.ofEpochMilli(Long.parseLong(fields.get(4)))),
          entry -> 176 + entry.id().length() + 2L * entry.name().length());

  /** The fetched part of one snapshot, to which the read-ahead adds. */
  private static final class FetchedEntries {
    private final SpooledList<Entry> entries = new SpooledList<>(CODEC);
    private boolean isClosed;

    synchronized void addEntries(List<Entry> page) {
      if (!isClosed) {
        page.stream().filter(DirectoryHandle::hasValidNameLength).forEach(entries::add);
      }
    }

    synchronized int getSize() {
      return entries.size();
    }

    synchronized Entry getEntry(int index) {
      return entries.get(index);
    }

    synchronized void close() {
      isClosed = true;
      entries.close();
    }
  }

  /** The end of a fetched page: the number of entries up to it, and the cursor that follows. */
  private record PageEnd(int entryCount, @Nullable String nextCursor) {}

  private final MountSource source;
  private volatile String path;

  /** The {@code path} at the last rewind, to which the cursors of the snapshot belong. */
  private volatile String listedPath;

  private FetchedEntries entries = new FetchedEntries();
  private int consumedCount;
  private final Deque<CompletableFuture<PageEnd>> pendingPages = new ArrayDeque<>();

  /** The state of the tree before the snapshot. */
  private @Nullable String sessionToken;

  /** Once the tree has changed: by name, the page from {@code currentIndex} of a newer listing. */
  private @Nullable Map<String, Entry> currentEntries;

  private long currentIndex;
  private int currentPageSize;

  /** When the attributes were last known to be current. */
  private long validationNanos;

  public DirectoryHandle(MountSource source, String path) {
    this.source = source;
    this.path = path;
    this.listedPath = path;
  }

  public String getPath() {
    return path;
  }

  /** Records that the directory is now at {@code newPath}. */
  public synchronized void setPath(String newPath) {
    if (!newPath.equals(path)) {
      path = newPath;
      currentEntries = Map.of(); // They may be those of the directory that has taken the old path.
      currentIndex = Long.MAX_VALUE;
    }
  }

  /** Starts again on the newest snapshot. */
  public synchronized void rewindListing() {
    closeListing();
    listedPath = path;
    entries = new FetchedEntries();
    currentEntries = null;
    sessionToken = source.getSessionToken();
    PageEnd firstPage = fetchPage(entries, null, FIRST_PAGE_SIZE);
    validationNanos = System.nanoTime();
    pendingPages.add(CompletableFuture.completedFuture(firstPage));
  }

  /** Returns the entry at {@code index}, or null past the last one. */
  public synchronized @Nullable Entry findEntry(long index) {
    while (index >= consumedCount && !pendingPages.isEmpty()) {
      consumePage();
    }
    return index < consumedCount ? entries.getEntry((int) index) : null;
  }

  /**
   * Brings the attributes of the entries from {@code index} on up to date, for one reply to the
   * kernel, which caches them for all processes.
   */
  public synchronized void refreshAttributes(long index) {
    boolean isCovered =
        currentEntries == null
            || (index >= currentIndex && index < currentIndex + currentPageSize / 2);
    boolean isExpired =
        System.nanoTime() - validationNanos > PathLookups.MAX_PREFETCH_AGE.toNanos();
    if (isCovered && !isExpired) {
      return;
    }
    if (currentEntries != null || hasTreeChanged()) {
      // The part of a page that the reader does not reach before it expires is fetched again.
      currentPageSize =
          isExpired && currentEntries != null && index > currentIndex
              ? Math.clamp((index - currentIndex) * 5 / 4, MIN_REFRESH_PAGE_SIZE, PAGE_SIZE)
              : PAGE_SIZE;
      Map<String, Entry> entriesByName = new HashMap<>();
      source
          .listEntriesFrom(path, index, currentPageSize)
          .forEach(entry -> entriesByName.put(entry.name(), entry));
      currentEntries = entriesByName;
      currentIndex = index;
    }
    validationNanos = System.nanoTime();
  }

  /** Returns the current state of {@code listed}, or null if only a lookup can tell. */
  public synchronized @Nullable Entry findCurrentEntry(Entry listed) {
    return currentEntries == null ? listed : currentEntries.get(listed.name());
  }

  private boolean hasTreeChanged() {
    return sessionToken == null
        || source.findEntry("/") == null
        || !sessionToken.equals(source.getSessionToken());
  }

  /** Stops the read-ahead, and releases the entries. */
  public synchronized void closeListing() {
    cancelReadAhead();
    entries.close();
    consumedCount = 0;
  }

  private void cancelReadAhead() {
    pendingPages.forEach(page -> page.cancel(false));
    pendingPages.clear();
  }

  /** A page that failed stays pending, so the listing keeps failing and never ends early. */
  private void consumePage() {
    PageEnd page = pendingPages.getFirst().join();
    consumedCount = page.entryCount();
    if (page.nextCursor() == null) {
      cancelReadAhead();
      return;
    }
    FetchedEntries target = entries;
    while (pendingPages.size() <= READ_AHEAD_PAGE_COUNT) {
      pendingPages.add(
          pendingPages
              .getLast()
              .thenApplyAsync(
                  previous -> fetchNextPage(target, previous), Thread::startVirtualThread));
    }
    var _ = pendingPages.removeFirst();
  }

  private PageEnd fetchNextPage(FetchedEntries target, PageEnd previous) {
    String cursor = previous.nextCursor();
    return cursor == null ? previous : fetchPage(target, cursor, PAGE_SIZE);
  }

  private PageEnd fetchPage(FetchedEntries target, @Nullable String cursor, int maxEntryCount) {
    Page page = source.listEntries(listedPath, cursor, maxEntryCount);
    target.addEntries(page.entries());
    return new PageEnd(target.getSize(), page.nextCursor());
  }

  private static boolean hasValidNameLength(Entry entry) {
    return entry.name().length() <= MAX_NAME_BYTES / MAX_BYTES_PER_CHAR
        || entry.name().getBytes(UTF_8).length <= MAX_NAME_BYTES;
  }
}
