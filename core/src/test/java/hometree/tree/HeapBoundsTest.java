package hometree.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.tree.copies.Fingerprint;
import hometree.tree.page.CursorStore;
import hometree.tree.page.RowListSource;
import hometree.tree.report.DiskUsage;
import hometree.tree.service.TreeIndex;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests and derivations whose size depends on replicated state. */
class HeapBoundsTest extends TreeFixture {
  @Test
  void smallHeapGroupsManyIdenticalFiles() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                IdenticalFiles.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  static final class IdenticalFiles extends TreeFixture {
    private static final int FILE_COUNT = 300_000;

    void main() {
      createIdenticalFiles(this, FILE_COUNT);
      Id original = createComparedFile(volume, "a", "license");
      int row = replica.getSnapshot().findRow(RecordKey.ofEntity(original));

      int[] members = tree.getView().getCopyGroups().getMembers(row);

      assertThat(members.length).isEqualTo(FILE_COUNT + 1);
      assertThat(members[0]).isEqualTo(row);
      assertThat(Arrays.copyOfRange(members, 1, members.length)).isSorted();
    }
  }

  @Test
  void regroupedCopiesCountAsGarbage() {
    List<Id> files = createIdenticalFiles(this, 1000);
    for (Id file : files.subList(0, 50)) {
      put(RecordKey.ofEntity(file), Body.ofTombstone(RecordType.FILE));
      tree.getView().getCopyGroups();
    }

    assertThat(replica.getGarbageRowCount()).isGreaterThan(5000);
  }

  @Test
  void repeatedHistoriesCountAsGarbage() {
    RecordKey note = new RecordKey(createFile(volume, "diary.txt"), Fields.NOTE);
    put(note, Body.ofText("loser"));
    putConcurrently(note, Body.ofText("winner"));
    Random random = new Random(1);
    byte[] bytes = new byte[7000];
    for (int index = 0; index < 750; index++) {
      random.nextBytes(bytes);
      put(note, Body.ofText(HexFormat.of().formatHex(bytes)));
    }

    assertThat(replica.getGarbageRowCount()).isGreaterThan(50_000);
  }

  @Test
  void cursorsAreChargedForTheirFolders() {
    TreeIndex states = new TreeIndex(replica::getSnapshot, Runnable::run, () -> now, 1 << 28);
    CursorStore<Integer> cursors = new CursorStore<>(() -> now, 1 << 20);
    for (int index = 0; index < 200; index++) {
      editor.createFolder("/Album " + index, "", List.of());
      cursors.readFirstPage(
          states.getState(),
          () -> new RowListSource<>(new int[] {1, 2}, rows -> Arrays.stream(rows).boxed().toList()),
          _ -> 0,
          1);
    }

    assertThat(cursors.expireCursors()).isBetween(1, 50);
  }

  @Test
  void concurrentListingsBeyondTheBudgetKeepTheirCursors() {
    TreeIndex states = new TreeIndex(replica::getSnapshot, Runnable::run, () -> now, 1 << 28);
    CursorStore<Integer> cursors = new CursorStore<>(() -> now, 1 << 20);
    int[] rows = IntStream.range(0, 400_000).toArray();
    List<Page<Integer>> pages = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      pages.add(
          cursors.readFirstPage(
              states.getState(),
              () -> new RowListSource<>(rows, batch -> Arrays.stream(batch).boxed().toList()),
              _ -> 0,
              1));
    }

    for (int offset = 1; offset < 4; offset++) {
      pages.replaceAll(page -> cursors.readNextPage(page.nextCursor(), 1));

      assertThat(pages).extracting(page -> page.entries().getFirst()).containsOnly(offset);
    }
  }

  @Test
  void walkByPathAllocatesInProportionToTheGroups() {
    int dayCount = 2000;
    createFolderOfDays(dayCount);
    TreeView view = tree.getView();
    List<Entry> days = new ArrayList<>();
    view.iterate("/Days", 0).forEachRemaining(days::add);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    List<Entry> resolved = days.stream().map(day -> view.resolve("/Days/" + day.name())).toList();

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(dayCount * 30_000L);
    assertThat(resolved.stream().map(Entry::id))
        .hasSize(dayCount)
        .isEqualTo(days.stream().map(Entry::id).toList());
  }

  private void createFolderOfDays(int dayCount) {
    replica.write(transaction -> {
      for (int day = 0; day < dayCount; day++) {
        transaction.create(
            new Body(
                RecordType.FILE,
                false,
                volume,
                (day + ".jpg").getBytes(StandardCharsets.UTF_8),
                1,
                Duration.ofDays(day + 1).toMillis(),
                Body.NO_DATE,
                Id.NONE));
      }
      return true;
    });
    editor.createFolder("/Days", "kind:photo", List.of("day"));
  }

  @Test
  void diskUsageAllocatesInProportionToTheGroups() {
    int dayCount = 2000;
    createFolderOfDays(dayCount);
    DiskUsage.measurePath(tree.getView(), "/Devices", 1);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    DiskUsage usage = DiskUsage.measurePath(tree.getView(), "/Days", 1);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(dayCount * 30_000L);
    assertThat(usage.childCount()).isEqualTo(dayCount);
    assertThat(usage.total().fileCount()).isEqualTo(dayCount);
  }

  @Test
  void dismissalOfTooManyAnnotationsIsRefused() {
    List<Id> files = createIdenticalFiles(this, 1000);
    replica.write(transaction -> {
      for (Id file : files) {
        IntStream.range(0, 101)
            .forEach(tag ->
                transaction.put(new RecordKey(file, Fields.TAG_PREFIX + tag), Body.ofText("")));
        transaction.put(RecordKey.ofEntity(file), Body.ofTombstone(RecordType.FILE));
      }
      return true;
    });

    assertRefused(ErrorCode.LIMIT_EXCEEDED, "dismiss fewer", () -> editor.dismissMissing(files));
    assertThat(tree.getView().listMissing(null, 1, null).totalCount()).isEqualTo(files.size());
  }

  @Test
  void detailsOmitTheHistoriesOfCopies() {
    Id file = createComparedFile(volume, "a", "form");
    RecordKey note = new RecordKey(createComparedFile(volume, "b", "form"), Fields.NOTE);
    put(note, Body.ofText("draft"));
    put(note, Body.ofText("final"));

    EntryDetails copy = statEntry(file).annotatedCopies().getFirst();

    assertThat(copy.attributes()).containsEntry(Fields.NOTE, "final");
    assertThat(copy.history()).isEmpty();
  }

  /** Creates {@code count} files, a multiple of 1,000, and returns the last 1,000. */
  private static List<Id> createIdenticalFiles(TreeFixture fixture, int count) {
    Fingerprint fingerprint = Fingerprint.ofWholeFile(computeDigest("license"));
    List<Id> files = List.of();
    for (int createdCount = 0; createdCount < count; createdCount += files.size()) {
      files =
          fixture.replica.write(transaction ->
              IntStream.range(0, 1000)
                  .mapToObj(_ -> {
                    Id file = transaction.create(createFileBody(fixture.volume, "LICENSE", 100));
                    transaction.put(
                        new RecordKey(file, Fields.FINGERPRINT),
                        fingerprint.withStorage(file.sequence(), false).encodeBody(file));
                    return file;
                  })
                  .toList());
    }
    return files;
  }
}
