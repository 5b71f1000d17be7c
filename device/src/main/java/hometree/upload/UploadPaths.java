package hometree.upload;

import hometree.managed.ManagedDirectory;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.IgnoreFile;
import hometree.scan.ignore.ReservedNames;
import hometree.tree.column.Names;
import hometree.tree.name.EntryNames;
import java.util.List;
import java.util.Set;

/** The names that an upload may have, and the arithmetic of its paths. */
final class UploadPaths {
  /** Folded. Each would hide other files from the scanner, as a part of a state directory does. */
  private static final Set<String> RESERVED_NAMES =
      Set.of(
          VolumeFileSystem.MARKER_DIRECTORY,
          IgnoreFile.NAME.toString(),
          "device.key",
          "api-token",
          "api-port",
          "lan.p12");

  private UploadPaths() {}

  /** Throws {@code FORBIDDEN} or {@code INVALID_PATH} unless {@code uploader} may change it. */
  static void requireWritable(Uploader uploader, VolumePath path) {
    if (!uploader.containsPath(path)) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN, "only the entries below the upload directory can be changed");
    }
    ManagedDirectory.requireValidPath(path);
    List<FileName> names = path.getNames();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index).toString();
      if (RESERVED_NAMES.contains(Names.foldText(name))
          || (index == 0 && ReservedNames.isReservedInRoot(names.get(index)))) {
        throw new HometreeException(
            ErrorCode.INVALID_PATH,
            "the name \"%s\" is reserved in a managed volume; choose another".formatted(name));
      }
    }
  }

  static boolean isBelow(VolumePath path, VolumePath directory) {
    return !path.equals(directory) && isAtOrBelow(path, directory);
  }

  static boolean isAtOrBelow(VolumePath path, VolumePath directory) {
    return directory.isRoot() || path.isWithinAny(Set.of(directory));
  }

  /** Returns {@code path}, which is at or below {@code from}, relative to {@code to} instead. */
  static VolumePath rebasePath(VolumePath path, VolumePath from, VolumePath to) {
    List<FileName> names = path.getNames();
    VolumePath result = to;
    for (FileName name : names.subList(from.getNames().size(), names.size())) {
      result = result.resolve(name);
    }
    return result;
  }

  /** Returns {@code path} for the number 1, and for 2 a path such as {@code a (2).jpg}. */
  static VolumePath addSuffix(VolumePath path, int number) {
    if (number == 1) {
      return path;
    }
    String name = path.getName().toString();
    int dot = Names.findExtensionDot(name);
    String ending = " (" + number + ")" + name.substring(dot);
    return path.getParent()
        .resolve(FileName.of(EntryNames.joinName(name.substring(0, dot), ending)));
  }
}
