package hometree.replica;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.VersionVector;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of the latest restore that this device has detected. Any thread may read it, and
 * {@link RollbackStatus} serializes the writes.
 */
final class RestoreRecord {
  enum Phase {
    NONE,
    /** A member may hold changes that the restore has lost. */
    OPEN,
    /** Every member has had nothing more to send, or the operator has accepted the loss. */
    SETTLED
  }

  volatile Phase phase = Phase.NONE;

  /** The argument of the latest {@link RollbackStatus#markSuspected}. */
  volatile long copyId;

  /** The changes that the store once held, lacked when that was reported, and still waits for. */
  volatile VersionVector lost = VersionVector.EMPTY;

  /** The lost changes of all settled restores, which are no evidence of another. */
  volatile VersionVector waived = VersionVector.EMPTY;

  /** This device's streams that had ended when the restore was detected, each as a whole. */
  volatile VersionVector endedStreams = VersionVector.EMPTY;

  /** Whether {@link #lost} may include other changes than those of scans. */
  volatile boolean mayLackEdits;

  volatile boolean hadOtherMembers;

  /** Whether another member's bundle has ended a recovery since the restore. */
  volatile boolean isRecoveredByBundle;

  /** The other members of the lost state, whose enrolment may be lost with it. */
  final Set<DeviceId> formerMembers = ConcurrentHashMap.newKeySet();

  /** The members that have had nothing more to send since the restore. */
  final Set<DeviceId> exhaustedMembers = ConcurrentHashMap.newKeySet();

  /** The volumes that the operator has told this device to record without its peers. */
  final Set<Id> acceptedVolumes = ConcurrentHashMap.newKeySet();

  /** The volumes whose marker was read since the restore. */
  final Set<Id> checkedMarkers = ConcurrentHashMap.newKeySet();

  /** The volumes whose witness was read or written since the restore. */
  final Set<Id> checkedWitnesses = ConcurrentHashMap.newKeySet();

  /**
   * Returns an empty record if {@code stored} is null or damaged; the disks repeat the evidence.
   */
  static RestoreRecord decode(byte @Nullable [] stored) {
    RestoreRecord record = new RestoreRecord();
    if (stored == null) {
      return record;
    }
    try {
      ByteReader reader = ByteReader.ofChecksummed(stored);
      record.phase = reader.readBoolean() ? Phase.OPEN : Phase.SETTLED;
      record.copyId = reader.readLong();
      record.lost = reader.readVector();
      record.waived = reader.readVector();
      record.endedStreams = reader.readVector();
      record.mayLackEdits = reader.readBoolean();
      record.hadOtherMembers = reader.readBoolean();
      record.isRecoveredByBundle = reader.readBoolean();
      record.formerMembers.addAll(reader.readList(ByteReader::readDeviceId));
      record.exhaustedMembers.addAll(reader.readList(ByteReader::readDeviceId));
      record.acceptedVolumes.addAll(reader.readList(ByteReader::readId));
      record.checkedMarkers.addAll(reader.readList(ByteReader::readId));
      record.checkedWitnesses.addAll(reader.readList(ByteReader::readId));
      return record;
    } catch (MalformedDataException e) {
      return new RestoreRecord();
    }
  }

  /** {@link #phase} must not be {@link Phase#NONE}. */
  byte[] encode() {
    return new ByteWriter()
        .writeBoolean(phase == Phase.OPEN)
        .writeLong(copyId)
        .writeVector(lost)
        .writeVector(waived)
        .writeVector(endedStreams)
        .writeBoolean(mayLackEdits)
        .writeBoolean(hadOtherMembers)
        .writeBoolean(isRecoveredByBundle)
        .writeList(formerMembers, ByteWriter::writeDeviceId)
        .writeList(exhaustedMembers, ByteWriter::writeDeviceId)
        .writeList(acceptedVolumes, ByteWriter::writeId)
        .writeList(checkedMarkers, ByteWriter::writeId)
        .writeList(checkedWitnesses, ByteWriter::writeId)
        .toChecksummedArray();
  }
}
