package hometree.transport.membership;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.DeviceId;
import java.util.Collection;
import java.util.Set;

/**
 * The retirements that a peer knows. It bypasses replication, so that it also reaches a device that
 * cannot store records, or is far behind.
 *
 * @param unsigned see {@link MembershipLog#unsigned}
 * @param trusted the sender's active members, whose admissions a retirement may invalidate
 */
public record RetirementNotice(
    Set<DeviceId> unsigned, Set<DeviceId> trusted, Collection<Statement> statements) {
  static final RetirementNotice EMPTY = new RetirementNotice(Set.of(), Set.of(), Set.of());

  /** No replication message has this type. */
  private static final byte FRAME_TYPE = (byte) 0xfd;

  public static RetirementNotice of(Membership membership) {
    return new RetirementNotice(
        membership.log().unsigned(), membership.active().keySet(), membership.log().statements());
  }

  public static boolean isNotice(byte[] frame) {
    return frame.length > 0 && frame[0] == FRAME_TYPE;
  }

  public static RetirementNotice decode(byte[] frame) {
    ByteReader reader = ByteReader.ofChecksummed(frame);
    reader.readByte();
    return new RetirementNotice(
        Set.copyOf(reader.readList(ByteReader::readDeviceId)),
        Set.copyOf(reader.readList(ByteReader::readDeviceId)),
        reader.readList(Statement::read));
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeByte(FRAME_TYPE)
        .writeList(unsigned, ByteWriter::writeDeviceId)
        .writeList(trusted, ByteWriter::writeDeviceId)
        .writeList(statements, Statement::write)
        .toChecksummedArray();
  }
}
