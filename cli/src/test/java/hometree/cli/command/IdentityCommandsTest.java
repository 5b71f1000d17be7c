package hometree.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.api.TestDevice;
import hometree.cli.output.Terminal;
import hometree.testing.Waiting;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands for missing files and deleted folders against a real device. */
class IdentityCommandsTest {
  private static final String VOLUME = "/Devices/laptop/pictures/";

  @TempDir Path root;
  private TestDevice device;

  @BeforeEach
  void createAlbum() throws IOException {
    Path pictures = Files.createDirectory(root.resolve("pictures"));
    Files.writeString(pictures.resolve("beach.jpg"), "beach");
    Files.writeString(pictures.resolve("retouched.jpg"), "retouched");
    device = TestDevice.createHousehold(root.resolve("home"), "laptop");
    device.addVolume(pictures, "pictures");
    runCommand("folder", "create", "/Café");
    runCommand("folder", "link", "/Café", VOLUME + "beach.jpg");
    runCommand("set", VOLUME + "beach.jpg", "note=sunset");
  }

  @AfterEach
  void stopDevice() {
    device.close();
  }

  @Test
  void creationOfAFolderWhoseNameIsStrippedSucceeds() {
    runCommand("folder", "create", "/ x /y");
    assertThat(runCommand("ls", "/x")).contains("y");
  }

  @Test
  void furtherPathsOfTagAreEditedAndNeverStoredAsTags() {
    String secondPath = VOLUME + "retouched.jpg";
    runCommand("tag", "add", VOLUME + "beach.jpg", secondPath, "trip", "places/sea");
    runCommand("tag", "remove", VOLUME + "beach.jpg", "trip", secondPath.substring(1));

    for (String path : List.of(VOLUME + "beach.jpg", secondPath)) {
      assertThat(getJson("/v1/stat?path=" + path).path("tags"))
          .map(JsonNode::asText)
          .containsExactly("places/sea");
    }
  }

  @Test
  void aMissingFileIsListedAttachedDetachedAndDismissed() throws IOException {
    String id = getJson("/v1/stat?path=" + VOLUME + "beach.jpg").path("id").asText();
    Files.delete(root.resolve("pictures/beach.jpg"));
    device.node().getVolumeManager().rescanAll();
    assertThat(runCommand("missing", "--folder", "café"))
        .contains(id, VOLUME + "beach.jpg", "sunset", "/Café");
    assertThat(runCommand("ls", "/Café")).contains("1 missing file");

    runCommand("missing", "attach", id, VOLUME + "retouched.jpg");
    assertThat(runCommand("ls", "/Café")).isEqualTo("retouched.jpg\n");
    assertThat(runCommand("detach", "--dry-run", "/Café/retouched.jpg"))
        .contains("beach.jpg (deleted)", "sunset");

    runCommand("detach", "/Café/retouched.jpg", "--keep", "note=Both");
    assertThat(runCommand("stat", VOLUME + "retouched.jpg")).contains("sunset");
    assertThat(runCommand("ls", "/Café")).contains("1 missing file").doesNotContain("retouched");

    runCommand("missing", "dismiss", id);
    assertThat(runCommand("missing")).isEqualTo("No annotated file is missing.\n");
  }

  @Test
  void suggestionsArePreviewedAndAcceptedInBulk() throws IOException {
    Files.delete(root.resolve("pictures/beach.jpg"));
    Files.writeString(
        Files.createDirectory(root.resolve("pictures/edited")).resolve("beach.jpg"), "cropped");
    device.node().getVolumeManager().rescanAll();

    assertThat(runCommand("missing")).contains(VOLUME + "edited/beach.jpg (same name)");
    assertThat(runCommand("missing", "attach", "--suggested", "--dry-run"))
        .contains("Would attach 1 missing file");
    assertThat(runCommand("missing", "attach", "--suggested", VOLUME + "other"))
        .contains("Attached 0");
    assertThat(runCommand("missing", "attach", "--suggested", VOLUME, "--to", VOLUME + "edited"))
        .contains("(same position)", "Attached 1 missing file");
    assertThat(runCommand("stat", VOLUME + "edited/beach.jpg")).contains("sunset");
  }

  @Test
  void attachingFailsIfAValueLosesAConflict() throws IOException {
    String id = getJson("/v1/stat?path=" + VOLUME + "beach.jpg").path("id").asText();
    runCommand("set", VOLUME + "retouched.jpg", "note=newer");
    Files.delete(root.resolve("pictures/beach.jpg"));
    device.node().getVolumeManager().rescanAll();

    assertThat(runCommand(1, "missing", "attach", id, VOLUME + "retouched.jpg"))
        .contains("1 value lost to a later one");
    JsonNode details = getJson("/v1/stat?path=" + VOLUME + "retouched.jpg");
    assertThat(details.at("/attributes/note").asText()).isEqualTo("newer");
    assertThat(details.path("conflicts").findValuesAsText("value")).containsExactly("sunset");
  }

  @Test
  void aDeletedFolderIsListedAndRestored() {
    runCommand("folder", "delete", "--yes", "/Café");
    assertThat(runCommand("ls")).doesNotContain("Café");
    assertThat(runCommand("folder", "restore")).contains("laptop", "/Café");

    assertThat(runCommand("folder", "restore", "cafe\u0301/")).isEqualTo("Restored /Café\n");

    assertThat(runCommand("ls", "/Café")).isEqualTo("beach.jpg\n");
  }

  @Test
  void aFolderEditMakesAnEarlierBaseRevisionStale() {
    runCommand("folder", "create", "/Photos", "--rule", "kind:photo");
    String base = getJson("/v1/stat?path=/Photos").at("/attribute_revisions/rule").asText();
    runCommand("folder", "edit", "/Photos", "--rule", "ext:jpg");

    String body =
        "{'rule':'ext:png','new_path':'/Renamed','base_revisions':{'rule':'%s'}}".formatted(base);

    assertThat(device.getClient().sendJson("PATCH", "/v1/folders?path=/Photos", body).getText())
        .contains("edit_conflict");
    assertThat(runCommand("stat", "/Photos")).contains("ext:jpg");
  }

  @Test
  void anEditChangesOnlyTheValuesOfCopiesThatItsPathShows() throws IOException {
    Path project = Files.createDirectories(root.resolve("work/project"));
    Files.copy(root.resolve("pictures/beach.jpg"), project.resolve("beach.jpg"));
    device.addVolume(project.getParent(), "work");
    runCommand("tag", "add", VOLUME + "beach.jpg", "holiday");
    runCommand("folder", "create", "/Work");
    runCommand("folder", "link", "/Work", "/Devices/laptop/work/project");
    String linkedPath = "/Work/project/beach.jpg";
    Waiting.waitUntil(
        "the comparison",
        () -> !getJson("/v1/stat?path=" + linkedPath).path("annotated_copies").isEmpty());

    runCommand("set", linkedPath, "note=draft");
    runCommand("tag", "remove", linkedPath, "holiday");
    runCommand("folder", "link", "/Work", linkedPath);
    runCommand("set", "/Work/beach.jpg", "note=final");

    assertThat(runCommand("stat", VOLUME + "beach.jpg")).contains("sunset", "holiday");
    assertThat(runCommand("stat", linkedPath)).contains("final");
  }

  private JsonNode getJson(String target) {
    return device.getClient().get(target).requireJson();
  }

  /** Returns both output streams of a command that must succeed. */
  private String runCommand(String... arguments) {
    return runCommand(0, arguments);
  }

  private String runCommand(int expectedStatus, String... arguments) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Map<String, String> environment =
        Map.of("HOMETREE_HOME", device.home().toString(), "HOME", root.toString());
    int exitStatus = Main.runCommand(new Terminal(output, output, false), environment, arguments);
    assertThat(exitStatus).as(output.toString(UTF_8)).isEqualTo(expectedStatus);
    return output.toString(UTF_8);
  }
}
