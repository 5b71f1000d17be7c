package hometree.scan.compare;

import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.scan.read.LocalFiles;
import hometree.tree.column.Digests;
import hometree.tree.copies.Fingerprint;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Compares one local file on request, nominated or not. It records the digest and the fingerprint,
 * whose timestamps tell the reports when the file was last verified.
 */
public final class VerificationRecorder {
  private static final int BUFFER_BYTES = 64 << 10;

  private VerificationRecorder() {}

  /** Returns the result of {@code hasher}, the SHA-256 of {@code file}, after recording it. */
  public static byte[] verifyFile(
      Replica replica, LocalFiles localFiles, Revision file, Supplier<byte[]> hasher) {
    Id id = file.key().subject();
    LocalFiles.Storage storage = localFiles.createStorageProbe().readStorage(id);
    if (storage.isPlaceholder()) {
      throw new HometreeException(
          ErrorCode.OWNER_UNREACHABLE, "it is a cloud placeholder; download it before verifying");
    }
    byte[] sha256 = hasher.get();
    Fingerprint fingerprint =
        Fingerprint.ofSamples(
                file.body().size() <= Fingerprint.MAX_UNSAMPLED_BYTES
                    ? sha256
                    : hashSamples(localFiles, file))
            .withDigest(sha256)
            .withStorage(storage.inodeIdentity(), storage.isOnNetworkMount());
    replica.write(transaction -> {
      if (localFiles.findUnverified(id) == null) {
        Digests.putIfCurrent(
            transaction,
            new RecordKey(id, Fields.FINGERPRINT),
            fingerprint.encodeBody(file.contentVersion()));
        if (storage.driverBirthTime() != 0) {
          Digests.putIfCurrent(
              transaction,
              new RecordKey(id, Fields.BIRTH_TIME),
              Fingerprint.encodeBirthTime(file.contentVersion(), storage.driverBirthTime()));
        }
      }
      return Digests.putIfCurrent(
          transaction,
          new RecordKey(id, Fields.SHA256),
          Digests.encodeBody(file.contentVersion(), sha256));
    });
    return sha256;
  }

  private static byte[] hashSamples(LocalFiles localFiles, Revision file) {
    return Objects.requireNonNull(
        FileHasher.ofSamples(file)
            .continueHashing(localFiles, ByteBuffer.allocate(BUFFER_BYTES), () -> false));
  }
}
