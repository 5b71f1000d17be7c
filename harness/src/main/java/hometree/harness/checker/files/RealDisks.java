package hometree.harness.checker.files;

import hometree.harness.identity.Disks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;

/** Volumes that are the subdirectories of {@code directory}. */
record RealDisks(Path directory) implements Disks {
  private interface SystemCall<T> {
    T invoke() throws IOException;
  }

  @Override
  public void createDirectory(String path) {
    invokeUnchecked(() -> Files.createDirectory(directory.resolve(path)));
  }

  @Override
  public long writeFile(String path, byte[] bytes) {
    return invokeUnchecked(
            () -> Files.getLastModifiedTime(Files.write(directory.resolve(path), bytes)))
        .toMillis();
  }

  @Override
  public void setModifiedMillis(String path, long modifiedMillis) {
    invokeUnchecked(() ->
        Files.setLastModifiedTime(directory.resolve(path), FileTime.fromMillis(modifiedMillis)));
  }

  @Override
  public void renameEntry(String source, String target) {
    invokeUnchecked(() ->
        Files.move(
            directory.resolve(source), directory.resolve(target), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void createHardLink(String source, String target) {
    invokeUnchecked(() -> Files.createLink(directory.resolve(target), directory.resolve(source)));
  }

  @Override
  public void deleteEntry(String path) {
    invokeUnchecked(() -> {
      Files.delete(directory.resolve(path));
      return path;
    });
  }

  private static <T> T invokeUnchecked(SystemCall<T> call) {
    try {
      return call.invoke();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
