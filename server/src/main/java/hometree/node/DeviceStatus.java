package hometree.node;

import hometree.model.DeviceId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One member of the household as this device sees it.
 *
 * @param local whether it is this device
 * @param cloned whether two copies of its state directory are running
 * @param bytesSent TCP payload sent to it since this process started
 * @param lastSeen when this device last had a link to it; null if it never had one
 * @param changesAhead changes that it holds and this device lacks
 * @param changesBehind changes that this device holds and it has not confirmed
 * @param clockSkewMillis its clock minus this device's
 * @param lastError why the last connection attempt failed; null while connected
 * @param route how a read would reach it, such as {@code through nas}; null if none would
 * @param addedAddresses those that a person has given for it on this device
 */
public record DeviceStatus(
    DeviceId id,
    String name,
    boolean local,
    boolean retired,
    boolean connected,
    boolean cloned,
    List<String> addresses,
    long bytesSent,
    long bytesReceived,
    @Nullable Instant lastSeen,
    long changesAhead,
    long changesBehind,
    long clockSkewMillis,
    @Nullable String lastError,
    @Nullable String route,
    List<String> addedAddresses) {
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);

  Optional<String> findClockWarning() {
    Duration skew = Duration.ofMillis(clockSkewMillis);
    if (skew.abs().compareTo(MAX_CLOCK_SKEW) <= 0) {
      return Optional.empty();
    }
    return Optional.of(
        "the clock of device \"%s\" is %d minutes %s this device's: correct the wrong clock"
            .formatted(name, skew.abs().toMinutes(), skew.isNegative() ? "behind" : "ahead of"));
  }
}
