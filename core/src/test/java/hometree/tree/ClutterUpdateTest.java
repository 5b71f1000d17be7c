package hometree.tree;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.tree.service.Tree;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

/** Compares the classification that is updated through many changes with one from scratch. */
class ClutterUpdateTest extends TreeFixture {
  private static final List<String> DIRECTORY_NAMES =
      List.of("a", "b", "c", "d", "node_modules", "build", "Android", "data", "cache", "public");
  private static final List<String> FILE_NAMES =
      List.of(
          "1.jpg", "2.jpg", "package.json", "Makefile", "CACHEDIR.TAG", "Thumbs.db", "bundle.js");

  private final List<Id> directories = new ArrayList<>();
  private final List<Id> files = new ArrayList<>();
  private final Map<Id, Id> parents = new HashMap<>();

  static IntStream listSeeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void updateToALaterOrEarlierSnapshotEqualsAFullClassification(int seed) {
    Random random = new Random(seed);
    directories.add(volume);
    for (int step = 0; step < 40; step++) {
      applyChanges(random);
      TreeView earlierView = tree.getView();
      RoaringBitmap earlierRows = classifyFromScratch();
      applyChanges(random);

      assertThat(tree.getView().getClutter().getRows()).isEqualTo(classifyFromScratch());
      assertThat(earlierView.getClutter().getRows()).isEqualTo(earlierRows);
    }
  }

  private RoaringBitmap classifyFromScratch() {
    return new Tree(replica).getView().getClutter().getRows();
  }

  private void applyChanges(Random random) {
    for (int count = random.nextInt(8); count >= 0; count--) {
      boolean isFile = random.nextBoolean();
      RecordType type = isFile ? RecordType.FILE : RecordType.DIRECTORY;
      List<Id> entries = isFile ? files : directories;
      String name = pickElement(random, isFile ? FILE_NAMES : DIRECTORY_NAMES);
      Id id = entries.isEmpty() ? volume : pickElement(random, entries);
      int action = id.equals(volume) ? 0 : random.nextInt(isFile ? 5 : 4);
      Id parent = pickElement(random, directories);
      if (action == 0) {
        id = replica.write(transaction -> transaction.create(createBody(type, parent, name)));
        entries.add(id);
        parents.put(id, parent);
      } else if (action == 4) {
        put(RecordKey.ofEntity(id), Body.ofTombstone(type));
      } else {
        if (action == 1 && !isWithin(parent, id)) {
          parents.put(id, parent);
        }
        put(RecordKey.ofEntity(id), createBody(type, parents.get(id), name));
      }
    }
  }

  private boolean isWithin(Id entry, Id directory) {
    return entry.equals(directory)
        || (!entry.equals(volume) && isWithin(parents.get(entry), directory));
  }

  private static <T> T pickElement(Random random, List<T> list) {
    return list.get(random.nextInt(list.size()));
  }
}
