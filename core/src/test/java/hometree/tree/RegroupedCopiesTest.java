package hometree.tree;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.tree.copies.Fingerprint;
import hometree.tree.service.TreeIndex;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegroupedCopiesTest {
  private static final int FILE_COUNT = 8000;
  private static final int PAIR_COUNT = 900;

  private final ChangeLog log = new ChangeLog();
  private final TreeIndex index =
      new TreeIndex(log::createSnapshot, Runnable::run, () -> Instant.EPOCH, 1L << 30);

  @Test
  void hiddenFileDoesNotMakeAComparisonEvaluateOtherRulesAgain() {
    Id volume =
        log.create(0, BodyCodec.encodeVolume(new Volume("disk", ChangeLog.DEVICES.get(0), true)));
    List<Id> files =
        IntStream.range(0, FILE_COUNT)
            .mapToObj(number -> createFile(volume, "f" + number))
            .map(body -> log.create(0, body))
            .toList();
    log.create(0, BodyCodec.encodeFolder(Id.NONE, new Folder("All", "name:f*", List.of())));
    log.put(0, new RecordKey(files.getFirst(), Fields.HIDDEN), Body.ofText("true"));
    assertThat(countEntries()).isEqualTo(FILE_COUNT - 1);
    long evaluatedRowCount = log.createSnapshot().getTable().evaluatedRowCount.get();

    for (int number = 0; number < 2 * PAIR_COUNT; number++) {
      Id file = files.get(number);
      Fingerprint fingerprint = Fingerprint.ofWholeFile(TreeFixture.computeDigest("" + number / 2));
      log.put(0, new RecordKey(file, Fields.FINGERPRINT), fingerprint.encodeBody(file));
    }

    // Each pair is listed once, except that of the hidden file.
    assertThat(countEntries()).isEqualTo(FILE_COUNT - PAIR_COUNT - 1);
    assertThat(log.createSnapshot().getTable().evaluatedRowCount).hasValue(evaluatedRowCount);
  }

  private static Body createFile(Id parent, String name) {
    return new Body(
        RecordType.FILE, false, parent, name.getBytes(UTF_8), 100, 0, Body.NO_DATE, Id.NONE);
  }

  private int countEntries() {
    return index.getView().list("/All", PageRequest.ofFirst(SortKey.NAME, false, 1)).totalCount();
  }
}
