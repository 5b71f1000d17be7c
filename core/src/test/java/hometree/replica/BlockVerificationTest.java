package hometree.replica;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.index.DamagedIndexException;
import hometree.index.Page;
import hometree.index.RecordTable;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.sync.TestNetwork;
import hometree.sync.TestNetwork.Device;
import hometree.tree.Entry;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.TreeFixture;
import hometree.tree.TreeView;
import hometree.tree.service.Tree;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After any flipped bit, each listing, sort and search is either right or refused. */
class BlockVerificationTest {
  private static final int FILE_COUNT = 6000;
  private static final int FLIP_COUNT = 60;
  private static final List<String> RULES =
      List.of("name:*7*", "ext:jpg size:>500", "tag:sea", "path:d3 -ext:pdf", "absent", "123");

  private final TestNetwork network = new TestNetwork();
  private final Device device = network.start(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void answerIsRightOrRefused(int seed) {
    Random random = new Random(seed);
    createTree(random);
    List<Function<TreeView, Object>> queries = listQueries();
    Tree referenceTree = new Tree(device.replica);
    List<Object> expectedAnswers =
        queries.stream().map(query -> query.apply(referenceTree.getView())).toList();
    int refusalCount = 0;
    int undetectedCount = 0;
    for (int flip = 0; flip < FLIP_COUNT; flip++) {
      try (Tree tree = new Tree(device.replica)) {
        // Some orders are sealed, and some results are cached, before the damage.
        if (random.nextBoolean()) {
          tree.runMaintenance();
        }
        queries.stream()
            .filter(_ -> random.nextInt(4) == 0)
            .forEach(query -> assertThat(query.apply(tree.getView())).isNotNull());
        RecordTable table = device.replica.getSnapshot().getTable();
        Runnable flipBit = chooseBit(random);
        flipBit.run();
        for (int index = 0; index < queries.size() && !table.isDamaged(); index++) {
          try {
            assertThat(queries.get(index).apply(tree.getView()))
                .as("query %d after flip %d", index, flip)
                .isEqualTo(expectedAnswers.get(index));
          } catch (RuntimeException e) {
            assertThat(table.isDamaged()).as("%s after flip %d", e, flip).isTrue();
          }
        }
        if (table.isDamaged()) {
          refusalCount++;
        } else if (table.diagnoseFailure(new IllegalStateException())
            instanceof DamagedIndexException) {
          undetectedCount++;
        }
        flipBit.run();
        rebuildIndex(table);
      }
    }
    assertThat(refusalCount).isGreaterThan(FLIP_COUNT / 5);
    // The queries have not verified the blocks that they did not read.
    assertThat(undetectedCount).isPositive();
  }

  private void rebuildIndex(RecordTable table) {
    table.reportDamage("the test needs a table without derived columns");
    device.pages.clear();
    device.linkPages.clear();
    network.runFor(1200);
    assertThat(device.replica.getSnapshot().getTable().isDamaged()).isFalse();
  }

  private Runnable chooseBit(Random random) {
    List<ByteBuffer> buffers =
        random.nextInt(5) == 0
            ? device.linkPages
            : device.pages.stream().map(Page::getBuffer).toList();
    ByteBuffer buffer = buffers.get(random.nextInt(buffers.size()));
    // The start of a page is more likely to be in use.
    int offset = random.nextInt(1 + random.nextInt(buffer.capacity()));
    int bit = 1 << random.nextInt(Byte.SIZE);
    return () -> buffer.put(offset, (byte) (buffer.get(offset) ^ bit));
  }

  private static List<Function<TreeView, Object>> listQueries() {
    List<Function<TreeView, Object>> queries = new ArrayList<>();
    for (SortKey key : SortKey.values()) {
      PageRequest request = PageRequest.ofFirst(key, key == SortKey.SIZE, 500);
      queries.add(view -> describePage(view.list(TreeFixture.MEDIA + "/d9", request)));
      for (String rule : RULES) {
        queries.add(view -> describePage(view.search(rule, request)));
      }
    }
    return queries;
  }

  private static List<Object> describePage(hometree.tree.Page<Entry> page) {
    return List.of(
        page.totalCount(),
        page.entries().stream()
            .map(entry ->
                Stream.of(entry.id(), entry.name(), entry.path(), entry.size(), entry.revision())
                    .toList())
            .toList());
  }

  private void createTree(Random random) {
    DeviceId id = device.replica.getDeviceId();
    network.write(
        device,
        transaction -> {
          transaction.put(
              RecordKey.ofHousehold(Fields.MEMBER_PREFIX + id),
              BodyCodec.encodeMember(new Member(id, "nas", "")));
          Id volume = transaction.create(BodyCodec.encodeVolume(new Volume("media", id, false)));
          List<Id> directories = new ArrayList<>();
          for (int index = 0; index < 10; index++) {
            directories.add(
                transaction.create(
                    TreeFixture.createBody(RecordType.DIRECTORY, volume, "d" + index)));
          }
          for (int index = 0; index < FILE_COUNT; index++) {
            String name =
                random.nextInt(1_000_000) + "-" + index + (random.nextBoolean() ? ".jpg" : ".pdf");
            Id file =
                transaction.create(
                    TreeFixture.createFileBody(
                        directories.get(random.nextInt(10)), name, random.nextInt(1000)));
            if (index % 20 == 0) {
              transaction.put(new RecordKey(file, "tag:sea"), Body.ofText(""));
            }
          }
          return volume;
        });
  }
}
