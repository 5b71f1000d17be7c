package hometree.scan.identity;

import hometree.model.Sha256;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** Hashes a file whose record is not decided yet, on the calling thread. */
public final class DiskDigests {
  private static final int BUFFER_BYTES = 64 << 10;

  private DiskDigests() {}

  /** Returns the SHA-256 of the file at {@code path}. */
  public static byte[] computeDigest(VolumeFileSystem fileSystem, VolumePath path)
      throws IOException {
    MessageDigest digest = Sha256.createDigest();
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    try (VolumeFileSystem.OpenFile file = fileSystem.openFile(path)) {
      long size = file.readStatus().size();
      for (long position = 0; position < size; position += BUFFER_BYTES) {
        file.readFully(buffer.clear(), position);
        digest.update(buffer.flip());
      }
    }
    return digest.digest();
  }
}
