package hometree.harness.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import hometree.harness.Concurrency;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.CommandResult;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.ProductLauncher;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A household of one device under Wine and one on Linux. */
@Tag("deadline")
class WindowsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int FILE_COUNT = 500;
  private static final String WINDOWS_VOLUME = "/Devices/pc/files";
  private static final String LINUX_VOLUME = "/Devices/nas/share";
  private static final String APP_DATA = "users/" + WineMachine.USER_NAME + "/AppData";

  @TempDir static Path directory;
  private static WineMachine wine;
  private static DeviceProcess nas;
  private static Path windowsHome;
  private static Path windowsFiles;
  private static Path linuxFiles;

  @BeforeAll
  static void startHousehold() throws IOException {
    String packages = System.getenv("HOMETREE_WINDOWS_PACKAGES");
    assumeTrue(packages != null, "HOMETREE_WINDOWS_PACKAGES is not set: see .ci/run");
    assumeTrue(
        ChildProcesses.runCommand(new ProcessBuilder("unshare", "-rn", "true")).exitCode() == 0,
        "unshare cannot create user and network namespaces");
    wine = new WineMachine(directory, Path.of(packages));
    wine.installProduct();
    windowsHome = wine.resolvePath(APP_DATA + "/Local/hometree");
    windowsFiles = Files.createDirectory(wine.resolvePath("My files"));
    linuxFiles = Files.createDirectory(directory.resolve("share"));

    DeviceSpec spec = DeviceSpec.ofName("nas").withCommandPrefix(wine.getNamespacePrefix());
    nas = new DeviceProcess(spec, directory.resolve("nas"));
    runOnLinux("init", "--name", "nas");
    nas.start();
    runOnLinux("sync", "wait");
    runOnLinux("volume", "add", linuxFiles.toString(), "--name", "share");
    runOnWindows("join", runOnLinux("invite").strip(), "--name", "pc");
    runOnWindows("service", "install", "--", "--no-discovery", "--listen", "127.0.0.1:7400");
    queryWindows("sync", "wait");
    wine.runBatchFile("hometree volume add \"C:\\My files\\\" --name \"files\"").requireSuccess();
  }

  @AfterAll
  static void stopHousehold() throws IOException {
    try (WineMachine _ = wine) {
      if (nas != null) {
        nas.kill();
        assertThat(getStartupFile()).exists();
        runOnWindows("service", "uninstall");
        assertThat(getStartupFile()).doesNotExist();
        assertThat(wine.resolvePath("users/" + WineMachine.USER_NAME + "/Temp"))
            .isDirectoryNotContaining("glob:**.dll");
        // Only a clean shutdown deletes this file.
        assertThat(windowsHome.resolve("api.json")).doesNotExist();
        assertThat(Files.readString(windowsHome.resolve("logs/hometree.0.log")))
            .doesNotContain("java.nio.file.", "Windows error", "SEVERE");
      }
    }
  }

  @Test
  void changesOnBothSidesAreListedAfterKillAndRestart() throws IOException {
    writeFile(windowsFiles, "before/tagged.doc", "tagged");
    writeFile(windowsFiles, "before/deleted.doc", "deleted");
    queryWindows("volume", "rescan");
    runOnLinux("folder", "create", "/Documents", "--rule", "ext:doc");
    queryWindows("sync", "pause");
    queryWindows("tag", "add", WINDOWS_VOLUME + "/before/tagged.doc", "kept");

    wine.killProcesses();
    for (int index = 0; index < FILE_COUNT; index++) {
      writeFile(windowsFiles, "new/" + index % 10 + "/pc " + index + ".doc", "pc " + index);
      writeFile(linuxFiles, "new/" + index % 10 + "/nas " + index + ".doc", "nas " + index);
    }
    Files.move(windowsFiles.resolve("before/tagged.doc"), windowsFiles.resolve("new/moved.doc"));
    removeFile(windowsFiles.resolve("before/deleted.doc"));
    Files.delete(windowsHome.resolve("api.json"));
    // Windows runs this file at the next login.
    wine.runProgram("wine", "cmd", "/c", "Z:" + getStartupFile().toString().replace('/', '\\'))
        .requireSuccess();
    Concurrency.waitUntil("api.json", TIMEOUT, () -> Files.exists(windowsHome.resolve("api.json")));
    queryWindows("sync", "resume");

    waitForLinuxListing(
        "/Documents",
        names ->
            names.size() == 2 * FILE_COUNT + 1
                && !names.contains("deleted.doc")
                && !names.contains("tagged.doc"));
    queryWindows("sync", "wait");
    assertThat(runOnWindows("ls", "/Documents")).isEqualTo(runOnLinux("ls", "/Documents"));
    assertThat(runOnLinux("find", "tag:kept")).contains(WINDOWS_VOLUME + "/new/moved.doc");
    assertThat(runOnLinux("cat", "/Documents/pc 17.doc")).isEqualTo("pc 17");
    assertThat(queryWindows("cat", "/Documents/nas 17.doc")).isEqualTo("nas 17");
    queryWindows("verify");
  }

  @Test
  void initSucceedsWithAProfileOutsideTheCodePage() throws IOException {
    Files.createDirectory(wine.resolvePath("日本"));
    wine.runProgram(
            "env",
            "PROFILE=C:\\日本",
            "wine",
            "cmd",
            "/c",
            "set TMP=%PROFILE%&& set XDG_CACHE_HOME=%PROFILE%&& set HOMETREE_HOME=%PROFILE%\\state"
                + "&& hometree init --name other")
        .requireSuccess();
    assertThat(wine.resolvePath("日本/state")).isNotEmptyDirectory();
  }

  @Test
  void notificationsReportWritesRenamesAndDeletions() throws IOException {
    Path file = writeFile(windowsFiles, "notified 日本.txt", "first");
    waitForLinuxListing(WINDOWS_VOLUME, names -> names.contains("notified 日本.txt"));
    runOnLinux("tag", "add", WINDOWS_VOLUME + "/notified 日本.txt", "notified");
    runOnLinux("folder", "create", "/Large", "--rule", "tag:notified size:>1000");

    Files.writeString(file, "x".repeat(2000));
    waitForLinuxListing("/Large", List.of("notified 日本.txt")::equals);
    file = Files.move(file, file.resolveSibling("NOTIFIED 日本.txt"));
    waitForLinuxListing("/Large", List.of("NOTIFIED 日本.txt")::equals);
    assertThat(runOnLinux("ls", WINDOWS_VOLUME)).doesNotContain("notified");
    removeFile(file);
    waitForLinuxListing("/Large", List::isEmpty);
  }

  @Test
  void getReplacesForbiddenNamesAndStaysInItsDestination() throws IOException {
    for (String name : List.of("..\\..\\escaped", "C:drive", "nul.txt", "why?", "dot.", "日本")) {
      writeFile(linuxFiles, "名前/" + name, name);
    }
    runOnLinux("volume", "rescan");
    queryWindows("sync", "wait");
    Path destination = Files.createDirectories(wine.resolvePath("outer/inner"));

    runOnWindows("get", LINUX_VOLUME + "/名前", "C:\\outer\\inner");

    try (Stream<Path> paths = Files.walk(destination.getParent())) {
      assertThat(paths.filter(Files::isRegularFile).map(destination.resolve("名前")::relativize))
          .map(Path::toString)
          .containsExactlyInAnyOrder("..＼..＼escaped", "C：drive", "nul_.txt", "why？", "dot．", "日本");
    }
    assertThat(destination.resolve("名前/nul_.txt")).hasContent("nul.txt");
  }

  @Test
  void pathBeyondTheClassicLimitIsRead() throws IOException {
    String path = ("d".repeat(100) + "/").repeat(3) + "aux.txt";
    String content = "long path\n".repeat(300_000);
    writeFile(windowsFiles, path, content);
    queryWindows("volume", "rescan");
    runOnLinux("sync", "wait");

    assertThat(runOnLinux("cat", WINDOWS_VOLUME + "/" + path)).isEqualTo(content);
  }

  @Test
  void pinnedFileIsReadOffline() throws IOException {
    writeFile(linuxFiles, "pinned.txt", "pinned");
    runOnLinux("volume", "rescan");
    queryWindows("sync", "wait");
    queryWindows("pin", LINUX_VOLUME + "/pinned.txt", "--wait");

    queryWindows("sync", "pause");
    assertThat(queryWindows("cat", LINUX_VOLUME + "/pinned.txt")).isEqualTo("pinned");
    queryWindows("sync", "resume");
    queryWindows("sync", "wait");
  }

  /**
   * Wine translates an access control list into a mode, and counts the user's group as the user.
   */
  @Test
  void stateIsPrivate() throws IOException {
    for (Path path : List.of(windowsHome, windowsHome.resolve("device.key"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .endsWith("---");
    }
  }

  @Test
  void launcherReturnsTheExitStatus() {
    assertThat(wine.runLauncher("ls", "--unknown").exitCode()).isEqualTo(2);
  }

  @Test
  void launcherNamesTheRequiredJavaVersion() throws IOException {
    // Without these options, the JDK 24 refuses the options of version 25.
    CommandResult result = wine.runBatchFile("set HOMETREE_JAVA_OPTS=", "hometree status");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stderr()).contains("install JDK 25 or newer");
  }

  @Test
  void sameInstallationPassesDoctorOnLinuxWithoutTheCheckoutOrExecutableTemporaryFiles()
      throws IOException {
    String script =
        """
        mount -t tmpfs tmpfs "$1" && mount -t tmpfs -o noexec tmpfs "$2" &&
        JAVA_HOME=$3 HOMETREE_JAVA_OPTS=-Djava.io.tmpdir=$2 exec "$0" doctor
        """;

    CommandResult result =
        wine.runProgram(
            "unshare",
            "-m",
            "sh",
            "-c",
            script,
            wine.resolvePath(WineMachine.INSTALLATION + "/bin/hometree").toString(),
            ProductLauncher.findScript().getParent().toString(),
            Files.createDirectory(directory.resolve("noexec")).toString(),
            System.getProperty("java.home"));

    assertThat(result.requireSuccess().stdout()).contains("a renamed file kept its ID");
  }

  @Test
  void thumbnailIsMadeOnWindows() throws IOException {
    Path photo = directory.resolve("photo.jpg");
    ImageIO.write(new BufferedImage(3200, 1600, BufferedImage.TYPE_INT_RGB), "jpg", photo.toFile());
    Files.move(photo, windowsFiles.resolve("photo.jpg"));
    queryWindows("volume", "rescan");
    JsonNode endpoint = new ObjectMapper().readTree(windowsHome.resolve("api.json").toFile());
    Path thumbnail = directory.resolve("thumbnail.jpg");

    wine.runProgram(
            "curl",
            "-fsS",
            "-o",
            thumbnail.toString(),
            "--oauth2-bearer",
            endpoint.path("token").asText(),
            endpoint.path("url").asText() + "/v1/thumbnail?path=" + WINDOWS_VOLUME + "/photo.jpg")
        .requireSuccess();

    assertThat(ImageIO.read(thumbnail.toFile()).getWidth()).isEqualTo(320);
  }

  @Test
  void managedVolumeStoresReplacesAndDeletesEntries() throws IOException {
    Path managed = Files.createDirectory(wine.resolvePath("managed"));
    runOnWindows("volume", "add", "C:\\managed", "--name", "managed", "--managed");
    Path source = writeFile(directory, "upload/日本/letter.txt", "letter");
    queryWindows("put", source.getParent().toString(), "/Devices/pc/managed/papers");

    assertThat(managed.resolve("papers/日本/letter.txt")).hasContent("letter");
    assertThat(managed.resolve(".hometree/staging")).isEmptyDirectory();
    assertThat(wine.runClass(WindowsProbe.class, "change", "C:\\changed").requireSuccess().stdout())
        .isEqualTo("[file: new, version: old]");
  }

  @Test
  void openDirectoryCannotBeSwappedForALink() throws IOException {
    assertThat(wine.runClass(WindowsProbe.class, "swap", "C:\\swapped").requireSuccess().stdout())
        .isEqualTo("while open: false, afterwards: true");
  }

  /** To Wine, a Linux process is one whose account is hidden, like that of another user. */
  @Test
  void webDavPasswordWorksOnlyForTheOwnAccount() throws IOException {
    JsonNode share = new ObjectMapper().readTree(queryWindows("webdav", "--json"));
    URI url = URI.create(share.path("url").asText());
    String credentials = "user:" + share.path("password").asText();

    assertThat(
            wine.runClass(
                    WindowsProbe.class,
                    "request",
                    url.toString(),
                    Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)))
                .requireSuccess()
                .stdout())
        .isEqualTo("HTTP/1.1 207");
    assertThat(
            wine.runProgram(
                    "curl", "-sS", "-u", credentials, "-X", "PROPFIND", "-HDepth:0", url.toString())
                .stdout())
        .contains("another account");
  }

  @Test
  void doctorPasses() {
    assertThat(runOnWindows("doctor"))
        .contains("a renamed file kept its ID", "djpeg is installed", "\"files\" is fully watched");
  }

  @Test
  void closingAListenerDoesNotCorruptTheHeap() throws IOException {
    assertThat(wine.runClass(WindowsProbe.class, "listen", "300").requireSuccess().stdout())
        .isEqualTo(String.valueOf(300 * WindowsProbe.CONNECTIONS_PER_LISTENER));
  }

  private static Path getStartupFile() {
    return wine.resolvePath(
        APP_DATA + "/Roaming/Microsoft/Windows/Start Menu/Programs/StartUp/hometree-service.cmd");
  }

  /** Wine's file ID is the inode number, which unlike that of NTFS is reused after a deletion. */
  private static void removeFile(Path file) throws IOException {
    Files.move(file, directory.resolve(file.getFileName()));
  }

  private static Path writeFile(Path root, String path, String content) throws IOException {
    Files.createDirectories(root.resolve(path).getParent());
    return Files.writeString(root.resolve(path), content);
  }

  private static void waitForLinuxListing(String path, Predicate<List<String>> condition) {
    Concurrency.waitUntil(
        () -> "another listing of " + path + " than " + nas.runCommand("ls", path),
        TIMEOUT,
        POLL_INTERVAL,
        () -> {
          var result = nas.runCommand("ls", path);
          return result.exitCode() == 0 && condition.test(result.stdout().lines().toList());
        });
  }

  private static String runOnLinux(String... arguments) {
    return nas.runCommand(arguments).requireSuccess().stdout();
  }

  private static String runOnWindows(String... arguments) {
    return wine.runLauncher(arguments).requireSuccess().stdout();
  }

  /** Sends a command to the Windows device from the Linux client, which starts much faster. */
  private static String queryWindows(String... arguments) {
    ProcessBuilder builder = nas.buildCommand(List.of(arguments));
    builder.command().set(builder.command().size() - 1, windowsHome.toString());
    return ChildProcesses.runCommand(builder).requireSuccess().stdout();
  }
}
