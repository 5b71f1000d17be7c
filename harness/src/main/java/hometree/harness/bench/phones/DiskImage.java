package hometree.harness.bench.phones;

import hometree.harness.Directories;
import hometree.harness.HarnessException;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.ProductLauncher;
import hometree.harness.workload.SparseFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * One device's disk: a sparse ext4 image. Mounting it again empties its page cache. The process
 * must have a private mount namespace.
 */
final class DiskImage {
  private static final String DISK_SERVER = "experiments/slow-disk/serve_disk.py";

  private final Path mountPoint;
  private final Path image;
  private final Path slowImage;
  private boolean isSlow;

  /** Creates and mounts a file system with {@code inodeCount} inodes. */
  DiskImage(Path mountPoint, long inodeCount) {
    this.mountPoint = Directories.createRecursively(mountPoint);
    image = Path.of(mountPoint + ".image");
    slowImage = Path.of(mountPoint + ".slow");
    String options =
        "-q -F -O large_dir -J size=64 -b %d -N %d".formatted(SparseFiles.STORED_BYTES, inodeCount);
    runScript("mkfs.ext4 " + options + " \"$0\" 48G", image);
    mountImage(image);
  }

  /** Mounts the disk again, as fast as the storage of its image. */
  void remount() {
    unmountImage();
    mountImage(image);
  }

  /** Mounts the disk again, with one head that makes {@code seeksPerSecond}. */
  void remountSlow(int seeksPerSecond) {
    unmountImage();
    Path server = ProductLauncher.findHarnessScript().resolveSibling(DISK_SERVER);
    try {
      Files.write(slowImage, new byte[0]);
      Process process =
          ChildProcesses.startProcess(
              new ProcessBuilder(
                      "python3", "" + server, "" + image, "" + slowImage, "" + seeksPerSecond)
                  .redirectError(ProcessBuilder.Redirect.INHERIT));
      if (process.getInputStream().read() < 0) {
        throw new HarnessException(server + " has not mounted " + slowImage);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    isSlow = true;
    mountImage(slowImage);
  }

  /** Delayed allocation would spread the blocks of sparse files over the whole image. */
  private void mountImage(Path source) {
    runScript(
        "mount -o loop,discard,noatime,nodelalloc,noinit_itable \"$0\" \"$1\"", source, mountPoint);
  }

  private void unmountImage() {
    runScript("umount \"$0\"", mountPoint);
    if (isSlow) {
      runScript("umount --lazy \"$0\"", slowImage);
      isSlow = false;
    }
  }

  private static void runScript(String script, Path... arguments) {
    ProcessBuilder builder = new ProcessBuilder("sh", "-ec", script);
    builder.command().addAll(List.of(arguments).stream().map(Path::toString).toList());
    ChildProcesses.runCommand(builder).requireSuccess();
  }
}
