package hometree.tree.rule;

import hometree.index.RecordTable;
import hometree.tree.copies.CopyGroups;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.order.Segments;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The positions of one snapshot's <i>containers</i> (volumes and directories) in the tree. A file
 * is in the container that its row names as its parent. Implementations must be thread-safe.
 */
public interface DirectoryResolver {
  /**
   * Returns the container in which the tree shows a directory, or {@code RecordTable.NONE} for a
   * volume or a directory that is not in the tree. Following it always ends: cycles are broken.
   */
  int getParentContainer(int containerRecord);

  /** Returns the record at which following {@link #getParentContainer} ends. */
  default int findVolume(int containerRecord) {
    int root = containerRecord;
    for (int next = root; next != RecordTable.NONE; next = getParentContainer(root)) {
      root = next;
    }
    return root;
  }

  /**
   * Returns the path of a volume, such as {@code /Devices/nas/media}, or null if the record is not
   * a volume that the tree shows. No file below such a record matches any rule.
   */
  @Nullable String findVolumePath(int containerRecord);

  /**
   * Returns the volume or directory at the absolute {@code path}, or {@code RecordTable.NONE} if
   * there is none.
   */
  int findContainer(String path);

  /**
   * Visits the live rows that name {@code container} as their parent, and its revived directories.
   */
  void forEachChild(int container, IntConsumer action);

  /**
   * Adds the rows below the containers {@code pending}, which it consumes, to {@code rows}. Stops
   * and returns false once that has more than {@code limit} elements.
   */
  boolean addDescendants(IntArrayList pending, IntArrayList rows, int limit);

  /** Returns whether a rule may test the name of a volume or directory in a path. */
  default boolean isNameVisible(int containerRecord) {
    return true;
  }

  /** Returns the copies among the files that the tree shows. */
  CopyGroups getCopyGroups();

  /** Returns the segments of the table, for the time zone of the snapshot. */
  Segments getSegments();

  /** Returns true only if every live entry is on a volume that the tree shows. */
  boolean showsAllVolumes();

  AnnotationIndex getAnnotationIndex();
}
