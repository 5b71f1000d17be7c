package hometree.tree.order;

import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.Container;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/**
 * A set of rows, divided by how it is read.
 *
 * @param scannedRows the members in unsealed segments and in segments with few members
 */
record SegmentedSet(List<DenseSegment> denseSegments, RoaringBitmap scannedRows) {
  /**
   * Divides {@code members}. The first {@code sealedCount} segments are dense if they have more
   * than {@code maxSparseCount} members.
   */
  static SegmentedSet divideRows(
      RoaringBitmap members, int segmentShift, int sealedCount, int maxSparseCount) {
    List<DenseSegment> denseSegments = new ArrayList<>();
    RoaringBitmap scannedRows = new RoaringBitmap();
    for (ContainerPointer pointer = members.getContainerPointer();
        pointer.getContainer() != null;
        pointer.advance()) {
      Container rest = pointer.getContainer();
      int restCount = rest.getCardinality();
      int containerRow = pointer.key() << Character.SIZE;
      int sealedLength =
          Math.min(1 << Character.SIZE, (sealedCount << segmentShift) - containerRow);
      if (restCount > maxSparseCount && sealedLength > 0) {
        long[] words = Bitmaps.copyWords(rest, sealedLength);
        for (int start = 0; start < sealedLength; start += 1 << segmentShift) {
          int end = start + (1 << segmentShift);
          int count = Bitmaps.countBits(words, start / Long.SIZE, end / Long.SIZE);
          if (count > maxSparseCount) {
            int firstRow = containerRow + start;
            denseSegments.add(new DenseSegment(firstRow >>> segmentShift, firstRow, count, words));
            restCount -= count;
            rest = restCount == 0 ? rest : rest.remove(start, end);
          }
        }
      }
      if (restCount > 0) {
        scannedRows.append(pointer.key(), rest);
      }
    }
    return new SegmentedSet(denseSegments, scannedRows);
  }
}
