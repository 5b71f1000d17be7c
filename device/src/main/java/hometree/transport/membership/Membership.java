package hometree.transport.membership;

import hometree.model.DeviceId;
import hometree.transport.address.Address;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Who may connect.
 *
 * @param active the published addresses of every member that is not retired
 * @param log the reasons for {@code retired}, which peers are told
 */
public record Membership(
    Map<DeviceId, List<Address>> active, Set<DeviceId> retired, MembershipLog log) {
  public Membership(Map<DeviceId, List<Address>> active, Set<DeviceId> retired) {
    this(active, retired, MembershipLog.EMPTY.addUnsigned(retired));
  }

  boolean isListed(DeviceId device) {
    return active.containsKey(device) || retired.contains(device);
  }
}
