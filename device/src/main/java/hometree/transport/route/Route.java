package hometree.transport.route;

import hometree.model.DeviceId;
import hometree.transport.address.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A way to carry a TLS connection to a device. Whoever forwards it sees only ciphertext, and the
 * two ends authenticate each other as on a direct connection.
 */
public sealed interface Route {
  /** A relay's bandwidth is somebody else's, so any chain of direct links is cheaper. */
  int RELAYED_HOP_COST = 100;

  Route DIRECT = new Direct();

  /** Returns the number of hops, with a relayed one counting {@link #RELAYED_HOP_COST}. */
  int cost();

  /** Returns a phrase for people, such as {@code through nas}. */
  String describe(Function<DeviceId, String> deviceNames);

  /** Returns the members from {@code source} to {@code target}, both included. */
  static List<DeviceId> createPath(DeviceId source, Route route, DeviceId target) {
    List<DeviceId> path = new ArrayList<>(List.of(source, target));
    if (route instanceof Chain chain) {
      path.addAll(1, chain.members());
    }
    return path;
  }

  /**
   * Returns the devices of {@code path} after {@code receiver}, or null unless {@code sender} is
   * the one before it.
   */
  static @Nullable List<DeviceId> findRemainingPath(
      List<DeviceId> path, DeviceId sender, DeviceId receiver) {
    int index = path.indexOf(receiver);
    return index >= 1 && path.get(index - 1).equals(sender)
        ? path.subList(index + 1, path.size())
        : null;
  }

  /** A TCP connection between the two devices, whichever of them dials. */
  record Direct() implements Route {
    @Override
    public int cost() {
      return 1;
    }

    @Override
    public String describe(Function<DeviceId, String> deviceNames) {
      return "direct";
    }
  }

  /** Through {@code members}, the first of which is a neighbor. It excludes both ends. */
  record Chain(List<DeviceId> members, int cost) implements Route {
    @Override
    public String describe(Function<DeviceId, String> deviceNames) {
      return members.stream().map(deviceNames).collect(Collectors.joining(" and ", "through ", ""));
    }
  }

  /** Through the relay at {@code address}, with which both devices are registered. */
  record Relayed(Address address) implements Route {
    @Override
    public int cost() {
      return RELAYED_HOP_COST;
    }

    @Override
    public String describe(Function<DeviceId, String> deviceNames) {
      return "through relay " + address;
    }
  }
}
