package hometree.tree.order;

import org.jspecify.annotations.Nullable;
import org.roaringbitmap.Container;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Set operations whose results share every unchanged container with an operand, where the library's
 * copy them. Updating a set of millions of rows, and comparing two of its versions, then takes time
 * linear in the number of changed containers. Neither operands nor results may be modified.
 */
public final class SharedBitmaps {
  private SharedBitmaps() {}

  /** Returns the members of {@code left} that are not in {@code right}; {@code left} if all. */
  @SuppressWarnings("ReferenceEquality") // Identical containers need no comparison.
  public static RoaringBitmap subtract(RoaringBitmap left, RoaringBitmap right) {
    RoaringBitmap result = new RoaringBitmap();
    boolean isChanged = false;
    ContainerPointer rightPointer = right.getContainerPointer();
    for (ContainerPointer pointer = left.getContainerPointer();
        pointer.getContainer() != null;
        pointer.advance()) {
      Container container = pointer.getContainer();
      Container removed = advanceTo(rightPointer, pointer.key());
      if (removed == container || (removed != null && removed.isFull())) {
        isChanged = true;
        continue;
      }
      Container remaining = removed == null ? container : container.andNot(removed);
      if (remaining.getCardinality() == container.getCardinality()) {
        result.append(pointer.key(), container);
      } else {
        isChanged = true;
        if (!remaining.isEmpty()) {
          result.append(pointer.key(), remaining);
        }
      }
    }
    return isChanged ? result : left;
  }

  /** Returns the members of both sets; {@code left} if {@code right} is empty. */
  public static RoaringBitmap unite(RoaringBitmap left, RoaringBitmap right) {
    if (right.isEmpty()) {
      return left;
    }
    RoaringBitmap result = new RoaringBitmap();
    ContainerPointer first = left.getContainerPointer();
    ContainerPointer second = right.getContainerPointer();
    while (first.getContainer() != null || second.getContainer() != null) {
      int order = Integer.compare(getKey(first), getKey(second));
      ContainerPointer next = order <= 0 ? first : second;
      result.append(
          next.key(),
          order == 0 ? first.getContainer().or(second.getContainer()) : next.getContainer());
      next.advance();
      if (order == 0) {
        second.advance();
      }
    }
    return result;
  }

  /** Returns the size of the containers of {@code rows} that {@code base} does not share. */
  @SuppressWarnings("ReferenceEquality") // Only an identical container takes no further memory.
  public static long countUnsharedBytes(RoaringBitmap rows, RoaringBitmap base) {
    long byteCount = 0;
    ContainerPointer basePointer = base.getContainerPointer();
    for (ContainerPointer pointer = rows.getContainerPointer();
        pointer.getContainer() != null;
        pointer.advance()) {
      if (advanceTo(basePointer, pointer.key()) != pointer.getContainer()) {
        byteCount += pointer.getContainer().getSizeInBytes();
      }
    }
    return byteCount;
  }

  /** Skips the containers before {@code key}, and returns that of {@code key} or null. */
  private static @Nullable Container advanceTo(ContainerPointer pointer, char key) {
    while (getKey(pointer) < key) {
      pointer.advance();
    }
    return getKey(pointer) == key ? pointer.getContainer() : null;
  }

  private static int getKey(ContainerPointer pointer) {
    return pointer.getContainer() == null ? Integer.MAX_VALUE : pointer.key();
  }
}
