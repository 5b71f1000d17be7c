package hometree.node;

import static hometree.node.TestHousehold.createCode;
import static hometree.node.TestHousehold.hasMarker;
import static hometree.node.TestHousehold.writeMarker;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.Household;
import hometree.model.DeviceId;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The membership changes while the phone is disconnected. */
class UnknownMemberTest {
  private final TestHousehold household;
  private final Node nas;
  private final Node phone;

  UnknownMemberTest(@TempDir Path root) {
    household = new TestHousehold(root);
    nas = household.startFounder("nas");
    phone = household.startMember(nas, "phone");
    waitUntil(
        "the phone's address is replicated",
        () -> getRecords(nas).presences().containsKey(getId(phone)));
    phone.setPaused(true);
  }

  @AfterEach
  void closeNodes() {
    household.close();
  }

  @Test
  void syncsAfterEveryKnownMemberWasReplaced() {
    Node first = household.startMember(nas, "first");
    Node second = household.startMember(first, "second");
    nas.close();
    first.close();
    second.retireDevice("nas");
    second.retireDevice("first");
    writeMarker(second, "from-second");
    writeMarker(phone, "from-phone");

    phone.setPaused(false);

    waitUntil(
        "the edits arrive",
        () -> hasMarker(phone, "from-second") && hasMarker(second, "from-phone"));
    waitUntil(
        "the membership arrives",
        () ->
            phone.getStatus().peers().stream()
                .map(DeviceStatus::name)
                .toList()
                .equals(List.of("second")));
  }

  @Test
  void deviceRestoresTheEnrolmentThatItsInviterLost() {
    Enrolment laptop = Node.join(household.getHome("laptop"), createCode(nas), "laptop");
    nas.close();
    phone.setPaused(false);
    household.start("laptop");

    waitUntil("the member record arrives", () -> getRecords(phone).isActive(laptop.id()));
    assertThat(getRecords(phone).getDeviceName(laptop.id())).isEqualTo("laptop");
  }

  @Test
  void retirementKeepsTheDevicesThatItsWriterTrusted() {
    DeviceId withoutRecord = new DeviceId(7, 7);
    phone
        .getReplica()
        .write(transaction -> {
          Retirements.putRetirement(transaction, getId(nas), Set.of(getId(nas), withoutRecord));
          return true;
        });
    waitUntil("the device is listed", () -> listPeerIds(phone).equals(List.of(withoutRecord)));

    phone.retireDevice(withoutRecord.toString());

    waitUntil("the device is removed", () -> listPeerIds(phone).isEmpty());
    assertThat(Retirements.readTrustedDevices(phone.getReplica().getSnapshot()))
        .contains(getId(phone));
  }

  @Test
  void admittedDeviceStaysTrustedIfItDeliversItsInvitersRetirement() {
    Node.join(household.getHome("laptop"), createCode(nas), "laptop");
    nas.close();
    Node laptop = household.start("laptop");
    laptop
        .getReplica()
        .write(transaction -> {
          Retirements.putRetirement(transaction, getId(nas), Set.of(getId(phone)));
          return true;
        });

    phone.setPaused(false);
    waitUntil("the retirement arrives", () -> !getRecords(phone).isActive(getId(nas)));
    writeMarker(laptop, "from-laptop");

    waitUntil("the later edit arrives", () -> hasMarker(phone, "from-laptop"));
  }

  private static List<DeviceId> listPeerIds(Node node) {
    return node.getStatus().peers().stream().map(DeviceStatus::id).toList();
  }

  private static Household getRecords(Node node) {
    return node.getReplica().getSnapshot().getHousehold();
  }

  private static DeviceId getId(Node node) {
    return node.getReplica().getDeviceId();
  }
}
