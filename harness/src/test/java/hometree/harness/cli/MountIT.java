package hometree.harness.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hometree.harness.Concurrency;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.CommandResult;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mounts one device's tree and reads another device's files through it with standard tools. */
class MountIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int LARGE_FILE_BYTES = 8 << 20;

  /** More than one page of the API. */
  private static final int WIDE_FILE_COUNT = 10_500;

  @TempDir static Path directory;
  private static Path disk;
  private static Path mounted;
  private static LocalHousehold household;
  private static DeviceProcess nas;
  private static DeviceProcess laptop;
  private static Process mountProcess;

  @BeforeAll
  static void mountTree() throws IOException {
    assumeTrue(
        Files.isWritable(Path.of("/dev/fuse")) && Files.exists(Path.of("/usr/bin/fusermount3")),
        "needs FUSE 3");
    disk = directory.resolve("disk");
    Path nested = Files.createDirectories(disk.resolve("static/nested"));
    Files.write(nested.resolve("large.bin"), createBytes(1, LARGE_FILE_BYTES));
    Files.writeString(nested.resolve("café 100% a+b\\c.txt"), "odd");
    Files.writeString(disk.resolve("static/empty"), "");
    Files.writeString(disk.resolve("uncached"), "never read");
    Path wide = Files.createDirectories(disk.resolve("wide"));
    for (int index = 0; index < WIDE_FILE_COUNT; index++) {
      Files.createFile(wide.resolve("file-" + index));
    }
    household = LocalHousehold.start(directory, "nas", "laptop");
    nas = household.getDevice("nas");
    laptop = household.getDevice("laptop");
    nas.runCommand("volume", "add", disk.toString(), "--name", "disk").requireSuccess();
    household.waitUntilConverged();

    mountProcess =
        ChildProcesses.startProcess(
            laptop
                .buildCommand(List.of("mount", directory.resolve("mount").toString()))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("mount.log").toFile()));
    mounted = directory.resolve("mount/Devices/nas/disk");
    Concurrency.waitUntil(
        "the mount", TIMEOUT, () -> Files.isDirectory(mounted) || !mountProcess.isAlive());
    assertThat(mounted).as(Files.readString(directory.resolve("mount.log"))).isDirectory();
  }

  @AfterAll
  static void unmountTree() {
    try (LocalHousehold _ = household) {
      if (mountProcess != null) {
        mountProcess.destroy();
        assertThat(ChildProcesses.waitForExit(mountProcess, TIMEOUT)).isTrue();
        assertThat(directory.resolve("mount")).isEmptyDirectory();
      }
    }
  }

  @Test
  @RequiresPrograms("rsync")
  void standardToolsSeeWhatIsOnTheDisk() {
    for (String script :
        List.of(
            "find static wide -type f -printf '%p %s %Ts %n %U %G\\n' | sort | sha256sum",
            "ls -l wide | wc -l",
            "find static -type f -exec sha256sum {} + | sort",
            "tar --sparse --sort=name -cf - static | tar -xOf - | sha256sum")) {
      assertThat(runScript(mounted, script).requireSuccess().stdout())
          .as(script)
          .isEqualTo(runScript(disk, script).requireSuccess().stdout());
    }
    runScript(directory, "rsync -a mount/Devices/nas/disk/static/ copy && diff -r copy disk/static")
        .requireSuccess();
    assertThat(runScript(mounted, "touch new").stderr()).contains("Read-only file system");
    assertThat(mounted.resolve("absent")).doesNotExist();
  }

  @Test
  void directoryThatTwoFoldersLinkIsCopiedTwice() {
    for (String folder : List.of("/Albums", "/Albums/Nested")) {
      laptop.runCommand("folder", "create", folder).requireSuccess();
      laptop.runCommand("folder", "link", folder, "/Devices/nas/disk/static").requireSuccess();
    }

    runScript(
            directory,
            "cp -r mount/Albums albums && diff -r albums/static disk/static && diff -r albums/Nested/static disk/static")
        .requireSuccess();
  }

  @Test
  void fileSystemStatusHasTheTotalSizeAndTheNameLimit() {
    String[] fields =
        runScript(mounted, "stat -fc '%l %S %a %b' .")
            .requireSuccess()
            .stdout()
            .strip()
            .split(" ", -1);

    assertThat(fields).startsWith("1024", "4096", "0");
    assertThat(Long.parseLong(fields[3]) * 4096).isGreaterThanOrEqualTo(LARGE_FILE_BYTES);
  }

  @Test
  void renamedFileKeepsItsAttributesOnlyForProgramsThatHaveItOpen() throws IOException {
    Files.writeString(disk.resolve("old name"), "content");
    publishChanges();

    try (RandomAccessFile file = new RandomAccessFile(mounted.resolve("old name").toFile(), "r")) {
      Files.move(disk.resolve("old name"), disk.resolve("new name"));
      publishChanges();
      Concurrency.waitUntil(
          "the old name to disappear",
          TIMEOUT,
          () -> runScript(mounted, "LC_ALL=C stat 'old name'").stderr().contains("No such file"));

      assertThat(file.length()).isEqualTo(7);
      file.seek(3);
      assertThat(file.readLine()).isEqualTo("tent");
    }
  }

  @Test
  void seeksInARemoteFile() throws IOException {
    byte[] expected = createBytes(1, LARGE_FILE_BYTES);
    try (RandomAccessFile file =
        new RandomAccessFile(mounted.resolve("static/nested/large.bin").toFile(), "r")) {
      for (int position : new int[] {5_000_000, 17, LARGE_FILE_BYTES - 1000}) {
        byte[] actual = new byte[1000];
        file.seek(position);
        file.readFully(actual);
        assertThat(actual).isEqualTo(Arrays.copyOfRange(expected, position, position + 1000));
      }
      assertThat(file.read()).isEqualTo(-1);
    }
  }

  @Test
  void inodeSurvivesARenameAndAnOpenFileIsNeverSpliced() throws IOException {
    byte[] oldBytes = createBytes(2, LARGE_FILE_BYTES);
    byte[] newBytes = createBytes(3, LARGE_FILE_BYTES);
    Files.write(disk.resolve("before"), oldBytes);
    publishChanges();
    Object inode = Files.getAttribute(mounted.resolve("before"), "unix:ino");
    Files.move(disk.resolve("before"), disk.resolve("after"));
    publishChanges();
    assertThat(mounted.toFile().list()).contains("after").doesNotContain("before");
    assertThat(Files.getAttribute(mounted.resolve("after"), "unix:ino")).isEqualTo(inode);

    try (RandomAccessFile file = new RandomAccessFile(mounted.resolve("after").toFile(), "r")) {
      assertThat(file.read()).isEqualTo(oldBytes[0] & 0xff);
      Files.write(disk.resolve("after"), newBytes);
      publishChanges();
      assertThat(Files.readAllBytes(mounted.resolve("after"))).isEqualTo(newBytes);
      file.seek(LARGE_FILE_BYTES / 2);
      assertThatIOException().isThrownBy(file::read).withMessageContaining("Stale file handle");
    }
  }

  @Test
  void openedFileHasTheSizeOfItsBytes() throws IOException {
    Files.writeString(disk.resolve("growing"), "a");
    publishChanges();
    // The first stat fills the kernel's attribute cache just before the file grows.
    String script =
        "stat growing >/dev/null; printf b >>'%s'; exec 3<growing; echo $(stat -Lc %%s /dev/fd/3) $(wc -c < <(cat <&3))"
            .formatted(disk.resolve("growing"));
    for (int size = 2; size < 6; size++) {
      assertThat(runScript(mounted, script).requireSuccess().stdout())
          .isEqualTo(size + " " + size + "\n");
    }
  }

  @Test
  void disconnectedDeviceListsButRefusesUncachedContentAndSurvivesARestart() {
    laptop.getClient().pauseSync();
    try {
      laptop.restart();
      assertThat(runScript(mounted, "stat -c %s uncached").requireSuccess().stdout())
          .isEqualTo("10\n");
      CommandResult refused = runScript(mounted, "cat uncached");
      assertThat(refused.stdout()).isEmpty();
      assertThat(refused.stderr()).contains("Input/output error");
    } finally {
      laptop.getClient().resumeSync();
      household.waitUntilConnected();
    }
  }

  @Test
  void processEndsWhenAnotherProgramUnmounts() {
    Path mountPoint = directory.resolve("second mount");
    Process process =
        ChildProcesses.startProcess(laptop.buildCommand(List.of("mount", mountPoint.toString())));
    try {
      Concurrency.waitUntil(
          "the mount", TIMEOUT, () -> Files.isDirectory(mountPoint.resolve("Devices")));
      runScript(directory, "fusermount3 -uz 'second mount'").requireSuccess();
      assertThat(ChildProcesses.waitForExit(process, TIMEOUT)).isTrue();
      assertThat(process.exitValue()).isZero();
    } finally {
      process.destroy();
    }
  }

  private static void publishChanges() {
    nas.getClient().rescanVolumes();
    household.waitUntilConverged();
  }

  private static CommandResult runScript(Path workingDirectory, String script) {
    return ChildProcesses.runCommand(
        new ProcessBuilder("bash", "-euo", "pipefail", "-c", script)
            .directory(workingDirectory.toFile()));
  }

  private static byte[] createBytes(long seed, int length) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }
}
