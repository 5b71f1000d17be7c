package hometree.tree.copies;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.RandomAccess;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Members that are too many for the heap: it retains their rows, and decodes a few at a time. Not
 * thread-safe.
 */
final class MemberList extends AbstractList<GroupMember> implements RandomAccess {
  /** A decoded member takes about 300 bytes. */
  static final int MAX_DECODED_COUNT = 8192;

  private static final int BLOCK_LENGTH = 64;

  /** One for a scan, and one for the member that it compares with. */
  private static final int CACHED_BLOCK_COUNT = 2;

  private record Position(MemberList run, int runStart, int index, GroupMember member) {}

  private final IntList propertyRows;
  private final Function<int[], List<GroupMember>> decoder;
  private final Int2ObjectLinkedOpenHashMap<List<GroupMember>> blocks =
      new Int2ObjectLinkedOpenHashMap<>();

  /** {@code decoder} must return one member for each of any of {@code propertyRows}. */
  MemberList(IntList propertyRows, Function<int[], List<GroupMember>> decoder) {
    this.propertyRows = propertyRows;
    this.decoder = decoder;
  }

  @Override
  public int size() {
    return propertyRows.size();
  }

  @Override
  public GroupMember get(int index) {
    int start = index - index % BLOCK_LENGTH;
    List<GroupMember> block = blocks.getAndMoveToLast(start);
    if (block == null) {
      block =
          decoder.apply(
              propertyRows.subList(start, Math.min(size(), start + BLOCK_LENGTH)).toIntArray());
      blocks.put(start, block);
      if (blocks.size() > CACHED_BLOCK_COUNT) {
        blocks.removeFirst();
      }
    }
    return block.get(index - start);
  }

  /** After a sort of the result, this list must not be read in that range. */
  @Override
  public MemberList subList(int from, int to) {
    return new MemberList(propertyRows.subList(from, to), decoder);
  }

  /** A stable merge of sorted runs. */
  @Override
  public void sort(Comparator<? super GroupMember> order) {
    PriorityQueue<Position> heads =
        new PriorityQueue<>(
            Comparator.comparing(Position::member, order).thenComparingInt(Position::runStart));
    for (int start = 0; start < size(); start += MAX_DECODED_COUNT) {
      MemberList run = sortRun(start, Math.min(size(), start + MAX_DECODED_COUNT), order);
      heads.add(new Position(run, start, 0, run.getFirst()));
    }
    for (int index = 0; !heads.isEmpty(); index++) {
      Position head = heads.remove();
      propertyRows.set(index, head.run().propertyRows.getInt(head.index()));
      int next = head.index() + 1;
      if (next < head.run().size()) {
        heads.add(new Position(head.run(), head.runStart(), next, head.run().get(next)));
      }
    }
    blocks.clear();
  }

  private MemberList sortRun(int from, int to, Comparator<? super GroupMember> order) {
    int[] rows = propertyRows.subList(from, to).toIntArray();
    List<GroupMember> members = decoder.apply(rows);
    int[] indexes = IntStream.range(0, rows.length).toArray();
    IntArrays.stableSort(
        indexes, (left, right) -> order.compare(members.get(left), members.get(right)));
    return new MemberList(
        IntArrayList.wrap(Arrays.stream(indexes).map(index -> rows[index]).toArray()), decoder);
  }
}
