package hometree.transport.membership;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.DeviceId;
import hometree.model.HometreeException;
import hometree.transport.address.Address;
import hometree.transport.channel.Connection;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;

/**
 * The first frame in each direction: the dialer sends one, and the acceptor answers with its own or
 * with a {@link Refusal}. Every version starts with the magic number and the version.
 *
 * @param household the ID of the device that created the household
 * @param runId random per process
 * @param linkId random per connection; the dialer's value identifies the link
 * @param lostLinkId the last link to the receiver that the sender has closed, or 0
 * @param observablePort the port on which the sender accepts connections at the address that the
 *     receiver sees it at, or 0 if it only accepts them at {@code addresses}
 * @param keyStatements those of the recovery key, which the acceptor applies before its verdict,
 *     because a thief may have made it refuse the dialer
 */
@SuppressWarnings("EnumOrdinal") // The enums state that their ordinals are part of the protocol.
public record Hello(
    Purpose purpose,
    DeviceId household,
    long runId,
    long linkId,
    long lostLinkId,
    int observablePort,
    List<Address> addresses,
    AdmissionChain admissions,
    List<Statement> keyStatements) {
  /** Devices with different values refuse each other. */
  public static final int PROTOCOL_VERSION = 8;

  /** A stranger's hello must not cost many verifications. */
  static final int MAX_STATEMENT_COUNT = 64;

  public Hello(
      Purpose purpose,
      DeviceId household,
      long runId,
      long linkId,
      long lostLinkId,
      int observablePort,
      List<Address> addresses,
      AdmissionChain admissions) {
    this(
        purpose,
        household,
        runId,
        linkId,
        lostLinkId,
        observablePort,
        addresses,
        admissions,
        List.of());
  }

  /** Ordinals are part of the protocol. */
  public enum Purpose {
    SYNC,
    /** A {@code StreamRequest} of the dialer follows the hellos. */
    STREAM,
    JOIN,
    /** Only the hellos are exchanged. */
    INTRODUCTION,
    /** A stream that the acceptor has requested. {@code linkId} is the request's token. */
    DIAL_BACK,
    /** A non-member names an inviter, and the connection then is a tunnel to that device. */
    FORWARDED_JOIN,
    /** As {@link #SYNC}, for a link that is no part of a chain and may use a tunnel. */
    BYPASS;

    public boolean isOpenToNonMembers() {
      return this == JOIN || this == FORWARDED_JOIN;
    }
  }

  public static final int MAGIC = 0x484d5452;

  /** Sent by both sides of a join, because it tells a non-member nothing. */
  public static Hello ofJoin(Purpose purpose) {
    return new Hello(purpose, new DeviceId(0, 0), 0, 0, 0, 0, List.of(), AdmissionChain.EMPTY);
  }

  /** Returns the hello for a device that is not yet authorized, so it holds no addresses. */
  public static Hello ofIntroduction(DeviceId household, AdmissionChain admissions) {
    return new Hello(Purpose.INTRODUCTION, household, 0, 0, 0, 0, List.of(), admissions);
  }

  /** Returns this hello with those of {@code statements} that need the recovery key. */
  public Hello withKeyStatements(List<Statement> statements) {
    return new Hello(
        purpose,
        household,
        runId,
        linkId,
        lostLinkId,
        observablePort,
        addresses,
        admissions,
        selectKeyStatements(statements));
  }

  public byte[] encode() {
    ByteWriter writer =
        startFrame()
            .writeBoolean(true)
            .writeByte(purpose.ordinal())
            .writeDeviceId(household)
            .writeLong(runId)
            .writeLong(linkId)
            .writeLong(lostLinkId)
            .writeVarint(observablePort)
            .writeList(addresses, Address::write);
    return admissions.write(writer).writeList(keyStatements, Statement::write).toByteArray();
  }

  public static byte[] encodeRefusal(RefusedException refused) {
    ByteWriter writer = startFrame().writeBoolean(false).writeByte(refused.getRefusal().ordinal());
    if (refused.getRefusal() == Refusal.RETIRED) {
      writer.writeBytes(refused.getRetirements().encode());
    }
    return writer.toByteArray();
  }

  /**
   * Reads a hello.
   *
   * @throws RefusedException if the frame is a refusal or has another version
   */
  public static Hello read(Connection connection) throws IOException {
    ByteReader reader = new ByteReader(connection.readHandshakeFrame());
    try {
      if (reader.readInt() != MAGIC) {
        throw new ProtocolException("the other side is not hometree");
      }
      long version = reader.readVarint();
      if (version != PROTOCOL_VERSION) {
        throw RefusedException.ofVersion(version);
      }
      if (!reader.readBoolean()) {
        Refusal refusal = Refusal.values()[reader.readCount(Refusal.values().length - 1)];
        throw refusal == Refusal.RETIRED
            ? new RefusedException(refusal, RetirementNotice.decode(reader.readBytes()))
            : new RefusedException(refusal);
      }
      return new Hello(
          Purpose.values()[reader.readCount(Purpose.values().length - 1)],
          reader.readDeviceId(),
          reader.readLong(),
          reader.readLong(),
          reader.readLong(),
          reader.readCount(Address.MAX_PORT),
          reader.readList(Address::read),
          AdmissionChain.read(reader),
          selectKeyStatements(reader.readList(Statement::read)));
    } catch (HometreeException e) {
      throw new IOException("malformed hello: " + e.getMessage(), e);
    }
  }

  private static List<Statement> selectKeyStatements(List<Statement> statements) {
    return statements.stream()
        .filter(Statement::needsRecoveryKey)
        .limit(MAX_STATEMENT_COUNT)
        .toList();
  }

  private static ByteWriter startFrame() {
    return new ByteWriter().writeInt(MAGIC).writeVarint(PROTOCOL_VERSION);
  }
}
