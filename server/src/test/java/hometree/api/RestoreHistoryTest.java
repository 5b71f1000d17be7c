package hometree.api;

import static hometree.api.TestClient.encodeValue;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.replica.IndexCompactions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories of a laptop, connected and away. Every past time is restored from the backups of
 * a volume, a directory, a folder of links and a rule folder, and compared with the disk of that
 * time. {@code -Dhometree.test.seeds=N} runs more seeds.
 */
class RestoreHistoryTest extends BackupFixture {
  private static final int PHASE_COUNT = 6;
  private static final String INNER = DOCS + "/inner";
  private static final String ALBUM = "/Album";
  private static final String TRIP = ALBUM + "/Trip";
  private static final String PHOTOS = "/Photos";
  private static final List<String> SOURCES = List.of(DOCS, INNER, ALBUM, PHOTOS);

  /**
   * The files of each source at one time, by path.
   *
   * @param isCopied whether the backups were current then
   */
  private record Snapshot(
      Instant time, Map<String, Map<String, String>> filesBySource, boolean isCopied) {}

  private final List<Snapshot> snapshots = new ArrayList<>();
  private final List<String> operations = new ArrayList<>();
  private final Set<String> linkedPaths = new HashSet<>();

  /** Each content is written once. */
  private final Set<String> copiedContents = new HashSet<>();

  /** Those of the files that were renamed before they had a digest. */
  private final Set<String> unconfirmedContents = new HashSet<>();

  /** The files that are linked into {@link #TRIP}, or null while there is no such folder. */
  private @Nullable Set<String> tripPaths;

  /** The folders that were edited in this phase. */
  private final Set<String> editedFolders = new HashSet<>();

  private boolean editsSources;
  private String photoExtension = "jpg";
  private Random random = new Random();
  private int nameCount;

  static Stream<Arguments> listSeeds() {
    long first = Long.getLong("hometree.test.firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("hometree.test.seeds", 4))
        .mapToObj(seed -> Arguments.of(seed, seed % 2 == 0));
  }

  /** With {@code isCompacted}, the host discards replaced revisions before it plans. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyPastTimeIsRestoredOrNamesWhatDiffers(long seed, boolean isCompacted)
      throws IOException {
    runHistory(seed, isCompacted);
    checkSnapshots(isCompacted);
  }

  /** A subfolder is also deleted, the rule is edited, and at last the volume is replaced. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void editsOfTheSourcesHideNoFile(long seed) throws IOException {
    editsSources = true;
    runHistory(seed, false);
    operations.add("leave, and replace the volume");
    laptop.node().setPaused(true);
    for (int count = random.nextInt(1, 6); count > 0; count--) {
      changeSource();
      laptop.getClient().send("POST", "/v1/volumes/rescan", "").requireJson();
      takeSnapshot(false);
    }
    laptop.getClient().send("DELETE", "/v1/volumes?volume=docs", "").requireJson();
    Files.move(root.resolve("docs"), root.resolve("removed"));
    writeFile("inner/new.txt", "on the new disk");
    laptop.addVolume(root.resolve("docs"), "docs");
    laptop.node().setPaused(false);
    waitForBackups();
    checkSnapshots(false);
  }

  private void runHistory(long seed, boolean isCompacted) throws IOException {
    random = new Random(seed);
    for (String path : List.of("inner/a/1.jpg", "inner/2.txt", "b/c/3.jpg", "b/4.txt", "5.jpg")) {
      writeFile(path, "first " + path);
    }
    laptop.getClient().sendJson("PUT", "/v1/folders?path=" + ALBUM, "{}").requireJson();
    laptop
        .getClient()
        .sendJson("PUT", "/v1/folders?path=" + PHOTOS, "{'rule':'ext:jpg'}")
        .requireJson();
    syncDisk();
    setLinked("5.jpg", true);
    setStopped(false);
    waitForBackups();
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      boolean isAway = phase % 2 == 1;
      operations.add(isAway ? "leave" : "stay");
      editedFolders.clear();
      if (editsSources && !isAway && tripPaths == null) {
        laptop.getClient().sendJson("PUT", "/v1/folders?path=" + TRIP, "{}").requireJson();
        tripPaths = new HashSet<>();
      }
      if (isAway && isCompacted) {
        setStopped(true);
      }
      laptop.node().setPaused(isAway);
      for (int count = random.nextInt(1, isAway ? 16 : 5); count > 0; count--) {
        if (editsSources && random.nextInt(5) < 2) {
          editFolders();
        } else {
          changeSource();
        }
        laptop.getClient().send("POST", "/v1/volumes/rescan", "").requireJson();
        if (isAway) {
          takeSnapshot(false);
        } else {
          waitForBackups();
        }
      }
      if (isAway) {
        if (random.nextInt(3) == 0) {
          nas = nas.restart();
        }
        laptop.node().setPaused(false);
        if (isCompacted) {
          syncDisk();
          IndexCompactions.compactIndex(nas.node().getReplica());
          checkSnapshots(true); // The stopped backups derive the same without saving it.
          setStopped(false);
        }
        waitForBackups();
      }
    }
  }

  private void checkSnapshots(boolean isCompacted) {
    for (int index = 0; index < snapshots.size(); index++) {
      Snapshot snapshot = snapshots.get(index);
      // A discarded change may directly follow the last one that the host has seen.
      boolean isOrdinary =
          snapshot.isCopied
              && (!isCompacted
                  || index + 1 == snapshots.size()
                  || snapshots.get(index + 1).isCopied);
      for (String source : SOURCES) {
        checkRestore(source, snapshot, isOrdinary, isCompacted);
      }
    }
  }

  private void checkRestore(
      String source, Snapshot snapshot, boolean isOrdinary, boolean isCompacted) {
    Map<String, String> expected = snapshot.filesBySource.getOrDefault(source, Map.of());
    Map<String, String> exact = new TreeMap<>();
    Map<String, String> named = new TreeMap<>();
    Set<String> namedContents = new HashSet<>();
    List<String> warnings = new ArrayList<>();
    for (JsonNode page : listRestorePages(nas, source, snapshot.time)) {
      page.path("warnings").forEach(warning -> warnings.add(warning.asText()));
      for (JsonNode entry : page.path("entries")) {
        String state = entry.path("state").asText();
        String content = readCopy(nas, page, entry);
        if (state.equals("exact")) {
          assertThat(exact.put(entry.path("path").asText(), content)).isNull();
        } else if (!state.equals("empty_directory")) {
          named.put(entry.path("path").asText(), state + " " + content);
          namedContents.add(content);
        }
      }
    }
    String description =
        "%s at %s: expected %s, got %s, named %s, warned %s, after\n%s"
            .formatted(
                source,
                snapshot.time,
                expected,
                exact,
                named,
                warnings,
                String.join("\n", operations));
    assertThat(expected.entrySet()).as(description).containsAll(exact.entrySet());
    if (isOrdinary) {
      assertThat(exact).as(description).isEqualTo(expected);
      assertThat(named).as(description).isEmpty();
    }
    if (isOrdinary || !isCompacted) {
      assertThat(warnings).as(description).isEmpty();
    }
    expected.forEach((path, content) -> {
      boolean isCopied = copiedContents.contains(content);
      if (!isCompacted
          && isCopied
          && !source.equals(PHOTOS)
          && !path.startsWith("Trip/")
          && !unconfirmedContents.contains(content)) {
        assertThat(exact).as(description).containsEntry(path, content);
      } else if (!exact.containsKey(path) && !named.containsKey(path)) {
        // Without its revisions, a file is named by another of its paths, or has no name at all.
        assertThat(isCompacted && (!warnings.isEmpty() || !named.isEmpty()))
            .as("%s is named in %s", path, description)
            .isTrue();
      }
      if (!isCompacted && isCopied && !exact.containsKey(path)) {
        assertThat(namedContents).as(description).contains(content);
      }
    });
  }

  private void changeSource() throws IOException {
    Path docs = root.resolve("docs");
    List<String> files = List.copyOf(readFiles(docs).keySet());
    List<String> directories;
    try (Stream<Path> paths = Files.walk(docs)) {
      directories =
          paths
              .filter(Files::isDirectory)
              .map(path -> docs.relativize(path).toString())
              .filter(path -> !path.startsWith(".hometree"))
              .sorted()
              .toList();
    }
    String file = files.isEmpty() ? "" : files.get(random.nextInt(files.size()));
    String directory = directories.get(random.nextInt(directories.size()));
    String parent = directories.get(random.nextInt(directories.size()));
    String newPath = (parent.isEmpty() ? "" : parent + "/") + "n" + ++nameCount;
    String newFile = newPath + (random.nextBoolean() ? ".jpg" : ".txt");
    boolean isMovable = !directory.isEmpty() && !directory.equals("inner");
    String linkable = isMovable && random.nextBoolean() ? directory : file;
    switch (files.size() < 3 ? 0 : random.nextInt(12)) {
      case 0, 1 -> editFile(random.nextBoolean() ? newFile : newPath + "/f" + nameCount + ".jpg");
      case 2, 3, 4 -> editFile(file);
      case 5, 6 -> moveEntry(file, newFile);
      case 7, 8 -> {
        if (isMovable && !isWithin(parent, directory)) {
          moveEntry(directory, newPath);
        }
      }
      case 9 -> deleteEntry(isMovable && random.nextInt(4) == 0 ? directory : file);
      default -> setLinked(linkable, !linkedPaths.contains(linkable));
    }
  }

  /** Edits each folder once in a phase at most, because two unseen edits cause a warning. */
  private void editFolders() throws IOException {
    List<String> files = List.copyOf(readFiles(root.resolve("docs")).keySet());
    int choice = random.nextInt(4);
    if (choice == 0 && editedFolders.add(PHOTOS)) {
      photoExtension = photoExtension.equals("jpg") ? "txt" : "jpg";
      operations.add("set the rule ext:" + photoExtension);
      String body = "{'rule':'ext:%s'}".formatted(photoExtension);
      laptop.getClient().sendJson("PATCH", "/v1/folders?path=" + PHOTOS, body).requireJson();
    } else if (tripPaths != null && choice == 1) {
      operations.add("delete " + TRIP);
      laptop.getClient().send("DELETE", "/v1/folders?path=" + TRIP, "").requireJson();
      tripPaths = null;
    } else if (tripPaths != null && !files.isEmpty()) {
      String file = files.get(random.nextInt(files.size()));
      setLinked(TRIP, tripPaths, file, !tripPaths.contains(file));
    }
  }

  private void editFile(String path) throws IOException {
    operations.add("write " + path + " as content " + nameCount);
    writeFile(path, "content " + nameCount + ".".repeat(nameCount));
  }

  private void moveEntry(String path, String newPath) throws IOException {
    Path source = root.resolve("docs").resolve(path);
    if (Files.isRegularFile(source) && !copiedContents.contains(Files.readString(source))) {
      unconfirmedContents.add(Files.readString(source));
    }
    operations.add("move " + path + " to " + newPath);
    Files.move(source, root.resolve("docs").resolve(newPath));
    for (Set<String> links : listLinkSets()) {
      List<String> moved = links.stream().filter(each -> isWithin(each, path)).toList();
      moved.forEach(links::remove);
      moved.forEach(each -> links.add(newPath + each.substring(path.length())));
    }
  }

  private List<Set<String>> listLinkSets() {
    return tripPaths == null ? List.of(linkedPaths) : List.of(linkedPaths, tripPaths);
  }

  private void deleteEntry(String path) throws IOException {
    operations.add("delete " + path);
    try (Stream<Path> paths = Files.walk(root.resolve("docs").resolve(path))) {
      for (Path each : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(each);
      }
    }
    listLinkSets().forEach(links -> links.removeIf(each -> isWithin(each, path)));
  }

  private void setLinked(String path, boolean isLinked) {
    setLinked(ALBUM, linkedPaths, path, isLinked);
  }

  private void setLinked(String folder, Set<String> links, String path, boolean isLinked) {
    operations.add((isLinked ? "link " : "unlink ") + path + " in " + folder);
    TestClient client = laptop.getClient();
    String id =
        client
            .get("/v1/stat?path=" + encodeValue(DOCS + "/" + path))
            .requireJson()
            .path("id")
            .asText();
    client
        .sendJson(
            "POST",
            isLinked ? "/v1/folders/link" : "/v1/folders/unlink",
            "{'folder':'%s','ids':['%s']}".formatted(folder, id))
        .requireJson();
    var _ = isLinked ? links.add(path) : links.remove(path);
  }

  private static boolean isWithin(String path, String ancestor) {
    return (path + "/").startsWith(ancestor + "/");
  }

  private void setStopped(boolean isStopped) {
    for (String source : SOURCES) {
      sendRequest(nas, isStopped ? "DELETE" : "PUT", "?to=" + VAULT + "&path=" + source)
          .requireJson();
    }
  }

  private void waitForBackups() throws IOException {
    syncDisk();
    waitUntil(
        "every backup is current",
        () ->
            sendRequest(nas, "GET", "")
                .requireJson()
                .path("backups")
                .valueStream()
                .allMatch(backup -> backup.path("state").asText().equals("current")));
    // A rename needs no copy, so only a restore shows that the host has planned it.
    SOURCES.forEach(source -> listRestorePages(nas, source, null));
    copiedContents.addAll(readFiles(root.resolve("docs")).values());
    takeSnapshot(true);
  }

  private void takeSnapshot(boolean isCopied) throws IOException {
    Map<String, Map<String, String>> filesBySource = new TreeMap<>();
    SOURCES.forEach(source -> filesBySource.put(source, new TreeMap<>()));
    readFiles(root.resolve("docs"))
        .forEach((path, content) -> {
          Map<String, String> pathsBySource = new TreeMap<>(Map.of(DOCS, path));
          if (isWithin(path, "inner")) {
            pathsBySource.put(INNER, path.substring("inner/".length()));
          }
          if (path.endsWith(photoExtension)) {
            pathsBySource.put(PHOTOS, path.substring(path.lastIndexOf('/') + 1));
          }
          Map<String, String> album = filesBySource.computeIfAbsent(ALBUM, _ -> new TreeMap<>());
          linkedPaths.stream()
              .filter(link -> isWithin(path, link))
              .forEach(link -> album.put(path.substring(link.lastIndexOf('/') + 1), content));
          if (tripPaths != null && tripPaths.contains(path)) {
            album.put("Trip/" + path.substring(path.lastIndexOf('/') + 1), content);
          }
          pathsBySource.forEach((source, each) ->
              filesBySource.computeIfAbsent(source, _ -> new TreeMap<>()).put(each, content));
        });
    snapshots.add(new Snapshot(markTime(), filesBySource, isCopied));
    operations.add("snapshot " + snapshots.getLast().time);
  }
}
