package hometree.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.tree.copies.CopyCandidates;
import hometree.tree.copies.Fingerprint;
import hometree.tree.report.Copies;
import hometree.tree.report.DiskUsage;
import hometree.tree.report.DiskUsage.Total;
import hometree.tree.report.Duplicates;
import hometree.tree.report.UncomparedFiles;
import hometree.tree.rule.Rule;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class ReportTest extends TreeFixture {
  private static final DeviceId LAPTOP = new DeviceId(2, 2);

  private static final Fingerprint SAMPLES = Fingerprint.ofSamples(computeDigest("samples"));
  private static final Fingerprint HASHED = SAMPLES.withDigest(computeDigest("content"));

  private final Id home = create(BodyCodec.encodeVolume(new Volume("home", LAPTOP, false)));
  private final Id drive = create(BodyCodec.encodeVolume(new Volume("drive", NAS, true)));
  private final Id old = create(createBody(RecordType.DIRECTORY, volume, "old"));
  private final Id photoOnNas = create(createFileBody(volume, "a.jpg", 100));
  private final Id photoOnLaptop = create(createFileBody(home, "A.JPG", 100));
  private final Id photoOnDrive = create(createFileBody(drive, "a.jpg", 100));

  ReportTest() {
    addMember(LAPTOP, "laptop");
    create(createFileBody(old, "a.jpg", 7));
    List.of(photoOnNas, photoOnLaptop, photoOnDrive).forEach(file -> putFingerprint(file, HASHED));
    putFingerprint(create(createFileBody(volume, "b.pdf", 30)), HASHED);
    putFingerprint(create(createFileBody(old, "b.pdf", 30)), HASHED);
    create(createFileBody(volume, "empty", 0));
    create(createFileBody(home, "empty", 0));
    create(createBody(RecordType.SYMLINK, old, "link"));
  }

  @Test
  void measuresDevicesDirectoriesAndFiles() {
    DiskUsage devices = DiskUsage.measurePath(tree.getView(), "/Devices", 10);
    assertThat(devices.total()).isEqualTo(new Total(367, 8));
    assertThat(devices.children())
        .extracting(child -> child.entry().name(), child -> child.total().byteCount())
        .containsExactly(tuple("nas", 167L), tuple("drive", 100L), tuple("laptop", 100L));
    DiskUsage media = DiskUsage.measurePath(tree.getView(), MEDIA + "/", 2);
    assertThat(media.childCount()).isEqualTo(4);
    assertThat(media.children())
        .extracting(child -> child.entry().name(), DiskUsage.Child::total)
        .containsExactly(tuple("a.jpg", new Total(100, 1)), tuple("old", new Total(37, 2)));
    assertThat(DiskUsage.measurePath(tree.getView(), MEDIA + "/b.pdf", 1).total())
        .isEqualTo(new Total(30, 1));
    assertThat(DiskUsage.measurePath(tree.getView(), MEDIA + "/old/link", 1).total())
        .isEqualTo(new Total(0, 0));
  }

  @Test
  void countsAFileInSeveralFoldersOnce() {
    create(BodyCodec.encodeFolder(Id.NONE, new Folder("Photos", "kind:photo", List.of("year"))));
    DiskUsage root = DiskUsage.measurePath(tree.getView(), "/", 10);
    assertThat(root.total()).isEqualTo(new Total(367, 8));
    assertThat(root.children().getLast().total()).isEqualTo(new Total(107, 2));
  }

  @Test
  void measuresFilesUnderADeletedDirectory() {
    put(RecordKey.ofEntity(old), createBody(RecordType.DIRECTORY, volume, "old").asDeleted());
    assertThat(DiskUsage.measurePath(tree.getView(), MEDIA, 1).total().byteCount()).isEqualTo(167);
  }

  @Test
  void ranksDuplicatesAndLeavesOutEmptyFiles() {
    Duplicates all = Duplicates.findGroups(tree.getView(), null, 10);
    assertThat(all.redundantBytes()).isEqualTo(230);
    assertThat(all.groups())
        .extracting(Copies::size, Copies::fileCount, Copies::deviceCount, Copies::isConfirmed)
        .containsExactly(tuple(100L, 3, 3, true), tuple(30L, 2, 1, true));
    assertThat(Duplicates.findGroups(tree.getView(), null, 1).groupCount()).isEqualTo(2);
    assertThat(Duplicates.findGroups(tree.getView(), Rule.parse("path:/old/"), 10).groups())
        .singleElement()
        .satisfies(group ->
            assertThat(group.files())
                .extracting(Entry::path)
                .containsExactly(MEDIA + "/b.pdf", MEDIA + "/old/b.pdf"));
  }

  @Test
  void usesOnlyDigestsOfTheCurrentContentVersion() {
    removeDigestsOfPhotos();
    putDigest(photoOnNas, 1);
    putDigest(photoOnLaptop, 1);
    assertCopiesOfNasPhoto(2, true);
    assertThat(countUncomparedWithNasPhoto()).isEqualTo(1);

    putDigest(photoOnDrive, 2);
    assertCopiesOfNasPhoto(2, true);
    assertThat(countUncomparedWithNasPhoto()).isZero();
    assertThat(searchAbsolutePaths("copies:1 size:100")).containsExactly("/Devices/drive/a.jpg");

    putDigest(photoOnDrive, 1);
    assertCopiesOfNasPhoto(3, true);
    Id version = put(RecordKey.ofEntity(photoOnDrive), createFileBody(drive, "a.jpg", 100));
    assertCopiesOfNasPhoto(2, true);
    put(new RecordKey(photoOnDrive, Fields.FINGERPRINT), SAMPLES.encodeBody(version));
    assertCopiesOfNasPhoto(2, true);
  }

  @Test
  void equalSamplesAddNoCopyAndHideNoFile() {
    removeDigestsOfPhotos();
    assertCopiesOfNasPhoto(1, false);
    assertThat(searchAbsolutePaths("copies:1 size:100")).hasSize(3);
    assertThat(Duplicates.findGroups(tree.getView(), null, 10).redundantBytes()).isEqualTo(30);
    assertThat(countUncomparedWithNasPhoto()).isEqualTo(2);
    assertThat(UncomparedFiles.countCandidates(tree.getView())).isEqualTo(3);
  }

  @Test
  void mountWithoutADigestIsMeasuredOnce() {
    putFingerprint(photoOnLaptop, SAMPLES.withStorage(0, true));
    assertThat(DiskUsage.measurePath(tree.getView(), "/Devices", 1).total().byteCount())
        .isEqualTo(267);
    assertCopiesOfNasPhoto(2, true);
  }

  @Test
  void trustsNoSamplesOnceDigestsDisagree() {
    removeDigestsOfPhotos();
    putDigest(photoOnLaptop, 1);
    putDigest(photoOnDrive, 2);
    putFingerprint(create(createFileBody(old, "c.jpg", 100)), SAMPLES);
    assertCopiesOfNasPhoto(1, false);
  }

  @ParameterizedTest
  @CsvSource({"renamed.jpg, 0, false", "a.jpg, 60000, false", "renamed.jpg, 0, true"})
  void countsNoNetworkMountWhileEitherRecordLags(String name, long shiftMillis, boolean isMount) {
    put(new RecordKey(drive, Fields.RETIRED), Body.ofText(""));
    putFingerprint(photoOnLaptop, HASHED.withStorage(0, true));
    Id changed = isMount ? photoOnLaptop : photoOnNas;
    Body body = createFileBody(isMount ? home : volume, name, 100);
    put(
        RecordKey.ofEntity(changed),
        new Body(
            RecordType.FILE,
            false,
            body.parent(),
            body.data(),
            100,
            body.modifiedMillis() + shiftMillis,
            Body.NO_DATE,
            changed));
    assertThat(searchAbsolutePaths("copies:1 size:100 show:copies")).hasSize(2);
    assertThat(searchAbsolutePaths("size:100")).hasSize(1);
  }

  @Test
  void countsHardLinksAndSnapshotsOnce() {
    for (Id parent : List.of(volume, old, old, home)) {
      putFingerprint(create(createFileBody(parent, "c.mov", 1000)), HASHED.withStorage(7, false));
    }
    assertThat(searchAbsolutePaths("copies:>1 size:1000")).isEmpty();
    assertThat(Duplicates.findGroups(tree.getView(), null, 10).redundantBytes()).isEqualTo(230);
    DiskUsage media = DiskUsage.measurePath(tree.getView(), MEDIA, 1);
    assertThat(media.total()).isEqualTo(new Total(1167, 6));
    assertThat(media.children().getFirst().total()).isEqualTo(new Total(1037, 3));
    Copies copies = locatePath("/Devices/laptop/home/c.mov");
    assertThat(copies.files()).extracting(Entry::device).containsExactly("laptop");
    assertThat(copies.sharedFiles()).hasSize(3);
  }

  @Test
  void countsADiskUnderTwoDriversOnce() {
    putFingerprint(photoOnNas, HASHED.withStorage(1, false));
    putFingerprint(photoOnLaptop, HASHED.withStorage(2, false));
    put(new RecordKey(home, Fields.ORIGIN), Body.ofText(volume.toString()));
    assertThat(locatePath("/Devices/drive/a.jpg").files()).hasSize(3);

    put(new RecordKey(home, Fields.INODE_EVIDENCE), Body.ofText("INEXACT_WHOLE_DISK"));
    assertThat(locatePath("/Devices/drive/a.jpg").sharedFiles())
        .extracting(Entry::recordId)
        .containsExactly(photoOnLaptop);
  }

  @Test
  void equalInexactInodesAreSeparateOnlyOnTwoWholeDisks() {
    putFingerprint(photoOnNas, HASHED.withStorage(1, false));
    putFingerprint(photoOnLaptop, HASHED.withStorage(1, false));
    put(new RecordKey(home, Fields.INODE_EVIDENCE), Body.ofText("INEXACT_WHOLE_DISK"));
    put(new RecordKey(volume, Fields.INODE_EVIDENCE), Body.ofText("INEXACT"));
    assertThat(locatePath("/Devices/drive/a.jpg").files()).hasSize(2);

    put(new RecordKey(volume, Fields.INODE_EVIDENCE), Body.ofText("INEXACT_WHOLE_DISK"));
    assertThat(locatePath("/Devices/drive/a.jpg").files()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"a, b, c, 3", "a, b, b, 2", "a, a, a, 1", "a, 0, a, 1"})
  void equalInexactInodesAreSeparateOnDisksWithDifferentSerials(
      String nasSerial, String laptopSerial, String driveSerial, int copyCount) {
    for (Id photo : List.of(photoOnNas, photoOnLaptop, photoOnDrive)) {
      putFingerprint(photo, HASHED.withStorage(1, false));
    }
    Map.of(volume, nasSerial, home, laptopSerial, drive, driveSerial)
        .forEach((id, serial) -> {
          put(new RecordKey(id, Fields.INODE_EVIDENCE), Body.ofText("INEXACT"));
          put(new RecordKey(id, Fields.DISK_SERIAL), Body.ofText(serial));
        });
    assertThat(locatePath("/Devices/drive/a.jpg").files()).hasSize(copyCount);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 3, 3", "1, 2, 2, 2", "1, 1, 1, 1", "1, 0, 1, 1"})
  void equalInexactInodesAreSeparateWithDifferentBirthTimes(
      long nasTime, long laptopTime, long driveTime, int copyCount) {
    for (Id id : List.of(volume, home, drive)) {
      put(new RecordKey(id, Fields.INODE_EVIDENCE), Body.ofText("INEXACT"));
    }
    Map<Id, Long> birthTimes =
        Map.of(photoOnNas, nasTime, photoOnLaptop, laptopTime, photoOnDrive, driveTime);
    birthTimes.keySet().forEach(photo -> putFingerprint(photo, HASHED.withStorage(1, false)));
    assertThat(locatePath("/Devices/drive/a.jpg").files()).hasSize(1);

    birthTimes.forEach((photo, time) ->
        put(new RecordKey(photo, Fields.BIRTH_TIME), Fingerprint.encodeBirthTime(photo, time)));

    assertThat(locatePath("/Devices/drive/a.jpg").files()).hasSize(copyCount);
  }

  @Test
  void countsNoNetworkMountOfAMembersDisk() {
    putFingerprint(photoOnNas, HASHED.withStorage(1, true));
    assertThat(locatePath("/Devices/drive/a.jpg").files())
        .extracting(Entry::device)
        .containsExactly("drive", "laptop");
    putFingerprint(create(createFileBody(old, "other.jpg", 100)), HASHED.withStorage(2, true));
    assertThat(locatePath("/Devices/drive/a.jpg").deviceCount()).isEqualTo(3);
  }

  @Test
  void duplicatesListsTheNetworkMountAsSharedWhicheverMemberItIs() {
    for (Id mountedFile : List.of(photoOnNas, photoOnLaptop, photoOnDrive)) {
      putFingerprint(mountedFile, HASHED.withStorage(0, true));
      assertThat(Duplicates.findGroups(tree.getView(), null, 1).groups().getFirst().sharedFiles())
          .extracting(Entry::recordId)
          .containsExactly(mountedFile);
      putFingerprint(mountedFile, HASHED);
    }
  }

  @Test
  void countsNoRetiredDevice() {
    put(RecordKey.ofHousehold(Fields.RETIRED_PREFIX + LAPTOP), Body.ofText(""));
    Copies copies = locatePath("/Devices/laptop/home/A.JPG");
    assertThat(copies.deviceCount()).isEqualTo(2);
    assertThat(copies.retiredFiles()).extracting(Entry::device).containsExactly("laptop");
    assertThat(Duplicates.findGroups(tree.getView(), null, 10).redundantBytes()).isEqualTo(130);
  }

  @Test
  void countsTheHardLinksOfARetiredDeviceOnce() {
    for (String name : List.of("c.mov", "d.mov")) {
      putFingerprint(create(createFileBody(home, name, 1000)), HASHED.withStorage(7, false));
    }
    Total total = DiskUsage.measurePath(tree.getView(), "/Devices/laptop", 1).total();

    put(RecordKey.ofHousehold(Fields.RETIRED_PREFIX + LAPTOP), Body.ofText(""));

    assertThat(DiskUsage.measurePath(tree.getView(), "/Devices/laptop", 1).total())
        .isEqualTo(total);
    assertThat(locatePath("/Devices/laptop/home/c.mov").sharedFiles()).isEmpty();
  }

  @Test
  void nominatesABackupNameByTheKindOfItsOriginal() {
    int original = createRow("thesis.docx", 4711, 0);
    int backup = createRow("thesis.docx.bak", 4711, 60_000);
    createRow("single.docx.bak", 4712, 0);
    createRow("letter.docx", 4713, 0);
    createRow("data.bin", 4713, 60_000);
    TreeView view = tree.getView();
    CopyCandidates candidates = new CopyCandidates(view.getSnapshot(), view.getColumns());

    assertThat(candidates.findCandidates(row -> row >= original)).containsExactly(original, backup);
    assertThat(
            candidates
                .restrictToSizes(RoaringBitmap.bitmapOf(backup))
                .findCandidates(row -> row == original))
        .containsExactly(original);
  }

  @Test
  void countsDevicesAndFollowsRetirement() {
    assertThat(searchAbsolutePaths("copies:1 size:>0 show:copies"))
        .containsExactlyInAnyOrder(MEDIA + "/old/a.jpg", MEDIA + "/b.pdf", MEDIA + "/old/b.pdf");
    assertThat(searchAbsolutePaths("copies:1 size:0")).hasSize(2);
    assertThat(searchAbsolutePaths("copies:>=3 show:copies")).hasSize(3);
    put(new RecordKey(drive, Fields.RETIRED), Body.ofText(""));
    assertThat(searchAbsolutePaths("copies:>=3")).isEmpty();
    assertCopiesOfNasPhoto(2, true);
  }

  @Test
  void refusesToLocateADirectory() {
    TreeView view = tree.getView();
    assertRefused(
        ErrorCode.NOT_A_FILE, "under:", () -> Copies.locateFile(view, view.resolve(MEDIA)));
  }

  @Test
  void nominatesBySizeAndKindOrMtime() {
    int original = createRow("movie.mp4", 4711, 0);
    int renamed = createRow("wedding.MOV", 4711, 60_000);
    int backup = createRow("movie.bak", 4711, 0);
    createRow("contract.pdf", 4711, 120_000);
    createRow("other.mp4", 4712, 0);
    TreeView view = tree.getView();
    CopyCandidates candidates = new CopyCandidates(view.getSnapshot(), view.getColumns());

    RoaringBitmap rows = candidates.findCandidates(row -> row >= original);

    assertThat(rows).containsExactly(original, renamed, backup);
    assertThat(candidates.selectProbableCopies(rows)).containsExactly(original, backup);
  }

  @Test
  void reportsCountWhatIsNotCompared() {
    List<Id> links =
        List.of(
            create(createFileBody(volume, "c.jpg", 100)),
            create(createFileBody(old, "d.jpg", 100)));
    assertUncomparedCount(2);

    links.forEach(link -> putFingerprint(link, HASHED.withStorage(7, false)));
    assertUncomparedCount(0);
  }

  @Test
  void uncomparedFilesArePagedAndOmitRetiredDevices() {
    List<Id> ids =
        IntStream.range(0, 150)
            .mapToObj(index -> create(createFileBody(old, index + ".bin", 100)))
            .toList();
    create(createFileBody(home, "retired.bin", 100));
    put(RecordKey.ofHousehold(Fields.RETIRED_PREFIX + LAPTOP), Body.ofText(""));
    TreeView view = tree.getView();
    Entry photo = view.resolve(MEDIA + "/a.jpg");

    UncomparedFiles first = UncomparedFiles.findFiles(view, photo, null);

    assertThat(first.fileCount()).isEqualTo(150);
    assertThat(first.files()).extracting(Entry::recordId).isEqualTo(ids.subList(0, 100));
    assertThat(UncomparedFiles.findFiles(view, photo, ids.get(99)).files())
        .extracting(Entry::recordId)
        .isEqualTo(ids.subList(100, 150));
  }

  @Test
  void treeDigestCoversFingerprintsByValue() {
    String digest = replica.getSnapshot().getDigest();
    put(
        new RecordKey(photoOnDrive, Fields.FINGERPRINT),
        HASHED.encodeBody(photoOnDrive).asDeleted());
    assertThat(replica.getSnapshot().getDigest()).isNotEqualTo(digest);
    putFingerprint(photoOnDrive, HASHED.withStorage(1, false));
    assertThat(replica.getSnapshot().getDigest()).isNotEqualTo(digest);
    putFingerprint(photoOnDrive, HASHED);
    assertThat(replica.getSnapshot().getDigest()).isEqualTo(digest);
  }

  private void removeDigestsOfPhotos() {
    List.of(photoOnNas, photoOnLaptop, photoOnDrive).forEach(file -> putFingerprint(file, SAMPLES));
  }

  private int countUncomparedWithNasPhoto() {
    TreeView view = tree.getView();
    return UncomparedFiles.findFiles(view, view.resolve(MEDIA + "/a.jpg"), null).fileCount();
  }

  private void assertUncomparedCount(int fileCount) {
    TreeView view = tree.getView();
    assertThat(DiskUsage.measurePath(view, MEDIA, 1).uncompared())
        .isEqualTo(new Total(100L * fileCount, fileCount));
    assertThat(UncomparedFiles.countCandidates(view)).isEqualTo(fileCount);
    assertThat(UncomparedFiles.findFiles(view, view.resolve(MEDIA + "/a.jpg"), null).files())
        .hasSize(fileCount);
  }

  private int createRow(String name, long size, long modifiedMillis) {
    byte[] data = name.getBytes(StandardCharsets.UTF_8);
    Id file =
        create(
            new Body(
                RecordType.FILE, false, volume, data, size, modifiedMillis, Body.NO_DATE, Id.NONE));
    return replica.getSnapshot().findRow(RecordKey.ofEntity(file));
  }

  private void assertCopiesOfNasPhoto(int fileCount, boolean isConfirmed) {
    Copies copies = locatePath(MEDIA + "/a.jpg");
    assertThat(copies.files()).hasSize(fileCount);
    assertThat(copies.isConfirmed()).isEqualTo(isConfirmed);
  }

  private List<String> searchAbsolutePaths(String rule) {
    return tree
        .getView()
        .search(rule, PageRequest.ofFirst(SortKey.NAME, false, 100))
        .entries()
        .stream()
        .map(entry -> String.valueOf(entry.path()))
        .toList();
  }

  /** Records a digest of the first content version of {@code file}. */
  private void putDigest(Id file, int firstByte) {
    byte[] digest = new byte[32];
    digest[0] = (byte) firstByte;
    put(
        new RecordKey(file, Fields.SHA256),
        new Body(RecordType.PROPERTY, false, Id.NONE, digest, 0, 0, Body.NO_DATE, file));
  }

  private Copies locatePath(String path) {
    return Copies.locateFile(tree.getView(), tree.getView().resolve(path));
  }
}
