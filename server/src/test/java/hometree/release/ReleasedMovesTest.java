package hometree.release;

import static hometree.release.DeviceDescription.describeRecords;
import static hometree.release.MovesFixtureWriter.DESKTOP;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import hometree.api.TestDevice;
import hometree.tree.Conflict;
import hometree.tree.EntryDetails;
import hometree.tree.MissingEntry;
import hometree.tree.MissingEntry.Reason;
import hometree.tree.TreeView;
import hometree.tree.service.Tree;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the aliases, stranded annotations and conflicts that {@link MovesFixtureWriter} wrote. */
class ReleasedMovesTest {
  @TempDir Path root;

  @BeforeEach
  void extractArchive() throws IOException, InterruptedException {
    FixtureArchive.extractArchive("3b34ae3", root);
  }

  @ParameterizedTest
  @ValueSource(strings = {"desktop", "laptop"})
  void showsTheSameValuesHistoryAndConflictsAtEachStart(String name) throws IOException {
    for (int start = 0; start < 2; start++) {
      try (TestDevice device = startReady(name)) {
        assertThat(describeRecords(device.getClient()))
            .containsExactlyElementsOf(Files.readAllLines(root.resolve(name + ".records")));
      }
    }
  }

  @Test
  void listsStrandedAndUntransferredValuesAndAttachesThem() throws IOException {
    try (TestDevice desktop = startReady("desktop");
        InputStream bundle = Files.newInputStream(root.resolve("laptop.bundle"))) {
      desktop.node().getBundleService().importBundle(bundle);
      Tree tree = desktop.node().getTree();
      List<MissingEntry> missing = tree.getView().listMissing(null, 10, null).entries();

      assertThat(missing)
          .extracting(MissingEntry::lastPath, MissingEntry::reason, ReleasedMovesTest::formatValues)
          .containsExactlyInAnyOrder(
              tuple(DESKTOP + "first/deleted.jpg", Reason.DELETED, "/Album kept old removed"),
              tuple(null, Reason.DELETED, "stranded"),
              tuple(DESKTOP + "first/late.jpg", Reason.NOT_TRANSFERRED, "late null"));
      for (MissingEntry entry : missing) {
        if (entry.reason() == Reason.NOT_TRANSFERRED) {
          tree.getEditor().attachMissing(entry.id(), null);
        } else if (entry.lastPath() == null) {
          tree.getEditor()
              .attachMissing(
                  entry.id(), tree.getView().resolve(DESKTOP + "second/stranded.jpg").recordId());
        }
      }
      assertThat(tree.getView().stat(DESKTOP + "second/stranded.jpg").tags())
          .containsExactly("stranded");
      assertThat(tree.getView().stat(DESKTOP + "second/late.jpg").tags()).containsExactly("kept");
      assertThat(tree.getView().stat(DESKTOP + "second/late.jpg").attributes())
          .containsEntry("note", "late");
      assertHasNoRevivedValue(tree.getView());
    }
  }

  @Test
  void aFileThatIsNowIgnoredKeepsItsAnnotations() {
    try (TestDevice desktop = startReady("desktop")) {
      List.of("first", "second", "third")
          .forEach(name -> desktop.addVolume(root.resolve(name), name));
      Tree tree = desktop.node().getTree();
      String path = DESKTOP + "first/.stversions/old.jpg";
      assertThat(tree.getView().listMissing(null, 10, null).entries())
          .extracting(MissingEntry::lastPath)
          .contains(path);

      ReleaseFixtureWriter.sendJson(
          desktop, "POST", "/v1/volumes/settings?volume=first", "{'include_clutter':true}");
      desktop.node().getVolumeManager().rescanAll();

      waitUntil(
          "the tags are back",
          () -> tree.getView().stat(path).tags().equals(List.of("kept", "removed")));
      assertHasNoRevivedValue(tree.getView());
    }
  }

  private static void assertHasNoRevivedValue(TreeView view) {
    EntryDetails details = view.stat("/Album/twice.jpg");
    assertThat(details.path()).isEqualTo(DESKTOP + "third/twice.jpg");
    assertThat(details.tags()).containsExactly("kept");
    assertThat(details.attributes()).containsEntry("note", "new");
    assertThat(view.find("/Deleted")).isNull();
    assertThat(view.listConflicts(10, null).entries())
        .extracting(Conflict::path)
        .containsExactly(DESKTOP + "second/conflict.jpg");
  }

  private static String formatValues(MissingEntry entry) {
    return entry.values().stream()
        .map(info -> String.valueOf(info.value()))
        .sorted()
        .collect(Collectors.joining(" "));
  }

  private TestDevice startReady(String name) {
    return FixtureArchive.startDevice(root.resolve(name));
  }
}
