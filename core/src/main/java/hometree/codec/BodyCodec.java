package hometree.codec;

import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.Presence;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.VersionVector;
import hometree.model.Volume;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Base64;

/** Converts the structured record values to and from {@link Body}. */
public final class BodyCodec {
  private BodyCodec() {}

  public static Body encodeMember(Member member) {
    byte[] publicKey = Base64.getDecoder().decode(member.publicKey());
    return createProperty(new ByteWriter().writeString(member.name()).writeBytes(publicKey));
  }

  public static Member decodeMember(DeviceId device, Body body) {
    ByteReader reader = new ByteReader(body.data());
    return new Member(
        device, reader.readString(), Base64.getEncoder().encodeToString(reader.readBytes()));
  }

  public static Body encodePresence(Presence presence) {
    return createProperty(
        new ByteWriter()
            .writeList(presence.addresses(), ByteWriter::writeString)
            .writeInt((int) presence.date().toEpochDay()));
  }

  public static Presence decodePresence(Body body) {
    ByteReader reader = new ByteReader(body.data());
    return new Presence(
        reader.readList(ByteReader::readString), LocalDate.ofEpochDay(reader.readInt()));
  }

  public static Body encodeVolume(Volume volume) {
    ByteWriter writer =
        new ByteWriter()
            .writeString(volume.name())
            .writeDeviceId(volume.host())
            .writeBoolean(volume.portable());
    return Body.of(RecordType.VOLUME, Id.NONE, writer.toByteArray());
  }

  public static Volume decodeVolume(Body body) {
    ByteReader reader = new ByteReader(body.data());
    return new Volume(reader.readString(), reader.readDeviceId(), reader.readBoolean());
  }

  /** Encodes {@code folder} as a child of {@code parent}, which is {@link Id#NONE} at the root. */
  public static Body encodeFolder(Id parent, Folder folder) {
    ByteWriter writer =
        new ByteWriter()
            .writeString(folder.name())
            .writeString(folder.rule())
            .writeList(folder.groupBy(), ByteWriter::writeString);
    return Body.of(RecordType.FOLDER, parent, writer.toByteArray());
  }

  public static Folder decodeFolder(Body body) {
    ByteReader reader = new ByteReader(body.data());
    return new Folder(
        reader.readString(), reader.readString(), reader.readList(ByteReader::readString));
  }

  public static Body encodeVector(VersionVector vector) {
    return createProperty(new ByteWriter().writeList(vector.getEntries(), ByteWriter::writeId));
  }

  public static VersionVector decodeVector(Body body) {
    return VersionVector.of(new ByteReader(body.data()).readList(ByteReader::readId));
  }

  /**
   * Checks that the readers of a record can decode {@code body}, so that one bad revision cannot
   * make a replica unreadable.
   *
   * @throws MalformedDataException if they cannot
   */
  public static void validate(RecordKey key, Body body) {
    try {
      if (key.subject().isNone()) {
        validateHouseholdProperty(key.field(), body);
      } else if (body.type() == RecordType.VOLUME && !body.deleted()) {
        decodeVolume(body);
      } else if (body.type() == RecordType.FOLDER && !body.deleted()) {
        decodeFolder(body);
      }
    } catch (HometreeException e) {
      throw new MalformedDataException("invalid value of " + key + ": " + e.getMessage());
    }
  }

  public static LocalDate decodeDate(Body body) {
    try {
      return LocalDate.parse(body.decodeText());
    } catch (DateTimeParseException e) {
      throw new MalformedDataException(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the device that a member, presence or retirement field names. */
  public static DeviceId parseDevice(String field) {
    return DeviceId.parse(field.substring(field.indexOf(':') + 1));
  }

  private static void validateHouseholdProperty(String field, Body body) {
    if (field.startsWith(Fields.RETIRED_PREFIX)) {
      parseDevice(field);
    } else if (field.startsWith(Fields.MEMBER_PREFIX) && !body.deleted()) {
      decodeMember(parseDevice(field), body);
    } else if (field.startsWith(Fields.PRESENCE_PREFIX) && !body.deleted()) {
      parseDevice(field);
      decodePresence(body);
    } else if (field.equals(Fields.ZONE_OFFSETS) && !body.deleted()) {
      ZoneOffsets.decode(body);
    } else if (field.equals(Fields.REACHED_DATE)) {
      decodeDate(body);
    }
  }

  private static Body createProperty(ByteWriter writer) {
    return Body.of(RecordType.PROPERTY, Id.NONE, writer.toByteArray());
  }
}
