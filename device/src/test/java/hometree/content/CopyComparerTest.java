package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Sha256;
import hometree.scan.read.LocalFiles.Storage;
import hometree.tree.column.Digests;
import hometree.tree.copies.Fingerprint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyComparerTest extends CopyTestBase {
  @Test
  void confirmsARenamedSmallFileInOneRound() {
    Id original = nas.volume.createFile("IMG_1.jpg", createBytes(1, 1000));
    laptop.volume.createFile("beach.jpg", createBytes(1, 1000));
    household.replicateAll();
    assertThat(getComparer(nas).isIdle()).isFalse();
    assertThat(locateFile(original).fileCount()).isEqualTo(1);
    runRound();
    assertThat(locateFile(original).deviceCount()).isEqualTo(2);
    assertThat(locateFile(original).isConfirmed()).isTrue();
    runRound();
    assertThat(getComparer(nas).isIdle()).isTrue();
  }

  @Test
  void recordsTheDigestOfAnImprobableCopyOnlyOnceItsSamplesMatch() {
    Id original = nas.volume.createFile("IMG_1.jpg", createBytes(1, 1000), 10_000);
    Id unrelated = nas.volume.createFile("IMG_2.jpg", createBytes(2, 1000), 20_000);
    laptop.volume.createFile("beach.jpg", createBytes(1, 1000), 30_000);
    runRound();
    runRound();

    assertThat(locateFile(original).fileCount()).isEqualTo(2);
    assertThat(locateFile(original).isConfirmed()).isTrue();
    assertThat(Fingerprint.findSha256(nas.replica.getSnapshot(), unrelated, unrelated)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, LARGE_BYTES / 2, LARGE_BYTES - 1})
  void readsOnlySamplesOfLargeFilesThatDifferInThem(int position) {
    byte[] bytes = createBytes(1, LARGE_BYTES);
    Id original = nas.volume.createFile("scan.bmp", bytes.clone());
    bytes[position]++;
    laptop.volume.createFile("scan.bmp", bytes);
    runRound();
    runRound();
    assertThat(locateFile(original).fileCount()).isEqualTo(1);
    assertThat(nas.volume.readByteCount).hasValue(3 * 64 * 1024);
  }

  @Test
  void separatesLargeFilesByDigest() {
    byte[] bytes = createBytes(1, LARGE_BYTES);
    Id original = nas.volume.createFile("disk.img", bytes);
    laptop.volume.createFile("disk.img", bytes);
    Id changed = phone.volume.createFile("disk.img", changeUnsampledByte(bytes));
    runRound();
    assertThat(locateFile(original).isConfirmed()).isFalse();
    runRound();
    assertThat(locateFile(original).fileCount()).isEqualTo(2);
    assertThat(locateFile(original).isConfirmed()).isTrue();
    assertThat(locateFile(changed).fileCount()).isEqualTo(1);
  }

  @Test
  void opensNoUniqueFileEmptyFileOrPlaceholder() {
    nas.volume.createFile("unique.jpg", createBytes(1, 1001));
    nas.volume.createFile("empty", new byte[0]);
    laptop.volume.createFile("empty", new byte[0]);
    Id placeholder = nas.volume.createFile("cloud.jpg", createBytes(1, 1000));
    nas.volume.storages.put(placeholder, new Storage(1, false, true));
    laptop.volume.createFile("cloud.jpg", createBytes(1, 1000));
    runRound();
    assertThat(nas.volume.successfulOpenCount).hasValue(0);
  }

  @Test
  void comparesAnOldFileWhenItsCopyArrivesAndNeverTwice() {
    Id original = nas.volume.createFile("a.jpg", createBytes(1, 1000));
    runRound();
    Id copy = laptop.volume.createFile("a.jpg", createBytes(1, 1000));
    runRound();
    assertThat(locateFile(original).fileCount()).isEqualTo(2);

    laptop.volume.saveFile(copy, createBytes(2, 1000));
    household.replicateAll();
    assertThat(locateFile(original).fileCount()).isEqualTo(1);
    comparers.clear();
    runRound();
    assertThat(locateFile(original).fileCount()).isEqualTo(1);
    assertThat(nas.volume.successfulOpenCount).hasValue(1);
  }

  @Test
  void waitsForAScanADriveAndAReadableFile() {
    Id original = nas.volume.createFile("a.jpg", createBytes(1, 1000));
    phone.volume.createFile("a.jpg", createBytes(1, 1000));
    isPaused = true;
    runRound();
    assertThat(nas.volume.successfulOpenCount).hasValue(0);
    isPaused = false;
    phone.volume.attached = false;
    runRound();
    assertThat(phone.volume.successfulOpenCount).hasValue(0);

    phone.volume.attached = true;
    phone.volume.beforeRead =
        () -> {
          throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, "input/output error");
        };
    runRound();
    runRound();
    assertThat(phone.volume.successfulOpenCount).hasValue(1);
    phone.volume.beforeRead = () -> {};
    nowMillis += 2000;
    runRound();
    assertThat(locateFile(original).deviceCount()).isEqualTo(2);
  }

  @Test
  void resumesARequestedDigestAcrossSteps() {
    byte[] bytes = createBytes(1, LARGE_BYTES);
    Id file = nas.volume.createFile("film.mov", bytes);
    nas.volume.beforeRead = () -> nowMillis += 300;
    getComparer(nas).requestDigest(file);
    runRound();
    assertThat(Digests.findDigest(phone.replica.getSnapshot(), file, file))
        .isEqualTo(Sha256.computeDigest(bytes));
    assertThat(nas.volume.successfulOpenCount).hasValueGreaterThan(1);
    assertThat(nas.volume.readByteCount).hasValue(LARGE_BYTES);
  }
}
