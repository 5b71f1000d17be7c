package hometree.content.pin;

import hometree.content.cache.ContentKey;
import hometree.content.pin.PinPlan.PlannedFile;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Decides which unevictable entries of one store stay: the planned versions, those whose
 * replacement has not arrived, and those about which the tree has no verdict. Not thread-safe.
 */
final class PinRetention {
  private final PinPlan plan;
  private final PinStore store;
  private final TreeView view;
  private final boolean hasUnresolvedPin;
  private final Set<Id> missingFiles = new HashSet<>();
  private final Set<Long> missingSizes = new HashSet<>();
  private @Nullable RoaringBitmap missingCopyRows;

  PinRetention(PinPlan plan, PinStore store) {
    this.plan = plan;
    this.store = store;
    view = plan.getView();
    hasUnresolvedPin = plan.getPins().stream().anyMatch(pin -> !pin.exists());
    for (PlannedFile file : plan.getFiles()) {
      if (file.item().store().equals(store) && !file.isPinned()) {
        missingFiles.add(file.key().file());
        missingSizes.add(file.key().size());
      }
    }
  }

  boolean isNeeded(ContentKey key) {
    PlannedFile file = plan.findFile(store, key.file());
    if (file == null ? plan.isTruncated() : store.getStoredKey(file.key()).equals(key)) {
      return true;
    }
    if (plan.getPins().isEmpty() || !store.getCache().isPinned(key)) {
      return false;
    }
    // A repaired or restored store can be older than the cache.
    if (!view.getSnapshot().covers(key.version()) || missingFiles.contains(key.file())) {
      return true;
    }
    return file == null && (hasUnresolvedPin || !missingFiles.isEmpty()) && mayHaveSuccessor(key);
  }

  /** Returns whether a pin may lack the file of the unplanned {@code key} under another ID. */
  private boolean mayHaveSuccessor(ContentKey key) {
    Entry entry = view.findById(key.file());
    if (entry != null) {
      return missingFiles.contains(entry.recordId())
          || (!missingFiles.isEmpty() && getMissingCopyRows().contains(findRow(entry.recordId())));
    }
    // Nothing connects the IDs of an unannotated file that has changed volume.
    return hasUnresolvedPin
        || switch (store) {
          case PinStore.Originals _ -> missingSizes.contains(key.size());
          case PinStore.Thumbnails _ -> true; // The key lacks the size of the original.
        };
  }

  /** Returns the copies of the missing files; a rule folder lists any one of each group. */
  private RoaringBitmap getMissingCopyRows() {
    if (missingCopyRows == null) {
      RoaringBitmap missingRows = new RoaringBitmap();
      missingFiles.forEach(file -> missingRows.add(findRow(file)));
      RoaringBitmap rows = new RoaringBitmap();
      view.getCopyGroups().forEachGroupOf(missingRows, rows::add);
      missingCopyRows = rows;
    }
    return missingCopyRows;
  }

  private int findRow(Id file) {
    return view.getSnapshot().findRow(RecordKey.ofEntity(file));
  }
}
