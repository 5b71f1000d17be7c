package hometree.api.archive;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.BytePool;
import hometree.runtime.HeapShare;
import hometree.runtime.ResourceBudget;
import hometree.tree.Entry;
import hometree.tree.EntryType;
import hometree.tree.TreeReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The members of one archive, from one snapshot. Closing it releases its share of the heap budget.
 */
final class ArchivePlan implements AutoCloseable {
  /** A ZIP file ends with an index, so all members are retained until then. */
  private static final int BYTES_PER_MEMBER = 1000;

  private static final int BYTES_PER_RESERVATION = 256 * 1024;
  private static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(2);

  /**
   * A file or directory.
   *
   * @param name the path in the archive, which ends with a slash for a directory
   * @param path the path in the tree
   */
  record Member(String name, String path, Entry entry) {}

  private final TreeReader view;
  private final BytePool archivePool;
  private final List<BytePool.Reservation> reservations = new ArrayList<>();
  private final List<Member> members = new ArrayList<>();
  private final ArchiveNames rootNames = new ArchiveNames();
  private long chargedBytes;
  private long reservedBytes;

  ArchivePlan(TreeReader view, BytePool archivePool) {
    this.view = view;
    this.archivePool = archivePool;
  }

  List<Member> getMembers() {
    return members;
  }

  /** Adds {@code entry} at the root of the archive, and its descendants. Skips symbolic links. */
  void addSubtree(String path, Entry entry) {
    int index = members.size();
    String sourceDirectory = path.substring(0, path.lastIndexOf('/'));
    addMember("", rootNames, rootNames.reserveStem(sourceDirectory, entry.name()), path, entry);
    for (; index < members.size(); index++) {
      Member parent = members.get(index);
      if (parent.entry().isDirectory()) {
        ArchiveNames names = new ArchiveNames();
        view.iterate(parent.path(), 0)
            .forEachRemaining(child ->
                addMember(
                    parent.name(), names, child.name(), parent.path() + "/" + child.name(), child));
      }
    }
  }

  /** Returns {@code name}, with a number if a member at the root of the archive has that name. */
  String reserveRootName(String name) {
    return rootNames.reserveName(name);
  }

  @Override
  public void close() {
    reservations.forEach(BytePool.Reservation::close);
  }

  private void addMember(
      String prefix, ArchiveNames names, String entryName, String path, Entry entry) {
    if (entry.type() == EntryType.SYMLINK) {
      return;
    }
    String name = prefix + names.reserveName(ZipWriter.sanitizePath(entryName));
    chargeBytes(BYTES_PER_MEMBER + Character.BYTES * (name.length() + path.length()));
    members.add(new Member(entry.isDirectory() ? name + "/" : name, path, entry));
  }

  private void chargeBytes(int byteCount) {
    if (chargedBytes + byteCount > archivePool.getCapacityBytes() - BYTES_PER_RESERVATION) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "this device's memory limits the archive to %d entries: download it in parts, or use \"hometree get\""
              .formatted(members.size()));
    }
    for (; reservedBytes < chargedBytes + byteCount; reservedBytes += BYTES_PER_RESERVATION) {
      for (BytePool pool : List.of(archivePool, ResourceBudget.PROCESS.getPool(HeapShare.JOBS))) {
        reservations.add(pool.reserveBytes(BYTES_PER_RESERVATION, RESERVATION_TIMEOUT));
      }
    }
    chargedBytes += byteCount;
  }
}
