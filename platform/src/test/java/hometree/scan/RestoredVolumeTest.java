package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.tree.identity.AnnotationWriter;
import hometree.tree.identity.Component;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The annotations of a removed volume pass to its files' copies, until it is restored. */
class RestoredVolumeTest extends IdentityTestBase {
  @BeforeEach
  void attachVolumes() throws Exception {
    runScript("mkdir -p a/trip b; echo beach > a/trip/photo; cp -a a/trip b");
    addVolumes(laptop, "a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"trip/photo", "trip"})
  void restoringARemovedVolumeSeparatesItsFilesFromTheirCopies(String path) {
    addTag(laptop, "a/" + path, "original");
    addTag(laptop, "b/" + path, "backup");
    for (int removalCount = 0; removalCount < 2; removalCount++) {
      removeBackupVolume();
      assertThat(listTaggedPaths(laptop, "backup")).containsExactly("a/" + path);
      addTag(laptop, "a/" + path, "meanwhile");
      restoreBackupVolume();

      assertThat(listTaggedPaths(laptop, "backup")).containsExactly("b/" + path);
      assertThat(listTaggedPaths(laptop, "original")).containsExactly("a/" + path);
      assertThat(listTaggedPaths(laptop, "meanwhile")).containsExactly("a/" + path);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"trip/photo", "trip"})
  void restoringAVolumeSeparatesAnEntryThatWasOnceInTheTrashFromItsCopy(String path)
      throws Exception {
    runAndScan("mv b/%s trash".formatted(path), "mv trash b/" + path);
    addTag(laptop, "b/" + path, "kept");
    removeBackupVolume();
    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/" + path);
    restoreBackupVolume();

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/" + path);
  }

  @Test
  void fileThatLeftTheRemovedVolumeKeepsItsTagIfItIsCopiedBackLater() throws Exception {
    runAndScan("echo hotel room > b/second");
    addTag(laptop, "b/second", "kept");
    removeBackupVolume();
    runAndScan("cp -p b/second a; rm b/second");
    restoreBackupVolume();
    runAndScan("true", "cp -p a/second b");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/second", "b/second");
  }

  @Test
  void copyKeepsANoteThatWasEditedOnIt() {
    putNote(laptop, getId(laptop, "b/trip/photo"), "first");
    removeBackupVolume();
    putNote(laptop, getId(laptop, "a/trip/photo"), "second");
    restoreBackupVolume();

    assertThat(readNote("a/trip/photo")).isEqualTo("second");
    assertThat(readNote("b/trip/photo")).isEqualTo("second");
  }

  @Test
  void copyGetsANoteThatWasEditedOnItBeforeTheRestorationArrived() {
    putNote(laptop, getId(laptop, "b/trip/photo"), "first");
    removeBackupVolume();
    TestDevice nas = createSyncedDevice("nas");
    restoreBackupVolume();
    putNote(nas, getId(laptop, "a/trip/photo"), "second");
    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    assertThat(readNote("a/trip/photo")).isEqualTo("second");
  }

  @Test
  void bothFilesKeepTheResolutionOfTheirConflict() {
    putNote(laptop, getId(laptop, "b/trip/photo"), "first");
    putNote(laptop, getId(laptop, "a/trip/photo"), "second");
    removeBackupVolume();
    resolveNotes(laptop, getId(laptop, "a/trip/photo"));
    restoreBackupVolume();

    assertThat(readNote("a/trip/photo")).isEqualTo("resolved");
    assertThat(readNote("b/trip/photo")).isEqualTo("resolved");
  }

  @Test
  void bothFilesKeepAResolutionThatWasConcurrentWithTheRestoration() {
    putNote(laptop, getId(laptop, "b/trip/photo"), "first");
    putNote(laptop, getId(laptop, "a/trip/photo"), "second");
    removeBackupVolume();
    TestDevice nas = createSyncedDevice("nas");
    restoreBackupVolume();
    resolveNotes(nas, getId(laptop, "a/trip/photo"));
    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    assertThat(readNote("a/trip/photo")).isEqualTo("resolved");
    assertThat(readNote("b/trip/photo")).isEqualTo("resolved");
  }

  @Test
  void fileThatLeftTheRemovedVolumeKeepsItsTag() throws Exception {
    runAndScan("echo hotel room > b/second");
    addTag(laptop, "b/second", "kept");
    removeBackupVolume();
    runAndScan("cp b/second a/renamed; rm b/second");
    setRecordAge(Duration.ofHours(-1));
    restoreBackupVolume();

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/renamed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "echo retouched >> a/second",
        "echo retouched > new; mv new a/second",
        "rm a/second, echo retouched > a/second"
      })
  void copyThatWasSavedKeepsTheTag(String scripts) throws Exception {
    setRecordAge(Duration.ofHours(1));
    runAndScan("echo hotel room > b/second; cp -p b/second a");
    setRecordAge(Duration.ZERO);
    addTag(laptop, "b/second", "kept");
    removeBackupVolume();
    runAndScan(scripts.split(", ", -1));
    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/second");
    restoreBackupVolume();

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/second", "b/second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mv a/trip/photo a/renamed", "cp a/trip/photo c; rm a/trip/photo"})
  void copyThatOnlyMovedLosesTheTag(String script) throws Exception {
    addVolumes(laptop, "c");
    addTag(laptop, "b/trip/photo", "kept");
    removeBackupVolume();
    runAndScan(script);
    restoreBackupVolume();

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/trip/photo");
  }

  @Test
  void fileThatLeftTheRemovedVolumeKeepsItsTagIfAnotherHasItsName() throws Exception {
    setRecordAge(Duration.ofHours(1));
    runAndScan("echo hotel room > b/second");
    addTag(laptop, "b/second", "kept");
    removeBackupVolume();
    runAndScan("cp b/second a/renamed; rm b/second");
    setRecordAge(Duration.ZERO);
    runScript("echo unrelated > b/second");
    restoreBackupVolume();

    assertThat(listTaggedPaths(laptop, "kept")).contains("a/renamed");
  }

  @Test
  void directoryThatLeftTheRemovedVolumeKeepsItsTagIfAnotherHasItsName() throws Exception {
    addTag(laptop, "b/trip", "kept");
    removeBackupVolume();
    runScript("rm -r b/trip; mkdir b/trip; echo unrelated > b/trip/invoice");
    restoreBackupVolume();

    assertThat(listTaggedPaths(laptop, "kept")).contains("a/trip");
  }

  @ParameterizedTest
  @ValueSource(strings = {"work/report", "work"})
  void adoptingTheVolumeOfARetiredDeviceSeparatesItsFilesFromTheirCopies(String path)
      throws Exception {
    runAndScan("mkdir -p c/work; echo annual report > c/work/report; cp -a c/work a");
    TestDevice desktop = createSyncedDevice("desktop");
    addVolumes(desktop, "c");
    addTag(desktop, "c/" + path, "original");
    scanAndHash(desktop);
    desktop.close();
    laptop.receiveFrom(desktop);
    laptop.replica.write(transaction ->
        transaction.put(
            RecordKey.ofHousehold(Fields.RETIRED_PREFIX + desktop.replica.getDeviceId()),
            Body.ofText("")));
    scanAndHash(laptop);
    assertThat(listTaggedPaths(laptop, "original")).contains("a/" + path);
    TestDevice reinstalled = createSyncedDevice("reinstalled");
    addVolumes(reinstalled, "c");
    scanAndHash(reinstalled);

    assertThat(listTaggedPaths(reinstalled, "original")).containsExactly("c/" + path);
  }

  /** The directory's sample has only the first file of each subdirectory. */
  @Test
  void restoringAVolumeSeparatesADirectoryWithASavedFileFromItsCopy() throws Exception {
    runAndScan("mkdir -p a/year/day; echo 1 > a/year/day/one; echo 22 > a/year/day/two");
    runAndScan("cp -a a/year b");
    addTag(laptop, "b/year", "kept");
    removeBackupVolume();
    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/year");
    runScript("echo saved >> b/year/day/one");
    restoreBackupVolume();

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/year");
  }

  private void removeBackupVolume() {
    scanAndHash(laptop);
    laptop.volumes.removeVolume("b");
    scanAndHash(laptop);
  }

  private void restoreBackupVolume() {
    laptop.volumes.restoreVolume("b");
    scanAndHash(laptop);
  }

  private static void resolveNotes(TestDevice device, Id entry) {
    device.replica.write(transaction -> {
      AnnotationWriter writer = new AnnotationWriter(transaction, entry);
      writer.supersedeLeaves(
          Fields.NOTE,
          Body.ofText("resolved"),
          writer.readLeaves(Fields.NOTE).stream().map(leaf -> leaf.id()).toList());
      return entry;
    });
  }

  private static void putNote(TestDevice device, Id entry, String text) {
    device.replica.write(transaction -> {
      new AnnotationWriter(transaction, entry).putValue(Fields.NOTE, Body.ofText(text));
      return entry;
    });
  }

  private String readNote(String path) {
    Component component = Component.of(laptop.replica.getSnapshot(), getId(laptop, path));
    return Objects.requireNonNull(component.readAnnotations().get(Fields.NOTE), path)
        .winner()
        .body()
        .decodeText();
  }
}
