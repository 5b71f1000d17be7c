package hometree.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the rows or allocated bytes that a request spends on entries that it does not return. */
class RequestCostTest extends TreeFixture {
  private static final int FILE_COUNT = 3000;

  @Test
  void suggestionsAllocateNothingForOtherFilesOfEqualSize() {
    Id missing = create(createFileBody(volume, "gone.jpg", 100));
    setField(missing, Fields.NOTE, "note");
    deleteEntry(missing);
    long baselineBytes = measureBytes(this::listSuggestions);
    createFiles(index ->
        new Body(
            RecordType.FILE,
            false,
            volume,
            createFileBody(volume, index + ".jpg", 0).data(),
            100,
            index + 1,
            Body.NO_DATE,
            Id.NONE));

    assertThat(measureBytes(this::listSuggestions)).isLessThan(baselineBytes + 50L * FILE_COUNT);
  }

  @Test
  void conflictOfOneRevisionIsFoundWithoutMergingTheOthers() {
    List<Id> files = createFiles(index -> createFileBody(volume, index + ".txt", 1));
    List<Id> losers =
        replica.write(transaction ->
            files.stream()
                .map(file -> {
                  RecordKey note = new RecordKey(file, Fields.NOTE);
                  Id loser = transaction.put(note, Body.ofText("first"));
                  transaction.put(note, Body.ofText("second"), List.of());
                  return loser;
                })
                .toList());
    TreeView view = tree.getView();
    long listingBytes = measureBytes(() -> view.listConflicts(1, null));

    assertThat(view.findConflict(losers.getLast()).entries())
        .extracting(Conflict::id)
        .containsExactly(files.getLast());
    assertThat(view.findConflict(files.getLast()).entries()).isEmpty();
    assertThat(measureBytes(() -> view.findConflict(losers.getLast())))
        .isLessThan(listingBytes / 2);
  }

  @Test
  void fileCountStopsAtItsLimit() {
    createFiles(index -> createFileBody(volume, index + ".jpg", 1));
    editor.createFolder("/Photos", "kind:photo", List.of("year"));
    RowAccess access = tree.getView().getRowAccess();
    AtomicInteger rowCount = new AtomicInteger();

    assertThat(access.exceedsFileCount("/Photos", _ -> rowCount.incrementAndGet() > 0, 10))
        .isTrue();
    assertThat(rowCount).hasValue(11);
  }

  @Test
  void fileCountEqualsTheDistinctListedFiles() {
    createPath("trip/a.jpg");
    createPath("trip/day/b.jpg");
    setField(createPath("trip/day/c.jpg"), Fields.HIDDEN, "true");
    editor.createFolder("/Trip", "", List.of());
    editor.addLinks("/Trip", List.of(tree.getView().resolve(MEDIA + "/trip").recordId()));
    editor.createFolder("/Trip/Photos", "kind:photo", List.of());
    RowAccess access = tree.getView().getRowAccess();

    assertThat(listNames("/Trip/trip/day")).containsExactly("b.jpg");
    assertThat(access.exceedsFileCount("/Trip", _ -> true, 1)).isTrue();
    assertThat(access.exceedsFileCount("/Trip", _ -> true, 2)).isFalse();
    assertThat(access.exceedsFileCount("/", _ -> true, 2)).isTrue();
    assertThat(access.exceedsFileCount("/", _ -> true, 3)).isFalse();
  }

  private void listSuggestions() {
    MissingQuery query = new MissingQuery(null, null, null, true);
    assertThat(tree.getView().searchMissing(query, 1, null).entries().getFirst().suggestions())
        .isEmpty();
  }

  private List<Id> createFiles(IntFunction<Body> createBody) {
    return replica.write(transaction ->
        IntStream.range(0, FILE_COUNT).mapToObj(createBody).map(transaction::create).toList());
  }

  /** The first run loads classes and derives the snapshot's columns. */
  private static long measureBytes(Runnable request) {
    request.run();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    request.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
