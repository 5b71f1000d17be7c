package hometree.scan.compare;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.model.Sha256;
import hometree.scan.read.LocalFiles;
import hometree.scan.read.LocalFiles.UnverifiedFile;
import hometree.tree.copies.Fingerprint;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The SHA-256 of one content version, or of its samples, computed in resumable steps. */
final class FileHasher {

  private final Id file;

  private final Id contentVersion;
  private final long size;
  private final int rangeCount;
  private final long rangeBytes;
  private final @Nullable UnverifiedFile unverified;
  private final MessageDigest digest = Sha256.createDigest();
  private long hashedBytes;

  private FileHasher(
      Revision revision, int rangeCount, long rangeBytes, @Nullable UnverifiedFile unverified) {
    this.file = revision.key().subject();
    this.contentVersion = revision.contentVersion();
    this.size = revision.body().size();
    this.rangeCount = rangeCount;
    this.rangeBytes = rangeBytes;
    this.unverified = unverified;
  }

  static FileHasher ofWholeFile(Revision revision) {
    return new FileHasher(revision, 1, revision.body().size(), null);
  }

  /**
   * Hashes what the disk has in place of {@code revision}, without renewing its content version.
   */
  static FileHasher ofUnverifiedFile(Revision revision, UnverifiedFile unverified) {
    return new FileHasher(revision, 1, revision.body().size(), unverified);
  }

  /** The file must be larger than its samples. */
  static FileHasher ofSamples(Revision revision) {
    return new FileHasher(revision, Fingerprint.SAMPLE_COUNT, Fingerprint.SAMPLE_BYTES, null);
  }

  /**
   * Reads at least one {@code buffer}, and returns the digest, or null if {@code isExpired} came
   * first. The file is closed between calls, so that its drive can be unmounted. Fails as {@link
   * LocalFiles#open} does.
   */
  byte @Nullable [] continueHashing(
      LocalFiles localFiles, ByteBuffer buffer, BooleanSupplier isExpired) {
    long totalBytes = rangeCount * rangeBytes;
    try (LocalFiles.Reader reader =
        unverified == null
            ? localFiles.open(file, contentVersion)
            : localFiles.openUnverified(unverified, contentVersion)) {
      while (hashedBytes < totalBytes) {
        long offset = hashedBytes % rangeBytes;
        long rangeStart = Fingerprint.getSampleStart(size, hashedBytes / rangeBytes);
        buffer.clear().limit((int) Math.min(buffer.capacity(), rangeBytes - offset));
        hashedBytes += reader.read(buffer, rangeStart + offset);
        digest.update(buffer.flip());
        if (isExpired.getAsBoolean()) {
          break;
        }
      }
      // Terabytes of pages that are read once would evict the mapped index.
      reader.releaseCachedPages(hashedBytes < totalBytes ? hashedBytes : size);
    }
    return hashedBytes < totalBytes ? null : digest.digest();
  }
}
