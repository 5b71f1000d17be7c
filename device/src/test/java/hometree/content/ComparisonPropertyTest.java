package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.ContentHousehold.Device;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Comparers that run in short slices between random changes find exactly the equal files. */
class ComparisonPropertyTest extends CopyTestBase {
  private record TestFile(Device owner, Id id, int content) {}

  private final List<TestFile> files = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void findsAllCopiesAndRevisesNoFile(int seed) {
    Random random = new Random(seed);
    List<Device> devices = List.of(nas, laptop, phone);
    for (int step = 0; step < 250; step++) {
      Device device = devices.get(random.nextInt(devices.size()));
      switch (random.nextInt(8)) {
        case 0 -> household.replicateAll();
        case 1, 2 -> getComparer(device).runSlice(() -> random.nextInt(3) == 0);
        case 3 -> changeFile(random);
        case 4 ->
            comparers.keySet().removeIf(other -> other.equals(device) && random.nextInt(4) == 0);
        default -> createFile(device, random);
      }
      nowMillis += random.nextInt(300);
    }
    household.replicateAll();
    List<Revision> revisions = listRevisions();
    for (int round = 0; round < 4; round++) {
      nowMillis += 60_000;
      runRound();
    }

    assertThat(listRevisions()).isEqualTo(revisions);
    for (TestFile file : files) {
      assertThat(locateFile(file.id()).fileCount())
          .as("the copies of %s", file)
          .isEqualTo(files.stream().filter(other -> other.content() == file.content()).count());
    }
    assertThat(devices).allMatch(device -> getComparer(device).isIdle());
  }

  @Test
  void readsManyFilesInOneDiskTaskAndCommitsSeveralSlicesAtOnce() {
    int fileCount = 100;
    for (int index = 0; index < fileCount; index++) {
      nas.volume.createFile("copy" + index, createBytes(index, 100));
    }
    long changeCount = nas.replica.getSnapshot().getChangeCount();

    getComparer(nas).runSlice(() -> nas.volume.successfulOpenCount.get() == fileCount / 2);
    assertThat(nas.replica.getSnapshot().getChangeCount()).isEqualTo(changeCount);
    assertThat(getComparer(nas).isIdle()).isFalse();
    getComparer(nas).runStep();

    assertThat(nas.replica.getSnapshot().getChangeCount()).isEqualTo(changeCount + fileCount);
    assertThat(nas.volume.successfulOpenCount).hasValue(fileCount);
    assertThat(nas.volume.diskTaskCount).hasValue(2);
  }

  @Test
  void concurrentTasksReadEachSmallAndLargeFileOnce() {
    List<Id> copies = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      byte[] bytes = createBytes(index / 2, index % 100 < 98 ? 100 : 600_000);
      copies.add(nas.volume.createFile("copy" + index, bytes));
    }
    AtomicInteger checkCount = new AtomicInteger();

    boolean hasWork = true;
    while (hasWork) {
      hasWork = getComparer(nas).runSlice(() -> checkCount.incrementAndGet() % 7 == 0);
    }
    household.replicateAll();

    assertThat(copies).allMatch(file -> locateFile(file).fileCount() == 2);
    assertThat(nas.volume.readByteCount).hasValue(392 * 100 + 8 * 600_000);
  }

  private void createFile(Device device, Random random) {
    int content = random.nextInt(60);
    String name = random.nextLong() + ".jpg";
    Id id = device.volume.createFile(name, createContent(content), 2000L * random.nextInt(200));
    files.add(new TestFile(device, id, content));
  }

  private void changeFile(Random random) {
    if (files.isEmpty()) {
      return;
    }
    TestFile file = files.remove(random.nextInt(files.size()));
    int content = random.nextInt(60);
    if (random.nextBoolean()) {
      file.owner().volume.deleteFile(file.id());
    } else {
      file.owner().volume.saveFile(file.id(), createContent(content));
      files.add(new TestFile(file.owner(), file.id(), content));
    }
  }

  /** Many contents share a size, and the first two also their samples. */
  private static byte[] createContent(int content) {
    if (content >= 2) {
      return createBytes(content, 100 + content % 20);
    }
    byte[] bytes = new byte[LARGE_BYTES];
    return content == 0 ? bytes : changeUnsampledByte(bytes);
  }

  private List<Revision> listRevisions() {
    return files.stream()
        .map(file -> phone.replica.getSnapshot().findWinner(RecordKey.ofEntity(file.id())))
        .toList();
  }
}
