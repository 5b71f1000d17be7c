package hometree.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpooledListTest {
  @ParameterizedTest
  @ValueSource(ints = {1 << 10, 100 << 10, 10 << 20})
  void returnsEveryElementInAnyOrderWhateverThePoolHolds(int capacityBytes) {
    BytePool pool = new BytePool(capacityBytes);
    Random random = new Random(1);
    List<String> expected = new ArrayList<>();
    try (SpooledList<String> list = new SpooledList<>(SpooledList.Codec.STRING, pool)) {
      for (int index = 0; index < 5000; index++) {
        expected.add(index % 7 == 0 ? "" : "é\udc80\n" + index);
        list.add(expected.getLast());
        int earlier = random.nextInt(index + 1);
        assertThat(list.get(earlier)).isEqualTo(expected.get(earlier));
      }
      assertThat(list).isEqualTo(expected);
    }
    assertThat(pool.getAvailableBytes()).isEqualTo(capacityBytes);
  }

  @Test
  void retainsOnlyTheElementsThatItHasReserved() {
    List<String> originals = IntStream.range(0, 10_000).mapToObj(index -> "n" + index).toList();
    SpooledList.Codec<String> codec = new SpooledList.Codec<>(List::of, List::getFirst, _ -> 1024);
    try (SpooledList<String> list = new SpooledList<>(codec, new BytePool(1024 * 1024))) {
      list.addAll(originals);

      @SuppressWarnings("ReferenceEquality") // An element from the file is a new object.
      long retainedCount =
          IntStream.range(0, list.size()).filter(i -> list.get(i) == originals.get(i)).count();
      assertThat(retainedCount).isBetween(1024L, 1024L + 256);
    }
  }

  @Test
  void findsEqualKeysInSeveralPassesAndNoHashCollision() {
    try (SpooledList<String> list =
        new SpooledList<>(SpooledList.Codec.STRING, new BytePool(8 << 10))) {
      // These three have one hash code.
      list.addAll(List.of("AaAa", "BBBB", "AaBB"));
      IntStream.range(0, 3000).forEach(index -> list.add("name " + index));
      list.addAll(List.of("AaAa", "name 7", "name 7"));

      BitSet duplicates = list.findDuplicates(name -> name);

      assertThat(duplicates.stream()).containsExactly(0, 10, 3003, 3004, 3005);
    }
  }
}
