package hometree.transport.membership;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.DeviceId;
import hometree.model.Sha256;
import hometree.transport.tls.DeviceCryptography;
import hometree.transport.tls.DeviceKey;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A signed {@link Claim}. Anyone may relay it, and nobody can attribute it to another signer.
 * Immutable. Decoding does not verify it, and equality ignores the signature.
 */
public final class Statement {
  private static final String CONTEXT = "membership statement 1";

  private final Claim claim;
  private final byte[] publicKey;
  private final byte[] signature;
  private final DeviceId signer;
  private final UUID id;

  private Statement(Claim claim, byte[] publicKey, byte[] signature) {
    this.claim = claim;
    this.publicKey = publicKey;
    this.signature = signature;
    signer = DeviceId.fromPublicKey(publicKey);
    ByteBuffer digest = ByteBuffer.wrap(Sha256.computeDigest(encodeClaim(signer, claim)));
    id = new UUID(digest.getLong(), digest.getLong());
  }

  public static Statement signClaim(DeviceKey key, DeviceId household, Claim claim) {
    return new Statement(
        claim,
        key.getPublicKey(),
        DeviceCryptography.signMessage(key, CONTEXT, encodeClaim(household, claim)));
  }

  public static Statement read(ByteReader reader) {
    return new Statement(Claim.read(reader), reader.readBytes(), reader.readBytes());
  }

  public static void write(ByteWriter writer, Statement statement) {
    Claim.write(writer, statement.claim)
        .writeBytes(statement.publicKey)
        .writeBytes(statement.signature);
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    write(writer, this);
    return writer.toByteArray();
  }

  public UUID getId() {
    return id;
  }

  public Claim getClaim() {
    return claim;
  }

  /** Returns the ID of the device, or the fingerprint of the recovery key. */
  public DeviceId getSigner() {
    return signer;
  }

  /** Returns whether only a recovery key can make such a claim. */
  public boolean needsRecoveryKey() {
    return claim instanceof Claim.Order || claim instanceof Claim.KeyChange;
  }

  boolean hasValidSignature(DeviceId household) {
    return DeviceCryptography.isSignedBy(
        publicKey, CONTEXT, encodeClaim(household, claim), signature);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Statement statement && id.equals(statement.id);
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }

  @Override
  public String toString() {
    return claim + " by " + signer;
  }

  private static byte[] encodeClaim(DeviceId prefix, Claim claim) {
    return Claim.write(new ByteWriter().writeDeviceId(prefix), claim).toByteArray();
  }
}
