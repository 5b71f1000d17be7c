package hometree.node;

import static hometree.node.TestHousehold.assertRefused;
import static hometree.node.TestHousehold.createCode;
import static hometree.node.TestHousehold.hasMarker;
import static hometree.node.TestHousehold.writeMarker;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SessionGateTest {
  private final TestHousehold household;
  private final Node nas;

  SessionGateTest(@TempDir Path root) {
    household = new TestHousehold(root);
    nas = household.startFounder("nas");
  }

  @AfterEach
  void closeNodes() {
    household.close();
  }

  @Test
  void refusesNewerSessionUntilItsChangesArrive() {
    Node laptop = household.startMember(nas, "laptop");
    laptop.setPaused(true);
    writeMarker(nas, "edit");
    String token = nas.getSessionGate().issueToken(null);
    SessionGate gate = laptop.getSessionGate();

    gate.awaitReadable(null, false);
    gate.awaitReadable(token, true);
    // The token of a stale or refused response must not weaken the session.
    String reissued = gate.issueToken(token);
    assertRefused(ErrorCode.REPLICA_BEHIND, "session", () -> gate.awaitReadable(reissued, false));

    assertThat(laptop.getStatus().warnings()).singleElement().asString().contains("accept-stale");

    laptop.setPaused(false);
    waitUntil("the edit arrives", () -> hasMarker(laptop, "edit"));
    gate.awaitReadable(token, false);
    assertThat(laptop.getStatus().warnings()).isEmpty();
  }

  @Test
  void acceptStaleDurablyWaivesOnlyRefusedTokens() {
    Node laptop = household.startMember(nas, "laptop");
    laptop.setPaused(true);
    writeMarker(nas, "first");
    String refused = nas.getSessionGate().issueToken(null);
    assertRefused(ErrorCode.REPLICA_BEHIND, "accept-stale", () -> awaitReadable(laptop, refused));
    writeMarker(nas, "second");
    String later = nas.getSessionGate().issueToken(null);

    laptop.getSessionGate().acceptStale(null);
    laptop.close();
    Node restarted = household.startReady("laptop");
    awaitReadable(restarted, refused);
    assertRefused(ErrorCode.REPLICA_BEHIND, "session", () -> awaitReadable(restarted, later));
  }

  @Test
  void newDeviceRefusesRequestsUntilItCatchesUpOrAcceptsStale() {
    Node.join(household.getHome("phone"), createCode(nas), "phone");
    nas.setPaused(true);
    Node phone = household.start("phone");

    assertRefused(ErrorCode.REPLICA_BEHIND, "not caught up", () -> awaitReadable(phone, ""));
    assertThat(phone.getStatus().recovering()).isTrue();
    assertThat(phone.getStatus().peers()).extracting(DeviceStatus::name).containsExactly("nas");
    phone.getSessionGate().acceptStale(null);
    awaitReadable(phone, "");
  }

  @Test
  void restoredDeviceIsReadyOnlyWithTheChangesItLost() throws IOException {
    household.startMember(nas, "laptop").close();
    household.copyHome("laptop", "backup");
    Node laptop = household.startReady("laptop");
    writeMarker(laptop, "after the backup");
    waitUntil("the edit arrives", () -> hasMarker(nas, "after the backup"));
    laptop.close();

    assertThat(hasMarker(household.startReady("backup"), "after the backup")).isTrue();
  }

  @Test
  void refusesMalformedAndForeignTokens() {
    String token = nas.getSessionGate().issueToken(null);
    for (String malformed : List.of("?", "AAAA", token.substring(4), "A".repeat(100_000))) {
      assertRefused(ErrorCode.INVALID_REQUEST, "omit it", () -> awaitReadable(nas, malformed));
      awaitReadable(nas, nas.getSessionGate().issueToken(malformed));
    }
    Node foreign = household.startFounder("foreign");
    assertRefused(
        ErrorCode.INVALID_REQUEST, "another household", () -> awaitReadable(foreign, token));
  }

  private static void awaitReadable(Node node, String token) {
    node.getSessionGate().awaitReadable(token, false);
  }
}
