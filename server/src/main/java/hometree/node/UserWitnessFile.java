package hometree.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.platform.Platform;
import hometree.scan.disk.VolumeFileSystem;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Witness} of one state directory's path, among the user's files. It follows every
 * commit, so it is overwritten in place and not synced; after a power loss it may prove less.
 * Thread-safe.
 */
final class UserWitnessFile {
  private static final Logger LOG = LoggerFactory.getLogger(UserWitnessFile.class);

  private final Path file;
  private final String home;
  private final DeviceId device;
  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(true);
  private boolean isWriteQueued;

  UserWitnessFile(Path userStateDirectory, Path home, DeviceId device) {
    this.home = home.toAbsolutePath().normalize().toString();
    this.device = device;
    // No scan enters a directory of this name, so a write never causes another commit.
    file =
        userStateDirectory
            .resolve(VolumeFileSystem.MARKER_DIRECTORY)
            .resolve("witness-" + HexFormat.of().toHexDigits(this.home.hashCode()));
  }

  Witness readWitness() {
    try (InputStream input = Files.newInputStream(file)) {
      ByteReader reader = new ByteReader(input.readNBytes(Witness.MAX_FILE_BYTES));
      return reader.readString().equals(home)
          ? Witness.decode(device, reader.readBytes())
          : Witness.NONE;
    } catch (IOException | MalformedDataException e) {
      LOG.debug("cannot read {}: {}", file, e.toString());
      return Witness.NONE;
    }
  }

  /** Returns a write that calls {@code content} after this call. Never blocks. */
  synchronized CompletableFuture<?> requestWrite(Supplier<Witness> content, Executor executor) {
    if (!isWriteQueued) {
      isWriteQueued = true;
      lastWrite =
          lastWrite.handleAsync(
              (_, _) -> {
                synchronized (this) {
                  isWriteQueued = false;
                }
                writeWitness(content.get());
                return true;
              },
              executor);
    }
    return lastWrite;
  }

  /** The content has a length, so that the end of a longer predecessor is ignored. */
  private void writeWitness(Witness witness) {
    byte[] bytes =
        new ByteWriter().writeString(home).writeBytes(witness.encode(device)).toByteArray();
    try {
      if (Files.notExists(file)) {
        Path directory = Files.createDirectories(Objects.requireNonNull(file.getParent()));
        Platform.detectPlatform().restrictToOwner(directory);
      }
      try (var channel = Files.newByteChannel(file, CREATE, WRITE)) {
        channel.write(ByteBuffer.wrap(bytes));
      }
    } catch (IOException e) {
      LOG.debug("cannot write {}: {}", file, e.toString());
    }
  }
}
