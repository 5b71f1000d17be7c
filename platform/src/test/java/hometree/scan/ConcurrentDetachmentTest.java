package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordState;
import hometree.tree.identity.AnnotationWriter;
import hometree.tree.identity.Component;
import hometree.tree.identity.Detachment;
import hometree.tree.identity.Side;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two copies share the note of their deleted original, and one is detached. */
class ConcurrentDetachmentTest extends IdentityTestBase {
  private static final String DETACHED_PATH = "work/report";
  private static final String OTHER_PATH = "backup/report";

  private TestDevice nas;

  @BeforeEach
  void shareNote() throws Exception {
    setRecordAge(Duration.ofHours(2));
    runScript("mkdir inbox work backup; echo text > inbox/report; touch inbox/other work/other");
    runScript("cp -p inbox/report work; cp -p inbox/report backup");
    addVolumes(laptop, "inbox", "work", "backup", "archive");
    putNote(laptop, "inbox/report", Body.ofText("draft"));
    setRecordAge(Duration.ofHours(1));
    runAndScan("true", "rm inbox/report");
    nas = createSyncedDevice("nas");
    setRecordAge(Duration.ofMinutes(1));
  }

  @ParameterizedTest
  @CsvSource({"OTHERS, draft", "BOTH, draft", "ENTRY, ''"})
  void concurrentEditMovesToTheEditedEntry(Side side, String expectedOtherNote) {
    putNote(nas, DETACHED_PATH, Body.ofText("unsigned"));
    putNote(nas, DETACHED_PATH, Body.ofText("signed"));
    setRecordAge(Duration.ZERO);
    detachEntry(laptop, side);
    syncAndMatch();

    assertThat(readNotes(DETACHED_PATH)).isEqualTo("signed");
    assertThat(readNotes(OTHER_PATH)).isEqualTo(expectedOtherNote);
  }

  @Test
  void concurrentRemovalAffectsOnlyTheEditedEntry() {
    putNote(nas, DETACHED_PATH, AnnotationWriter.REMOVAL);
    detachEntry(laptop, Side.BOTH);
    syncAndMatch();

    assertThat(readNotes(DETACHED_PATH)).isEmpty();
    assertThat(readNotes(OTHER_PATH)).isEqualTo("draft");
  }

  @Test
  void movedEditLosesToLaterEditsOfBothSides() {
    putNote(nas, DETACHED_PATH, Body.ofText("signed"));
    setRecordAge(Duration.ZERO);
    detachEntry(laptop, Side.OTHERS);
    putNote(laptop, DETACHED_PATH, Body.ofText("sent"));
    putNote(laptop, OTHER_PATH, Body.ofText("obsolete"));
    syncAndMatch();

    assertThat(readNotes(DETACHED_PATH)).isEqualTo("sent,signed");
    assertThat(readNotes(OTHER_PATH)).isEqualTo("obsolete");
  }

  @Test
  void editThatTheDetachmentHadSeenStaysOnItsChosenSide() {
    putNote(nas, DETACHED_PATH, Body.ofText("signed"));
    syncAndMatch();
    detachEntry(laptop, Side.OTHERS);
    syncAndMatch();

    assertThat(readNotes(DETACHED_PATH)).isEmpty();
    assertThat(readNotes(OTHER_PATH)).isEqualTo("signed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrentMoveStaysOnTheDetachedSide(boolean isCopyScannedFirst) throws Exception {
    detachEntry(nas, Side.ENTRY);
    runScript("cp -p work/report archive");
    if (isCopyScannedFirst) {
      scanAndHash(laptop);
    }
    runAndScan("rm work/report");
    syncAndMatch();

    assertThat(readNotes("archive/report")).isEqualTo("draft");
    assertThat(readNotes(OTHER_PATH)).isEmpty();
  }

  private void syncAndMatch() {
    laptop.syncWith(nas);
    scanAndHash(laptop);
    laptop.syncWith(nas);
  }

  /** Returns the note on the NAS, followed by its conflicts. */
  private String readNotes(String path) {
    RecordState note =
        Component.of(nas.replica.getSnapshot(), getId(nas, path))
            .readAnnotations()
            .get(Fields.NOTE);
    return note == null
        ? ""
        : String.join(
            ",",
            Component.selectDistinctValues(note.leaves()).stream()
                .map(leaf -> leaf.body().decodeText())
                .toList());
  }

  private void detachEntry(TestDevice device, Side side) {
    Id id = getId(device, DETACHED_PATH);
    device.replica.write(transaction -> {
      new Detachment(transaction.getSnapshot(), id).writeTo(transaction, Map.of(), side);
      return id;
    });
  }

  private void putNote(TestDevice device, String path, Body body) {
    Id id = getId(device, path);
    device.replica.write(transaction -> {
      new AnnotationWriter(transaction, id).putValue(Fields.NOTE, body);
      return id;
    });
  }
}
