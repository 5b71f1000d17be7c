package hometree.content.pin;

import hometree.content.Availability;
import hometree.content.ContentService;
import hometree.content.ThumbnailCache;
import hometree.content.cache.ContentCache;
import hometree.content.cache.ContentKey;
import hometree.model.Id;
import hometree.model.Volume;
import hometree.tree.Entry;
import hometree.tree.EntryType;
import hometree.tree.TreeView;
import hometree.tree.column.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The files that a list of pins covers in one view of the tree. */
final class PinPlan {
  /** Each pinned file has an entry on the heap. */
  static final int MAX_FILE_COUNT = ContentCache.MAX_ENTRY_COUNT;

  /**
   * A file that needs a copy from the volume {@code source}, on the device or drive {@code device}.
   */
  record PlannedFile(
      Item item, ContentKey key, String path, Id source, String device, boolean isOwnerReachable) {
    boolean isPinned() {
      return item.store().getCache().isPinned(item.store().getStoredKey(key));
    }

    /** Returns whether the stored entry only records that the owner could not decode the file. */
    boolean lacksThumbnail() {
      return item.store() instanceof PinStore.Thumbnails
          && getTotalBytes() == ThumbnailCache.ABSENCE_BYTES;
    }

    long getTotalBytes() {
      return item.store().getStoredKey(key).size();
    }

    long getMissingBytes() {
      return Math.max(0, getTotalBytes() - item.store().getCache().getStoredBytes(key));
    }

    Item getVersionItem() {
      return new Item(item.store(), key.version());
    }
  }

  /** A file, or a content version, in one {@code store}. */
  record Item(PinStore store, Id id) {}

  /**
   * The files of one pin.
   *
   * @param exists whether its target is in the tree
   * @param files without those on the disk of the state directory, which need no copy
   */
  record PlannedPin(
      String path,
      boolean thumbnailsOnly,
      boolean exists,
      long localFileCount,
      List<PlannedFile> files) {}

  private final TreeView view;
  private final ContentService content;
  private final Predicate<Id> isOnSystemDisk;
  private final List<PlannedPin> pins = new ArrayList<>();
  private final Map<Item, PlannedFile> filesById = new LinkedHashMap<>();
  private boolean truncated;

  PinPlan(TreeView view, ContentService content, List<Pin> pinList) {
    this.view = view;
    this.content = content;
    isOnSystemDisk = content.createSystemDiskTest();
    for (Pin pin : pinList) {
      Entry entry = pin.findEntry(view);
      pins.add(
          entry == null
              ? planMissingPin(pin)
              : planPin(entry, pin.getCurrentPath(entry), pin.thumbnailsOnly(), _ -> true));
    }
  }

  List<PlannedPin> getPins() {
    return pins;
  }

  /** Returns each file once, in the order of the pins. */
  Collection<PlannedFile> getFiles() {
    return filesById.values();
  }

  /** Returns whether files beyond {@link #MAX_FILE_COUNT} were left out. */
  boolean isTruncated() {
    return truncated;
  }

  TreeView getView() {
    return view;
  }

  @Nullable PlannedFile findFile(PinStore store, Id file) {
    return filesById.get(new Item(store, file));
  }

  /** A pinned group keeps its files when its folder is regrouped. */
  private PlannedPin planMissingPin(Pin pin) {
    GroupFilter filter = GroupFilter.parseGroupId(view, pin.entryId());
    if (filter == null) {
      return new PlannedPin(pin.path(), pin.thumbnailsOnly(), false, 0, List.of());
    }
    Entry folder = filter.folder();
    PlannedPin group =
        planPin(folder, pin.getCurrentPath(folder), pin.thumbnailsOnly(), filter::acceptsEntry);
    boolean exists = group.localFileCount() > 0 || !group.files().isEmpty();
    return new PlannedPin(
        pin.path(), pin.thumbnailsOnly(), exists, group.localFileCount(), group.files());
  }

  private PlannedPin planPin(
      Entry root, String rootPath, boolean thumbnailsOnly, Predicate<Entry> filter) {
    PinStore store =
        thumbnailsOnly ? new PinStore.Thumbnails(content) : new PinStore.Originals(content);
    Predicate<Entry> isCovered =
        entry ->
            entry.type() == EntryType.FILE
                && (!thumbnailsOnly || Kind.isMediaFile(entry.name(), entry.size()));
    Map<Id, PlannedFile> files = new LinkedHashMap<>();
    long localFileCount = 0;
    Deque<String> directories = new ArrayDeque<>();
    if (root.isDirectory()) {
      directories.add(rootPath);
    } else if (isCovered.test(root) && !addFile(store, root, rootPath, files)) {
      localFileCount++;
    }
    while (!directories.isEmpty() && !truncated) {
      String directory = directories.removeFirst();
      String prefix = directory.endsWith("/") ? directory : directory + "/";
      for (Iterator<Entry> entries = view.iterate(directory, 0);
          entries.hasNext() && !truncated; ) {
        Entry entry = entries.next();
        if (!filter.test(entry)) {
          continue;
        }
        if (entry.isDirectory()) {
          directories.addLast(prefix + entry.name());
        } else if (isCovered.test(entry) && !addFile(store, entry, prefix + entry.name(), files)) {
          localFileCount++;
        }
      }
    }
    return new PlannedPin(
        rootPath, thumbnailsOnly, true, localFileCount, List.copyOf(files.values()));
  }

  /** Returns false if {@code entry} needs no copy. */
  private boolean addFile(PinStore store, Entry entry, String path, Map<Id, PlannedFile> files) {
    Availability availability = content.getAvailability(entry);
    Volume volume = view.getSnapshot().getHousehold().volumes().get(entry.volume());
    ContentKey key =
        store instanceof PinStore.Originals
            ? content.getReadableKey(entry)
            : new ContentKey(entry.recordId(), entry.contentVersion(), entry.size());
    // An existing copy stays, because a disk can be mounted or unmounted during the test.
    if (volume != null
        && !volume.portable()
        && availability == Availability.LOCAL
        && !store.getCache().isPinned(store.getStoredKey(key))
        && isOnSystemDisk.test(entry.recordId())) {
      return false;
    }
    Item item = new Item(store, entry.recordId());
    if (filesById.size() == MAX_FILE_COUNT && !filesById.containsKey(item)) {
      truncated = true;
      return true;
    }
    files.put(
        key.file(),
        filesById.computeIfAbsent(
            item,
            _ ->
                new PlannedFile(
                    item,
                    key,
                    path,
                    entry.volume(),
                    entry.device(),
                    availability != Availability.OFFLINE)));
    return true;
  }
}
