package hometree.tree.copies;

import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import org.jspecify.annotations.Nullable;

/** What the inode hashes of a volume prove about its files and those of another volume. */
public enum InodeEvidence {
  /** The hashes, if any, cover birth times: two files are one exactly if theirs are equal. */
  EXACT,

  /** One file can have another hash in a volume of the same origin, as under another driver. */
  INEXACT,

  /**
   * As {@link #INEXACT}, wholly on one {@linkplain #findDisk disk} that was mounted beside every
   * earlier such disk of its {@linkplain #findObserver observer}: an equal hash on another of those
   * is a coincidence.
   */
  INEXACT_WHOLE_DISK;

  /** Returns the device that recorded {@link #INEXACT_WHOLE_DISK} for {@code volume}, or null. */
  public static @Nullable DeviceId findObserver(ReplicaSnapshot snapshot, Id volume) {
    Revision property = snapshot.findWinner(new RecordKey(volume, Fields.INODE_EVIDENCE));
    return property != null && findRecorded(snapshot, volume) == INEXACT_WHOLE_DISK
        ? snapshot.getAuthor(property.id())
        : null;
  }

  /** Returns the observer's first volume on the disk of {@code volume}. */
  public static Id findDisk(ReplicaSnapshot snapshot, Id volume) {
    Revision property = snapshot.findWinner(new RecordKey(volume, Fields.INODE_EVIDENCE));
    return property == null || property.body().parent().isNone()
        ? volume
        : property.body().parent();
  }

  /** Returns the value of {@link Fields#DISK_SERIAL}, or 0. */
  public static long findDiskSerial(ReplicaSnapshot snapshot, Id volume) {
    Revision property = snapshot.findWinner(new RecordKey(volume, Fields.DISK_SERIAL));
    return property == null ? 0 : Long.parseUnsignedLong(property.body().decodeText(), 16);
  }

  /** Returns false if the serials of two volumes show that their equal inodes are a coincidence. */
  public static boolean mayShareDisk(ReplicaSnapshot snapshot, Id volume, Id otherVolume) {
    long serial = volume.equals(otherVolume) ? 0 : findDiskSerial(snapshot, volume);
    long otherSerial = serial == 0 ? 0 : findDiskSerial(snapshot, otherVolume);
    return otherSerial == 0 || otherSerial == serial;
  }

  /** Returns the value of {@link Fields#INODE_EVIDENCE}. An unknown one is {@link #INEXACT}. */
  public static InodeEvidence findRecorded(ReplicaSnapshot snapshot, Id volume) {
    Revision property = snapshot.findWinner(new RecordKey(volume, Fields.INODE_EVIDENCE));
    if (property == null) {
      return EXACT;
    }
    return property.body().decodeText().equals(INEXACT_WHOLE_DISK.name())
        ? INEXACT_WHOLE_DISK
        : INEXACT;
  }
}
