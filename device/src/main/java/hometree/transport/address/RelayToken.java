package hometree.transport.address;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Sha256;
import java.security.SecureRandom;
import java.util.HexFormat;

/** A random secret of 128 bits: that of a household at a relay, a registration or a splice. */
public record RelayToken(long high, long low) {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int FINGERPRINT_BYTES = 16;

  public static RelayToken generate() {
    return new RelayToken(RANDOM.nextLong(), RANDOM.nextLong());
  }

  static RelayToken parse(String hex) {
    return read(new ByteReader(HexFormat.of().parseHex(hex)));
  }

  public static RelayToken read(ByteReader reader) {
    return new RelayToken(reader.readLong(), reader.readLong());
  }

  public ByteWriter write(ByteWriter writer) {
    return writer.writeLong(high).writeLong(low);
  }

  public byte[] toBytes() {
    return write(new ByteWriter()).toByteArray();
  }

  String encode() {
    return HexFormat.of().formatHex(toBytes());
  }

  /** Returns a hash, in hexadecimal, that identifies this token and does not reveal it. */
  public String computeFingerprint() {
    return HexFormat.of().formatHex(Sha256.computeDigest(toBytes()), 0, FINGERPRINT_BYTES);
  }

  @Override
  public String toString() {
    return "token " + computeFingerprint();
  }
}
