package hometree.harness.checker.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.checker.fleet.IsolationCheck.Observation;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each test plants one crossing in what device "d" of the second household shows. */
class IsolationCheckTest {
  @Test
  void separateHouseholdsPass() {
    assertThat(findViolations(Set.of("c"), "file-2", 1, List.of())).isEmpty();
  }

  @Test
  void foreignPeerFails() {
    assertThat(findViolations(Set.of("c", "a"), "file-2", 1, List.of()))
        .singleElement()
        .asString()
        .startsWith("d has the peers");
  }

  @Test
  void foreignFileFails() {
    assertThat(findViolations(Set.of("c"), "file-1", 1, List.of()))
        .containsExactly("d lists file file-1, as household 1 does");
  }

  @Test
  void foreignPresenceAtARelayFails() {
    assertThat(findViolations(Set.of("c"), "file-2", 2, List.of()))
        .containsExactly("d sees 2 other devices at a relay, but only 1 have its token");
  }

  @Test
  void acceptedForeignRequestFails() {
    assertThat(findViolations(Set.of("c"), "file-2", 1, List.of("a token")))
        .containsExactly("d has accepted a token");
  }

  private static List<String> findViolations(
      Set<String> peerIds, String fileId, int relayDeviceCount, List<String> acceptedRequests) {
    return IsolationCheck.findViolations(
        List.of(
            createObservation("a", 1, "b"),
            createObservation("b", 1, "a"),
            createObservation("c", 2, "d"),
            new Observation(
                "d",
                2,
                "d",
                peerIds,
                Set.of(fileId),
                Set.of("url-2"),
                relayDeviceCount,
                acceptedRequests)));
  }

  private static Observation createObservation(String id, int household, String peerId) {
    return new Observation(
        id,
        household,
        id,
        Set.of(peerId),
        Set.of("file-" + household),
        Set.of("url-" + household),
        1,
        List.of());
  }
}
