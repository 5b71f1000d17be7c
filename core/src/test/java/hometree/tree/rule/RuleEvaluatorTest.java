package hometree.tree.rule;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.PageAllocator;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.testing.Waiting;
import hometree.tree.column.Kind;
import hometree.tree.column.Names;
import hometree.tree.column.ReferenceOrder;
import hometree.tree.column.RowColumns;
import hometree.tree.column.SearchFolding;
import hometree.tree.column.TestKinds;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.BitSetUtil;

/** Compares the evaluator with predicates over plain objects, generated together with the text. */
class RuleEvaluatorTest {
  private record Directory(Id id, String device, String volume, String path) {}

  private record File(
      Id id, Directory directory, String name, Body body, Map<String, String> properties) {}

  private record Query(String text, Predicate<File> predicate) {}

  private static final List<String> WORDS =
      List.of(
          "IMG_",
          "tax",
          "Café",
          "CAFE\u0301",
          "Straße",
          "Фото",
          "写真",
          "😀",
          "a",
          "Z@[",
          "x y",
          "%",
          "long".repeat(20));
  private static final List<String> EXTENSIONS =
      List.of("jpg", "JPG", "pdf", "mp4", "zip", "java", "xyz", "É", "sqlite-journal", "");
  private static final long NEW_YEAR_SECONDS = LocalDate.of(2020, 1, 1).toEpochDay() * 86_400;

  private final IndexFixture fixture = new IndexFixture(PageAllocator.HEAP);
  private final List<Directory> directories = new ArrayList<>();
  private final List<File> files = new ArrayList<>();
  private Random random = new Random(0);

  @ParameterizedTest
  @CsvSource({"1, 300, 1000", "2, 2000, 400", "3, 30000, 30"})
  void agreesWithNaiveEvaluation(long seed, int fileCount, int ruleCount) {
    random = new Random(seed);
    addDirectories();
    RowColumns columns =
        new RowColumns(fixture.createSnapshot().getTable(), ForkJoinPool.commonPool());
    int selectiveCount = 0;
    for (int addedCount : List.of(fileCount, 37)) {
      for (int i = 0; i < addedCount; i++) {
        addFile();
      }
      ReplicaSnapshot snapshot = fixture.createSnapshot();
      for (int i = 0; i < ruleCount / 2; i++) {
        selectiveCount += checkQuery(createQuery(3), snapshot, columns) ? 1 : 0;
      }
      files.forEach(file -> checkColumns(file, snapshot, columns));
    }
    assertThat(selectiveCount).isGreaterThan(ruleCount / 2);
  }

  @Test
  void fullScansBeyondTheLimitWait() throws InterruptedException {
    ReplicaSnapshot snapshot = fixture.createSnapshot();
    RowColumns columns = new RowColumns(snapshot.getTable(), Runnable::run);
    DirectoryResolver resolver = fixture.createResolver(snapshot);
    Set<Thread> scanningThreads = ConcurrentHashMap.newKeySet();
    CountDownLatch release = new CountDownLatch(1);
    DirectoryResolver blockingResolver =
        (DirectoryResolver)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {DirectoryResolver.class},
                (_, method, arguments) -> {
                  scanningThreads.add(Thread.currentThread());
                  release.await();
                  return method.invoke(resolver, arguments);
                });
    RuleEvaluator evaluator =
        new RuleEvaluator(Rule.parse("ext:pdf"), snapshot, columns, blockingResolver);
    List<Thread> threads =
        IntStream.range(0, 3 * RuleEvaluator.MAX_FULL_SCANS)
            .mapToObj(_ -> Thread.ofPlatform().start(() -> evaluator.findMatchingRows(0)))
            .toList();
    try {
      Waiting.waitUntil(
          "all threads wait",
          () ->
              scanningThreads.size() >= RuleEvaluator.MAX_FULL_SCANS
                  && threads.stream()
                      .allMatch(thread -> thread.getState() == Thread.State.WAITING));
      assertThat(scanningThreads).hasSize(RuleEvaluator.MAX_FULL_SCANS);
    } finally {
      release.countDown();
    }
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(scanningThreads).hasSameSizeAs(threads);
  }

  /** Returns whether {@code query} matches any file. */
  private boolean checkQuery(Query query, ReplicaSnapshot snapshot, RowColumns columns) {
    BitSet expected = new BitSet();
    for (File file : files) {
      boolean isEligible =
          !file.directory().device().equals("retired")
              && (query.text().contains("hidden:") || !isHidden(file));
      if (isEligible && query.predicate().test(file)) {
        expected.set(snapshot.findRow(RecordKey.ofEntity(file.id())));
      }
    }
    Rule rule = Rule.parseStored(query.text());
    assertThat(Rule.parseStored(rule.toString()).getExpression()).isEqualTo(rule.getExpression());
    RuleEvaluator evaluator =
        new RuleEvaluator(rule, snapshot, columns, fixture.createResolver(snapshot));
    assertThat(BitSetUtil.bitsetOf(evaluator.findMatchingRows(0)))
        .as("%s", query.text())
        .isEqualTo(expected);
    BitSet singleMatches = new BitSet();
    for (int row = 0; row < snapshot.getRowCount(); row++) {
      singleMatches.set(row, evaluator.matchesRow(row));
    }
    assertThat(singleMatches).as("%s", query.text()).isEqualTo(expected);
    return !expected.isEmpty();
  }

  private static void checkColumns(File file, ReplicaSnapshot snapshot, RowColumns columns) {
    int row = snapshot.findRow(RecordKey.ofEntity(file.id()));
    assertThat(columns.getNameHash(row)).isEqualTo(Names.computeHash(file.name()));
    assertThat(columns.getSortPrefix(row)).isEqualTo(ReferenceOrder.computeSortPrefix(file.name()));
  }

  private void addDirectories() {
    for (String device : List.of("NAS", "nas2", "retired")) {
      Id id = fixture.addVolume(device, "v" + device, !device.equals("retired"));
      directories.add(
          new Directory(id, device, "v" + device, "/Devices/" + device + "/v" + device));
    }
    for (int i = 0; i < 40; i++) {
      Directory parent = pick(directories);
      String name = pick(WORDS) + i;
      Id id = fixture.addDirectory(parent.id(), name);
      directories.add(
          new Directory(id, parent.device(), parent.volume(), parent.path() + "/" + name));
      fixture.registerPath(directories.getLast().path(), id);
    }
  }

  private void addFile() {
    Directory directory = pick(directories);
    byte[] name = createName().getBytes(random.nextInt(20) == 0 ? ISO_8859_1 : UTF_8);
    long taken = random.nextBoolean() ? Body.NO_DATE : createSeconds();
    long modified = random.nextInt(50) == 0 ? random.nextLong() >> 16 : createSeconds() * 1000;
    Body body =
        IndexFixture.createFileBody(directory.id(), name, random.nextInt(3000), modified, taken);
    Id id = fixture.createRecord(body);
    switch (random.nextInt(10)) {
      case 0 -> {
        fixture.putRecord(RecordKey.ofEntity(id), body.asDeleted(), id);
        return;
      }
      case 1 -> fixture.putRecord(RecordKey.ofEntity(id), body, id);
      case 2 -> fixture.createRecord(Body.of(RecordType.SYMLINK, directory.id(), name));
      default -> {}
    }
    File file = new File(id, directory, Names.decodeName(name), body, new HashMap<>());
    files.add(file);
    addProperty(file, Fields.TAG_PREFIX + pick(WORDS), "");
    addProperty(file, Fields.NOTE, createName());
    addProperty(file, Fields.DISPLAY_NAME, createName());
    addProperty(file, Fields.RATING, Integer.toString(random.nextInt(6)));
    addProperty(file, Fields.HIDDEN, Boolean.toString(random.nextBoolean()));
  }

  private void addProperty(File file, String field, String value) {
    if (random.nextInt(5) == 0) {
      RecordKey key = new RecordKey(file.id(), field);
      Id revision = fixture.putRecord(key, Body.ofText(value), null);
      if (random.nextInt(4) == 0) {
        fixture.putRecord(key, Body.ofText(value).asDeleted(), revision);
      } else {
        file.properties().put(field, value);
      }
    }
  }

  private Query createQuery(int depth) {
    int choice = depth == 0 ? 3 : random.nextInt(6);
    if (choice >= 3) {
      return createTerm();
    }
    Query a = createQuery(depth - 1);
    Query b = createQuery(depth - 1);
    return switch (choice) {
      case 0 -> new Query("(" + a.text() + " " + b.text() + ")", a.predicate().and(b.predicate()));
      case 1 ->
          new Query("(" + a.text() + " OR " + b.text() + ")", a.predicate().or(b.predicate()));
      default -> new Query("-" + a.text(), a.predicate().negate());
    };
  }

  private Query createTerm() {
    String word = pick(WORDS);
    String glob =
        pick(List.of("", "*", "?", "??")) + word + pick(List.of("*", "?*", "*.???", "*a*"));
    String pathGlob = pick(List.of(word, "/" + word, "1/" + word, "nas/*" + word, word + "?/"));
    Predicate<String> hasWord = compileGlob("*" + word + "*");
    Predicate<String> matchesGlob = compileGlob(glob);
    Predicate<String> matchesPath = compileGlob("*" + pathGlob + "*");
    Directory directory = pick(directories);
    String under = random.nextInt(4) == 0 ? "/Devices/" + directory.device() : directory.path();
    Kind kind = pick(List.of(Kind.values()));
    String extension = Names.foldText(pick(EXTENSIONS));
    int number = random.nextInt(6);
    LocalDate day = LocalDate.of(2019, 12, 29).plusDays(number);
    return switch (random.nextInt(15)) {
      case 0 ->
          new Query(
              '"' + word + '"',
              file -> hasText(file, hasWord) || isInDirectoryWithWord(file, word));
      case 1 -> new Query("name:\"" + glob + '"', file -> hasName(file, matchesGlob));
      case 2 ->
          new Query(
              "path:\"" + pathGlob + '"',
              file -> matchesPath.test(file.directory().path() + "/" + file.name()));
      case 3 ->
          new Query(
              "under:\"" + under + '"',
              file -> (file.directory().path() + "/").startsWith(under + "/"));
      case 4 ->
          new Query(
              "device:" + directory.device(),
              file -> file.directory().device().equals(directory.device()));
      case 5 ->
          new Query(
              "volume:" + directory.volume(),
              file -> file.directory().volume().equals(directory.volume()));
      case 6 -> new Query("kind:" + kind, file -> TestKinds.classifyName(file.name()) == kind);
      case 7 ->
          new Query(
              "ext:zip,\"" + extension + '"',
              file -> List.of("zip", extension).contains(Names.getExtension(file.name())));
      case 8 -> new Query("size:>" + number * 500, file -> file.body().size() > number * 500L);
      case 9 ->
          new Query(
              "tag:\"" + word + '"',
              file ->
                  file.properties().keySet().stream()
                      .map(Names::foldText)
                      .anyMatch(Names.foldText("tag:" + word)::equals));
      case 10 ->
          new Query(
              "note:\"" + word + '"',
              file -> hasWord.test(file.properties().getOrDefault(Fields.NOTE, "")));
      case 11 -> {
        int min = random.nextInt(number + 1);
        yield new Query(
            "rating:" + min + ".." + number,
            file -> {
              int rating = Integer.parseInt(file.properties().getOrDefault(Fields.RATING, "0"));
              return min <= rating && rating <= number;
            });
      }
      case 12 -> new Query("hidden:" + (number < 3), file -> isHidden(file) == (number < 3));
      case 13 ->
          number < 3
              ? new Query("taken:" + day, file -> getTakenDay(file).equals(day))
              : new Query("taken:<2020", file -> getTakenDay(file).getYear() < 2020);
      default ->
          new Query(
              "modified:past-" + (7 + number) + "d",
              file ->
                  !getModifiedDay(file)
                      .isBefore(IndexFixture.REFERENCE_DATE.minusDays(7L + number)));
    };
  }

  private static Predicate<String> compileGlob(String glob) {
    String regex =
        Pattern.quote(SearchFolding.foldText(glob))
            .replace("*", "\\E.*\\Q")
            .replace("?", "\\E.\\Q");
    Predicate<String> predicate = Pattern.compile(regex).asMatchPredicate();
    return text -> predicate.test(SearchFolding.foldText(text));
  }

  private static boolean hasName(File file, Predicate<String> predicate) {
    return predicate.test(file.name())
        || predicate.test(file.properties().getOrDefault(Fields.DISPLAY_NAME, file.name()));
  }

  /** A directory's name is a word and a number, which only punctuation separates. */
  private static boolean isInDirectoryWithWord(File file, String word) {
    return word.matches(".*[_\\[]") && file.directory().path().contains("/" + word);
  }

  private static boolean hasText(File file, Predicate<String> predicate) {
    return hasName(file, predicate)
        || predicate.test(file.properties().getOrDefault(Fields.NOTE, ""))
        || file.properties().keySet().stream()
            .filter(field -> field.startsWith(Fields.TAG_PREFIX))
            .anyMatch(field -> predicate.test(field.substring(Fields.TAG_PREFIX.length())));
  }

  private static boolean isHidden(File file) {
    return "true".equals(file.properties().get(Fields.HIDDEN));
  }

  private static LocalDate getModifiedDay(File file) {
    return LocalDate.ofInstant(
        Instant.ofEpochMilli(file.body().modifiedMillis()), IndexFixture.ZONE);
  }

  private static LocalDate getTakenDay(File file) {
    long taken = file.body().takenSeconds();
    return taken == Body.NO_DATE
        ? getModifiedDay(file)
        : LocalDateTime.ofEpochSecond(taken, 0, ZoneOffset.UTC).toLocalDate();
  }

  private String createName() {
    return (random.nextInt(20) == 0 ? "" : pick(WORDS) + pick(WORDS)) + "." + pick(EXTENSIONS);
  }

  /** Returns a time on, or one second before, a full hour within five days of New Year. */
  private long createSeconds() {
    return NEW_YEAR_SECONDS + 3600L * random.nextInt(-120, 120) - random.nextInt(2);
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
