package hometree.upload;

import hometree.model.Revision;
import hometree.scan.disk.VolumePath;
import hometree.scan.read.LocalFiles;
import java.nio.ByteBuffer;

/** Copies a listed file of the host into its staging directory. */
final class LocalCopies {
  private static final int BUFFER_BYTES = 1 << 20;

  private LocalCopies() {}

  /** Returns exactly the bytes of {@code source}, unfinished. Fails as {@link LocalFiles} does. */
  static Transfer stageCopy(
      HostContext host, Quotas quotas, Uploader uploader, Revision source, VolumePath path) {
    long size = source.body().size();
    Transfer copy = Transfer.start(host, quotas, uploader, path, size);
    try (LocalFiles.Reader reader =
        host.getLocalFiles().open(source.key().subject(), source.contentVersion())) {
      ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(size, 1, BUFFER_BYTES));
      while (reader.read(buffer.clear(), copy.getReceivedBytes()) > 0) {
        copy.getFile().write(buffer.flip());
      }
      return copy;
    } catch (RuntimeException e) {
      copy.close();
      throw e;
    }
  }
}
