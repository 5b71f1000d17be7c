package hometree.scan.disk;

/**
 * A mounted file system in a volume.
 *
 * @param id differs between the file systems that are mounted at the same time
 * @param blockDevice the number of the block device, as {@code MAJOR:MINOR}; empty if unknown
 * @param mayBePool whether it may unite several disks, as a mount of rclone may
 */
public record VolumeMount(long id, Kind kind, String blockDevice, boolean mayBePool) {
  public VolumeMount(long id, Kind kind) {
    this(id, kind, "", kind == Kind.POOL);
  }

  /** Where the files of a mount are stored. */
  public enum Kind {
    LOCAL,
    /** A trigger that mounts something when it is entered. */
    AUTOMOUNT,
    /** The union of several directories, which stays mounted when one of them is lost. */
    POOL,
    /** A network, cloud or virtual file system, which is not this device's storage. */
    FOREIGN,
    /** The tree of a household. */
    HOMETREE
  }

  /**
   * One directory of a pool.
   *
   * @param identity as in {@link FileStatus}, or {@link #UNKNOWN_IDENTITY}
   */
  public record Branch(String path, long identity, boolean isEmpty) {
    /** The pool can access the branch and this process cannot, as in a container. */
    public static final long UNKNOWN_IDENTITY = 0;
  }
}
