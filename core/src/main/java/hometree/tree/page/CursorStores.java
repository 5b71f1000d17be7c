package hometree.tree.page;

import hometree.tree.Conflict;
import hometree.tree.DeletedFolder;
import hometree.tree.Entry;
import hometree.tree.LostFile;
import hometree.tree.MissingEntry;
import java.time.InstantSource;
import java.util.stream.Stream;

/** The open cursors of one tree, by type of element. */
public record CursorStores(
    CursorStore<Entry> entries,
    CursorStore<Conflict> conflicts,
    CursorStore<MissingEntry> missingEntries,
    CursorStore<DeletedFolder> deletedFolders,
    CursorStore<LostFile> lostFiles) {

  /** Creates stores whose budgets are fractions of the listing cache's {@code cacheBytes}. */
  public CursorStores(InstantSource clock, long cacheBytes) {
    this(
        new CursorStore<>(clock, cacheBytes / 2),
        new CursorStore<>(clock, cacheBytes / 48),
        new CursorStore<>(clock, cacheBytes / 48),
        new CursorStore<>(clock, cacheBytes / 48),
        new CursorStore<>(clock, cacheBytes / 48));
  }

  /** Returns the number of cursors that remain. */
  public int expireCursors() {
    return Stream.of(entries, conflicts, missingEntries, deletedFolders, lostFiles)
        .mapToInt(CursorStore::expireCursors)
        .sum();
  }
}
