package hometree.transport.relay;

import hometree.codec.ByteWriter;
import hometree.model.DeviceId;
import hometree.model.Sha256;
import hometree.transport.address.RelayUrl;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Chooses a household's relays by rendezvous hashing, so that its devices meet without a
 * coordinator, and the loss of a relay moves only that relay's households.
 */
final class RelaySelection {
  static final int REGISTRATION_COUNT = 2;

  /** By then every other device has also returned to a relay that works again. */
  static final Duration STABLE_AGE = Duration.ofSeconds(40);

  enum State {
    CONNECTING,
    FAILED,
    REGISTERED,
    /** Registered for at least {@link #STABLE_AGE}. */
    STABLE
  }

  private RelaySelection() {}

  /** Returns the first URL of each relay by rank, and then the further ones. */
  static List<RelayUrl> rankRelays(DeviceId household, Collection<RelayUrl> relays) {
    List<RelayUrl> firstUrls = groupByKey(relays).stream().map(List::getFirst).toList();
    return relays.stream()
        .sorted(
            Comparator.comparing((RelayUrl relay) -> !firstUrls.contains(relay))
                .thenComparingLong(relay -> computeWeight(household, relay)))
        .toList();
  }

  /**
   * Returns the relays to keep trying: all up to the second that has not failed, and those after it
   * that are in use until two before them are stable. A relay counts once, with all its tokens.
   *
   * @param states those of the relays that were selected last time
   */
  static List<RelayUrl> selectRelays(List<RelayUrl> rankedRelays, Map<RelayUrl, State> states) {
    List<RelayUrl> selection = new ArrayList<>();
    int workingCount = 0;
    int stableCount = 0;
    for (List<RelayUrl> urls : groupByKey(rankedRelays)) {
      List<State> urlStates =
          urls.stream().map(url -> states.getOrDefault(url, State.CONNECTING)).toList();
      boolean isStable = urlStates.contains(State.STABLE);
      boolean isInUse = isStable || urlStates.contains(State.REGISTERED);
      if (workingCount < REGISTRATION_COUNT || (isInUse && stableCount < REGISTRATION_COUNT)) {
        selection.addAll(urls);
        workingCount += urlStates.stream().allMatch(State.FAILED::equals) ? 0 : 1;
        stableCount += isStable ? 1 : 0;
      }
    }
    return selection;
  }

  private static Collection<List<RelayUrl>> groupByKey(Collection<RelayUrl> relays) {
    return relays.stream()
        .collect(Collectors.groupingBy(RelayUrl::key, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  private static long computeWeight(DeviceId household, RelayUrl relay) {
    byte[] input =
        new ByteWriter().writeDeviceId(household).writeDeviceId(relay.key()).toByteArray();
    return ByteBuffer.wrap(Sha256.computeDigest(input)).getLong();
  }
}
