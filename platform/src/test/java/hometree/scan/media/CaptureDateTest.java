package hometree.scan.media;

import static hometree.scan.MediaSamples.createHeic;
import static hometree.scan.MediaSamples.createJpeg;
import static hometree.scan.MediaSamples.createMp4;
import static hometree.scan.MediaSamples.createTiff;
import static hometree.testing.Waiting.waitUntil;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.scan.ScanTestBase;
import hometree.store.KeyValueStore.Mutation;
import hometree.tree.column.TakenSources;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TimeZone;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CaptureDateTest extends ScanTestBase {
  private static final String EXIF_DATE = "2019:12:31 23:30:00";
  private static final LocalDateTime DATE = LocalDateTime.of(2019, 12, 31, 23, 30);
  private static final long SECONDS = DATE.toEpochSecond(ZoneOffset.UTC);

  @ParameterizedTest
  @ValueSource(strings = {"Pacific/Auckland", "America/Los_Angeles"})
  void dateIsReadAsWrittenInEveryFormatAndZone(String zone) throws IOException {
    Files.write(disk.resolve("photo.JPG"), createJpeg(EXIF_DATE));
    Files.write(disk.resolve("photo.heic"), createHeic(EXIF_DATE));
    Files.write(disk.resolve("photo.dng"), createTiff(EXIF_DATE));
    Files.write(disk.resolve("digitized.nef"), createTiff(EXIF_DATE, LITTLE_ENDIAN, 0x9004, 1000));
    Files.write(
        disk.resolve("modified.TIFF"), createTiff(EXIF_DATE, LITTLE_ENDIAN, 0x132, 1 << 20));
    Files.write(disk.resolve("video.mp4"), createMp4(DATE, 9 << 20));
    TimeZone original = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone(zone));
    try {
      attachFiles();
    } finally {
      TimeZone.setDefault(original);
    }

    assertThat(laptop.listEntries())
        .hasSize(6)
        .allSatisfy((name, entry) -> {
          assertThat(entry.body().takenSeconds()).as(name).isEqualTo(SECONDS);
          assertThat(entry.contentVersion()).isEqualTo(entry.key().subject());
          laptop.open(entry).close();
        });
  }

  @Test
  void sidecarThatArrivesLaterDatesItsPhotoAndDateSurvivesRename() throws IOException {
    attachFiles("a.jpg", "IMG_20191231_233000.jpg");
    assertThat(getSource("a.jpg")).isEqualTo("modified");
    assertThat(getSource("IMG_20191231_233000.jpg")).isEqualTo("name");

    Files.writeString(
        disk.resolve("a.jpg.json"), "{\"photoTakenTime\": {\"timestamp\": \"" + SECONDS + "\"}}");
    Files.move(disk.resolve("IMG_20191231_233000.jpg"), disk.resolve("party.jpg"));
    laptop.rescan();

    assertThat(laptop.findEntry("a.jpg").body().takenSeconds()).isEqualTo(SECONDS);
    assertThat(getSource("a.jpg")).isEqualTo("sidecar");
    assertThat(laptop.findEntry("party.jpg").body().takenSeconds()).isEqualTo(SECONDS);
  }

  @Test
  void externalDateSurvivesRenameDespiteAWeakerEmbeddedOne() throws IOException {
    byte[] edited = createTiff("2021:03:02 10:00:00", LITTLE_ENDIAN, 0x132, 1000);
    Files.write(disk.resolve("a.tif"), edited);
    Files.write(disk.resolve("IMG_20191231_233000.tif"), edited);
    Files.writeString(
        disk.resolve("a.tif.json"), "{\"photoTakenTime\": {\"timestamp\": \"" + SECONDS + "\"}}");
    attachFiles();

    Files.move(disk.resolve("a.tif"), disk.resolve("b.tif"));
    Files.move(disk.resolve("IMG_20191231_233000.tif"), disk.resolve("party.tif"));
    laptop.rescan();

    assertThat(laptop.findEntry("b.tif").body().takenSeconds()).isEqualTo(SECONDS);
    assertThat(laptop.findEntry("party.tif").body().takenSeconds()).isEqualTo(SECONDS);
  }

  @Test
  void sidecarThatFollowsItsPhotoWithdrawsItsDateFromTheSuccessor() throws IOException {
    writeXmpSidecar("001.xmp", "1999-01-01T10:00:00");
    Files.write(disk.resolve("new.jpg"), createJpeg(EXIF_DATE));
    attachFiles("001.jpg", "001.dng");
    Files.move(disk.resolve("001.jpg"), disk.resolve("002.jpg"));
    Files.move(disk.resolve("new.jpg"), disk.resolve("001.jpg"));
    laptop.rescan();
    assertThat(getSource("001.jpg")).isEqualTo("sidecar");

    laptop.close();
    Files.move(disk.resolve("001.xmp"), disk.resolve("002.xmp"));
    laptop.start();
    laptop.rescan();

    assertThat(laptop.findEntry("001.jpg").body().takenSeconds()).isEqualTo(SECONDS);
    assertThat(getSource("002.jpg")).isEqualTo("sidecar");
    assertThat(getSource("001.dng")).isEqualTo("sidecar");
  }

  @Test
  void dateThatIsRemovedFromASidecarIsWithdrawn() throws IOException {
    writeXmpSidecar("a.xmp", "1999-01-01T10:00:00");
    Files.write(disk.resolve("a.jpg"), createJpeg(EXIF_DATE));
    attachFiles();
    assertThat(getSource("a.jpg")).isEqualTo("sidecar");

    writeXmpSidecar("a.xmp", "");
    laptop.rescan();

    assertThat(laptop.findEntry("a.jpg").body().takenSeconds()).isEqualTo(SECONDS);
    assertThat(getSource("a.jpg")).isEqualTo("metadata");
  }

  /** Both histories leave one sidecar without a date, one tombstone and no sidecar state. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dateOfAnUnrecordedSidecarStays(boolean isDateInDeletedSidecar) throws IOException {
    writeXmpSidecar("a.xmp", isDateInDeletedSidecar ? "" : "1999-01-01T10:00:00");
    writeXmpSidecar("a.jpg.xmp", isDateInDeletedSidecar ? "1999-01-01T10:00:00" : "");
    Files.write(disk.resolve("a.jpg"), createJpeg(EXIF_DATE));
    Id volume = attachFiles().id();
    long takenSeconds = laptop.findEntry("a.jpg").body().takenSeconds();
    for (String name : List.of("a.xmp", "a.jpg.xmp")) {
      byte[] key = SidecarState.getKey(volume, laptop.findEntry(name).key().subject());
      laptop.replica.getStore().write(List.of(new Mutation(key, null)), true);
    }

    Files.writeString(disk.resolve("a.xmp"), "<x:xmpmeta xmlns:x='adobe:ns:meta/'/>");
    Files.delete(disk.resolve("a.jpg.xmp"));
    laptop.rescan();

    assertThat(getSource("a.jpg")).isEqualTo("sidecar");
    assertThat(laptop.findEntry("a.jpg").body().takenSeconds()).isEqualTo(takenSeconds);
  }

  /** Both histories leave the same disk, and records without any deletion. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dateOfAnUnknownSidecarStaysOnAVolumeWithoutDeletions(boolean isDateInUnscannedSidecar)
      throws IOException {
    writeXmpSidecar("a.xmp", isDateInUnscannedSidecar ? "" : "1999-01-01T10:00:00");
    Files.write(disk.resolve("a.jpg"), createJpeg(EXIF_DATE));
    laptop.faults.beforeReadingStatus =
        path -> {
          if (isDateInUnscannedSidecar && path.toString().equals("a.jpg.xmp")) {
            writeXmpSidecar("a.jpg.xmp", "1999-01-01T10:00:00");
          }
        };
    Id volume = attachFiles().id();
    laptop.faults.beforeReadingStatus = _ -> {};
    assertThat(laptop.findEntry("a.jpg.xmp")).isNull();
    byte[] key = SidecarState.getKey(volume, laptop.findEntry("a.xmp").key().subject());
    laptop.replica.getStore().write(List.of(new Mutation(key, null)), true);

    Files.deleteIfExists(disk.resolve("a.jpg.xmp"));
    Files.writeString(disk.resolve("a.xmp"), "<x:xmpmeta xmlns:x='adobe:ns:meta/'/>");
    laptop.rescan();

    assertThat(laptop.findEntry("a.jpg").body().takenSeconds())
        .isEqualTo(LocalDateTime.of(1999, 1, 1, 10, 0).toEpochSecond(ZoneOffset.UTC));
  }

  @Test
  void dateSurvivesASidecarThatIsDeletedOrArchived() throws IOException {
    String json = "{\"photoTakenTime\": {\"timestamp\": \"" + SECONDS + "\"}}";
    Files.writeString(disk.resolve("a.jpg.json"), json);
    Files.writeString(disk.resolve("b.jpg.json"), json);
    attachFiles("a.jpg", "b.jpg");

    Files.delete(disk.resolve("a.jpg.json"));
    writeXmpSidecar("a.xmp", "");
    Path archive = Files.createDirectory(disk.resolve("json"));
    Files.move(disk.resolve("b.jpg.json"), archive.resolve("b.jpg.json"));
    laptop.rescan();

    assertThat(laptop.findEntry("a.jpg").body().takenSeconds()).isEqualTo(SECONDS);
    assertThat(laptop.findEntry("b.jpg").body().takenSeconds()).isEqualTo(SECONDS);
  }

  @Test
  void dateOfADeletedSidecarSurvivesAnEditOfAnotherWithoutAState() throws IOException {
    String json = "{\"photoTakenTime\": {\"timestamp\": \"" + SECONDS + "\"}}";
    Files.writeString(disk.resolve("a.jpg.json"), json);
    writeXmpSidecar("a.xmp", " ");
    Id volume = attachFiles("a.jpg").id();
    byte[] key = SidecarState.getKey(volume, laptop.findEntry("a.xmp").key().subject());
    laptop.replica.getStore().write(List.of(new Mutation(key, null)), true);

    Files.delete(disk.resolve("a.jpg.json"));
    writeXmpSidecar("a.xmp", "");
    laptop.rescan();

    assertThat(laptop.findEntry("a.jpg").body().takenSeconds()).isEqualTo(SECONDS);
  }

  @Test
  void correctionOfAbsentSidecarLastsUntilTheEmbeddedDateChanges() throws IOException {
    writeXmpSidecar("a.xmp", "1999-01-01T10:00:00");
    Files.write(disk.resolve("a.jpg"), createJpeg(EXIF_DATE));
    attachFiles();
    moveEntry("a.jpg", "b.jpg");
    laptop.rescan();
    laptop.close();

    // Like the first read after the rename, this makes a new content version.
    Files.setLastModifiedTime(disk.resolve("b.jpg"), FileTime.fromMillis(SECONDS * 1000));
    laptop.start();
    laptop.rescan();
    assertThat(getSource("b.jpg")).isEqualTo("sidecar");

    Files.write(disk.resolve("b.jpg"), createJpeg("2019:12:31 23:30:01"));
    laptop.rescan();
    assertThat(laptop.findEntry("b.jpg").body().takenSeconds()).isEqualTo(SECONDS + 1);
  }

  @Test
  void dateIsReadAgainOnceTheMoveOfItsDirectoryIsNotified() throws IOException {
    Files.write(
        Files.createDirectory(disk.resolve("staging")).resolve("a.jpg"), createJpeg(EXIF_DATE));
    laptop.faults.isWatched = true;
    laptop.faults.beforeOpening =
        path -> {
          if (path.toString().equals("staging/a.jpg")) {
            throw new NoSuchFileException(path.toString());
          }
        };
    attachFiles();
    assertThat(getSource("staging/a.jpg")).isEqualTo("modified");

    moveEntry("staging", "trip");

    waitUntil(
        "the date is recorded",
        () ->
            laptop.listEntries().values().stream()
                .anyMatch(entry -> entry.body().takenSeconds() == SECONDS));
  }

  @Test
  void correctionOfAbsentSidecarSurvivesTheTrash() throws IOException {
    writeXmpSidecar("a.xmp", "1999-01-01T10:00:00");
    Path photo = Files.write(disk.resolve("a.jpg"), createJpeg(EXIF_DATE));
    attachFiles();
    Files.delete(disk.resolve("a.xmp"));
    long expectedSeconds = laptop.findEntry("a.jpg").body().takenSeconds();
    Path trashed = Files.move(photo, temporary.resolve("trashed.jpg"));
    laptop.rescan();
    Files.move(trashed, photo);
    laptop.rescan();

    assertThat(getSource("a.jpg")).isEqualTo("sidecar");
    assertThat(laptop.findEntry("a.jpg").body().takenSeconds()).isEqualTo(expectedSeconds);
  }

  @Test
  void correctionThatIsWithdrawnWhileThePhotoIsInTheTrashIsDropped() throws IOException {
    writeXmpSidecar("a.xmp", "1999-01-01T10:00:00");
    Path photo = Files.write(disk.resolve("a.jpg"), createJpeg(EXIF_DATE));
    attachFiles();
    Path trashed = Files.move(photo, temporary.resolve("trashed.jpg"));
    laptop.rescan();
    Path sidecar = disk.resolve("a.xmp");
    Files.writeString(sidecar, Files.readString(sidecar).replace("DateTimeOriginal", "Other"));
    laptop.rescan();
    Files.move(trashed, photo);
    laptop.rescan();

    assertThat(getSource("a.jpg")).isEqualTo("metadata");
    assertThat(laptop.findEntry("a.jpg").body().takenSeconds()).isEqualTo(SECONDS);
  }

  @ParameterizedTest
  @CsvSource({"a.jpg, '', metadata", "a.jpg, 1999-01-01T10:00:00, sidecar", "b.jpg, '', sidecar"})
  void secondEditOfASharedSidecarAppliesToThePhotoThatWasTrashedBesideIt(
      String name, String lastDate, String expectedSource) throws IOException {
    writeXmpSidecar("a.xmp", "1999-01-01T10:00:00");
    Files.write(disk.resolve("a.jpg"), createJpeg(EXIF_DATE));
    attachFiles("a.dng");
    moveEntry("a.jpg", name);
    laptop.rescan();
    Path trashed = Files.move(disk.resolve(name), temporary.resolve("trashed.jpg"));
    laptop.rescan();
    Files.setLastModifiedTime(disk.resolve("a.xmp"), FileTime.fromMillis(SECONDS * 1000));
    laptop.rescan();
    writeXmpSidecar("a.xmp", lastDate);
    laptop.rescan();
    Files.delete(disk.resolve("a.xmp"));
    Files.move(trashed, disk.resolve(name));
    laptop.rescan();

    assertThat(getSource(name)).isEqualTo(expectedSource);
  }

  @Test
  void dateEditThatKeepsSizeAndMtimeInARemovedVolumeIsRead() throws IOException {
    Path photo = Files.write(disk.resolve("a.jpg"), createJpeg(EXIF_DATE));
    FileTime modified = Files.getLastModifiedTime(photo);
    attachFiles();
    laptop.volumes.removeVolume("disk");
    Files.setLastModifiedTime(Files.write(photo, createJpeg("2019:12:31 23:30:01")), modified);
    laptop.volumes.restoreVolume("disk");
    laptop.rescan();

    long takenSeconds = laptop.findEntry("a.jpg").body().takenSeconds();
    assertThat(takenSeconds).isEqualTo(SECONDS + 1);
  }

  private void writeXmpSidecar(String name, String date) throws IOException {
    Files.writeString(
        disk.resolve(name),
        "<x:xmpmeta xmlns:x='adobe:ns:meta/'>"
            + "<rdf:RDF xmlns:rdf='http://www.w3.org/1999/02/22-rdf-syntax-ns#'>"
            + "<rdf:Description xmlns:exif='http://ns.adobe.com/exif/1.0/' exif:DateTimeOriginal='"
            + date
            + "'/></rdf:RDF></x:xmpmeta>");
  }

  @Test
  void nameThatIsCorrectedToTheDayOfTheMtimeSelectsTheMtime() throws IOException {
    Path path = Files.writeString(disk.resolve("2018-06-14 party.jpg"), "photo");
    Files.setLastModifiedTime(path, FileTime.from(Instant.parse("2019-06-14T12:00:00Z")));
    attachFiles();

    Files.move(path, disk.resolve("2019-06-14 party.jpg"));
    laptop.rescan();

    assertThat(getSource("2019-06-14 party.jpg")).isEqualTo("modified");
  }

  @Test
  void sharedExtensionIsDatedOnlyIfItIsAVideo() throws IOException {
    Files.write(disk.resolve("news_20191231_233000.ts"), new byte[2_000_000]);
    Files.write(disk.resolve("clip_20191231_233000.MOD"), new byte[2_000_000]);
    attachFiles("migration_20191231_233000.ts", "migration_20191231_233000.mts");

    assertThat(getSource("news_20191231_233000.ts")).isEqualTo("name");
    assertThat(getSource("clip_20191231_233000.MOD")).isEqualTo("name");
    assertThat(getSource("migration_20191231_233000.ts")).isEqualTo("modified");
    assertThat(getSource("migration_20191231_233000.mts")).isEqualTo("modified");
  }

  @Test
  void volumeOfEarlierReaderOrZoneIsReadAgain() throws IOException {
    Files.write(disk.resolve("video.mp4"), createMp4(DATE, 10));
    Id volume = attachFiles().id();
    laptop.replica.write(transaction ->
        transaction.put(RecordKey.ofHousehold(Fields.TIME_ZONE), Body.ofText("Europe/Rome")));
    laptop.rescan();
    assertThat(laptop.findEntry("video.mp4").body().takenSeconds()).isEqualTo(SECONDS + 3600);
    assertThat(getSource("video.mp4")).isEqualTo("metadata");

    laptop
        .replica
        .getStore()
        .write(List.of(new Mutation(CaptureDateVersion.getKey(volume), null)), true);
    laptop.close();
    List<String> opened = new CopyOnWriteArrayList<>();
    laptop.faults.beforeOpening = path -> opened.add(path.toString());
    laptop.start();
    laptop.rescan();
    assertThat(opened).containsExactly("video.mp4");
  }

  private String getSource(String name) {
    return TakenSources.getSource(
        laptop.replica.getSnapshot(), laptop.findEntry(name).key().subject());
  }

  @Test
  void missingOrDamagedDatesDoNotStopPass() throws IOException {
    Map<String, byte[]> undated =
        Map.of(
            "zeros.jpg", createJpeg("0000:00:00 00:00:00"),
            "blank.jpg", createJpeg("    :  :     :  :  "),
            "impossible.jpg", createJpeg("2019:13:45 25:00:00"),
            "truncated.jpg", Arrays.copyOf(createJpeg(EXIF_DATE), 30),
            "unset.mp4", createMp4(LocalDateTime.of(1904, 1, 1, 0, 0), 10));
    for (Map.Entry<String, byte[]> file : undated.entrySet()) {
      Files.write(disk.resolve(file.getKey()), file.getValue());
    }
    Random random = new Random(1);
    List<byte[]> samples =
        List.of(createJpeg(EXIF_DATE), createHeic(EXIF_DATE), createMp4(DATE, 9));
    for (int i = 0; i < 600; i++) {
      byte[] damaged = samples.get(i % samples.size()).clone();
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      Files.write(disk.resolve("damaged" + i + ".jpg"), damaged);
    }
    Files.write(disk.resolve("valid.jpg"), createJpeg(EXIF_DATE));

    assertThat(attachFiles("text.jpg").pendingCaptureDateCount()).isZero();
    assertThat(undated.keySet())
        .allMatch(name -> laptop.findEntry(name).body().takenSeconds() == Body.NO_DATE);
    assertThat(laptop.findEntry("valid.jpg").body().takenSeconds()).isEqualTo(SECONDS);
  }

  @Test
  void passResumesAfterRestartAndOpensOnlyWhatItMust() throws IOException {
    for (String name : List.of("done.jpg", "interrupted.jpg", "edited.jpg")) {
      Files.write(disk.resolve(name), createJpeg(EXIF_DATE));
    }
    try (RandomAccessFile file = new RandomAccessFile(disk.resolve("cloud.jpg").toFile(), "rw")) {
      file.setLength(1 << 20);
    }
    List<String> opened = new CopyOnWriteArrayList<>();
    laptop.faults.beforeOpening =
        path -> {
          opened.add(path.toString());
          if (path.toString().equals("interrupted.jpg")) {
            throw new IOException("input/output error");
          }
        };
    attachFiles("undated.jpg", "notes.txt");
    assertThat(opened).doesNotContain("cloud.jpg", "notes.txt");
    Revision done = laptop.findEntry("done.jpg");
    laptop.close();
    Files.write(disk.resolve("edited.jpg"), createJpeg("2019:12:31 23:30:01"));
    opened.clear();
    laptop.faults.beforeOpening = path -> opened.add(path.toString());
    laptop.start();
    waitUntil("the dates are read", () -> !laptop.volumes.isScanning());

    assertThat(opened).containsExactlyInAnyOrder("interrupted.jpg", "edited.jpg");
    assertThat(laptop.findEntry("done.jpg")).isEqualTo(done);
    assertThat(laptop.findEntry("interrupted.jpg").body().takenSeconds()).isEqualTo(SECONDS);
    assertThat(laptop.findEntry("edited.jpg").body().takenSeconds()).isEqualTo(SECONDS + 1);
  }
}
