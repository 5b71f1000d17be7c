package hometree.transport.address;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a relay listens, the ID of its key, and the token that admits one household: {@code
 * hometree-relay://HOST:PORT/KEY/TOKEN}.
 */
public record RelayUrl(Address address, DeviceId key, RelayToken token) {
  private static final String SCHEME = "hometree-relay://";
  private static final int MAX_TEXT_LENGTH = 1024;
  private static final Pattern SYNTAX =
      Pattern.compile(SCHEME + "([^/]+)/([0-9a-f]{32})/([0-9a-f]{32})/?[.,;]?");

  public RelayUrl {
    address.requireDialable();
  }

  /**
   * Parses the result of {@link #encode}, also in another letter case, wrapped or quoted.
   *
   * @throws HometreeException with {@link ErrorCode#INVALID_REQUEST} if {@code text} is malformed
   */
  public static RelayUrl parse(String text) {
    Matcher matcher =
        SYNTAX.matcher(
            text.length() > MAX_TEXT_LENGTH
                ? ""
                : text.replaceAll("[\\s\\p{Z}\\p{Cf}\\p{Pi}\\p{Pf}\"'`<>]", "")
                    .toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "invalid relay URL (expected %sHOST:PORT/KEY/TOKEN): copy the whole output of \"hometree relay invite\""
              .formatted(SCHEME));
    }
    return new RelayUrl(
        Address.parse(matcher.group(1)),
        DeviceId.parse(matcher.group(2)),
        RelayToken.parse(matcher.group(3)));
  }

  public static RelayUrl read(ByteReader reader) {
    Address address = Address.read(reader);
    DeviceId key = reader.readDeviceId();
    RelayToken token = RelayToken.read(reader);
    try {
      return new RelayUrl(address, key, token);
    } catch (HometreeException e) {
      throw new MalformedDataException("a relay's address has no host or no port");
    }
  }

  public static void write(ByteWriter writer, RelayUrl url) {
    Address.write(writer, url.address);
    url.token.write(writer.writeDeviceId(url.key));
  }

  /** The result is secret. */
  public String encode() {
    return SCHEME + address + "/" + key + "/" + token.encode();
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "relay " + address;
  }
}
