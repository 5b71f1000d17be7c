package hometree.api.offline;

import static hometree.api.offline.DeltaResponses.encodeDelta;
import static hometree.api.offline.DeltaResponses.encodeEarlyRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import hometree.api.endpoint.EntryWriter;
import hometree.http.Json;
import hometree.http.Timestamps;
import hometree.testing.RequiresPrograms;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.EntryType;
import hometree.tree.Page;
import hometree.tree.PageRequest;
import hometree.tree.RandomTree;
import hometree.tree.RecordSource;
import hometree.tree.SortKey;
import hometree.tree.TreeReader;
import hometree.tree.name.TreePaths;
import hometree.tree.rule.Rule;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.YearMonth;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Syncs the page's code with random histories, and compares its listings, paths, details and
 * searches with the device's. Responses are cut short, and come from changing devices and folders.
 * Set {@code -Dphone.seeds} for more histories.
 */
@RequiresPrograms("node")
class StoredTreePropertyTest {
  private static final int STEP_COUNT = 14;
  private static final int MAX_PAGE_SIZE = 10_000;
  private static final int BULK_FILE_COUNT = 12_000;

  /** The page orders times that are further from 1970 as equal. */
  private static final long MAX_EXACT_MILLIS = 1000L << 42;

  private final Random random = new Random();
  private final Random partialRandom = new Random();
  private final RandomRules rules = new RandomRules(new Random());
  private final Map<List<String>, PartIndex> indexesByFolderIds = new HashMap<>();
  private final List<PartIndex> earlierIndexes = new ArrayList<>();
  private final List<String> directoryIds = new ArrayList<>();

  static IntStream getSeeds() {
    // In 33, a limited phone's folder lists a file that only another folder grants.
    return IntStream.concat(
            IntStream.range(0, Integer.getInteger("phone.seeds", 12)), IntStream.of(30, 33, 56))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void pageAnswersAsTheDevice(int seed) throws IOException {
    random.setSeed(seed * 7919L);
    rules.random.setSeed(seed);
    partialRandom.setSeed(seed * 31L);
    RandomTree tree = new RandomTree(random, seed % 2 == 0 ? 150 : 25);
    boolean isLarge = seed % 6 == 0;
    tree.addFiles(isLarge ? BULK_FILE_COUNT : 30);
    List<String> folderIds = List.of();
    try (PageProcess page = new PageProcess()) {
      for (int step = 0; step < STEP_COUNT; step++) {
        if (step > 0 && seed % 4 < 2 && random.nextInt(3) == 0) {
          folderIds = Stream.generate(() -> pick(directoryIds)).limit(random.nextInt(4)).toList();
        }
        if (!earlierIndexes.isEmpty() && random.nextInt(4) == 0) {
          // A member that is behind may serve a page that has published no tree yet.
          PartIndex earlier = pick(earlierIndexes);
          syncPage(page, earlier, earlier.view.isScoped());
        }
        TreeReader view;
        PartIndex index;
        boolean isSynced;
        do {
          if (random.nextInt(3) == 0) {
            // The next index builds on one whose blocks nobody has derived.
            tree.applyRandomChanges(random.nextInt(10));
            RecordSource source = tree.openView(folderIds).getRecordSource();
            indexesByFolderIds.compute(folderIds, (_, old) -> new PartIndex(source, old));
          }
          tree.applyRandomChanges(random.nextInt(random.nextBoolean() ? 3 : 40));
          tree.annotateFiles(random.nextInt(4));
          tree.changeFiles(isLarge && random.nextBoolean() ? random.nextInt(1500) : 0);
          view = random.nextInt(8) == 0 ? tree.openPeerView(folderIds) : tree.openView(folderIds);
          index = new PartIndex(view.getRecordSource(), indexesByFolderIds.get(folderIds));
          indexesByFolderIds.put(folderIds, index);
          earlierIndexes.add(index);
          isSynced = syncPage(page, index, !folderIds.isEmpty());
          assertThat(listDigests(index))
              .as("the updated index in step %d", step)
              .isEqualTo(listDigests(new PartIndex(view.getRecordSource(), null)));
        } while (!isSynced);
        compareListings(page, view);
        compareSearch(page, view, pick(List.of("b", "CAFE", "img 2019", "ete", "alpha")));
        compareRules(page, view, isLarge ? 5 : 40);
        compareSearchWords(page, view, isLarge ? 0 : 4);
        for (JsonNode id :
            folderIds.isEmpty()
                ? List.<JsonNode>of()
                : page.runCommand("listStoredIds", Map.of())) {
          assertThat(view.resolveId(id.asText()).id()).isEqualTo(id.asText());
        }
      }
    }
  }

  @Test
  void largeResultsAreExactAtTheBoundsOfIndexWords() throws IOException {
    random.setSeed(1);
    RandomTree tree = new RandomTree(random, 10);
    tree.addBoundaryFiles(25_000, Instant.parse("2020-01-01T00:00:00Z").toEpochMilli());
    try (PageProcess page = new PageProcess()) {
      for (int step = 0; step < 3; step++) {
        TreeReader view = tree.openView(List.of());
        PartIndex index = new PartIndex(view.getRecordSource(), null);
        page.syncTree(request -> encodeDelta(index, request, false));
        for (String bound :
            List.of(
                "size:>=4GiB",
                "size:<4GiB",
                "size:4GiB",
                "size:3.5GiB..4.5GiB",
                "modified:2020-02",
                "modified:2020-02-29",
                "taken:>2020-01-31",
                "size:>0")) {
          String rule = bound + " show:copies clutter:include";
          Page<Entry> first =
              view.search(rule, PageRequest.ofFirst(SortKey.NAME, false, MAX_PAGE_SIZE));
          assertThat(first.entries()).as(rule).isNotEmpty();
          assertMonths(page, "rule", rule, view.countMatchingMonths(rule));
          for (int count = 0; count < 6; count++) {
            PageRequest request = createRequest(first.entries());
            assertPage(page, "rule", rule, request, view.search(rule, request));
          }
        }
        tree.changeFiles(2000);
      }
    }
  }

  @Test
  void anyDeviceSendsOnlyWhatHasChanged() throws IOException {
    random.setSeed(1);
    RandomTree tree = new RandomTree(random, 10);
    tree.addFiles(40_000);
    List<Integer> lengths = new ArrayList<>();
    try (PageProcess page = new PageProcess()) {
      for (int changeCount : new int[] {0, 0, 5}) {
        tree.changeFiles(changeCount);
        PartIndex index = new PartIndex(tree.openPeerView(List.of()).getRecordSource(), null);
        page.syncTree(request -> {
          byte[] response = encodeDelta(index, request, false);
          lengths.add(response.length);
          return response;
        });
      }
    }
    assertThat(lengths).hasSize(3);
    assertThat(lengths.get(1)).isLessThan(300);
    assertThat(lengths.get(2)).isBetween(300, lengths.getFirst() / 4);
  }

  @Test
  void aNewGroupOfCopiesDoesNotResendTheOthers() throws IOException {
    random.setSeed(2);
    RandomTree tree = new RandomTree(random, 10);
    tree.addFiles(20_000);
    List<Integer> lengths = new ArrayList<>();
    try (PageProcess page = new PageProcess();
        PageProcess freshPage = new PageProcess()) {
      for (int pairCount : new int[] {0, 400, 1}) {
        tree.compareFiles(pairCount);
        PartIndex index = new PartIndex(tree.openView(List.of()).getRecordSource(), null);
        page.syncTree(request -> {
          byte[] response = encodeDelta(index, request, false);
          lengths.add(response.length);
          return response;
        });
      }
      PartIndex index = new PartIndex(tree.openView(List.of()).getRecordSource(), null);
      freshPage.syncTree(request -> encodeDelta(index, request, false));
      Map<String, Object> arguments = Map.of("rules", List.of("size:1"));
      assertThat(page.runCommand("dump", arguments))
          .isEqualTo(freshPage.runCommand("dump", arguments));
    }
    assertThat(lengths).hasSize(3);
    assertThat(lengths.get(2)).isLessThan(lengths.get(1) / 15);
  }

  @Test
  void responseStartsBeforeTheLastBlockIsDerived() throws IOException {
    random.setSeed(1);
    RandomTree tree = new RandomTree(random, 10);
    tree.addFiles(40_000);
    PartIndex index = new PartIndex(tree.openView(List.of()).getRecordSource(), null);
    LazyBlock lastBlock = index.blocks.lastEntry().getValue();
    ByteArrayOutputStream earlyBytes = new ByteArrayOutputStream();

    new DeltaWriter(index, new DeltaRequest(Map.of(), Map.of()))
        .writeDelta(
            new OutputStream() {
              @Override
              public void write(int value) {
                if (!lastBlock.isDerived()) {
                  earlyBytes.write(value);
                }
              }
            },
            _ -> {});

    assertThat(lastBlock.isDerived()).isTrue();
    assertThat(earlyBytes.size()).isGreaterThan(50_000);
  }

  private boolean syncPage(PageProcess page, PartIndex index, boolean isScoped) throws IOException {
    return page.syncTree(request -> {
      boolean isPartial =
          !isScoped && request.contains("\"accepts_partial\":true") && partialRandom.nextBoolean();
      // The rows may be of any earlier snapshot.
      byte[] response =
          isPartial
              ? encodeEarlyRows(
                  earlierIndexes.get(partialRandom.nextInt(earlierIndexes.size())), request)
              : encodeDelta(index, request, isScoped);
      return random.nextInt(4) == 0
          ? Arrays.copyOf(response, random.nextInt(response.length))
          : response;
    });
  }

  private static List<String> listDigests(PartIndex index) {
    List<String> digests = new ArrayList<>();
    index.blocks.forEach((key, lazyBlock) -> {
      BlockDerivation.Block block = lazyBlock.loadBlock();
      if (block == null) {
        return;
      }
      digests.add(key + " values " + block.values().digest);
      block.annotations().buckets.forEach(each -> digests.add(key + " annotations " + each.digest));
    });
    return digests;
  }

  private void compareListings(PageProcess page, TreeReader view) throws IOException {
    Deque<String> paths = new ArrayDeque<>(List.of("/"));
    while (!paths.isEmpty()) {
      String path = paths.remove();
      List<Entry> entries = new ArrayList<>();
      view.iterate(path, 0).forEachRemaining(entries::add);
      for (Entry entry : entries.stream().filter(Entry::isDirectory).toList()) {
        paths.add(TreePaths.joinPath(path, entry.name()));
        directoryIds.add(entry.id());
      }
      PageRequest request = createRequest(entries);
      Page<Entry> expected = view.list(path, request);
      assertPage(page, "path", path, request, expected);
      assertMonths(page, "path", path, view.countListedMonths(path));
      for (Entry entry : expected.entries().subList(0, Math.min(12, expected.entries().size()))) {
        String childPath = TreePaths.joinPath(path, entry.name());
        assertThat(page.runCommand("stat", Map.of("path", childPath)).path("id").asText())
            .as(childPath)
            .isEqualTo(entry.id());
        if (!entry.recordId().isNone()) {
          compareDetails(page, view.statById(entry.id()));
        }
      }
    }
  }

  private void compareSearch(PageProcess page, TreeReader view, String rule) throws IOException {
    PageRequest request =
        createRequest(view.search(rule, PageRequest.ofFirst(SortKey.NAME, false, 300)).entries());
    Page<Entry> expected = view.search(rule, request);
    JsonNode count = page.runCommand("list", Map.of("rule", rule, "limit", 0)).path("totalCount");
    if (count.isInt() && count.asInt() != expected.totalCount()) {
      // This names the entries that differ.
      assertThat(
              page.runCommand("list", Map.of("rule", rule, "limit", MAX_PAGE_SIZE))
                  .findValuesAsText("path"))
          .withRepresentation(
              value -> value instanceof List<?> list && list.size() > 20 ? "..." : "" + value)
          .as(rule)
          .containsExactlyInAnyOrderElementsOf(
              view
                  .search(rule, PageRequest.ofFirst(SortKey.NAME, false, MAX_PAGE_SIZE))
                  .entries()
                  .stream()
                  .map(Entry::path)
                  .toList());
    }
    assertPage(page, "rule", rule, request, expected);
    if (request.descending() && request.directoriesFirst()) {
      assertMonths(page, "rule", rule, view.countMatchingMonths(rule));
    }
  }

  private static void assertMonths(
      PageProcess page, String parameter, String value, Map<YearMonth, Integer> expected)
      throws IOException {
    JsonNode months =
        page.runCommand("list", Map.of(parameter, value, "limit", 0, "months", true))
            .path("months");
    assertThat(
            months
                .valueStream()
                .map(each ->
                    Map.entry(
                        YearMonth.parse(each.path("month").asText()), each.path("count").asInt())))
        .as("the months of %s", value)
        .containsExactlyElementsOf(expected.entrySet());
  }

  /** The page may refuse a mutated rule. Whatever it answers, the device must answer too. */
  private void compareRules(PageProcess page, TreeReader view, int ruleCount) throws IOException {
    for (int index = 0; index < ruleCount; index++) {
      compareSearch(page, view, rules.createSupportedRule());
      String rule = rules.createAnyRule();
      if (!page.runCommand("list", Map.of("rule", rule, "limit", 0)).has("isRefused")) {
        assertThatCode(() -> Rule.parseSearch(rule)).as(rule).doesNotThrowAnyException();
        compareSearch(page, view, rule);
      }
    }
  }

  /**
   * The search box turns words into a rule that both evaluate, and that loses no match of the
   * words.
   */
  private void compareSearchWords(PageProcess page, TreeReader view, int searchCount)
      throws IOException {
    for (int index = 0; index < searchCount; index++) {
      String text = rules.createPlainWords();
      String rule = page.runCommand("interpret", Map.of("text", text)).path("rule").asText();
      compareSearch(page, view, rule);
      if (!rule.equals(text)) {
        assertThat(listEveryMatch(view, rule))
            .as(rule)
            .containsAll(listEveryMatch(view, '"' + text.replace(" ", "\" \"") + '"'));
      }
    }
  }

  private static List<String> listEveryMatch(TreeReader view, String rule) {
    PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, MAX_PAGE_SIZE);
    return view.search(rule + " show:copies", request).entries().stream().map(Entry::id).toList();
  }

  private PageRequest createRequest(List<Entry> entries) {
    List<Entry> anchors = entries.stream().filter(StoredTreePropertyTest::hasExactTime).toList();
    return new PageRequest(
        random.nextBoolean() ? SortKey.NAME : pick(List.of(SortKey.values())),
        random.nextBoolean(),
        random.nextBoolean(),
        random.nextBoolean() ? 0 : random.nextInt(entries.size() + 2),
        anchors.isEmpty() || random.nextInt(4) > 0
            ? List.of()
            : List.of(new PageRequest.Anchor(pick(anchors).id(), random.nextInt(entries.size()))),
        1 + random.nextInt(random.nextBoolean() ? 20 : 300),
        null);
  }

  private static void assertPage(
      PageProcess page, String parameter, String value, PageRequest request, Page<Entry> expected)
      throws IOException {
    Map<String, Object> query =
        Map.of(
            parameter,
            value,
            "sort",
            request.sort().name().toLowerCase(Locale.ROOT),
            "order",
            request.descending() ? "desc" : "asc",
            "directories_first",
            request.directoriesFirst(),
            "offset",
            request.offset(),
            "limit",
            request.limit(),
            "anchors",
            request.anchors().stream()
                .map(each -> each.index() + ":" + each.id())
                .collect(Collectors.joining(",")));
    JsonNode actual = page.runCommand("list", query);
    assertThat(
            List.of(
                actual.path("totalCount").asInt(-1),
                actual.path("offset").asInt(),
                actual.path("entries").size()))
        .as("%s", query)
        .containsExactly(expected.totalCount(), expected.offset(), expected.entries().size());
    for (int index = 0; index < expected.entries().size(); index++) {
      Entry entry = expected.entries().get(index);
      JsonNode json = actual.path("entries").get(index);
      if (hasExactTime(entry)) {
        assertThat(
                Stream.of(
                        "id",
                        "name",
                        "type",
                        "kind",
                        "modified",
                        "taken",
                        "revision",
                        "device",
                        "copy_count")
                    .map(name -> json.path(name).asText("")))
            .as("index %d of %s", index, query)
            .containsExactlyElementsOf(describeEntry(entry));
        assertThat(json.path("size").asDouble()).isEqualTo((double) entry.size());
        assertThat(
                entry.isDirectory()
                    || json.path("contentVersion")
                        .asText()
                        .equals(entry.contentVersion().toString()))
            .isTrue();
      }
    }
  }

  private static boolean hasExactTime(Entry entry) {
    return entry.modifiedMillis() > -MAX_EXACT_MILLIS && entry.modifiedMillis() < MAX_EXACT_MILLIS;
  }

  private static List<String> describeEntry(Entry entry) {
    return List.of(
        entry.id(),
        entry.name(),
        entry.type().getWireName(),
        entry.type() == EntryType.FILE ? entry.kind().getWireName() : "",
        Timestamps.formatInstant(entry.modifiedMillis()),
        entry.isDirectory() ? "" : Timestamps.formatLocalDateTime(entry.takenSeconds()),
        entry.revision().isNone() ? "" : entry.revision().toString(),
        entry.device(),
        entry.copyCount() == 0 ? "" : Integer.toString(entry.copyCount()));
  }

  private static void compareDetails(PageProcess page, EntryDetails expected) throws IOException {
    JsonNode actual = page.runCommand("stat", Map.of("id", expected.entry().id()));
    JsonNode annotations =
        PageProcess.MAPPER.readTree(
            Json.encodeObject(json -> EntryWriter.writeAnnotations(json, expected)));
    // The page stores only the current version of a file.
    ((ArrayNode) annotations.path("history"))
        .removeIf(each -> each.path("field").asText().matches("file|directory|symlink"));
    assertThat(actual.path("path").asText()).isEqualTo(expected.path());
    if (actual.path("details").isNull()) {
      // The page stores no history of an entry that has nothing else.
      assertThat(expected.revisions()).isEmpty();
      assertThat(expected.conflicts()).isEmpty();
      assertThat(expected.annotatedCopies()).isEmpty();
    } else {
      assertThat(actual.path("details")).as(expected.path()).isEqualTo(annotations);
    }
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
