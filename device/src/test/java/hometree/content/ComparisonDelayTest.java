package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.ContentHousehold.Device;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.scan.compare.CopyComparer;
import hometree.tree.TreeView;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How long comparers keep writing after the last change of a file, on a manual clock. */
class ComparisonDelayTest extends CopyTestBase {
  /** The cost of one search for work. A phone with 3 million rows is 30 to 100 times as slow. */
  private static final int SEARCH_MILLIS = 20;

  private static final int ROWS_PER_MILLISECOND = 1000;

  @Test
  void confirmsTheLastCopyWithinOnePause() {
    List<CopyComparer> slowComparers = startSlowComparers();
    long startMillis = nowMillis;
    Id original = nas.volume.createFile("disk.img", createBytes(1, LARGE_BYTES));
    laptop.volume.createFile("disk.img", createBytes(1, LARGE_BYTES));
    do {
      nowMillis += SEARCH_MILLIS / 2;
      slowComparers.forEach(CopyComparer::runStep);
      household.replicateAll();
    } while (nowMillis - startMillis < 100 * SEARCH_MILLIS
        && !(locateFile(original).fileCount() == 2 && locateFile(original).isConfirmed()));

    assertThat(nowMillis - startMillis).isLessThan(20 * SEARCH_MILLIS);
  }

  @Test
  void fingerprintsAFileInTheStepWhoseReadRevisesIt() {
    byte[] bytes = createBytes(1, 1000);
    Id original = nas.volume.createFile("a.jpg", bytes);
    laptop.volume.createFile("a.jpg", bytes);
    household.replicateAll();
    nas.volume.overwriteFile(original, bytes);

    getComparer(nas).runStep();
    getComparer(laptop).runStep();
    household.replicateAll();

    assertThat(locateFile(original).fileCount()).isEqualTo(2);
  }

  @Test
  void spendsATwentiethOfTheTimeOnSearchesWhileFilesKeepChanging() {
    CopyComparer comparer = startSlowComparers().getFirst();
    long startMillis = nowMillis;
    int changeCount = 100;
    for (int index = 0; index < changeCount; index++) {
      nas.volume.createFile("log" + index, new byte[0]);
      nowMillis += SEARCH_MILLIS;
      comparer.runStep();
    }

    long searchCount = (nowMillis - startMillis) / SEARCH_MILLIS - changeCount;
    assertThat(searchCount).isBetween(4L, 5L);
  }

  @Test
  void derivesNoGroupsWhileManyFingerprintsAreQueued() {
    for (int index = 0; index < 5000; index++) {
      nas.volume.createFile("copy" + index, createBytes(1, 1000));
    }
    AtomicInteger derivationCount = new AtomicInteger();
    InvocationHandler counter =
        (_, method, arguments) -> {
          derivationCount.addAndGet(method.getName().equals("getCopyGroups") ? 1 : 0);
          return method.invoke(nas.tree.getView(), arguments);
        };
    TreeView view =
        (TreeView)
            Proxy.newProxyInstance(
                TreeView.class.getClassLoader(), new Class<?>[] {TreeView.class}, counter);
    CopyComparer comparer =
        new CopyComparer(nas.replica, () -> view, nas.volume, () -> false, () -> nowMillis);

    comparer.runStep();
    assertThat(derivationCount).hasValue(0);
    comparer.runStep();
    assertThat(derivationCount).hasPositiveValue();
  }

  /** Returns comparers of the NAS and the laptop that have just searched a large table. */
  private List<CopyComparer> startSlowComparers() {
    for (int batch = 0; batch < SEARCH_MILLIS; batch++) {
      nas.replica.write(transaction -> {
        for (int index = 0; index < ROWS_PER_MILLISECOND; index++) {
          transaction.create(Body.ofTombstone(RecordType.FILE));
        }
        return Id.NONE;
      });
    }
    household.replicateAll();
    List<CopyComparer> slowComparers =
        Stream.of(nas, laptop).map(this::createSlowComparer).toList();
    slowComparers.forEach(CopyComparer::runStep);
    return slowComparers;
  }

  private CopyComparer createSlowComparer(Device device) {
    return new CopyComparer(
        device.replica,
        () -> {
          nowMillis += SEARCH_MILLIS;
          return device.tree.getView();
        },
        device.volume,
        () -> false,
        () -> nowMillis);
  }
}
