package hometree.tree.page;

import static hometree.index.RecordTable.NONE;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.tree.Page;
import hometree.tree.listing.TreeState;
import hometree.tree.page.PageSource.Slice;
import hometree.tree.structure.FolderTree;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Retains listings between pages, and drops the least recently used when a limit is exceeded. A
 * cursor is a listing's number and a position in it, so a request can be repeated. Thread-safe.
 */
public final class CursorStore<T> {
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  /**
   * Applies once compaction has replaced a cursor's table, all of which the cursor then retains.
   */
  public static final Duration COMPACTED_IDLE_TIMEOUT = Duration.ofSeconds(30);

  static final int MAX_CURSORS = 10_000;

  private static final Pattern CURSOR =
      Pattern.compile("([0-9a-f]{16})\\.([0-9]{1,9})\\.([0-9]{1,9})");
  private static final long BYTES_PER_CURSOR = 2048;

  /** A backlog causes many collections a second, and reopening a source then takes milliseconds. */
  private static final int MAX_RECENT_SOURCES = 8;

  /** The live set of a snapshot is copied in pages of this size, at most one per changed row. */
  private static final long BYTES_PER_LIVE_PAGE = 2048;

  /** Each edit of a folder builds the nodes and maps of all folders again. */
  private static final long BYTES_PER_FOLDER = 320;

  /**
   * One listing. Most first pages are never continued, so until its first use a cursor retains only
   * the state, and opens the source again if the garbage collector has taken it.
   */
  private record Cursor<T>(
      TreeState state,
      Supplier<PageSource<T>> openSource,
      @Nullable PageSource<T> source,
      long lastUseMillis) {
    long getSizeInBytes() {
      return BYTES_PER_CURSOR + (source == null ? 0 : source.getSizeInBytes());
    }
  }

  /** The charge for a state, which all of its cursors share. */
  private record StateCharge(long bytes, int cursorCount) {}

  private final InstantSource clock;
  private final long budgetBytes;
  private final LinkedHashMap<Long, Cursor<T>> cursors = new LinkedHashMap<>();
  private final Map<TreeState, StateCharge> charges = new HashMap<>();

  /** Keeps the sources of the newest first pages from the collector until the next expiry. */
  private final Deque<PageSource<T>> recentSources = new ArrayDeque<>();

  /** Starts at random, so that a cursor from another run or device is never taken for a new one. */
  private long nextNumber = ThreadLocalRandom.current().nextLong();

  private long usedBytes;
  private int lastRowCount;
  private FolderTree lastFolders = FolderTree.EMPTY;

  public CursorStore(InstantSource clock, long budgetBytes) {
    this.clock = clock;
    this.budgetBytes = budgetBytes;
  }

  /** Reads a page of the source that {@code openSource} derives from {@code state}. */
  public <S extends PageSource<T>> Page<T> readFirstPage(
      TreeState state, Supplier<S> openSource, ToIntFunction<S> getOffset, int limit) {
    S source = openSource.get();
    int offset = getOffset.applyAsInt(source);
    return createPage(
        state,
        source,
        offset,
        source.readSlice(offset, NONE, limit),
        () -> addCursor(state, source, openSource::get));
  }

  private static <T> Supplier<T> retainWeakly(T value, Supplier<T> recompute) {
    AtomicReference<WeakReference<T>> reference = new AtomicReference<>(new WeakReference<>(value));
    return () -> {
      T current =
          Objects.requireNonNullElseGet(Objects.requireNonNull(reference.get()).get(), recompute);
      reference.set(new WeakReference<>(current));
      return current;
    };
  }

  public TreeState getState(String cursor) {
    return getCursor(HexFormat.fromHexDigitsToLong(parseCursor(cursor).group(1))).state();
  }

  private static Matcher parseCursor(String cursor) {
    Matcher matcher = CURSOR.matcher(cursor);
    if (!matcher.matches()) {
      throw createMalformedError();
    }
    return matcher;
  }

  public Page<T> readNextPage(String cursor, int limit) {
    Matcher matcher = parseCursor(cursor);
    long number = HexFormat.fromHexDigitsToLong(matcher.group(1));
    int offset = Integer.parseInt(matcher.group(2));
    int previousRow = Integer.parseInt(matcher.group(3)) - 1;
    Cursor<T> known = getCursor(number);
    // The table may be one that a rebuild has replaced.
    known.state().table.startEpoch();
    PageSource<T> source = known.source() != null ? known.source() : known.openSource().get();
    storeCursor(number, new Cursor<>(known.state(), known.openSource(), source, clock.millis()));
    if (offset >= source.getSize()
        || (previousRow != NONE && !source.isValidLastRow(previousRow))) {
      throw createMalformedError();
    }
    return createPage(
        known.state(), source, offset, source.readSlice(offset, previousRow, limit), () -> number);
  }

  /** Drops the cursors that have been idle for too long, and returns the number that remain. */
  public synchronized int expireCursors() {
    recentSources.clear();
    expireEldestCursors();
    long oldestUse = clock.millis() - COMPACTED_IDLE_TIMEOUT.toMillis();
    for (Iterator<Cursor<T>> iterator = cursors.values().iterator(); iterator.hasNext(); ) {
      Cursor<T> cursor = iterator.next();
      if (cursor.lastUseMillis() < oldestUse && cursor.state().cache.isRetired()) {
        iterator.remove();
        releaseCursor(cursor);
      }
    }
    return cursors.size();
  }

  private void expireEldestCursors() {
    long oldestUse = clock.millis() - IDLE_TIMEOUT.toMillis();
    while (!cursors.isEmpty() && cursors.firstEntry().getValue().lastUseMillis() < oldestUse) {
      releaseCursor(cursors.pollFirstEntry().getValue());
    }
  }

  private Page<T> createPage(
      TreeState state, PageSource<T> source, int offset, Slice<T> slice, LongSupplier getNumber) {
    state.table.getVerifier().requireIntact();
    int end = offset + slice.elements().size();
    if (end >= source.getSize() || slice.elements().isEmpty()) {
      return new Page<>(slice.elements(), offset, source.getSize(), null);
    }
    String digits = HexFormat.of().toHexDigits(getNumber.getAsLong());
    return new Page<>(
        slice.elements(),
        offset,
        source.getSize(),
        digits + "." + end + "." + (slice.lastRow() + 1));
  }

  private synchronized Cursor<T> getCursor(long number) {
    expireEldestCursors();
    Cursor<T> cursor = cursors.get(number);
    if (cursor == null) {
      throw new HometreeException(
          ErrorCode.CURSOR_EXPIRED,
          "the cursor has expired (idle for too long, too many newer cursors, or a restart): list again from the first page");
    }
    return cursor;
  }

  private synchronized long addCursor(
      TreeState state, PageSource<T> source, Supplier<PageSource<T>> openSource) {
    expireEldestCursors();
    recentSources.add(source);
    while (recentSources.size() > MAX_RECENT_SOURCES
        || (recentSources.size() > 1
            && recentSources.stream().mapToLong(PageSource::getSizeInBytes).sum() > budgetBytes)) {
      recentSources.remove();
    }
    storeCursor(
        nextNumber, new Cursor<>(state, retainWeakly(source, openSource), null, clock.millis()));
    return nextNumber++;
  }

  private synchronized void storeCursor(long number, Cursor<T> cursor) {
    StateCharge charge = charges.get(cursor.state());
    if (charge == null) {
      int rowCount = cursor.state().getRowCount();
      long changedBytes = (Math.abs(rowCount - lastRowCount) + 1) * BYTES_PER_LIVE_PAGE;
      FolderTree folders = cursor.state().folders;
      long folderBytes =
          folders.equals(lastFolders) ? 0 : folders.getShownCount() * BYTES_PER_FOLDER;
      lastFolders = folders;
      charge = new StateCharge(Math.min(rowCount / Byte.SIZE, changedBytes) + folderBytes, 0);
      usedBytes += charge.bytes();
      lastRowCount = rowCount;
    }
    charges.put(cursor.state(), new StateCharge(charge.bytes(), charge.cursorCount() + 1));
    usedBytes += cursor.getSizeInBytes();
    Cursor<T> replaced = cursors.putLast(number, cursor);
    if (replaced != null) {
      releaseCursor(replaced);
    }
    releaseSources(number);
    while (cursors.size() > MAX_CURSORS
        || (usedBytes - cursor.getSizeInBytes() > budgetBytes && cursors.size() > 1)) {
      releaseCursor(cursors.pollFirstEntry().getValue());
    }
  }

  /** A source can be opened again, so those of other cursors go before any cursor does. */
  private void releaseSources(long currentNumber) {
    for (Iterator<Map.Entry<Long, Cursor<T>>> iterator = cursors.entrySet().iterator();
        usedBytes > budgetBytes && iterator.hasNext(); ) {
      Map.Entry<Long, Cursor<T>> entry = iterator.next();
      Cursor<T> cursor = entry.getValue();
      if (cursor.source() != null && entry.getKey() != currentNumber) {
        usedBytes -= cursor.source().getSizeInBytes();
        entry.setValue(
            new Cursor<>(cursor.state(), cursor.openSource(), null, cursor.lastUseMillis()));
      }
    }
  }

  private void releaseCursor(Cursor<T> cursor) {
    usedBytes -= cursor.getSizeInBytes();
    StateCharge charge = Objects.requireNonNull(charges.remove(cursor.state()));
    if (charge.cursorCount() > 1) {
      charges.put(cursor.state(), new StateCharge(charge.bytes(), charge.cursorCount() - 1));
    } else {
      usedBytes -= charge.bytes();
    }
  }

  private static HometreeException createMalformedError() {
    return new HometreeException(
        ErrorCode.INVALID_REQUEST,
        "the cursor is malformed: pass the next_cursor of a page unchanged");
  }
}
