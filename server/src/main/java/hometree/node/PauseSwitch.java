package hometree.node;

import hometree.model.HometreeException;
import hometree.store.DirectorySync;
import hometree.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Pauses and resumes the transport. An empty file holds a pause that the store cannot save. */
final class PauseSwitch {
  private static final String FILE_NAME = "paused";

  private final Transport transport;
  private final StateDirectory directory;
  private final Path file;

  PauseSwitch(Transport transport, StateDirectory directory) {
    this.transport = transport;
    this.directory = directory;
    file = directory.getPath().resolve(FILE_NAME);
    if (Files.exists(file)) {
      setPaused(true);
    }
  }

  synchronized void setPaused(boolean paused) {
    try {
      transport.setPaused(paused);
    } catch (HometreeException e) {
      if (!paused) {
        throw e;
      }
      if (!Files.exists(file)) {
        directory.writeFileUsingReserve(FILE_NAME, new byte[0]);
      }
      return;
    }
    try {
      if (Files.deleteIfExists(file)) {
        DirectorySync.syncDirectory(directory.getPath());
      }
    } catch (IOException e) {
      throw StateDirectory.createFailure(directory.getPath(), e);
    }
  }
}
