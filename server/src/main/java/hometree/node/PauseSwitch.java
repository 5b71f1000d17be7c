package hometree.node;

import hometree.model.HometreeException;
import hometree.transport.Transport;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Pauses and resumes the transport. A pause that the store cannot save is held by the length of a
 * file, which is 0 then and otherwise 1. Changing a length allocates no block.
 */
final class PauseSwitch {
  private static final String FILE_NAME = "paused";

  private final Transport transport;
  private final StateDirectory directory;
  private final Path file;

  PauseSwitch(Transport transport, StateDirectory directory) {
    this.transport = transport;
    this.directory = directory;
    file = directory.getPath().resolve(FILE_NAME);
    if (isPausedByFile()) {
      setPaused(true);
    }
    createMissingFile();
  }

  /** Call it periodically, because it fails on a full disk. */
  synchronized void createMissingFile() {
    try {
      if (!Files.exists(file)) {
        directory.writeFile(FILE_NAME, new byte[1]);
      }
    } catch (HometreeException e) {
      LoggerFactory.getLogger(PauseSwitch.class)
          .debug("cannot create {}: {}", file, e.getMessage());
    }
  }

  synchronized void setPaused(boolean paused) {
    try {
      transport.setPaused(paused);
    } catch (HometreeException e) {
      if (!paused) {
        throw e;
      }
      if (Files.exists(file)) {
        setFileLength(0);
      } else {
        directory.writeFileUsingReserve(FILE_NAME, new byte[0]);
      }
      return;
    }
    if (isPausedByFile()) {
      setFileLength(1);
    }
  }

  private boolean isPausedByFile() {
    return Files.exists(file) && file.toFile().length() == 0;
  }

  private void setFileLength(int byteCount) {
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      if (output.length() != byteCount) {
        output.setLength(byteCount);
      }
      output.getFD().sync();
    } catch (IOException e) {
      throw StateDirectory.createFailure(directory.getPath(), e);
    }
  }
}
