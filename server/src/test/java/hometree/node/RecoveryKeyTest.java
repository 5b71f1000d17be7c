package hometree.node;

import static hometree.node.TestHousehold.assertRefused;
import static hometree.node.TestHousehold.hasMarker;
import static hometree.node.TestHousehold.writeMarker;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Member;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A thief uses the device "stolen" before its retirement has reached the others. */
class RecoveryKeyTest {
  private final String key = RecoveryService.generateKey();
  @AutoClose private final TestHousehold household;
  private final Node nas;
  private final Node stolen;
  private final Node desktop;

  RecoveryKeyTest(@TempDir Path root) {
    household = new TestHousehold(root);
    nas = household.startFounder("nas");
    stolen = household.startMember(nas, "stolen");
    desktop = household.startMember(stolen, "desktop");
    waitForMembers("desktop nas stolen", nas, stolen, desktop);
  }

  @Test
  void keyReversesTheThiefsRetirementsAndInvitations() {
    installKeyEverywhere();
    nas.setPaused(true);
    nas.retireDevice("stolen");
    household.startMember(stolen, "accomplice");
    stolen.retireDevice("nas");
    waitForMembers("accomplice desktop stolen", desktop);
    nas.setPaused(false);
    waitUntil("the desktop has refused the NAS", nas::isRetired);

    nas.getRecoveryService().expelDevices(List.of("stolen"), key);

    waitForMembers("desktop nas", nas, desktop);
    assertSyncs(nas, desktop);
    desktop.close();
    Node restarted = household.startReady("desktop");
    Node laptop = household.startMember(restarted, "laptop");
    waitForMembers("desktop laptop nas", nas, restarted, laptop);
    assertThat(laptop.getRecoveryService().findTrustedKey())
        .isEqualTo(nas.getRecoveryService().findTrustedKey());

    laptop.retireDevice("nas");
    waitForMembers("desktop laptop", restarted, laptop);
  }

  @Test
  void deviceThatTheThiefRetiredIssuesTheOrder() {
    installKeyEverywhere();
    desktop.setPaused(true);
    stolen.retireDevice("desktop");
    waitForMembers("nas stolen", nas);
    Node tablet = household.startMember(nas, "tablet");
    nas.retireDevice("tablet");
    stolen.retireDevice("nas");
    waitUntil("the tablet is refused", tablet::isRetired);
    stolen.close();

    RecoveryService.Outcome outcome = nas.getRecoveryService().expelDevices(List.of("stolen"), key);
    desktop.setPaused(false);

    assertThat(outcome.reinstated()).extracting(DeviceStatus::name).contains("desktop");
    waitForMembers("desktop nas", nas, desktop);
    assertSyncs(nas, desktop);

    desktop.getRecoveryService().reinstateDevice("tablet", key);
    waitForMembers("desktop nas tablet", nas, desktop, tablet);
    assertSyncs(tablet, nas);
  }

  @Test
  void thiefCannotInstallOrReplaceAKey() {
    String thiefsKey = RecoveryService.generateKey();
    stolen.getRecoveryService().installKey(thiefsKey, null);
    waitUntil(
        "the NAS warns",
        () -> nas.getStatus().warnings().toString().contains("\"stolen\" has created"));
    assertThat(nas.getRecoveryService().findTrustedKey()).isNull();
    DeviceId fingerprint = nas.getRecoveryService().installKey(key, null);
    desktop.getRecoveryService().confirmKey(fingerprint, null);
    assertRefused(
        ErrorCode.ALREADY_EXISTS,
        "--replace",
        () -> nas.getRecoveryService().installKey(thiefsKey, null));
    assertRefused(
        ErrorCode.FORBIDDEN,
        "this device trusts",
        () -> desktop.getRecoveryService().expelDevices(List.of("nas"), thiefsKey));

    nas.setPaused(true);
    stolen.getRecoveryService().expelDevices(List.of("nas"), thiefsKey);
    waitForMembers("desktop stolen", desktop);
    nas.getRecoveryService().expelDevices(List.of("stolen"), key);
    nas.setPaused(false);

    waitForMembers("desktop nas", nas, desktop);
  }

  @Test
  void orderTakesEffectOnceTheKeyIsConfirmed() {
    nas.getRecoveryService().installKey(key, null);
    waitUntil("the key arrives", () -> !desktop.getRecoveryService().listAnnouncements().isEmpty());
    retireNasFromStolenDevice();
    nas.getRecoveryService().expelDevices(List.of("stolen"), key);
    nas.setPaused(false);
    String refusal = "device \"desktop\" refused because this device is retired";
    waitUntil(
        "the desktop has refused the NAS", () -> nas.getStatus().warnings().contains(refusal));
    assertThat(nas.isRetired()).isFalse();

    desktop.getRecoveryService().confirmKey(null, null);

    waitForMembers("desktop nas", nas, desktop);
    assertSyncs(nas, desktop);
  }

  @Test
  void replacedKeyIsAdoptedAndKeepsItsOrders() {
    installKeyEverywhere();
    retireNasFromStolenDevice();
    desktop.getRecoveryService().expelDevices(List.of("stolen"), key);
    DeviceId fingerprint =
        desktop.getRecoveryService().installKey(RecoveryService.generateKey(), key);
    nas.setPaused(false);

    waitUntil(
        "the NAS has adopted the key",
        () -> fingerprint.equals(nas.getRecoveryService().findTrustedKey()));
    waitForMembers("desktop nas", nas, desktop);
    assertThat(nas.getRecoveryService().listAnnouncements()).isEmpty();
  }

  @Test
  void keyThatIsReplacedBeforeAnOrderArrivesLeavesItInForceEverywhere() {
    installKeyEverywhere();
    nas.setPaused(true);
    household.startMember(stolen, "accomplice");
    waitForMembers("accomplice desktop nas stolen", desktop);
    stolen.retireDevice("desktop");
    waitUntil("the desktop knows of its retirement", desktop::isRetired);
    stolen.close();
    desktop.setPaused(true);
    nas.getRecoveryService().expelDevices(List.of("stolen"), key);
    String newKey = RecoveryService.generateKey();
    DeviceId fingerprint = desktop.getRecoveryService().installKey(newKey, key);
    nas.setPaused(false);
    desktop.setPaused(false);

    waitUntil(
        "the NAS has adopted the key",
        () -> fingerprint.equals(nas.getRecoveryService().findTrustedKey()));
    waitForMembers("desktop nas", nas, desktop);
    assertSyncs(desktop, nas);
    assertThat(nas.getStatus().warnings().toString()).contains("expulsion of \"stolen\"");

    nas.getRecoveryService().expelDevices(List.of("stolen"), newKey);
    assertThat(nas.getStatus().warnings().toString()).doesNotContain("expulsion");
  }

  @Test
  void withoutAKeyAPersonReversesTheRetirementsOnEachDevice() {
    retireNasFromStolenDevice();
    nas.getRecoveryService().expelDevices(List.of("stolen"), null);
    nas.setPaused(false);
    waitUntil("the desktop has refused the NAS", nas::isRetired);

    desktop.getRecoveryService().expelDevices(List.of("stolen"), null);

    waitForMembers("desktop nas", nas, desktop);
    assertSyncs(nas, desktop);
  }

  @Test
  void retirementOfAnEarlierVersionIsReversedOnlyIfTheThiefMadeIt() {
    installKeyEverywhere();
    Node sold = household.startMember(desktop, "sold");
    sold.close();
    nas.setPaused(true);
    writeUnsignedRetirement(desktop, sold);
    writeUnsignedRetirement(stolen, nas);
    waitForMembers("desktop stolen", desktop);

    desktop.getRecoveryService().expelDevices(List.of("stolen"), key);
    nas.setPaused(false);

    waitForMembers("desktop nas", nas, desktop);
  }

  private void installKeyEverywhere() {
    DeviceId fingerprint = nas.getRecoveryService().installKey(key, null);
    desktop.getRecoveryService().confirmKey(fingerprint, null);
    stolen.getRecoveryService().confirmKey(fingerprint, null);
  }

  private void retireNasFromStolenDevice() {
    nas.setPaused(true);
    stolen.retireDevice("nas");
    waitForMembers("desktop stolen", desktop);
  }

  private static void writeUnsignedRetirement(Node author, Node device) {
    author
        .getReplica()
        .write(transaction -> {
          Retirements.putRetirement(transaction, device.getReplica().getDeviceId(), List.of());
          return true;
        });
  }

  /** Waits until both the transport and the records of each node have the active {@code names}. */
  private static void waitForMembers(String names, Node... nodes) {
    Set<String> expected = Set.of(names.split(" "));
    for (Node node : nodes) {
      waitUntil(
          node.getStatus().name() + " has the members " + names,
          () ->
              node.listDevices().stream()
                      .filter(device -> !device.retired())
                      .map(DeviceStatus::name)
                      .collect(Collectors.toSet())
                      .equals(expected)
                  && node.getReplica().getSnapshot().getHousehold().getActiveMembers().stream()
                      .map(Member::name)
                      .collect(Collectors.toSet())
                      .equals(expected));
    }
  }

  private static void assertSyncs(Node writer, Node reader) {
    String marker = UUID.randomUUID().toString();
    waitUntil("the writer is active", () -> !writer.isRetired());
    writeMarker(writer, marker);
    waitUntil("the edit arrives", () -> hasMarker(reader, marker));
  }
}
