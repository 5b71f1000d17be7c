package hometree.managed;

import hometree.model.Sha256;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.VolumePath;
import hometree.store.FileTimes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A file that is being written and hashed in a managed volume's staging directory, where nothing
 * lists it. Closing it deletes it, unless it has been committed. Not thread-safe.
 */
public final class StagedFile implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  /** The disk writes while the network receives, so the commit's fsync finds little to do. */
  private static final long WRITEBACK_INTERVAL_BYTES = 16 << 20;

  private final ManagedDirectory directory;
  private final VolumePath path;
  private final MessageDigest digest = Sha256.createDigest();
  private @Nullable FileChannel channel;
  private CompletableFuture<@Nullable IOException> writeback =
      CompletableFuture.completedFuture(null);
  private long writebackStartSize;
  private @Nullable BasicFileAttributes committedAttributes;
  private long size;
  private long modifiedMillis;
  private byte @Nullable [] sha256;
  private boolean isReleased;

  StagedFile(ManagedDirectory directory, VolumePath path, FileChannel channel) {
    this.directory = directory;
    this.path = path;
    this.channel = channel;
  }

  /**
   * Appends the remaining bytes of {@code source}. After a failure only {@link #close} is valid.
   */
  public void write(ByteBuffer source) {
    try {
      if (channel == null) {
        channel = directory.reopenStagedFile(path, size);
      }
      FileChannel target = channel;
      size += source.remaining();
      digest.update(source.duplicate());
      while (source.hasRemaining()) {
        target.write(source);
      }
      if (size - writebackStartSize >= WRITEBACK_INTERVAL_BYTES) {
        awaitWriteback();
        writebackStartSize = size;
        writeback = directory.startSync(() -> target.force(false));
      }
    } catch (IOException e) {
      close();
      throw directory.describeFailure(null, e);
    }
  }

  /**
   * Appends {@code source} up to its end.
   *
   * @throws IOException only if {@code source} fails
   */
  public void transferFrom(InputStream source) throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int count; (count = source.read(buffer)) >= 0; ) {
      write(ByteBuffer.wrap(buffer, 0, count));
    }
  }

  /**
   * Ends the content and returns its SHA-256. The file then holds no descriptor, so thousands can
   * wait for one commit.
   *
   * @param modifiedMillis the mtime that the committed file gets
   */
  public byte[] finish(long modifiedMillis) {
    this.modifiedMillis = modifiedMillis;
    releaseDescriptor();
    if (sha256 == null) {
      sha256 = digest.digest();
    }
    return sha256.clone();
  }

  private void releaseDescriptor() {
    try {
      closeChannel();
    } catch (IOException e) {
      close();
      throw directory.describeFailure(null, e);
    }
  }

  /**
   * Makes the bytes durable and closes the file until the next write, so that its drive can be
   * unplugged meanwhile.
   */
  public void suspend() {
    FileChannel target = channel;
    if (target != null && writeback.join() == null) {
      writeback = directory.startSync(() -> target.force(false));
    }
    releaseDescriptor();
  }

  /** Returns the size and mtime that the disk has stored. Valid after the commit. */
  public BasicFileAttributes getCommittedAttributes() {
    return Objects.requireNonNull(committedAttributes);
  }

  /** Makes the finished file durable, with its mtime. */
  void syncContent(DirectoryHandle staging) throws IOException {
    staging.setModifiedTime(
        path.getName(), FileTimes.toStorableTime(Instant.ofEpochMilli(modifiedMillis)));
    committedAttributes = staging.readAttributes(path.getName());
    staging.syncFile(path.getName());
  }

  public long getSize() {
    return size;
  }

  public VolumePath getPath() {
    return path;
  }

  boolean isFinished() {
    return sha256 != null && !isReleased;
  }

  void markCommitted() {
    isReleased = true;
    directory.releaseStagedFile(path, /* isCommitted= */ true);
  }

  @Override
  public void close() {
    if (!isReleased) {
      isReleased = true;
      try {
        closeChannel();
      } catch (IOException discarded) {
        // The content is deleted next.
      }
      directory.releaseStagedFile(path, /* isCommitted= */ false);
    }
  }

  private void closeChannel() throws IOException {
    try (FileChannel _ = channel) {
      channel = null;
      awaitWriteback();
    }
  }

  /** The system reports a failed writeback only once, so the commit's fsync would not. */
  private void awaitWriteback() throws IOException {
    IOException failure = writeback.join();
    if (failure != null) {
      throw failure;
    }
  }
}
