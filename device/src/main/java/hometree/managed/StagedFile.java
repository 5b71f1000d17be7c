package hometree.managed;

import hometree.model.Sha256;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * A file that is being written and hashed in a managed volume's staging directory, where nothing
 * lists it. Closing it deletes it, unless it has been committed. Not thread-safe.
 */
public final class StagedFile implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  private final ManagedDirectory directory;
  private final VolumePath path;
  private final FileChannel channel;
  private final MessageDigest digest = Sha256.createDigest();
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
    size += source.remaining();
    digest.update(source.duplicate());
    try {
      while (source.hasRemaining()) {
        channel.write(source);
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
    try {
      channel.close();
    } catch (IOException e) {
      close();
      throw directory.describeFailure(null, e);
    }
    if (sha256 == null) {
      sha256 = digest.digest();
    }
    return sha256.clone();
  }

  public long getSize() {
    return size;
  }

  VolumePath getPath() {
    return path;
  }

  long getModifiedMillis() {
    return modifiedMillis;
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
        channel.close();
      } catch (IOException discarded) {
        // The content is deleted next.
      }
      directory.releaseStagedFile(path, /* isCommitted= */ false);
    }
  }
}
