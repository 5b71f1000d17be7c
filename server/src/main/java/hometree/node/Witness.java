package hometree.node;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.DeviceId;
import hometree.model.VersionVector;
import hometree.transport.membership.Statement;
import java.util.List;
import java.util.Set;

/**
 * The state of a device, as it is recorded outside the state directory.
 *
 * @param digest the hash of the records and statements about access
 * @param members the other active members; empty in a file of version 0.4.0
 * @param statements the signed retirements and revocations, which the store may have refused
 */
record Witness(
    long digest,
    VersionVector vector,
    boolean hasOtherMembers,
    Set<DeviceId> members,
    Set<Statement> statements) {
  static final Witness NONE = new Witness(0, VersionVector.EMPTY, false, Set.of(), Set.of());
  static final int MAX_FILE_BYTES = 4 << 20;

  /**
   * Returns {@link #NONE} if another device than {@code device} has written {@code bytes}.
   *
   * @throws hometree.codec.MalformedDataException if they are damaged
   */
  static Witness decode(DeviceId device, byte[] bytes) {
    ByteReader reader = ByteReader.ofChecksummed(bytes);
    if (!reader.readDeviceId().equals(device)) {
      return NONE;
    }
    return new Witness(
        reader.readLong(),
        reader.readVector(),
        reader.readBoolean(),
        Set.copyOf(reader.hasRemaining() ? reader.readList(ByteReader::readDeviceId) : List.of()),
        Set.copyOf(reader.hasRemaining() ? reader.readList(Statement::read) : List.of()));
  }

  byte[] encode(DeviceId device) {
    return new ByteWriter()
        .writeDeviceId(device)
        .writeLong(digest)
        .writeVector(vector)
        .writeBoolean(hasOtherMembers)
        .writeList(members, ByteWriter::writeDeviceId)
        .writeList(statements, Statement::write)
        .toChecksummedArray();
  }
}
