package hometree.scan.baseline;

import hometree.model.Id;
import hometree.scan.disk.FileStatus;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Optional;

/**
 * What this device last observed of one entry.
 *
 * @param revisionHash the revision that {@code changeStamp} belongs to. The stamp says nothing
 *     about a revision that another host wrote, or that a reader's snapshot does not have yet.
 */
public record Baseline(long identity, long changeStamp, int revisionHash, int flags) {
  /** Size and mtime match the record, but nothing proves that the bytes do. */
  public static final int UNVERIFIED = 1;

  public static final int NEEDS_CAPTURE_DATE = 2;
  public static final int MOUNT_POINT = 4;

  /** A write was notified, which the change stamp may not show. */
  public static final int WRITTEN = 8;

  /** The entry has no ctime, and the volume's notifications have not stopped since it was seen. */
  public static final int WATCHED = 16;

  /** The opposite of {@link FileStatus#hasUniqueIdentity}. */
  public static final int AMBIGUOUS_IDENTITY = 32;

  /** The bits of {@link #flags} from here on hold the low ones of {@link FileStatus#generation}. */
  static final int GENERATION_SHIFT = 8;

  /** Returns a baseline that belongs to no revision yet. */
  public static Baseline of(FileStatus status, int flags) {
    int identityFlag = status.hasUniqueIdentity() ? 0 : AMBIGUOUS_IDENTITY;
    int watchFlag = status.hasChangeTime() ? 0 : WATCHED;
    int generation = status.hasUniqueIdentity() ? 0 : status.generation() << GENERATION_SHIFT;
    return new Baseline(
        status.identity(), status.changeStamp(), 0, flags | identityFlag | watchFlag | generation);
  }

  public Baseline bindTo(Id revision) {
    return new Baseline(identity, changeStamp, hashRevision(revision), flags);
  }

  public Baseline withFlag(int flag) {
    return new Baseline(identity, changeStamp, revisionHash, flags | flag);
  }

  public Baseline withoutFlag(int flag) {
    return new Baseline(identity, changeStamp, revisionHash, flags & ~flag);
  }

  public boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  /** Returns whether {@code status} has this inode's generation, or empty if either is unknown. */
  public Optional<Boolean> compareGeneration(FileStatus status) {
    int recorded = flags >>> GENERATION_SHIFT;
    int observed = (status.generation() << GENERATION_SHIFT) >>> GENERATION_SHIFT;
    return recorded == 0 || observed == 0 ? Optional.empty() : Optional.of(recorded == observed);
  }

  public boolean isBoundTo(Id revision) {
    return revisionHash == hashRevision(revision);
  }

  /** Returns whether {@link #identity} says nothing on the file system of {@code status}. */
  public boolean isFromEarlierMount(FileStatus status) {
    return status.hasTransientIdentity() && !hasFlag(WATCHED);
  }

  /** Returns whether the file with {@code status} is unchanged since {@code revision} saw it. */
  public boolean matches(Id revision, FileStatus status) {
    return identity == status.identity()
        && changeStamp == status.changeStamp()
        && isBoundTo(revision)
        && (status.hasChangeTime() || hasFlag(WATCHED))
        && !hasFlag(WRITTEN);
  }

  static int hashRevision(Id revision) {
    return (int) (HashCommon.murmurHash3(revision.stream()) + revision.sequence());
  }
}
