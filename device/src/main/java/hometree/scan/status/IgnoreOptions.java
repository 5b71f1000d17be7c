package hometree.scan.status;

/**
 * Which classes of entries a volume indexes although the defaults leave them out.
 *
 * @param includesClutter caches, trash, temporary files and snapshots
 * @param includesCredentials credentials and application state
 */
public record IgnoreOptions(boolean includesClutter, boolean includesCredentials) {
  /** The options of a managed volume, which lists every file that is uploaded. */
  public static final IgnoreOptions INCLUDE_ALL = new IgnoreOptions(true, true);

  /** Returns the options that include only what both these and {@code other} include. */
  public IgnoreOptions intersectWith(IgnoreOptions other) {
    return new IgnoreOptions(
        includesClutter && other.includesClutter, includesCredentials && other.includesCredentials);
  }

  public IgnoreOptions uniteWith(IgnoreOptions other) {
    return new IgnoreOptions(
        includesClutter || other.includesClutter, includesCredentials || other.includesCredentials);
  }

  public boolean includesAnyClass() {
    return includesClutter || includesCredentials;
  }

  public boolean ignoresClass(IgnoreReason reason) {
    return switch (reason) {
      case APPLICATION_STATE -> !includesCredentials;
      case CLUTTER, SNAPSHOT -> !includesClutter;
      case IGNORE_FILE, EXCLUDED, FOREIGN_MOUNT, HOMETREE -> true;
    };
  }
}
