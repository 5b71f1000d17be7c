package hometree.harness.workload;

import hometree.harness.Directories;
import hometree.harness.verify.Listing;
import hometree.harness.verify.Listings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.stream.IntStream;

/**
 * A generated file set on a real disk. Files are a few kilobytes whatever the model's sizes: photos
 * are viewable JPEGs with an EXIF date, and other files are text. The ground truth is the disk, so
 * a test may also change files by itself.
 */
public final class RealVolume implements GeneratedVolume {
  private static final int MAX_TEXT_LINES = 20;

  private final Path directory;
  private final boolean isSparse;
  private VolumeModel model = VolumeModel.build(VolumeSpec.ofSize(0, 0));

  private RealVolume(Path directory, VolumeSpec spec, boolean isSparse) {
    this.directory = Directories.createRecursively(directory.toAbsolutePath());
    this.isSparse = isSparse;
    updateDisk(VolumeModel.build(spec));
  }

  /** Writes the files of {@code spec} under {@code directory}, in parallel. */
  public static RealVolume create(Path directory, VolumeSpec spec) {
    return new RealVolume(directory, spec, false);
  }

  /** As {@link #create}, with the names and the content of {@link SparseFiles}. */
  public static RealVolume createSparse(Path directory, VolumeSpec spec) {
    return new RealVolume(directory, spec, true);
  }

  @Override
  public Path getDirectory() {
    return directory;
  }

  @Override
  public VolumeModel getModel() {
    return model;
  }

  @Override
  public void applyChurn(int changeCount) {
    updateDisk(VolumeModel.build(model.getSpec().withChurnRound(changeCount)));
  }

  @Override
  public Listing getExpectedListing(String treePath) {
    return Listings.ofDisk(directory, treePath);
  }

  /** Returns the location of {@code file} on the disk. */
  public Path resolveFile(GeneratedFile file) {
    return resolveFile(model, file);
  }

  private Path resolveFile(VolumeModel owner, GeneratedFile file) {
    return Path.of(
        directory + owner.getDirectoryPath(file.directory()),
        isSparse ? SparseFiles.formatName(file) : file.name());
  }

  private void updateDisk(VolumeModel next) {
    IntStream.range(model.getDirectoryCount(), next.getDirectoryCount())
        .forEach(index ->
            Directories.createRecursively(Path.of(directory + next.getDirectoryPath(index))));
    IntStream.range(0, next.getFileIndexLimit())
        .parallel()
        .forEach(index -> {
          try {
            updateFile(next, index);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    model = next;
  }

  private void updateFile(VolumeModel next, int index) throws IOException {
    if (!model.containsFile(index)) {
      if (next.containsFile(index)) {
        writeFile(next, next.getFile(index));
      }
      return;
    }
    GeneratedFile before = model.getFile(index);
    if (!next.containsFile(index)) {
      Files.delete(resolveFile(before));
      return;
    }
    GeneratedFile after = next.getFile(index);
    if (after.directory() != before.directory()) {
      Files.move(resolveFile(before), resolveFile(next, after));
    }
    if (after.contentKey() != before.contentKey()) {
      writeFile(next, after);
    }
  }

  private void writeFile(VolumeModel owner, GeneratedFile file) throws IOException {
    Path path = resolveFile(owner, file);
    if (isSparse) {
      SparseFiles.writeContent(path, file);
    } else {
      Files.write(
          path, file.kind() == FileKind.PHOTO ? SamplePictures.createJpeg(file) : createText(file));
    }
    Files.setLastModifiedTime(path, FileTime.fromMillis(file.modifiedMillis()));
  }

  private static byte[] createText(GeneratedFile file) {
    String line =
        "Sample text " + Long.toHexString(file.contentKey()) + " of " + file.name() + "\n";
    return line.repeat(1 + (int) (file.size() % MAX_TEXT_LINES)).getBytes(StandardCharsets.UTF_8);
  }
}
