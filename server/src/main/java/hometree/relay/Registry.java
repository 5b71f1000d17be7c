package hometree.relay;

import hometree.model.DeviceId;
import hometree.transport.address.RelayToken;
import hometree.transport.relay.RelayMessage;
import hometree.transport.relay.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who is registered, and which streams they have. It alone decides who may be connected to whom:
 * only two devices that hold the same token. Thread-safe.
 */
final class Registry {
  private static final Duration BURST = Duration.ofMillis(100);

  /** A link carries a probe at least every 25 s, so only a reader's spare stream is this idle. */
  static final Duration MIN_EVICTED_IDLE_TIME = Duration.ofSeconds(35);

  /** A device's control connection. No method may block or call the registry. */
  interface Control {
    /** Sends {@code messages} in one write. */
    void sendMessages(List<RelayMessage> messages);

    default void sendMessage(RelayMessage message) {
      sendMessages(List.of(message));
    }

    void refuse(Refusal refusal);
  }

  record Totals(int householdCount, int deviceCount, int streamCount) {}

  private static final class Household {
    final String tokenFingerprint;
    final RateLimiter rate;
    final Map<DeviceId, Device> devices = new HashMap<>();

    /** For some of {@link #devices}, the registration before that one. */
    final Map<DeviceId, Device> supersededDevices = new HashMap<>();

    int streamCount;

    Household(String tokenFingerprint, RateLimiter rate) {
      this.tokenFingerprint = tokenFingerprint;
      this.rate = rate;
    }
  }

  /** One registration. */
  static final class Device {
    private final DeviceId id;
    private final Household household;
    private final Control control;
    private final long handle = RelayToken.generate().high() | 1;
    private final RelayToken secret = RelayToken.generate();
    private final ReplayWindow tickets = new ReplayWindow();
    private final Set<Splice> splices = new HashSet<>();

    private Device(DeviceId id, Household household, Control control) {
      this.id = id;
      this.household = household;
      this.control = control;
    }
  }

  private final RelayLimits limits;
  private final RelayMetrics metrics;
  private final LongSupplier nanoClock;
  private final Map<String, Household> households = new HashMap<>();
  private final Map<Long, Device> devicesByHandle = new HashMap<>();
  private final Map<RelayToken, Splice> waitingSplices = new HashMap<>();
  private int streamCount;

  Registry(RelayLimits limits, RelayMetrics metrics, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.limits = limits;
    this.metrics = metrics;
  }

  /**
   * Registers a device whose token is valid. Returns null if {@code control} was refused.
   *
   * <p>The previous registration of {@code id} is dead or that of a running copy. It loses its
   * streams and gets no further calls, but may still call, so that two copies do not keep evicting
   * each other.
   */
  synchronized @Nullable Device addDevice(DeviceId id, String tokenFingerprint, Control control) {
    Household existing = households.get(tokenFingerprint);
    Device previous = existing == null ? null : existing.devices.get(id);
    if (previous != null) {
      evictDevice(previous.household.supersededDevices.get(id));
      if (devicesByHandle.size() >= limits.deviceCount()) {
        evictDevice(previous);
      } else {
        List.copyOf(previous.splices).forEach(Splice::close);
        previous.household.devices.remove(id);
        announcePresence(previous.household, id, 0);
        previous.household.supersededDevices.put(id, previous);
      }
    }
    if (devicesByHandle.size() >= limits.deviceCount()
        || (existing != null && existing.devices.size() >= limits.householdDeviceCount())) {
      control.refuse(Refusal.DEVICE_LIMIT);
      return null;
    }
    Household household = existing != null ? existing : createHousehold(tokenFingerprint);
    households.put(tokenFingerprint, household);
    Device device = new Device(id, household, control);
    List<RelayMessage> answer = new ArrayList<>();
    answer.add(new RelayMessage.Registered(device.handle, device.secret));
    for (Device other : household.devices.values()) {
      answer.add(new RelayMessage.Presence(other.id, other.handle));
    }
    announcePresence(household, id, device.handle);
    control.sendMessages(answer);
    household.devices.put(id, device);
    devicesByHandle.put(device.handle, device);
    return device;
  }

  /** Ends the registration and its streams. Idempotent. */
  synchronized void removeDevice(Device device) {
    Household household = device.household;
    if (!devicesByHandle.remove(device.handle, device)) {
      return;
    }
    List.copyOf(device.splices).forEach(Splice::close);
    household.supersededDevices.remove(device.id, device);
    if (household.devices.remove(device.id, device)) {
      // A copy that still runs registers again, and a dead one is not announced.
      evictDevice(household.supersededDevices.get(device.id));
      announcePresence(household, device.id, 0);
      if (household.devices.isEmpty()) {
        households.remove(household.tokenFingerprint);
      }
    }
  }

  private void evictDevice(@Nullable Device device) {
    if (device != null) {
      device.control.refuse(Refusal.REPLACED);
      removeDevice(device);
    }
  }

  private static void announcePresence(Household household, DeviceId id, long handle) {
    RelayMessage presence = new RelayMessage.Presence(id, handle);
    Stream.concat(
            household.devices.values().stream(), household.supersededDevices.values().stream())
        .filter(other -> !other.id.equals(id))
        .forEach(other -> other.control.sendMessage(presence));
  }

  /** A reply does not say which registration of its receiver has asked, so both get it. */
  synchronized void forwardProbe(Device sender, RelayMessage.Probe probe) {
    if (devicesByHandle.containsKey(sender.handle)) {
      Household household = sender.household;
      RelayMessage message = new RelayMessage.Probe(sender.id, probe.isReply(), probe.sentNanos());
      Stream.of(
              household.devices.get(probe.device()),
              probe.isReply() ? household.supersededDevices.get(probe.device()) : null)
          .filter(Objects::nonNull)
          .forEach(receiver -> receiver.control.sendMessage(message));
    }
  }

  /** Returns the splice that {@code ticket} starts or completes, or null if it is refused. */
  synchronized @Nullable Splice redeemTicket(Ticket ticket) {
    Splice splice =
        switch (ticket) {
          case Ticket.Caller caller -> startSplice(caller);
          case Ticket.Callee callee -> waitingSplices.remove(callee.secret());
        };
    if (splice == null && ticket instanceof Ticket.Callee) {
      metrics.recordRefusal(Refusal.TICKET);
    }
    return splice;
  }

  /** Returns the device that has signed {@code ticket}, or null if it is forged or was used. */
  synchronized @Nullable Device redeemSignature(Ticket.Caller ticket) {
    Device caller = devicesByHandle.get(ticket.callerHandle());
    if (caller == null
        || !ticket.isSignedWith(caller.secret)
        || !caller.tickets.tryUse(ticket.sequence())) {
      metrics.recordRefusal(Refusal.TICKET);
      return null;
    }
    return caller;
  }

  synchronized List<String> listTokenFingerprints() {
    return List.copyOf(households.keySet());
  }

  synchronized void expelHousehold(String tokenFingerprint) {
    Household household = households.get(tokenFingerprint);
    if (household != null) {
      for (Device device : new ArrayList<>(household.devices.values())) {
        device.control.refuse(Refusal.TOKEN);
        removeDevice(device);
      }
    }
  }

  synchronized Totals getTotals() {
    return new Totals(households.size(), devicesByHandle.size(), streamCount);
  }

  private Household createHousehold(String tokenFingerprint) {
    return new Household(
        tokenFingerprint,
        new RateLimiter(limits.householdBytesPerSecond(), BURST, nanoClock.getAsLong()));
  }

  private @Nullable Splice startSplice(Ticket.Caller ticket) {
    Device caller = redeemSignature(ticket);
    if (caller == null) {
      return null;
    }
    Device callee = devicesByHandle.get(ticket.calleeHandle());
    if (callee == null || !caller.household.equals(callee.household)) {
      metrics.recordRefusal(Refusal.TICKET);
      return null;
    }
    Household household = caller.household;
    if ((household.streamCount >= limits.householdStreamCount()
            || streamCount >= limits.streamCount())
        && !tryEvictIdleStream(household)) {
      metrics.recordRefusal(Refusal.STREAM_LIMIT);
      return null;
    }
    RelayToken secret = RelayToken.generate();
    Splice splice =
        new Splice(household.rate, metrics, ended -> removeSplice(ended, secret, caller, callee));
    household.streamCount++;
    streamCount++;
    caller.splices.add(splice);
    callee.splices.add(splice);
    waitingSplices.put(secret, splice);
    callee.control.sendMessage(new RelayMessage.Call(caller.id, secret));
    return splice;
  }

  /** The evicted stream counts until its connections have closed, a moment later. */
  private boolean tryEvictIdleStream(Household household) {
    long nowNanos = nanoClock.getAsLong();
    Optional<Splice> idlest =
        household.devices.values().stream()
            .flatMap(device -> device.splices.stream())
            .filter(splice -> splice.getIdleNanos(nowNanos) >= MIN_EVICTED_IDLE_TIME.toNanos())
            .max(Comparator.comparingLong(splice -> splice.getIdleNanos(nowNanos)));
    idlest.ifPresent(Splice::close);
    return idlest.isPresent();
  }

  private synchronized void removeSplice(
      Splice splice, RelayToken secret, Device caller, Device callee) {
    if (caller.splices.remove(splice)) {
      callee.splices.remove(splice);
      waitingSplices.remove(secret);
      caller.household.streamCount--;
      streamCount--;
    }
  }
}
