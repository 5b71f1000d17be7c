package hometree.backup;

import hometree.model.Id;
import org.jspecify.annotations.Nullable;

/**
 * The path and content of an entry in one {@link SourceFiles.Listing} at one time.
 *
 * @param path relative to the source
 * @param parent the directory or volume that contained it; {@link Id#NONE} in catalog format 1
 * @param version {@link Id#NONE} if it is unknown, and for a directory
 */
record Placement(String path, Id parent, Id version) {
  Placement withVersion(Id newVersion) {
    return new Placement(path, parent, newVersion);
  }

  /** Returns whether both are null, or equal in what {@code recorded} knows. */
  static boolean areConsistent(@Nullable Placement recorded, @Nullable Placement other) {
    if (recorded == null || other == null) {
      return recorded == null && other == null;
    }
    return recorded.path.equals(other.path)
        && (recorded.parent.isNone() || recorded.parent.equals(other.parent))
        && (recorded.version.isNone() || recorded.version.equals(other.version));
  }
}
