package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static hometree.content.HiddenWriteTest.createBitmap;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.cache.ContentKey;
import hometree.index.ReplicaSnapshot;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Sha256;
import hometree.tree.copies.Fingerprint;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyFallbackTest extends CopyTestBase {
  private final byte[] bytes = createBytes(1, LARGE_BYTES);
  private Id original;
  private Id copy;

  @BeforeEach
  void createLikelyCopies() {
    original = nas.volume.createFile("film.mov", bytes);
    copy = laptop.volume.createFile("backup.mov", bytes);
    runRound();
    nas.setConnected(false);
  }

  @Test
  void readsAndPinsItsOwnCopyWhileTheOwnerIsConnected() {
    runRound();
    nas.setConnected(true);
    nas.volume.readByteCount.set(0);
    assertThat(laptop.readFile(original)).isEqualTo(bytes);
    assertThat(laptop.getAvailability(original)).isEqualTo(Availability.CACHED);
    laptop.content.copyPinned(new ContentKey(original, original, LARGE_BYTES), () -> false);
    assertThat(nas.volume.readByteCount).hasValue(0);
  }

  @Test
  void readsFromTheOwnerIfItsOwnCopyChangedUnnoticed() {
    runRound();
    nas.setConnected(true);
    laptop.volume.overwriteFile(copy, changeUnsampledByte(bytes));
    assertThat(laptop.readFile(original)).isEqualTo(bytes);
  }

  @Test
  void readsFromTheOwnerIfTheOriginalChangedUnnoticed() {
    runRound();
    nas.setConnected(true);
    nas.volume.overwriteFile(original, changeUnsampledByte(bytes));
    assertThat(laptop.readFile(original)).isEqualTo(changeUnsampledByte(bytes));
  }

  @Test
  void namesALikelyCopyAndDoesNotReadIt() {
    assertFailure(
        () -> phone.openFile(original),
        ErrorCode.OWNER_UNREACHABLE,
        "device \"nas\"",
        "\"/Devices/laptop/disk/backup.mov\"");
    assertThat(phone.getAvailability(original)).isEqualTo(Availability.OFFLINE);
  }

  @Test
  void readsAConfirmedCopyUnderTheRevisionOfTheOriginal() {
    runRound();
    var _ = phone.tree.getView().getCopyGroups();
    assertThat(phone.getAvailability(original)).isEqualTo(Availability.ONLINE);
    assertThat(phone.readRevision(original, original)).isEqualTo(bytes);
    assertThat(phone.getAvailability(original)).isEqualTo(Availability.CACHED);
    assertThat(laptop.readFile(original)).isEqualTo(bytes);
    assertThat(laptop.getAvailability(original)).isEqualTo(Availability.CACHED);
  }

  @Test
  void readsAConfirmedCopyWhenTheOwnerIsSilent() {
    runRound();
    nas.setConnected(true);
    nas.frozen = true;
    assertThat(phone.readFile(original)).isEqualTo(bytes);
  }

  @Test
  void refusesACopyThatChangedUnnoticed() {
    runRound();
    laptop.volume.overwriteFile(copy, changeUnsampledByte(bytes));
    assertFailure(() -> phone.openFile(original), ErrorCode.OWNER_UNREACHABLE, "device \"nas\"");
    assertFailure(() -> laptop.openFile(original), ErrorCode.OWNER_UNREACHABLE, "device \"nas\"");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesACopyWithADamagedSectorAndWithdrawsIt(boolean isLocal) {
    byte[] copyBytes = createBytes(2, 100_000);
    Id photo = nas.volume.createFile("a.jpg", copyBytes.clone());
    laptop.volume.createFile("a.jpg", copyBytes);
    runRound();
    copyBytes[99_999]++;
    assertFailure(
        () -> (isLocal ? laptop : phone).openFile(photo),
        ErrorCode.OWNER_UNREACHABLE,
        "device \"nas\"");
    household.replicateAll();
    assertThat(locateFile(photo).fileCount()).isEqualTo(1);
  }

  @Test
  void readsFromTheOwnerIfItsOwnCopyHasADamagedSector() {
    byte[] copyBytes = createBytes(2, 100_000);
    Id photo = nas.volume.createFile("a.jpg", copyBytes.clone());
    laptop.volume.createFile("a.jpg", copyBytes);
    runRound();
    nas.setConnected(true);
    copyBytes[0]++;
    assertThat(laptop.readFile(photo)).isEqualTo(createBytes(2, 100_000));
  }

  @Test
  void readsFromTheOwnerIfItsOwnCopyMayHideWrites() {
    byte[] copyBytes = createBytes(2, 1000);
    Id database = createCopyThatHidesWrites(copyBytes);
    nas.setConnected(true);
    copyBytes[0]++;
    assertThat(laptop.readFile(database)).isEqualTo(createBytes(2, 1000));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesACopyAfterAHiddenWrite(boolean isLocal) {
    byte[] copyBytes = createBytes(2, 1000);
    Id database = createCopyThatHidesWrites(copyBytes);
    copyBytes[0]++;
    assertFailure(
        () -> (isLocal ? laptop : phone).readFile(database),
        ErrorCode.OWNER_UNREACHABLE,
        "device \"nas\"");
  }

  @Test
  void hashesACopyThatMayHideWritesOnceAndThenChecksItsChunks() {
    byte[] copyBytes = createBytes(2, 1000);
    Id database = createCopyThatHidesWrites(copyBytes);
    assertThat(phone.readFile(database)).isEqualTo(copyBytes);

    laptop.volume.readByteCount.set(0);
    assertThat(laptop.readFile(database)).isEqualTo(copyBytes);
    assertThat(laptop.volume.readByteCount).hasValue(copyBytes.length);

    copyBytes[0]++;
    assertFailure(() -> laptop.readFile(database), ErrorCode.OWNER_UNREACHABLE, "device \"nas\"");
  }

  @Test
  void refusesACopyThatWasCachedAfterAHiddenWrite() {
    byte[] copyBytes = createBytes(2, 1000);
    Id database = nas.volume.createFile("database", copyBytes.clone());
    Id databaseCopy = laptop.volume.createFile("database", copyBytes);
    laptop.volume.mayHideWrites = true;
    runRound();
    copyBytes[0]++;
    phone.readFile(databaseCopy);
    laptop.setConnected(false);

    assertFailure(() -> phone.readFile(database), ErrorCode.OWNER_UNREACHABLE, "device \"nas\"");
  }

  @Test
  void refusesTheThumbnailOfACopyAfterAHiddenWrite() throws IOException {
    byte[] copyBytes = createBitmap(0xff0000);
    Id photo = createCopyThatHidesWrites(copyBytes);
    System.arraycopy(createBitmap(0x0000ff), 0, copyBytes, 0, copyBytes.length);

    assertFailure(
        () -> phone.content.getThumbnail(photo, "/photo.bmp", ThumbnailSize.THUMBNAIL),
        ErrorCode.OWNER_UNREACHABLE,
        "device \"nas\"");
  }

  @Test
  void readsAnUnchangedCachedCopyWhileBothOwnersAreUnreachable() {
    runRound();
    phone.readFile(copy);
    laptop.setConnected(false);

    assertThat(phone.readFile(original)).isEqualTo(bytes);
    assertThat(phone.readFile(original)).as("with the retained digest").isEqualTo(bytes);
  }

  @Test
  void readsAnUnchangedCopyThatGetsANewContentVersion() {
    Id photo = nas.volume.createFile("a.jpg", createBytes(2, 1000));
    Id photoCopy = laptop.volume.createFile("a.jpg", createBytes(2, 1000));
    runRound();
    laptop.volume.overwriteFile(copy, bytes);
    laptop.volume.overwriteFile(photoCopy, createBytes(2, 1000));
    assertThat(phone.readFile(original)).isEqualTo(bytes);
    assertThat(laptop.readFile(photo)).isEqualTo(createBytes(2, 1000));
  }

  @Test
  void pinsAFileFromItsCopy() {
    runRound();
    phone.content.copyPinned(new ContentKey(original, original, LARGE_BYTES), () -> false);
    laptop.volume.deleteFile(copy);
    household.replicateAll();
    phone.setConnected(false);
    assertThat(phone.readFile(original)).isEqualTo(bytes);
  }

  @Test
  void refusesACopyWhoseDigestDiffersOnlyInTheLastBit() {
    runRound();
    byte[] digest = Sha256.computeDigest(bytes);
    digest[digest.length - 1] ^= 1;
    ReplicaSnapshot snapshot = laptop.replica.getSnapshot();
    Fingerprint recorded =
        Fingerprint.findCurrent(snapshot, snapshot.findRow(RecordKey.ofEntity(copy)));
    putFingerprint(copy, recorded.withDigest(digest));
    assertFailure(() -> phone.openFile(original), ErrorCode.OWNER_UNREACHABLE, "device \"nas\"");
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, LARGE_BYTES + 1})
  void digestsOf128BitsConfirmNothingAndAreComputedAgain(int size) {
    byte[] content = createBytes(2, size);
    Id photo = nas.volume.createFile("a.jpg", content);
    Id photoCopy = laptop.volume.createFile("a.jpg", content);
    runRound();
    runRound();
    ReplicaSnapshot snapshot = laptop.replica.getSnapshot();
    for (Id file : List.of(photo, photoCopy)) {
      Fingerprint whole =
          Fingerprint.findCurrent(snapshot, snapshot.findRow(RecordKey.ofEntity(file)));
      byte[] truncated = Arrays.copyOf(whole.digest(), whole.digest().length - 16);
      putFingerprint(
          file, new Fingerprint(whole.sampleHash(), whole.inodeHash(), false, truncated));
    }
    assertFailure(() -> phone.openFile(photo), ErrorCode.OWNER_UNREACHABLE, "a likely copy");

    runRound();
    assertThat(phone.readFile(photo)).isEqualTo(content);
  }

  /** Returns a file of the NAS, whose confirmed copy on the laptop shares {@code copyBytes}. */
  private Id createCopyThatHidesWrites(byte[] copyBytes) {
    laptop.volume.mayHideWrites = true;
    Id file = nas.volume.createFile("database", copyBytes.clone());
    laptop.volume.createFile("database", copyBytes);
    runRound();
    return file;
  }

  private void putFingerprint(Id file, Fingerprint fingerprint) {
    laptop.replica.write(transaction ->
        transaction.put(new RecordKey(file, Fields.FINGERPRINT), fingerprint.encodeBody(file)));
    household.replicateAll();
  }
}
