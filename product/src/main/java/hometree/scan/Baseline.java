package hometree.scan;

import hometree.model.Id;
import hometree.scan.disk.FileStatus;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * What this device last observed of one entry.
 *
 * @param revisionHash the revision that {@code changeStamp} belongs to. The stamp says nothing
 *     about a revision that another host wrote, or that a reader's snapshot does not have yet.
 */
record Baseline(long identity, long changeStamp, int revisionHash, int flags) {
  /** Size and mtime match the record, but nothing proves that the bytes do. */
  static final int UNVERIFIED = 1;

  static final int NEEDS_CAPTURE_DATE = 2;
  static final int MOUNT_POINT = 4;

  /** A write was notified, which the change stamp may not show. */
  static final int WRITTEN = 8;

  /** The opposite of {@link FileStatus#hasUniqueIdentity}. */
  static final int AMBIGUOUS_IDENTITY = 32;

  /** Returns a baseline that belongs to no revision yet. */
  static Baseline of(FileStatus status, int flags) {
    int identityFlag = status.hasUniqueIdentity() ? 0 : AMBIGUOUS_IDENTITY;
    return new Baseline(status.identity(), status.changeStamp(), 0, flags | identityFlag);
  }

  Baseline bindTo(Id revision) {
    return new Baseline(identity, changeStamp, hashRevision(revision), flags);
  }

  Baseline withFlag(int flag) {
    return new Baseline(identity, changeStamp, revisionHash, flags | flag);
  }

  Baseline withoutFlag(int flag) {
    return new Baseline(identity, changeStamp, revisionHash, flags & ~flag);
  }

  boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  boolean isBoundTo(Id revision) {
    return revisionHash == hashRevision(revision);
  }

  /** Returns whether the file with {@code status} is unchanged since {@code revision} saw it. */
  boolean matches(Id revision, FileStatus status) {
    return identity == status.identity()
        && changeStamp == status.changeStamp()
        && isBoundTo(revision)
        && !hasFlag(WRITTEN);
  }

  static int hashRevision(Id revision) {
    return (int) (HashCommon.murmurHash3(revision.stream()) + revision.sequence());
  }
}
