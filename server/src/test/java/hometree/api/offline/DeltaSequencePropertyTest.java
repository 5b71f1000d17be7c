package hometree.api.offline;

import static hometree.api.offline.DeltaResponses.encodeDelta;
import static hometree.api.offline.DeltaResponses.encodeEarlyRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.testing.RequiresPrograms;
import hometree.tree.Entry;
import hometree.tree.RandomTree;
import hometree.tree.TreeReader;
import hometree.tree.name.TreePaths;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A phone's whole tree after any sequence of deltas equals that of a phone that syncs for the first
 * time. The deltas come from members that are ahead, behind or concurrent, with changing folders,
 * and are cut short or preceded by early rows. Set {@code -Dphone.seeds} for more histories.
 */
@RequiresPrograms("node")
class DeltaSequencePropertyTest {
  private static final int STEP_COUNT = 30;

  /** More than one block. */
  private static final int BULK_FILE_COUNT = 9000;

  private static final List<String> RULES =
      List.of("size:>=0", "img show:copies clutter:include", "tag:red OR note:b OR rating:>2");

  /** One member's snapshot, and the index that it has derived from its earlier ones. */
  private record Member(TreeReader view, PartIndex index) {}

  private final Random random = new Random();
  private final List<Member> earlierMembers = new ArrayList<>();
  private final Map<List<String>, PartIndex> indexesByFolderIds = new HashMap<>();

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("phone.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void treeAfterDeltasEqualsFreshTree(int seed) throws IOException {
    random.setSeed(seed * 104_729L);
    RandomTree tree = new RandomTree(random, seed % 2 == 0 ? 150 : 25);
    boolean isLarge = seed % 8 == 0;
    // From 256 rows on, the page retains a segment, until it merges 6 to 15 of them.
    int bulkCount = isLarge ? BULK_FILE_COUNT : seed % 4 == 2 ? 2500 : 30;
    tree.addFiles(bulkCount);
    List<String> folderIds = List.of();
    try (PageProcess page = new PageProcess();
        PageProcess freshPage = new PageProcess()) {
      for (int step = 0; step < STEP_COUNT; step++) {
        if (seed % 3 == 1 && random.nextInt(5) == 0) {
          List<String> ids = listDirectoryIds(tree.openView(List.of()), "/").toList();
          folderIds = Stream.generate(() -> pick(ids)).limit(random.nextInt(4)).toList();
        }
        Member member;
        do {
          tree.applyRandomChanges(random.nextInt(random.nextBoolean() ? 3 : 40));
          tree.annotateFiles(random.nextInt(4));
          tree.changeFiles(random.nextInt(Math.min(bulkCount / 3, 1200)));
          tree.addFiles(random.nextInt(3));
          member = selectMember(tree, folderIds);
          if (random.nextInt(5) == 0) {
            page.runCommand("restart", Map.of());
          }
        } while (!syncPage(page, member.index()));
        if (bulkCount < 100 || (step + 1) % (isLarge ? 15 : 10) == 0) {
          assertEqualTrees(page, freshPage, member, step);
        }
      }
    }
  }

  private Member selectMember(RandomTree tree, List<String> folderIds) {
    int choice = random.nextInt(12);
    if (choice == 0 && !earlierMembers.isEmpty()) {
      // A person has accepted an older tree.
      return pick(earlierMembers);
    }
    TreeReader view =
        choice < 3 ? tree.openPeerView(folderIds, random.nextInt(400)) : tree.openView(folderIds);
    // Each member has its own cache.
    PartIndex index =
        choice < 3
            ? new PartIndex(view.getRecordSource(), null)
            : indexesByFolderIds.compute(
                folderIds, (_, old) -> new PartIndex(view.getRecordSource(), old));
    earlierMembers.add(new Member(view, index));
    return earlierMembers.getLast();
  }

  private boolean syncPage(PageProcess page, PartIndex index) throws IOException {
    boolean isScoped = index.view.isScoped();
    return page.syncTree(request -> {
      byte[] response =
          !isScoped && request.contains("\"accepts_partial\":true") && random.nextInt(3) == 0
              ? encodeEarlyRows(pick(earlierMembers).index(), request)
              : encodeDelta(index, request, isScoped);
      return random.nextInt(6) == 0
          ? Arrays.copyOf(response, random.nextInt(response.length))
          : response;
    });
  }

  private static void assertEqualTrees(
      PageProcess page, PageProcess freshPage, Member member, int step) throws IOException {
    PartIndex index = member.index();
    PartIndex freshIndex = new PartIndex(member.view().getRecordSource(), null);
    freshPage.runCommand("clear", Map.of());
    assertThat(
            freshPage.syncTree(request -> encodeDelta(freshIndex, request, index.view.isScoped())))
        .isTrue();
    List<String> expected = dumpTree(freshPage);
    List<String> actual = dumpTree(page);
    assertThat(expected).hasSizeGreaterThan(index.view.isScoped() ? RULES.size() : 5);
    for (int line = 0; line < Math.min(expected.size(), actual.size()); line++) {
      assertThat(actual.get(line))
          .as("line %d in step %d", line, step)
          .isEqualTo(expected.get(line));
    }
    assertThat(actual.size()).as("the line count in step %d", step).isEqualTo(expected.size());
  }

  private static List<String> dumpTree(PageProcess page) throws IOException {
    JsonNode lines = page.runCommand("dump", Map.of("rules", RULES));
    return lines.valueStream().map(JsonNode::asText).toList();
  }

  private static Stream<String> listDirectoryIds(TreeReader view, String path) {
    List<Entry> entries = new ArrayList<>();
    view.iterate(path, 0).forEachRemaining(entries::add);
    return entries.stream()
        .filter(Entry::isDirectory)
        .flatMap(entry ->
            Stream.concat(
                Stream.of(entry.id()),
                listDirectoryIds(view, TreePaths.joinPath(path, entry.name()))));
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
