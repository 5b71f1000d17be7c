package hometree.cli.client;

import hometree.mount.MountSource.OpenFile;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the HTTP responses that the open files of a mount hold, since each takes a connection and
 * heap on the device. A file whose response was closed requests a range at its next read.
 * Thread-safe.
 */
final class OpenResponses {
  /** As many as the mount runs calls at a time. */
  private static final int MAX_RESPONSE_COUNT = 128;

  /** Least recently read first. A file is absent while it is being read. */
  private final SequencedSet<RemoteFile> idleFiles = new LinkedHashSet<>();

  /** Returns a view of {@code file} whose response counts toward the bound. */
  OpenFile addFile(RemoteFile file) {
    markIdle(file);
    return new OpenFile() {
      @Override
      public long getSize() {
        return file.getSize();
      }

      @Override
      public String getVersion() {
        return file.getVersion();
      }

      @Override
      public Instant getModified() {
        return file.getModified();
      }

      @Override
      public void readFully(long position, byte[] target, int length) {
        removeFile(file);
        try {
          file.readFully(position, target, length);
        } finally {
          markIdle(file);
        }
      }

      @Override
      public void close() {
        removeFile(file);
        file.close();
      }
    };
  }

  private void markIdle(RemoteFile file) {
    RemoteFile eldest;
    synchronized (this) {
      idleFiles.addLast(file);
      eldest = idleFiles.size() > MAX_RESPONSE_COUNT ? idleFiles.removeFirst() : null;
    }
    if (eldest != null) {
      eldest.close();
    }
  }

  private synchronized void removeFile(RemoteFile file) {
    idleFiles.remove(file);
  }
}
