package hometree.harness.bench.clients;

import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.MountProcess;
import java.io.IOException;
import java.nio.file.Path;

/**
 * One round of the features that read another device's files. Each reads bytes that no cache holds.
 */
record TransferRound(BenchHousehold household, Path workDirectory, FeatureTimes times) {
  void timeFeatures() throws IOException {
    DeviceProcess laptop = household.getLaptop().process();
    Path copy = workDirectory.resolve("copy");
    try (SampleFiles files = SampleFiles.createFiles(household)) {
      String file = files.getLargeFilePath();
      times.timeCommand("get_100_mb", laptop, "get", file, copy.toString());
      files.verifyCopy(file, copy);
      String directory = files.getSmallDirectoryPath();
      times.timeCommand("get_100_files", laptop, "get", directory, copy.toString());
      files.verifyCopy(directory, copy);
    }
    try (SampleFiles files = SampleFiles.createFiles(household);
        MountProcess mount = new MountProcess(laptop, workDirectory.resolve("mount"))) {
      String file = files.getLargeFilePath();
      times.timeProgram("mount_cp_100_mb", "cp", mount.getLocalPath(file), copy.toString());
      files.verifyCopy(file, copy);
      String directory = files.getSmallDirectoryPath();
      times.timeProgram(
          "mount_cp_100_files", "cp", "-r", mount.getLocalPath(directory), copy.toString());
      files.verifyCopy(directory, copy);
    }
    try (SampleFiles files = SampleFiles.createFiles(household)) {
      WebDavClient share = new WebDavClient(laptop);
      String file = files.getLargeFilePath();
      times.timeProgram(
          "rclone_copy_100_mb", share.buildRcloneCommand("copyto", file, copy.toString()));
      files.verifyCopy(file, copy);
      String directory = files.getSmallDirectoryPath();
      times.timeProgram(
          "rclone_copy_100_files", share.buildRcloneCommand("copy", directory, copy.toString()));
      files.verifyCopy(directory, copy);
    }
    timePin(laptop, copy);
  }

  private void timePin(DeviceProcess laptop, Path copy) throws IOException {
    try (SampleFiles files = SampleFiles.createFiles(household)) {
      times.timeCommand("pin_110_mb", laptop, "pin", "--wait", files.treePath());
      laptop.getClient().pauseSync();
      times.timeCommand("get_pinned_110_mb", laptop, "get", files.treePath(), copy.toString());
      files.verifyCopy(files.treePath(), copy);
      times.timeCommand("unpin", laptop, "unpin", files.treePath());
      laptop.getClient().resumeSync();
    }
  }
}
