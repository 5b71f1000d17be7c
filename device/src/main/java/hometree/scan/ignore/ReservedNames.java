package hometree.scan.ignore;

import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumeFileSystem;
import hometree.tree.column.Names;
import java.util.Set;

/** The names in the root of a managed volume that are never listed, in any letter case. */
public final class ReservedNames {
  /** Holds the copies and versions of backups. */
  public static final FileName BACKUPS = FileName.of("Backups");

  /** What an operating system creates on a new drive, folded. */
  private static final Set<String> SYSTEM_ENTRIES =
      Set.of(
          VolumeFileSystem.MARKER_DIRECTORY,
          "lost+found",
          "system volume information",
          "$recycle.bin",
          ".ds_store",
          ".fseventsd",
          ".spotlight-v100",
          ".temporaryitems",
          ".trashes");

  private ReservedNames() {}

  public static boolean isReservedInRoot(FileName name) {
    return isSystemEntry(name)
        || Names.foldText(name.toString()).equals(Names.foldText(BACKUPS.toString()));
  }

  /** Returns whether a directory that holds only {@code name} still counts as empty. */
  public static boolean isSystemEntry(FileName name) {
    return SYSTEM_ENTRIES.contains(Names.foldText(name.toString()));
  }
}
