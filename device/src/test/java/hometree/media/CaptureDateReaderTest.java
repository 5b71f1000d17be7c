package hometree.media;

import static hometree.media.TestPrograms.runScript;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import hometree.media.date.CaptureDate;
import hometree.media.date.CaptureDateReader;
import hometree.media.date.Evidence;
import hometree.media.date.Sidecars;
import hometree.model.HouseholdZone;
import hometree.testing.RequiresPrograms;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@RequiresPrograms({"exiftool", "ffmpeg", "vips"})
class CaptureDateReaderTest {
  private static final ZoneId ZONE = ZoneId.of("America/Los_Angeles");
  private static final String DATE = "2019-12-31T23:30:05";

  @TempDir static Path directory;

  @BeforeAll
  static void generateSamples() throws IOException {
    runScript(
        directory,
        """
        encode() { ffmpeg -v error -f lavfi -i testsrc=s=176x144:d=0.2 "$@"; }
        tag() { exiftool -q -overwrite_original "$@"; }
        date='2019:12:31 23:30:05'
        utc='-metadata creation_time=2020-01-01T07:30:05Z'
        encode -frames:v 1 plain.png
        mkdir dated && cd dated
        for extension in jpg png webp tif heic avif; do
          vips copy ../plain.png exif.$extension[strip]
          cp exif.$extension xmp.$extension
        done
        cp exif.jpg ../plain.jpg; cp exif.jpg iptc.jpg; cp exif.jpg digitized.jpg; cp exif.png text.png
        vips gaussnoise ../noise.v 1000 1000; vips cast ../noise.v exif.large.png uchar
        encode $utc utc.mp4 $utc utc.mov $utc utc.3gp $utc utc.mkv $utc utc.webm $utc utc.wmv \\
          -metadata date='Tue Dec 31 23:30:05 2019' ctime.avi -metadata "date=$date" camera.avi \\
          -c:v libx264 -mpegts_m2ts_mode 1 -f mpegts camcorder.mts
        LC_ALL=C sed -i s/ICRD/IDIT/ ./*.avi
        cp utc.mov apple.mov; cp utc.mp4 camera.mp4; cp utc.mp4 xmp.mp4
        tag "-EXIF:DateTimeOriginal=$date" '-EXIF:ModifyDate=2024:01:01 00:00:00' exif.* \\
          -execute "-XMP:DateTimeOriginal=$date+09:00" '-XMP:MetadataDate=2024:01:01 00:00:00' xmp.* \\
          -execute "-EXIF:CreateDate=$date" digitized.jpg -execute "-PNG:CreationTime=$date" text.png \\
          -execute -IPTC:DateCreated=2019:12:31 -IPTC:TimeCreated=23:30:05+01:00 iptc.jpg \\
          -execute "-Keys:CreationDate=$date+09:00" '-CreateDate=2019:12:31 14:30:05' apple.mov \\
          -execute "-UserData:DateTimeOriginal=$date+09:00" '-CreateDate=2019:12:31 14:30:05' camera.mp4 \\
          -common_args -q -overwrite_original
        cp exif.heic exif.hif
        tag -XMP:DateTimeOriginal=1985:06 ../corrected.xmp
        """);
    // ffmpeg cannot write a camcorder's user data, so it replaces the start of x264's.
    Path video = directory.resolve("dated/camcorder.mts");
    byte[] userData =
        HexFormat.of().parseHex("17ee8c60f84d11d98cd60800200c9a664d44504d0218002019121931233005");
    int offset = Files.readString(video, ISO_8859_1).indexOf("x264 - core") - 16;
    Files.write(video, ByteBuffer.wrap(Files.readAllBytes(video)).put(offset, userData).array());
  }

  @Test
  void everyFormatAgreesWithExifTool() throws IOException {
    List<String> lines =
        runScript(
                directory,
                """
                TZ=America/Los_Angeles exiftool -q -T -api QuickTimeUTC -d %Y-%m-%dT%H:%M:%S -FileName \\
                  -DateTimeOriginal -Keys:CreationDate -RIFF:DateCreated -CreationTime -CreateDate \\
                  -CreationDate dated
                """)
            .lines()
            .toList();
    assertThat(lines).hasSize(29);
    assertThat(lines)
        .allSatisfy(line -> {
          List<String> fields =
              Stream.of(line.split("\t")).filter(text -> !text.equals("-")).toList();
          String name = fields.getFirst();
          // ExifTool prints these three in UTC.
          String expected = name.matches(".*(mkv|webm|wmv)") ? "2020-01-01T07:30:05" : DATE;
          assertThat(fields).startsWith(name, expected);
          assertThat(readDate(name, "dated/" + name, Map.of())).isEqualTo(DATE + " metadata");
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          IMG-20191231-WA0007.jpg | 2019-12-31T00:00
          IMG_20191231_233005.jpg | 2019-12-31T23:30:05
          IMG20191231233005.jpg | 2019-12-31T23:30:05
          PXL_20200101_073005123.MP.jpg | 2019-12-31T23:30:05
          Screenshot_20191231-233005_Chrome.png | 2019-12-31T23:30:05
          Screenshot from 2019-12-31 23-30-05.png | 2019-12-31T23:30:05
          Screen Shot 2019-12-31 at 11.30.05 PM.png | 2019-12-31T23:30:05
          Screenshot 2019-12-31 at 9.30.05\u202fPM.png | 2019-12-31T21:30:05
          WhatsApp Image 2019-12-31 at 12.30.05 AM (1).jpeg | 2019-12-31T00:30:05
          Bildschirmfoto 2019-12-31 um 23.30.05.png | 2019-12-31T23:30:05
          스크린샷 2019-12-31 오후 11.30.05.png | 2019-12-31T23:30:05
          스크린샷 2019-12-31 오전 12.30.05.png | 2019-12-31T00:30:05
          截屏2019-12-31 下午11.30.05.png | 2019-12-31T23:30:05
          Captura de pantalla 2019-12-31 a las 11.30.05 p. m..png | 2019-12-31T23:30:05
          Captura de Pantalla 2019-12-31 a la(s) 11.30.05 p.m..png | 2019-12-31T23:30:05
          IMG_20191231_153005 am alten Hafen.jpg | 2019-12-31T15:30:05
          IMG_20191231_123005 am Strand.jpg | 2019-12-31T12:30:05
          2019-12-31 12.30.05 Amélie.jpg | 2019-12-31T12:30:05
          Screenshot 2019-12-31 at 12.30.05 am copy.png | 2019-12-31T00:30:05
          signal-2019-12-31-23-30-05-123.jpg | 2019-12-31T23:30:05
          photo_2019-12-31_23-30-05.jpg | 2019-12-31T23:30:05
          1985.06.01 wedding.jpg | 1985-06-01T00:00
          FB_IMG_1577863805000.jpg | 2019-12-31T23:30:05
          Photo on 24-12-2019 at 18.03.jpg | 2019-12-24T00:00
          Scan 12-24-2019.jpg | 2019-12-24T00:00
          Foto 01.02.2019.jpg | 2019-02-01T00:00
          Photo Jun 14 2019, 10 11 12.jpg | 2019-06-14T00:00
          Picnic 3rd September 2019.jpg | 2019-09-03T00:00
          Scan 01-02-2019.jpg |
          Market 3 2019.jpg |
          IMG_2019.jpg |
          DSC20191331.jpg |
          3fa20191231bc.jpg |
          120191231.jpg |
          20191231-2330-4a05-8c21-0123456789ab.jpg |
          """)
  void nameGivesDate(String name, String expected) throws IOException {
    assertThat(readDate(name, "plain.jpg", Map.of()))
        .isEqualTo(expected == null ? null : expected + " name");
  }

  @ParameterizedTest
  @CsvSource({
    "a.jpg, a.jpg.json",
    "a.jpg, a.jpg.supplemental-metadata.json",
    "a-edited.jpg, a.jpg.json",
    "a(1).jpg, a.jpg(1).json",
    "a(1).jpg, a(1).jpg.json",
    "0123456789012345678901234567890123.jpg, 0123456789012345678901234567890123.jpg.supplem.json"
  })
  void takeoutSidecarGivesDate(String name, String sidecarName) throws IOException {
    byte[] json =
        """
        {"creationTime": {"timestamp": "1700000000"}, "photoTakenTime": {"timestamp": "1577863805"}}
        """
            .getBytes(UTF_8);
    assertThat(Sidecars.isSidecarName(sidecarName)).isTrue();
    assertThat(readDate(name, "plain.jpg", Map.of(sidecarName, json))).isEqualTo(DATE + " sidecar");
  }

  @ParameterizedTest
  @CsvSource({
    "comment.mp4, ''",
    "comment.mov, ''",
    "keys.mp4, -movflags use_metadata_tags",
    "genre.mp4, -metadata genre=2021-01-02T10:11 -metadata show=2021-01-02T10:11",
    "author.mp4, -movflags use_metadata_tags -metadata author=2021-01-02T10:11",
    "comment.avi, -metadata date=2019-12-31T23:30:05"
  })
  void dateInFreeTextIsIgnored(String name, String options) throws IOException {
    runScript(
        directory,
        """
        ffmpeg -v error -f lavfi -i testsrc=s=176x144:d=0.2 -metadata creation_time=2020-01-01T07:30:05Z \\
          -metadata 'comment=converted 2023-01-02 10:11:12' -metadata 'title=2022-01-02 10:11' %s %s
        """
            .formatted(options, name));
    assertThat(readDate(name, name, Map.of())).isEqualTo(DATE + " metadata");
  }

  @Test
  void datesInCoverArtAndChapterTitlesAreIgnored() throws IOException {
    runScript(
        directory,
        """
        ffmpeg -v error -f lavfi -i testsrc2=s=1920x1080 -frames 1 -q 1 cover.jpg
        exiftool -q -overwrite_original '-AllDates=2010:01:01 10:00:00' cover.jpg
        printf '%s\\n' ';FFMETADATA1' '[CHAPTER]' TIMEBASE=1/10 START=0 END=1 'title=2022-02-02 12:00' > chapters
        ffmpeg -v error -f lavfi -i testsrc=s=176x144:d=0.2 -i cover.jpg -i chapters -map 0 -map 1 -map_chapters 2 \\
          -c:v:1 copy -disposition:v:1 attached_pic -metadata creation_time=2020-01-01T07:30:05Z cover.mp4
        """);
    assertThat(readDate("cover.mp4", "cover.mp4", Map.of())).isEqualTo(DATE + " metadata");
  }

  @Test
  void sidecarMayPrecede1970() throws IOException {
    byte[] json = "{\"photoTakenTime\": {\"timestamp\": \"-31536000\"}}".getBytes(UTF_8);
    assertThat(readDate("a.jpg", "plain.jpg", Map.of("a.jpg.json", json)))
        .isEqualTo("1968-12-31T16:00 sidecar");
  }

  @Test
  void truncatedSidecarNameKeepsItsCounter() {
    String truncated = "a".repeat(46);
    assertThat(Sidecars.listNames(truncated + "b(1).jpg"))
        .contains(truncated + "(1).json")
        .doesNotContain(truncated + ".json");
  }

  @Test
  void mostReliableSourceWins() throws IOException {
    Map<String, byte[]> corrected = Map.of("a.xmp", readSample("corrected.xmp"));
    assertThat(readDate("a.jpg", "dated/exif.jpg", corrected))
        .isEqualTo("1985-06-01T00:00 sidecar");
    assertThat(readDate("a.mp4", "plain.jpg", Map.of("a.THM", readSample("dated/exif.jpg"))))
        .isEqualTo(DATE + " sidecar");
    assertThat(readDate("IMG_20010203_040506.jpg", "dated/exif.jpg", Map.of()))
        .isEqualTo(DATE + " metadata");
    assertThat(readDate("VID_20200101_163005.mp4", "dated/utc.mp4", Map.of()))
        .isEqualTo("2020-01-01T16:30:05 name");
    long sameDayMillis = Instant.parse("2019-12-31T18:00:00Z").toEpochMilli();
    assertThat(
            new CaptureDateReader(HouseholdZone.UTC, _ -> null)
                .readDate("IMG-20191231-WA0007.jpg", sameDayMillis, MediaSource.of(new byte[9])))
        .isNull();
  }

  @Test
  void damageIsToleratedAndReadFailureIsNot() throws IOException {
    Random random = new Random(1);
    CaptureDateReader reader =
        new CaptureDateReader(HouseholdZone.of(ZONE), _ -> "{<".getBytes(UTF_8));
    try (Stream<Path> files = Files.list(directory.resolve("dated"))) {
      for (Path file : files.sorted().toList()) {
        byte[] bytes = Files.readAllBytes(file);
        MediaSource failing =
            new MediaSource(
                bytes.length,
                (_, _, _, _) -> {
                  throw new IOException("input/output error");
                });
        assertThatThrownBy(() -> reader.readDate("a.jpg", 0, failing))
            .hasMessage("input/output error");
        for (int round = 0; round < 200; round++) {
          byte[] damaged = bytes.clone();
          for (int i = 0; i < 3; i++) {
            damaged[random.nextInt(Math.min(damaged.length, 8192))] = (byte) random.nextInt();
          }
          assertThat(reader.readDate("2001-02-03.jpg", 0, MediaSource.of(damaged))).isNotNull();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "camera.mp4",
        "apple.mov",
        "exif.heic",
        "exif.avif",
        "exif.webp",
        "exif.png",
        "exif.tif",
        "iptc.jpg"
      })
  void damagedLengthIsNotAllocated(String name) throws IOException {
    byte[] bytes = readSample("dated/" + name);
    for (int index = 0; index < bytes.length; index++) {
      if (Math.min(index, bytes.length - index) < 1024) {
        bytes[index] ^= 4; // Adds 64 MiB to a 32-bit length whose highest byte this is.
        assertThat(measureAllocatedBytes(bytes)).as("index %d", index).isLessThan(32 << 20);
        bytes[index] ^= 4;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Comment", "XML:com.adobe.xmp", "Raw profile type exif", "Creation Time"})
  void compressedTextIsNotExpandedWithoutBound(String keyword) throws IOException {
    ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    chunk.write(("zTXt" + keyword + "\0\0").getBytes(ISO_8859_1));
    try (DeflaterOutputStream text = new DeflaterOutputStream(chunk)) {
      for (int count = 0; count < 48; count++) {
        text.write(new byte[1 << 20]);
      }
    }
    byte[] png = readSample("dated/exif.png");
    int headerBytes = 33;
    byte[] bytes =
        ByteBuffer.allocate(png.length + chunk.size() + 8)
            .put(png, 0, headerBytes)
            .putInt(chunk.size() - 4)
            .put(chunk.toByteArray())
            .putInt(0)
            .put(png, headerBytes, png.length - headerBytes)
            .array();

    assertThat(
            new CaptureDateReader(HouseholdZone.UTC, null).readDate("a", 0, MediaSource.of(bytes)))
        .isEqualTo(new CaptureDate(LocalDateTime.parse(DATE), Evidence.ORIGINAL_TIME));
    assertThat(measureAllocatedBytes(bytes)).isLessThan(32 << 20);
  }

  @Test
  void cameraJpegNeedsOneRead() throws IOException {
    MediaSource file = MediaSource.of(Arrays.copyOf(readSample("dated/exif.jpg"), 100_000));
    List<Long> positions = new ArrayList<>();
    MediaSource source =
        new MediaSource(
            file.getSize(),
            (position, target, offset, length) -> {
              positions.add(position);
              return file.read(position, target, offset, length);
            });

    assertThat(new CaptureDateReader(HouseholdZone.UTC, null).readDate("a.jpg", 0, source))
        .isEqualTo(new CaptureDate(LocalDateTime.parse(DATE), Evidence.ORIGINAL_TIME));

    assertThat(positions).containsExactly(0L);
  }

  private static long measureAllocatedBytes(byte[] file) throws IOException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    var _ = new CaptureDateReader(HouseholdZone.UTC, null).readDate("a", 0, MediaSource.of(file));
    return threads.getCurrentThreadAllocatedBytes() - initialBytes;
  }

  private static String readDate(String name, String sample, Map<String, byte[]> sidecars)
      throws IOException {
    CaptureDate date =
        new CaptureDateReader(HouseholdZone.of(ZONE), sidecars::get)
            .readDate(name, 0, MediaSource.of(readSample(sample)));
    return date == null ? null : date.time() + " " + date.evidence().getSourceName();
  }

  private static byte[] readSample(String name) throws IOException {
    return Files.readAllBytes(directory.resolve(name));
  }
}
