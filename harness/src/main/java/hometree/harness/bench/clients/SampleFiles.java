package hometree.harness.bench.clients;

import hometree.harness.Directories;
import hometree.harness.bench.household.BenchDevice;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.process.ChildProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;

/**
 * New files on the NAS, so that no cache holds them: a directory of small files and one large file.
 *
 * @param diskDirectory on the NAS's disk
 * @param treePath the same directory in the tree
 */
record SampleFiles(Path diskDirectory, String treePath) implements AutoCloseable {
  static final int SMALL_FILE_COUNT = 100;

  private static final String SMALL_DIRECTORY = "small";
  private static final String LARGE_FILE = "large.bin";
  private static final int SMALL_FILE_BYTES = 100_000;
  private static final int LARGE_FILE_BYTES = 100_000_000;

  /** Writes the files and waits until every device lists them. */
  static SampleFiles createFiles(BenchHousehold household) throws IOException {
    BenchDevice nas = household.getNas();
    String name = household.createUniqueLabel("sample");
    Path directory = nas.inboxDirectory().resolve(name);
    Path smallDirectory = Files.createDirectories(directory.resolve(SMALL_DIRECTORY));
    Random random = new Random(name.hashCode());
    for (int index = 0; index < SMALL_FILE_COUNT; index++) {
      writeRandomFile(smallDirectory.resolve(index + ".bin"), SMALL_FILE_BYTES, random);
    }
    writeRandomFile(directory.resolve(LARGE_FILE), LARGE_FILE_BYTES, random);
    nas.process().runCommand("volume", "rescan", nas.inboxDirectory().toString()).requireSuccess();
    household.waitUntilIdle();
    return new SampleFiles(directory, nas.getInboxTreePath() + "/" + name);
  }

  private static void writeRandomFile(Path file, int byteCount, Random random) throws IOException {
    byte[] content = new byte[byteCount];
    random.nextBytes(content);
    Files.write(file, content);
  }

  String getSmallDirectoryPath() {
    return treePath + "/" + SMALL_DIRECTORY;
  }

  String getSmallFilePath() {
    return getSmallDirectoryPath() + "/0.bin";
  }

  String getLargeFilePath() {
    return treePath + "/" + LARGE_FILE;
  }

  /** Compares {@code copy} with the original of {@code path} in the tree, and deletes the copy. */
  void verifyCopy(String path, Path copy) {
    String original = diskDirectory + path.substring(treePath.length());
    ChildProcesses.runCommand(new ProcessBuilder("diff", "-rq", original, copy.toString()))
        .requireSuccess();
    Directories.deleteRecursively(copy);
  }

  @Override
  public void close() {
    Directories.deleteRecursively(diskDirectory);
  }
}
