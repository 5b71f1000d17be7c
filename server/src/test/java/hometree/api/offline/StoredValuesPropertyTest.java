package hometree.api.offline;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.FileImageStore;
import hometree.index.IndexImage;
import hometree.index.OffHeapPageAllocator;
import hometree.index.ReplicaSnapshot;
import hometree.tree.RandomTree;
import hometree.tree.service.ValueWriter;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The parts that continue from stored matches and blocks equal those of a device that has stored
 * nothing, whatever changes after the image or the compaction. Set {@code -Dphone.seeds} for more.
 */
class StoredValuesPropertyTest {
  /** Each depends on something besides a file's own row. */
  private static final List<String> RULES =
      List.of(
          "modified:today",
          "modified:past-14d",
          "modified:2019-12-31",
          "under:/Devices/nas/media/alpha",
          "device:nas",
          "path:alpha",
          "copies:>1",
          "-tag:red",
          "name:*\u00e9*");

  private final Random random = new Random();
  private @Nullable PartIndex latest;

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("phone.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void partsEqualFreshOnesAfterAnyChange(int seed, @TempDir Path directory) {
    FileImageStore store = createStore(directory);
    RandomTree tree = createTree(seed, store);
    for (int step = 0; step < 16; step++) {
      ReplicaSnapshot snapshot =
          storeValues(
              tree,
              random.nextInt(5),
              random.nextInt(4) > 0,
              random.nextInt(4) == 0 ? random.nextInt(9) : 99);
      boolean isRestart = random.nextBoolean();
      if (isRestart) {
        IndexImage.writeImage(store, snapshot, () -> false);
      }
      tree.applyRandomChanges(random.nextInt(random.nextBoolean() ? 2 : 20));
      tree.annotateFiles(random.nextInt(2));
      IntStream.range(0, random.nextInt(3)).forEach(_ -> tree.changeHousehold());
      if (isRestart) {
        tree.restart(store);
      } else {
        tree.compactTable(snapshot);
      }
      latest = null;
      if (random.nextBoolean()) {
        tree.getIndex().runMaintenance(() -> false);
      }
      PartIndex fresh = new PartIndex(tree.openPeerView(List.of()).getRecordSource(), null);
      assertThat(describeParts(loadIndex(tree))).as("step " + step).isEqualTo(describeParts(fresh));
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void startAndCompactionEvaluateNoRuleAndDeriveNoBlock(int seed, @TempDir Path directory) {
    FileImageStore store = createStore(directory);
    RandomTree tree = createTree(seed, store);
    tree.applyRandomChanges(50);
    Map<String, String> expected = describeParts(loadIndex(tree));
    ReplicaSnapshot snapshot = storeValues(tree, 0, true, Integer.MAX_VALUE);
    if (seed % 2 == 0) {
      IndexImage.writeImage(store, snapshot, () -> false);
      tree.restart(store);
    } else {
      tree.compactTable(snapshot);
    }

    PartIndex index = StoredBlocks.readIndex(tree.getIndex().findStoredTree());

    assertThat(index).isNotNull();
    assertThat(index.blocks.values()).isNotEmpty().allMatch(LazyBlock::isDerived);
    assertThat(describeParts(index)).isEqualTo(expected);
    assertThat(index.view.getState().table).isNotEqualTo(snapshot.getTable());
    assertThat(index.view.getState().table.evaluatedRowCount).hasValue(0);
  }

  private static FileImageStore createStore(Path directory) {
    return new FileImageStore(directory, new OffHeapPageAllocator(directory, Long.MAX_VALUE));
  }

  private RandomTree createTree(int seed, FileImageStore store) {
    random.setSeed(seed * 15_485_863L);
    RandomTree tree = new RandomTree(random, 120);
    tree.addFiles(100);
    RULES.forEach(rule -> tree.addFolder("Rule " + RULES.indexOf(rule), rule));
    tree.moveIndex(store);
    return tree;
  }

  private PartIndex loadIndex(RandomTree tree) {
    PartIndex previous =
        latest != null ? latest : StoredBlocks.readIndex(tree.getIndex().findStoredTree());
    latest = new PartIndex(tree.openView(List.of()).getRecordSource(), previous);
    return latest;
  }

  /** Stops after {@code maxStepCount} rules and blocks, as a device that is closing may. */
  private ReplicaSnapshot storeValues(
      RandomTree tree, int changeCount, boolean hasWriter, int maxStepCount) {
    PartIndex previous = loadIndex(tree);
    ValueWriter writer =
        (source, values, shouldStop) ->
            StoredBlocks.writeBlocks(new PartIndex(source, previous), values, shouldStop);
    tree.applyRandomChanges(changeCount);
    int[] stepCount = {0};
    return tree.getIndex()
        .storeValues(hasWriter ? writer : null, () -> ++stepCount[0] > maxStepCount);
  }

  private static Map<String, String> describeParts(PartIndex index) {
    Map<String, String> parts = new TreeMap<>();
    parts.put("context", index.context.digest);
    parts.put("outline", index.outline.digest);
    index.blocks.forEach((key, lazyBlock) -> {
      BlockDerivation.Block block = lazyBlock.loadBlock();
      if (block != null) {
        parts.put(key + " " + block.values().digest, formatBytes(block.values().loadBytes()));
        List<Part> buckets = block.annotations().buckets;
        for (int bucket = 0; bucket < buckets.size(); bucket++) {
          SegmentSource source = block.annotations().openBucket(index.view, bucket);
          parts.put(
              key + "/" + bucket + " " + buckets.get(bucket).digest,
              formatBytes(source.encodeSegment(source.selectRanks(null)).payload()));
        }
      }
    });
    return parts;
  }

  private static String formatBytes(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
