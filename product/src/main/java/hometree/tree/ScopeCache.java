package hometree.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the clients that are limited to the same folders share. They have their own cursors, because
 * a cursor is guessable and continues its listing for any client. Thread-safe.
 */
final class ScopeCache {
  private final List<String> folderIds;
  private final CursorStore<Entry> cursors;
  private volatile @Nullable Scope recentScope;

  ScopeCache(List<String> folderIds, CursorStore<Entry> cursors) {
    this.folderIds = folderIds;
    this.cursors = cursors;
  }

  synchronized TreeReader restrictView(TreeState state, TreeView view) {
    Scope scope = recentScope;
    if (scope == null || !scope.state.equals(state)) {
      scope = new Scope(state, folderIds);
      recentScope = scope;
    }
    return new ScopedView(scope, view, cursors);
  }

  /** Releases the snapshots of the recent scope and of idle cursors. */
  void releaseSnapshots() {
    recentScope = null;
    cursors.expireCursors();
  }
}
