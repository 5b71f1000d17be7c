package hometree.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.platform.disk.TestFileSystems;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import hometree.testing.Waiting;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write is notified only under the name that it used. */
class HardLinkRewriteTest extends IdentityTestBase {
  @Test
  void writeThatKeepsSizeAndMtimeRenewsTheOtherLink() throws Exception {
    runScript("mkdir a; echo beach > a/photo; touch -d 2019-07-01 a/photo; ln a/photo a/link");
    laptop.faults.reportsWatched = true;
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "hashed");
    scanAndHash(laptop);
    Id version = getContentVersion("a/link");

    runScript("echo hotel > a/photo; touch -d 2019-07-01 a/photo");
    requireNonNull(laptop.faults.listener).onEntryChanged(VolumePath.parse("photo"));

    Waiting.waitUntil(
        "the link has a new content version", () -> !getContentVersion("a/link").equals(version));
  }

  @ParameterizedTest
  @CsvSource({
    "a/photo, ln a/photo b/link, true",
    "b/2019/photo, ln b/2019/photo b/link, rm b/link",
    "b/2019/photo, ln b/2019/photo b/link, mv b/link b/renamed",
    "a/photo, ln a/photo b/link, rm b/link",
    "b/2019/photo, true, true",
    "a/photo, true, true",
  })
  void writeThroughALinkThatIsElsewhereRemovedOrNewRenewsTheHashedFile(
      String hashedPath, String scriptBeforeScan, String scriptAfterWrite) throws Exception {
    runScript(
        "mkdir a b b/2019; echo beach > %1$s; touch -d 2019-07-01 %1$s".formatted(hashedPath));
    runScript(scriptBeforeScan);
    laptop.faults.reportsWatched = true;
    addVolumes(laptop, "a");
    addVolumes(laptop, "b");
    addTag(laptop, hashedPath, "hashed");
    scanAndHash(laptop);
    Id version = getContentVersion(hashedPath);

    runScript("test -e b/link || ln %s b/link".formatted(hashedPath));
    runScript("echo hotel > b/link; touch -d 2019-07-01 b/link; " + scriptAfterWrite);
    requireNonNull(laptop.faults.listener).onDirectoryOverflow(VolumePath.ROOT);

    Waiting.waitUntil(
        "the file has a new content version", () -> !getContentVersion(hashedPath).equals(version));
  }

  @Test
  void writeThroughALinkThatIsRemovedBeforeAScanRenewsTheHashedFile() throws Exception {
    String path = "a/2019/photo";
    runScript(
        "mkdir a a/2019; echo beach > %1$s; touch -d 2019-07-01 %1$s a/sentinel".formatted(path));
    laptop.faults.reportsWatched = true;
    addVolumes(laptop, "a");
    addTag(laptop, path, "hashed");
    scanAndHash(laptop);
    Id version = getContentVersion(path);
    Id sentinelVersion = getContentVersion("a/sentinel");

    runScript("ln %s a/link; echo hotel > a/link; touch -d 2019-07-01 a/link".formatted(path));
    runScript("rm a/link; echo changed > a/sentinel; touch -d 2019-07-02 a/sentinel");
    var listener = requireNonNull(laptop.faults.listener);
    listener.onEntryChanged(VolumePath.parse("link"));
    listener.onFileWritten(VolumePath.parse("link"));
    listener.onEntryChanged(VolumePath.parse("sentinel"));
    Waiting.waitUntil(
        "the notifications are processed",
        () -> !getContentVersion("a/sentinel").equals(sentinelVersion));

    Waiting.waitUntil(
        "the file has a new content version", () -> !getContentVersion(path).equals(version));
  }

  @Test
  void removedLinkMakesTheScannerReadNoFileOfAnotherMount() throws Exception {
    runScript("mkdir a a/archive; echo beach > a/photo; echo old > a/archive/photo");
    runScript("touch -d 2019-07-01 a/photo a/archive/photo");
    laptop.faults.reportsWatched = true;
    laptop.faults.additionalMounts =
        Map.of(VolumePath.parse("archive"), new VolumeMount(-1, VolumeMount.Kind.LOCAL));
    addVolumes(laptop, "a");
    // A sweep visits the newest digest first.
    for (String path : List.of("a/photo", "a/archive/photo")) {
      addTag(laptop, path, "hashed");
      scanAndHash(laptop);
    }
    Id version = getContentVersion("a/photo");
    Set<String> readPaths = ConcurrentHashMap.newKeySet();
    laptop.faults.beforeReadingStatus = path -> readPaths.add(path.toString());

    runScript("ln a/photo a/link; echo hotel > a/link; touch -d 2019-07-01 a/link; rm a/link");
    requireNonNull(laptop.faults.listener).onEntryChanged(VolumePath.parse("link"));

    Waiting.waitUntil(
        "the file has a new content version", () -> !getContentVersion("a/photo").equals(version));
    assertThat(readPaths).contains("photo").doesNotContain("archive/photo");
  }

  @Test
  void writeThroughANewLinkRenewsTheHashedFileWithoutBirthTimes() throws Exception {
    attachFileWithoutBirthTimes();
    addTag(laptop, "a/2019/photo", "hashed");
    scanAndHash(laptop);
    Id version = getContentVersion("a/2019/photo");

    writeThroughNewLink();

    Waiting.waitUntil(
        "the file has a new content version",
        () -> !getContentVersion("a/2019/photo").equals(version));
  }

  @Test
  void writeThroughANewLinkRenewsAnUnhashedFileWithoutBirthTimes() throws Exception {
    attachFileWithoutBirthTimes();
    addTag(laptop, "a/2019/photo", "hashed");
    runAndScan("true", "echo unique size > a/2019/text; touch -d 2019-07-01 a/2019/text");
    Id version = getContentVersion("a/2019/text");

    runScript("ln a/2019/text a/text; echo edited >> a/text");
    requireNonNull(laptop.faults.listener).onEntryChanged(VolumePath.parse("text"));

    Waiting.waitUntil(
        "the file has a new content version",
        () -> !getContentVersion("a/2019/text").equals(version));
  }

  private void attachFileWithoutBirthTimes() throws Exception {
    runScript("mkdir a a/2019; echo beach > a/2019/photo; touch -d 2019-07-01 a/2019/photo");
    laptop.fileSystems = TestFileSystems::openWithoutBirthTimes;
    laptop.faults.reportsWatched = true;
    addVolumes(laptop, "a");
  }

  private void writeThroughNewLink() throws Exception {
    runScript("ln a/2019/photo a/link; echo hotel > a/link");
    requireNonNull(laptop.faults.listener).onEntryChanged(VolumePath.parse("link"));
  }

  private Id getContentVersion(String path) {
    RecordKey key = RecordKey.ofEntity(getId(laptop, path));
    return requireNonNull(laptop.replica.getSnapshot().findWinner(key)).contentVersion();
  }
}
