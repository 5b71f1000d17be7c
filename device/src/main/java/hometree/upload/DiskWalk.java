package hometree.upload;

import hometree.managed.ManagedDirectory;
import hometree.scan.disk.VolumePath;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;

/** Visits a subtree of a managed volume's disk. */
final class DiskWalk {
  private DiskWalk() {}

  /** Visits {@code top}, if it exists, and its descendants, parents first. */
  static void forEachEntry(
      ManagedDirectory disk, VolumePath top, BiConsumer<VolumePath, BasicFileAttributes> visitor) {
    Deque<VolumePath> pending = new ArrayDeque<>();
    BiConsumer<VolumePath, BasicFileAttributes> visitEntry =
        (path, attributes) -> {
          visitor.accept(path, attributes);
          if (attributes.isDirectory()) {
            pending.push(path);
          }
        };
    BasicFileAttributes topAttributes = disk.readAttributes(top);
    if (topAttributes != null) {
      visitEntry.accept(top, topAttributes);
    }
    while (!pending.isEmpty()) {
      VolumePath directory = pending.pop();
      disk.listDirectory(
          directory, (name, attributes) -> visitEntry.accept(directory.resolve(name), attributes));
    }
  }
}
