package hometree.harness.workload;

import hometree.harness.Concurrency;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The device's side of a {@link SyntheticVolume}. Each call checks whether the descriptor file has
 * changed. No change notification is sent, so churn appears only after an explicit rescan.
 */
final class SyntheticFileSystem implements VolumeFileSystem {
  private record State(FileTime descriptorTime, DirectoryIndex index, int entriesPerSecond) {}

  private final Path root;
  private final Path descriptorFile;
  private final Path markerFile;
  private final AtomicLong nextEntryNanos = new AtomicLong(System.nanoTime());
  private volatile @Nullable State state;

  SyntheticFileSystem(Path root) {
    this.root = root;
    this.descriptorFile = root.resolve(SyntheticVolume.DESCRIPTOR_NAME);
    this.markerFile = root.resolve("marker");
  }

  @Override
  public @Nullable FileStatus readStatus(VolumePath path) throws IOException {
    DirectoryIndex index = refreshState().index();
    int node = index.findNode(path);
    return node == DirectoryIndex.ABSENT ? null : index.getStatus(node);
  }

  /** Only the comparison of copies asks for this status, and it skips a placeholder. */
  @Override
  public @Nullable FileStatus readStatusWithoutLayerNumber(VolumePath path) throws IOException {
    FileStatus status = readStatus(path);
    if (status == null
        || status.size() <= SyntheticVolume.MAX_COMPARED_BYTES
        || !Files.exists(root.resolve(SyntheticVolume.UNCOMPARED_NAME))) {
      return status;
    }
    return new FileStatus(
        status.type(),
        status.size(),
        status.modifiedMillis(),
        status.identity(),
        status.changeStamp(),
        status.mountId(),
        status.changedMillis(),
        status.hasUniqueIdentity(),
        /* placeholder= */ true);
  }

  @Override
  public void listDirectory(VolumePath directory, BiConsumer<FileName, FileStatus> visitor)
      throws IOException {
    State current = refreshState();
    int node = current.index().findNode(directory);
    if (!DirectoryIndex.isDirectory(node)) {
      throw new NotDirectoryException(directory.toString());
    }
    current
        .index()
        .forEachEntry(
            node,
            (name, status) -> {
              delayEntry();
              visitor.accept(name, status);
            });
  }

  @Override
  public OpenFile openFile(VolumePath path) throws IOException {
    DirectoryIndex index = refreshState().index();
    int node = index.findNode(path);
    if (node < 0) {
      throw new NoSuchFileException(path.toString());
    }
    if (Files.exists(root.resolve(SyntheticVolume.UNREADABLE_NAME))) {
      throw new AccessDeniedException(path.toString());
    }
    FileStatus status = index.getStatus(node);
    FileContent content = new FileContent(index.getModel().getFile(node));
    return new OpenFile() {
      @Override
      public FileStatus readStatus() {
        return status;
      }

      @Override
      public int read(ByteBuffer target, long position) {
        return content.readBytes(target, position);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public byte @Nullable [] readMarker() throws IOException {
    return Files.exists(markerFile) ? Files.readAllBytes(markerFile) : null;
  }

  @Override
  public synchronized void writeMarker(byte[] content) throws IOException {
    Path temporary = Files.createTempFile(root, "marker", ".new");
    Files.write(temporary, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporary, markerFile, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public Watcher startWatcher(ChangeListener listener) {
    return new Watcher() {
      @Override
      public boolean watchDirectory(VolumePath directory) {
        return true;
      }

      @Override
      public void close() {}
    };
  }

  /** Spaces the entries of all crawling threads evenly while the descriptor limits the speed. */
  private void delayEntry() {
    State current = state;
    if (current == null || current.entriesPerSecond() == 0) {
      return;
    }
    long now = System.nanoTime();
    long intervalNanos = Duration.ofSeconds(1).toNanos() / current.entriesPerSecond();
    long dueNanos = nextEntryNanos.updateAndGet(next -> Math.max(next, now) + intervalNanos);
    Concurrency.sleep(Duration.ofNanos(dueNanos - now));
    try {
      refreshState();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private State refreshState() throws IOException {
    FileTime descriptorTime = Files.getLastModifiedTime(descriptorFile);
    State current = state;
    return current != null && current.descriptorTime().equals(descriptorTime)
        ? current
        : loadState(descriptorTime);
  }

  private synchronized State loadState(FileTime descriptorTime) {
    State current = state;
    if (current == null || !current.descriptorTime().equals(descriptorTime)) {
      SyntheticVolume.Descriptor descriptor = SyntheticVolume.readDescriptor(root);
      DirectoryIndex index =
          current != null && current.index().getModel().getSpec().equals(descriptor.spec())
              ? current.index()
              : new DirectoryIndex(VolumeModel.build(descriptor.spec()));
      current = new State(descriptorTime, index, descriptor.entriesPerSecond());
      state = current;
    }
    return current;
  }
}
