package hometree.transport.membership;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/** What a {@link Statement} says about the membership. A key is named by its fingerprint. */
public sealed interface Claim {
  /** Signed by the inviter of {@code device}. */
  record Admission(DeviceId device) implements Claim {}

  /** Signed by a member. {@code attempt} tells it from an earlier retirement that was reversed. */
  record Retirement(DeviceId device, int attempt) implements Claim {}

  /** Signed by a member. It reaches peers from, and on, a disk that can store no record. */
  record ClientRevocation(String clientId) implements Claim {}

  /**
   * Signed by the recovery key. From then on only the statements of {@code members} and of their
   * invitees count.
   *
   * @param members the devices that the issuer knew, except {@code expelled} ones and those that
   *     stay retired without a statement
   * @param expelled the devices that are retired for good, and whose statements are void
   * @param reversed the IDs of further statements that are void
   */
  record Order(Set<DeviceId> members, Set<DeviceId> expelled, Set<UUID> reversed) implements Claim {
    static final Order EMPTY = new Order(Set.of(), Set.of(), Set.of());

    /** Returns the order that has the effect of both. */
    Order uniteWith(Order other) {
      Set<DeviceId> allExpelled = unite(expelled, other.expelled);
      Set<DeviceId> allMembers = unite(members, other.members);
      allMembers.removeAll(allExpelled);
      return new Order(allMembers, allExpelled, unite(reversed, other.reversed));
    }

    boolean includesOrder(Order other) {
      return uniteWith(other).equals(this);
    }

    static Order read(ByteReader reader) {
      return new Order(
          Set.copyOf(reader.readList(ByteReader::readDeviceId)),
          Set.copyOf(reader.readList(ByteReader::readDeviceId)),
          Set.copyOf(reader.readList(item -> new UUID(item.readLong(), item.readLong()))));
    }

    ByteWriter write(ByteWriter writer) {
      return writer
          .writeList(new TreeSet<>(members), ByteWriter::writeDeviceId)
          .writeList(new TreeSet<>(expelled), ByteWriter::writeDeviceId)
          .writeList(
              new TreeSet<>(reversed),
              (item, id) ->
                  item.writeLong(id.getMostSignificantBits())
                      .writeLong(id.getLeastSignificantBits()));
    }

    private static <T> Set<T> unite(Collection<T> first, Collection<T> second) {
      Set<T> union = new TreeSet<>(first);
      union.addAll(second);
      return union;
    }
  }

  /** Signed by the recovery key that {@code key} replaces. A first key signs its own. */
  record KeyChange(DeviceId key) implements Claim {}

  /**
   * Signed by a member that held the statement {@code order} before its key was replaced. Nothing
   * else tells that order from one that a finder of the replaced key has signed.
   */
  record Endorsement(UUID order) implements Claim {}

  static Claim read(ByteReader reader) {
    int kind = reader.readByte();
    return switch (kind) {
      case 0 -> new Admission(reader.readDeviceId());
      case 1 -> new Retirement(reader.readDeviceId(), reader.readCount(Integer.MAX_VALUE));
      case 2 -> Order.read(reader);
      case 3 -> new KeyChange(reader.readDeviceId());
      case 4 -> new ClientRevocation(reader.readString());
      case 5 -> new Endorsement(new UUID(reader.readLong(), reader.readLong()));
      default -> throw new MalformedDataException("unknown kind of statement " + kind);
    };
  }

  static ByteWriter write(ByteWriter writer, Claim claim) {
    return switch (claim) {
      case Admission(DeviceId device) -> writer.writeByte(0).writeDeviceId(device);
      case Retirement(DeviceId device, int attempt) ->
          writer.writeByte(1).writeDeviceId(device).writeVarint(attempt);
      case Order order -> order.write(writer.writeByte(2));
      case KeyChange(DeviceId key) -> writer.writeByte(3).writeDeviceId(key);
      case ClientRevocation(String clientId) -> writer.writeByte(4).writeString(clientId);
      case Endorsement(UUID order) ->
          writer
              .writeByte(5)
              .writeLong(order.getMostSignificantBits())
              .writeLong(order.getLeastSignificantBits());
    };
  }
}
