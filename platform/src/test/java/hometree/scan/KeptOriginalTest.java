package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.scan.disk.FileStatus;
import hometree.tree.identity.Component;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Saves that keep the original under a name that is not known as a backup's. */
class KeptOriginalTest extends IdentityTestBase {
  @BeforeEach
  void attachPhoto() throws Exception {
    runScript(
        "mkdir -p a/trip a/other; echo original > a/trip/f.jpg; touch -d 2019-01-01 a/trip/f.jpg");
    addVolumes(laptop, "a");
  }

  @ParameterizedTest
  @CsvSource({
    "Originals/f.jpg, ; echo new > f.jpg",
    "Originals/f.jpg, THEN echo new > f.jpg",
    "Originals/f.jpg~, ; echo new > f.jpg",
    "f.jpg1, ; echo new > f.jpg",
    "f.jpg1, THEN echo new > f.jpg",
    "f.jpg1, ; echo new > f.jpg; touch -r f.jpg1 f.jpg",
    "f.jpg1, ; echo new > f.jpg@ THEN mv f.jpg@ f.jpg",
    "f (unedited).jpg, ; echo new > f.jpg",
    "Backup of f.jpg, ; echo new > f.jpg"
  })
  void newFileAndOriginalShareAnnotations(String originalPath, String steps) throws Exception {
    tagPhoto();
    runSteps("mkdir Originals; mv f.jpg '%s' %s".formatted(originalPath, steps));

    assertThat(listTaggedPaths(laptop, "kept"))
        .containsExactlyInAnyOrder("a/trip/f.jpg", "a/trip/" + originalPath);
  }

  @ParameterizedTest
  @CsvSource({
    "mkdir .picasaoriginals; mv f.jpg .picasaoriginals; echo new > f.jpg, a/trip/f.jpg",
    "mv f.jpg forest.jpg; echo new > f.jpg, a/trip/forest.jpg",
    "mv f.jpg ../other; echo new > f.jpg, a/other/f.jpg",
    "mv f.jpg f.jpg1; echo other > f.jpg; touch -d 2001-01-01 f.jpg, a/trip/f.jpg1",
    "mkdir d; echo other > d/f.jpg THEN mv d/f.jpg x; mv f.jpg d; mv x f.jpg, a/trip/d/f.jpg",
    "mv f.jpg f.jpg1 THEN echo new > f.jpg; rm f.jpg1, a/trip/f.jpg"
  })
  void onlyOneFileHasAnnotations(String steps, String expectedPath) throws Exception {
    tagPhoto();
    runSteps(steps);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly(expectedPath);
  }

  @Test
  void renameLongBeforeTheNewFileSharesNothingInOneScan() throws Exception {
    tagPhoto();
    long originalSize = "original\n".length();
    laptop.faults.statusFilter =
        status ->
            new FileStatus(
                status.type(),
                status.size(),
                status.modifiedMillis(),
                status.identity(),
                status.changeStamp(),
                status.mountId(),
                status.changedMillis() - (status.size() == originalSize ? 60_000 : 0),
                status.hasUniqueIdentity(),
                status.placeholder());
    runSteps("mkdir 2019; mv f.jpg 2019; echo new > f.jpg");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip/2019/f.jpg");
  }

  @ParameterizedTest
  @ValueSource(strings = {"../link", "../other/link", "link", "d/link"})
  void swapWithAFileThatHasANewHardLinkSharesNothing(String linkPath) throws Exception {
    tagPhoto();
    runSteps("mkdir d; echo other > d/f.jpg");
    runSteps("ln d/f.jpg %s; mv d/f.jpg x; mv f.jpg d THEN mv x f.jpg".formatted(linkPath));

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip/d/f.jpg");
  }

  /** The steps of {@code rsync -a -b --backup-dir}. */
  @ParameterizedTest
  @ValueSource(strings = {"", "~", ".bak", "_2020-01-02"})
  void originalInAMirrorOfItsDirectorySharesAnnotations(String suffix) throws Exception {
    tagPhoto();
    runSteps(
        """
        echo new > .f.jpg.Xy12; touch -d 2020-01-01 .f.jpg.Xy12
        mkdir ../other/trip; ln f.jpg ../other/trip/f.jpg%s; mv .f.jpg.Xy12 f.jpg
        """
            .formatted(suffix));

    assertThat(listTaggedPaths(laptop, "kept"))
        .containsExactly("a/other/trip/f.jpg" + suffix, "a/trip/f.jpg");
  }

  /** Where it cannot link, rsync renames twice. The filter puts one clock tick between the two. */
  @Test
  void originalThatIsRenamedIntoAMirrorSharesAnnotations() throws Exception {
    tagPhoto();
    long renamedMillis = System.currentTimeMillis();
    laptop.faults.statusFilter =
        status ->
            status.isDirectory()
                ? status
                : new FileStatus(
                    status.type(),
                    status.size(),
                    status.modifiedMillis(),
                    status.identity(),
                    status.changeStamp(),
                    status.mountId(),
                    renamedMillis + (status.size() == "new\n".length() ? 10 : 0),
                    status.hasUniqueIdentity(),
                    status.placeholder());
    runSteps(
        """
        echo new > .f.jpg.Xy12; touch -d 2020-01-01 .f.jpg.Xy12
        mkdir ../other/trip; mv f.jpg ../other/trip; mv .f.jpg.Xy12 f.jpg
        """);

    assertThat(listTaggedPaths(laptop, "kept"))
        .containsExactly("a/other/trip/f.jpg", "a/trip/f.jpg");
  }

  /** Cameras reuse the names of directories and files. */
  @ParameterizedTest
  @CsvSource({
    "../other/trip, touch -d 2020-01-01 f.jpg, a/other/trip/f.jpg",
    "../other/trip, true, a/other/trip/f.jpg",
    "2019/trip, touch -d 2020-01-01 f.jpg, a/trip/2019/trip/f.jpg"
  })
  void importAfterAMoveIntoAMirrorGetsNoAnnotations(
      String targetDirectory, String lastStep, String expectedPath) throws Exception {
    tagPhoto();
    runSteps(
        "mkdir -p %s; mv f.jpg %<s; sleep 0.1; echo unrelated > f.jpg; %s"
            .formatted(targetDirectory, lastStep));

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly(expectedPath);
  }

  @Test
  void annotatedFileThatTakesThePathInACycleOfRenamesSharesNothing() throws Exception {
    tagPhoto();
    runSteps("mkdir d; echo second > d/f.jpg; echo third > d/g.jpg");
    addTag(laptop, "a/trip/d/g.jpg", "third");
    // The renames get a later timestamp than the tag.
    setRecordAge(Duration.ofSeconds(-1));
    runSteps("mv f.jpg x; mv d/g.jpg f.jpg; mv d/f.jpg d/g.jpg; mv x d/f.jpg");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip/d/f.jpg");
    assertThat(listTaggedPaths(laptop, "third")).containsExactly("a/trip/f.jpg");
  }

  @Test
  void laterAnnotationOfTheOriginalStaysThere() throws Exception {
    runSteps("mv f.jpg f.jpg1; echo new > f.jpg");
    addTag(laptop, "a/trip/f.jpg1", "kept");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip/f.jpg1");
  }

  @ParameterizedTest
  @ValueSource(strings = {";", "THEN"})
  void repeatedSavesAddNoMember(String separator) throws Exception {
    tagPhoto();
    for (int index = 0; index < 4; index++) {
      runSteps("mv f.jpg f.jpg1 %s echo version %d > f.jpg".formatted(separator, index));
    }

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip/f.jpg", "a/trip/f.jpg1");
    assertThat(
            Component.of(laptop.replica.getSnapshot(), getId(laptop, "a/trip/f.jpg"))
                .getMemberCount())
        .isEqualTo(2);
  }

  private void tagPhoto() {
    addTag(laptop, "a/trip/f.jpg", "kept");
    scanAndHash(laptop);
  }

  private void runSteps(String steps) throws Exception {
    for (String step : steps.split(" THEN ", -1)) {
      runScript("cd a/trip; " + step);
      scanAndHash(laptop);
    }
  }
}
