package hometree.transport.relay;

import static hometree.transport.relay.RelaySelection.State.FAILED;
import static hometree.transport.relay.RelaySelection.State.REGISTERED;
import static hometree.transport.relay.RelaySelection.State.STABLE;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.DeviceId;
import hometree.transport.address.Address;
import hometree.transport.address.RelayToken;
import hometree.transport.address.RelayUrl;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelaySelectionTest {
  private final List<RelayUrl> relays =
      IntStream.range(1, 5)
          .mapToObj(index ->
              new RelayUrl(
                  new Address("relay", index), new DeviceId(index, 0), new RelayToken(0, 0)))
          .toList();

  @Test
  void householdsSpreadEvenlyAndALossMovesOnlyThoseOfThatRelay() {
    Map<RelayUrl, Integer> counts = new HashMap<>();
    for (int index = 0; index < 4000; index++) {
      DeviceId household = new DeviceId(0, index);
      List<RelayUrl> ranking = RelaySelection.rankRelays(household, relays);
      counts.merge(ranking.getFirst(), 1, Integer::sum);
      assertThat(RelaySelection.rankRelays(household, relays.subList(1, 4).reversed()))
          .isEqualTo(ranking.stream().filter(relay -> !relay.equals(relays.getFirst())).toList());
    }
    assertThat(counts.values())
        .hasSize(4)
        .allSatisfy(count -> assertThat(count).isBetween(900, 1100));
  }

  @Test
  void substituteIsKeptUntilTheRelayThatItReplacedIsStable() {
    assertThat(RelaySelection.selectRelays(relays, Map.of())).isEqualTo(relays.subList(0, 2));
    Map<RelayUrl, RelaySelection.State> states =
        new HashMap<>(Map.of(relays.get(0), FAILED, relays.get(1), STABLE));
    assertThat(RelaySelection.selectRelays(relays, states)).isEqualTo(relays.subList(0, 3));
    states.putAll(Map.of(relays.get(0), REGISTERED, relays.get(2), STABLE));
    assertThat(RelaySelection.selectRelays(relays, states)).isEqualTo(relays.subList(0, 3));
    states.put(relays.get(0), STABLE);
    assertThat(RelaySelection.selectRelays(relays, states)).isEqualTo(relays.subList(0, 2));
  }
}
