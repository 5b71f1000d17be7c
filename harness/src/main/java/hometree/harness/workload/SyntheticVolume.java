package hometree.harness.workload;

import hometree.harness.Directories;
import hometree.harness.Json;
import hometree.harness.verify.ListedFile;
import hometree.harness.verify.Listing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * A generated file set that exists only as a descriptor file. A device process started with
 * synthetic volumes derives the files from it, so terabytes take no disk space.
 */
public final class SyntheticVolume implements GeneratedVolume {
  static final String DESCRIPTOR_NAME = "synthetic-volume.json";
  static final String UNREADABLE_NAME = "unreadable";
  static final String UNCOMPARED_NAME = "uncompared";

  /** The largest file that its device compares with others after {@link #setLargeFilesCompared}. */
  static final int MAX_COMPARED_BYTES = 256 << 10;

  /**
   * The content of the descriptor file.
   *
   * @param entriesPerSecond the limit on the crawl speed, or 0 for none
   */
  record Descriptor(VolumeSpec spec, int entriesPerSecond) {}

  private final Path directory;
  private volatile VolumeModel model;
  private int entriesPerSecond;

  private SyntheticVolume(Path directory, VolumeSpec spec) {
    this.directory = directory.toAbsolutePath();
    this.model = VolumeModel.build(spec);
  }

  /**
   * Opens the volume in {@code directory}, first creating it from {@code spec} if there is none.
   */
  public static SyntheticVolume openOrCreate(Path directory, VolumeSpec spec) {
    Directories.createRecursively(directory);
    boolean exists = Files.exists(directory.resolve(DESCRIPTOR_NAME));
    SyntheticVolume volume =
        new SyntheticVolume(directory, exists ? readDescriptor(directory).spec() : spec);
    volume.writeDescriptor();
    return volume;
  }

  static Descriptor readDescriptor(Path directory) {
    try {
      return Json.decode(Files.readAllBytes(directory.resolve(DESCRIPTOR_NAME)), Descriptor.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Path getDirectory() {
    return directory;
  }

  @Override
  public VolumeModel getModel() {
    return model;
  }

  /** The device sees the changes at its next rescan. */
  @Override
  public void applyChurn(int changeCount) {
    model = VolumeModel.build(model.getSpec().withChurnRound(changeCount));
    writeDescriptor();
  }

  /** Lets no file be opened, so that its device does not hash for hours to find copies. */
  public SyntheticVolume denyReads() {
    try {
      Files.write(directory.resolve(UNREADABLE_NAME), new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return this;
  }

  /**
   * Sets whether its device compares the files beyond {@link #MAX_COMPARED_BYTES} to find copies.
   */
  public SyntheticVolume setLargeFilesCompared(boolean isCompared) {
    try {
      if (isCompared) {
        Files.deleteIfExists(directory.resolve(UNCOMPARED_NAME));
      } else {
        Files.write(directory.resolve(UNCOMPARED_NAME), new byte[0]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return this;
  }

  /** Limits the speed of crawls, as a slow disk does; 0 removes the limit. */
  public void limitCrawlSpeed(int newEntriesPerSecond) {
    entriesPerSecond = newEntriesPerSecond;
    writeDescriptor();
  }

  @Override
  public Listing getExpectedListing(String treePath) {
    return createListing(model, treePath);
  }

  /** Returns the ground truth for a synthetic volume with the files of {@code model}. */
  public static Listing createListing(VolumeModel model, String treePath) {
    return action ->
        model.forEachFile(file ->
            action.accept(
                new ListedFile(
                    treePath + model.getFilePath(file), file.size(), file.modifiedMillis(), "")));
  }

  private void writeDescriptor() {
    try {
      Path temporary = directory.resolve(DESCRIPTOR_NAME + ".new");
      Files.write(temporary, Json.encode(new Descriptor(model.getSpec(), entriesPerSecond)));
      Files.move(temporary, directory.resolve(DESCRIPTOR_NAME), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
