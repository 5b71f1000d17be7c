package hometree.upload;

import hometree.index.RecordTable;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Revision;
import hometree.scan.disk.VolumePath;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Admits bytes to one volume. The usage of an upload directory is derived from its records, its
 * versions and the open reservations, so no counter can be lost in a crash. Thread-safe.
 */
final class Quotas {
  /** Every entry counts at least one block, which bounds the number of empty ones. */
  private static final long BLOCK_BYTES = 4096;

  /** Stays free for the volume's marker, without which the scanner cannot record a position. */
  private static final long DISK_RESERVE_BYTES = 1 << 20;

  /** The bytes of one unfinished change. */
  final class Reservation implements AutoCloseable {
    private final Uploader uploader;
    private final long parentBytes;
    private long reservedBytes;
    private volatile Predicate<VolumeRecords> isRecorded = _ -> false;

    private Reservation(Uploader uploader, long parentBytes) {
      this.parentBytes = parentBytes;
      this.uploader = uploader;
    }

    /**
     * Makes this reservation cover an entry of {@code size}, and if it must grow, up to {@code
     * extraBytes} more.
     */
    void growTo(long size, long extraBytes) {
      long requiredBytes = parentBytes + roundUp(size);
      if (!uploader.isLimited() || requiredBytes <= reservedBytes) {
        return;
      }
      synchronized (Quotas.this) {
        long usedBytes = measureUsage(uploader.directory()) - reservedBytes;
        long availableBytes = uploader.quotaBytes() - usedBytes;
        if (requiredBytes > availableBytes) {
          throw new HometreeException(
              ErrorCode.QUOTA_EXCEEDED,
              ("the upload needs %d bytes, but the upload directory and its versions hold %d of"
                      + " the quota of %d; move files out of it, delete versions, or raise the"
                      + " quota with \"hometree lan pair NAME --quota SIZE\"")
                  .formatted(requiredBytes, usedBytes, uploader.quotaBytes()));
        }
        reservedBytes = Math.min(requiredBytes + extraBytes, availableBytes);
        reservations.add(this);
      }
    }

    /**
     * Ends this reservation's effect once {@code path} has a record with other content than {@code
     * previous}, which then counts in its place. Must precede the change on the disk.
     */
    void expectRecord(VolumePath path, @Nullable Revision previous) {
      isRecorded =
          records -> {
            Revision entry = records.findEntry(path);
            return entry != null
                && (previous == null || !entry.contentVersion().equals(previous.contentVersion()));
          };
    }

    @Override
    public void close() {
      synchronized (Quotas.this) {
        reservations.remove(this);
      }
    }
  }

  private final HostContext host;
  private final Versions versions;
  private final Set<Reservation> reservations = new HashSet<>();

  Quotas(HostContext host, Versions versions) {
    this.host = host;
    this.versions = versions;
  }

  /** Returns what an entry of {@code size} bytes counts. */
  static long roundUp(long size) {
    return Math.max(1, Math.ceilDiv(size, BLOCK_BYTES)) * BLOCK_BYTES;
  }

  /**
   * Reserves an entry and its missing parents, or throws {@code QUOTA_EXCEEDED} or {@code
   * STORAGE_FAILURE}.
   */
  Reservation reserveEntry(Uploader uploader, VolumePath path, long size) {
    long parentBytes = 0;
    for (VolumePath parent = path.getParent();
        uploader.isLimited() && !parent.isRoot() && host.disk().readAttributes(parent) == null;
        parent = parent.getParent()) {
      parentBytes += BLOCK_BYTES;
    }
    Reservation reservation = new Reservation(uploader, parentBytes);
    reservation.growTo(size, 0);
    try {
      requireFreeSpace(roundUp(size));
    } catch (HometreeException e) {
      reservation.close();
      throw e;
    }
    return reservation;
  }

  private void requireFreeSpace(long byteCount) {
    long usableBytes = Math.max(0, host.disk().readUsableBytes() - DISK_RESERVE_BYTES);
    if (byteCount > usableBytes) {
      throw new HometreeException(
          ErrorCode.STORAGE_FAILURE,
          "the disk of the managed volume is full: the upload needs %d bytes and %d are free; free space there"
              .formatted(byteCount, usableBytes));
    }
  }

  private long measureUsage(VolumePath directory) {
    VolumeRecords records = host.readRecords();
    RecordTable table = records.snapshot.getTable();
    long[] usage = {versions.getUsage(records.findId(directory), directory)};
    records.forEachDescendant(directory, row -> usage[0] += roundUp(table.getSize(row)));
    for (Reservation reservation : reservations) {
      if (UploadPaths.isAtOrBelow(reservation.uploader.directory(), directory)
          && !reservation.isRecorded.test(records)) {
        usage[0] += reservation.reservedBytes;
      }
    }
    return usage[0];
  }
}
