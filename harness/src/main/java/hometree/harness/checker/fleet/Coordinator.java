package hometree.harness.checker.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * The relays of a fleet, and the steps that its parts take together. Starting, killing and
 * gathering happen once, when every part has asked for them. Thread-safe.
 */
interface Coordinator {
  List<Integer> listRelayPorts();

  /** Returns one new URL of each relay. */
  List<String> inviteHousehold();

  void startStoppedRelays();

  /** Kills the relay that forwards the most bytes, and returns what it was doing. */
  JsonNode killBusiestRelay();

  /** Returns the metrics and CPU time of each running relay, since its last start. */
  JsonNode describeRelays();

  /** Returns the {@code values} of all parts. */
  List<JsonNode> gatherValues(List<JsonNode> values);

  default void awaitAllParts() {
    var _ = gatherValues(List.of());
  }
}
