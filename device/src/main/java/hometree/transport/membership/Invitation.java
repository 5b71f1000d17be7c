package hometree.transport.membership;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.transport.address.Address;
import hometree.transport.address.RelayUrl;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What a new device needs to join: whom to trust, where, and the secret that admits it once.
 *
 * <p>The code is {@code ht1} and a checksummed encoding in base 36, so it is one word that survives
 * a change of letter case, line wrapping and quotation marks.
 *
 * @param memberAddresses those of other members, which forward a join to the inviter
 */
public record Invitation(
    DeviceId inviter,
    UUID secret,
    List<Address> addresses,
    List<Address> memberAddresses,
    List<RelayUrl> relays) {
  private static final int MAX_MEMBER_ADDRESS_COUNT = 4;
  private static final int MAX_RELAY_COUNT = 3;
  private static final String PREFIX = "ht1";
  private static final int MAX_CODE_LENGTH = 4096;

  /** Keeps the number positive and its leading bytes significant. */
  private static final int LEADING_BYTE = 1;

  public Invitation(DeviceId inviter, UUID secret, List<Address> addresses) {
    this(inviter, secret, addresses, List.of(), List.of());
  }

  /** Keeps a few of {@code addressesByMember}: the public ones, then the first of each member. */
  public static Invitation create(
      DeviceId inviter,
      UUID secret,
      List<Address> addresses,
      List<List<Address>> addressesByMember,
      List<RelayUrl> relays) {
    List<Address> memberAddresses =
        Stream.concat(
                addressesByMember.stream()
                    .flatMap(List::stream)
                    .filter(Invitation::isPublic)
                    .sorted(Comparator.comparing(address -> address.host().contains(":"))),
                addressesByMember.stream().flatMap(own -> own.stream().limit(1)))
            .distinct()
            .limit(MAX_MEMBER_ADDRESS_COUNT)
            .toList();
    return new Invitation(
        inviter,
        secret,
        addresses,
        memberAddresses,
        relays.stream().limit(MAX_RELAY_COUNT).toList());
  }

  private static boolean isPublic(Address address) {
    return address
        .findLiteralHost()
        .filter(host ->
            host.isSiteLocalAddress() || host.isLinkLocalAddress() || host.isLoopbackAddress())
        .isEmpty();
  }

  public String encode() {
    byte[] bytes =
        new ByteWriter()
            .writeByte(LEADING_BYTE)
            .writeDeviceId(inviter)
            .writeLong(secret.getMostSignificantBits())
            .writeLong(secret.getLeastSignificantBits())
            .writeList(addresses, Address::write)
            .writeList(memberAddresses, Address::write)
            .writeList(relays, RelayUrl::write)
            .toChecksummedArray();
    return PREFIX + new BigInteger(bytes).toString(Character.MAX_RADIX);
  }

  /**
   * Parses the result of {@link #encode}.
   *
   * @throws HometreeException with {@link ErrorCode#INVALID_INVITATION} if it is malformed
   */
  public static Invitation parse(String code) {
    if (code.length() > MAX_CODE_LENGTH) {
      throw createInvalid("it is longer than " + MAX_CODE_LENGTH + " characters");
    }
    String text = code.replaceAll("[\\s\\p{Z}\\p{P}\\p{Cf}`<>]", "").toLowerCase(Locale.ROOT);
    if (!text.matches(PREFIX + "[0-9a-z]+")) {
      throw createInvalid("expected \"" + PREFIX + "\" followed by letters and digits");
    }
    try {
      ByteReader reader =
          ByteReader.ofChecksummed(
              new BigInteger(text.substring(PREFIX.length()), Character.MAX_RADIX).toByteArray());
      reader.readByte();
      return new Invitation(
          reader.readDeviceId(),
          new UUID(reader.readLong(), reader.readLong()),
          reader.readList(Address::read),
          // The code of an inviter with peer protocol 6 ends here, and that inviter says so.
          reader.hasRemaining() ? reader.readList(Address::read) : List.of(),
          reader.hasRemaining() ? reader.readList(RelayUrl::read) : List.of());
    } catch (MalformedDataException e) {
      throw createInvalid("it is incomplete or mistyped");
    }
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "invitation from " + inviter + " at " + addresses;
  }

  private static HometreeException createInvalid(String cause) {
    return new HometreeException(
        ErrorCode.INVALID_INVITATION,
        "invalid invitation code (" + cause + "): copy the whole output of \"hometree invite\"");
  }
}
