package hometree.node;

import static hometree.node.TestHousehold.assertRefused;
import static hometree.node.TestHousehold.createCode;
import static hometree.node.TestHousehold.hasMarker;
import static hometree.node.TestHousehold.writeMarker;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.ZoneOffsets;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HouseholdZone;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.platform.rocksdb.RocksKeyValueStore;
import hometree.store.KeyValueStore;
import hometree.sync.SyncEngine;
import hometree.transport.address.Address;
import hometree.transport.membership.Invitation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EnrolmentTest {
  private final TestHousehold household;
  private final Node nas;

  EnrolmentTest(@TempDir Path root) {
    household = new TestHousehold(root);
    nas = household.startFounder("nas");
  }

  @AfterEach
  void closeNodes() {
    household.close();
  }

  @Test
  void retiredDevicesCountTowardsTheEnrolmentLimit() {
    nas.getReplica()
        .write(transaction -> {
          for (int index = 2; index < InvitationService.MAX_ENROLMENT_COUNT; index++) {
            Member member = new Member(new DeviceId(1, index), "retired-" + index, "");
            Enroller.putMember(transaction, member);
            Retirements.putRetirement(transaction, member.id(), List.of());
          }
          return true;
        });
    household.startMember(nas, "last");

    assertRefused(
        ErrorCode.LIMIT_EXCEEDED, "retired ones included", () -> join("x", createCode(nas), "x"));
  }

  @Test
  void membersFindEachOtherAndSyncWithoutTheInviter() {
    Node laptop = household.startMember(nas, "laptop");
    Node phone = household.startMember(nas, "phone");
    waitUntil("all know each other", () -> laptop.getStatus().peers().size() == 2);
    nas.close();
    writeMarker(phone, "edit");

    waitUntil("the edit arrives", () -> hasMarker(laptop, "edit"));
    assertThat(laptop.getReplica().getSnapshot().getHousehold().timeZone().id())
        .isEqualTo(ZoneId.systemDefault().getId());
  }

  @Test
  void invitationIsUsedUpAcrossRestarts() {
    String code = createCode(nas);
    join("laptop", code, "laptop");
    nas.close();
    Node restarted = household.startReady("nas");

    assertRefused(ErrorCode.INVALID_INVITATION, "already been used", () -> join("x", code, "x"));
    assertThat(restarted.listDevices()).hasSize(2);
    join("x", createCode(restarted), "x");
  }

  @Test
  void sameDeviceCanRepeatAnInterruptedJoin() throws IOException {
    String code = createCode(nas);
    Enrolment first = join("laptop", code, "laptop");
    Files.delete(household.getHome("laptop").resolve("format"));

    assertThat(join("laptop", code, "laptop")).isEqualTo(first);
    assertThat(nas.listDevices()).hasSize(2);
  }

  @Test
  void lastDeviceWithinTheMemberLimitCanRepeatAnInterruptedJoin() throws IOException {
    nas.getReplica()
        .write(transaction -> {
          for (int index = 2; index < InvitationService.MAX_MEMBER_COUNT; index++) {
            Enroller.putMember(
                transaction, new Member(new DeviceId(1, index), "member-" + index, ""));
          }
          return true;
        });
    String code = createCode(nas);
    Enrolment first = join("last", code, "last");
    Files.delete(household.getHome("last").resolve("format"));

    assertThat(join("last", code, "last")).isEqualTo(first);
    assertRefused(ErrorCode.LIMIT_EXCEEDED, "retire one", () -> join("x", createCode(nas), "x"));
  }

  @Test
  void refusesExpiredUnknownAndMalformedInvitations() {
    String expired = nas.createInvitation(Duration.ofNanos(1));
    assertRefused(ErrorCode.INVALID_INVITATION, "expired", () -> join("x", expired, "x"));
    String code = createCode(nas);
    Invitation valid = Invitation.parse(code);
    String unknown = new Invitation(valid.inviter(), UUID.randomUUID(), valid.addresses()).encode();
    assertRefused(ErrorCode.INVALID_INVITATION, "does not know", () -> join("x", unknown, "x"));
    for (String malformed :
        List.of("", "hello", "ht1", code.substring(0, 60), code + "0", code.repeat(100))) {
      assertRefused(
          ErrorCode.INVALID_INVITATION, "copy the whole", () -> join("x", malformed, "x"));
    }
    assertRefused(
        ErrorCode.INVALID_REQUEST,
        "at most 7 days",
        () -> nas.createInvitation(Duration.ofDays(8)));
    assertThat(nas.listDevices()).hasSize(1);
    assertThat(StateDirectory.isInitialized(household.getHome("x"))).isFalse();
  }

  @Test
  void acceptsCodeAsPeoplePasteIt() {
    String code = createCode(nas);
    String pasted =
        " “" + code.substring(0, 40).toUpperCase(Locale.ROOT) + "\r\n" + code.substring(40) + "”.";
    assertThat(join("x", pasted, " Mum's phone ").name()).isEqualTo("Mum's phone");
  }

  @Test
  void secretIsNotSentToAnotherKeyOrWhileTheInviterIsDown() {
    Node foreign = household.startFounder("foreign");
    Invitation valid = Invitation.parse(createCode(nas));
    List<Address> elsewhere = Invitation.parse(createCode(foreign)).addresses();
    String diverted = new Invitation(valid.inviter(), valid.secret(), elsewhere).encode();
    assertRefused(
        ErrorCode.INVITER_UNREACHABLE, "another device answers", () -> join("x", diverted, "x"));

    nas.setPaused(true);
    assertRefused(ErrorCode.INVITER_UNREACHABLE, "paused", () -> join("x", valid.encode(), "x"));
  }

  @Test
  void refusesNameOfRunningDeviceWithoutUsingTheInvitation() {
    household.startMember(nas, "laptop");
    String code = createCode(nas);
    assertRefused(ErrorCode.ALREADY_EXISTS, "already called", () -> join("x", code, "NAS"));
    assertRefused(ErrorCode.ALREADY_EXISTS, "already called", () -> join("x", code, "laptop"));
    for (String name : List.of("", " ", "..", "a/b", "a\u001b[2J", "n".repeat(65))) {
      assertRefused(ErrorCode.INVALID_REQUEST, "invalid device name", () -> join("x", code, name));
    }
    assertThat(join("x", code, "tablet").notices()).isEmpty();
  }

  @Test
  void refusesNameThatWouldClashBelowDevices() throws IOException {
    Path drive = Files.createDirectory(household.getHome("drive"));
    nas.getVolumeManager().addVolume(drive, "travel", true, true);
    household.startMember(nas, "Straße");
    String code = createCode(nas);

    assertRefused(ErrorCode.ALREADY_EXISTS, "portable volume", () -> join("x", code, "Travel"));
    assertRefused(ErrorCode.ALREADY_EXISTS, "already called", () -> join("x", code, "STRASSE"));
  }

  @Test
  void interruptedJoinOfARetiredKeyNamesTheRemedy() throws IOException {
    join("laptop", createCode(nas), "laptop");
    Files.delete(household.getHome("laptop").resolve("format"));
    nas.retireDevice("laptop");

    assertRefused(
        ErrorCode.FORBIDDEN,
        "move its state directory away",
        () -> join("laptop", createCode(nas), "laptop"));
  }

  @Test
  void wipedDeviceJoinsAgainUnderItsName() {
    household.startMember(nas, "laptop").close();
    waitUntil("the link ends", () -> !nas.getStatus().peers().getFirst().connected());

    Enrolment enrolment = join("wiped", createCode(nas), "laptop");
    assertThat(enrolment.notices()).singleElement().asString().contains("laptop-old");
    assertThat(household.startReady("wiped").listDevices())
        .extracting(DeviceStatus::name)
        .containsExactly("laptop", "laptop-old", "nas");
  }

  @Test
  void retiredDevicesGiveUpTheirNameAndGetDistinctOnes() {
    for (String home : List.of("first", "second")) {
      join(home, createCode(nas), "laptop");
      nas.retireDevice("laptop");
    }

    assertThat(join("third", createCode(nas), "laptop").notices())
        .containsExactly("the earlier device \"laptop\" is now called \"laptop-old-2\"");
    assertThat(nas.listDevices())
        .extracting(DeviceStatus::name)
        .containsExactly("laptop", "laptop-old", "laptop-old-2", "nas");
  }

  @Test
  void aMemberSyncsAlthoughItDoesNotKnowTheTimeZone() {
    writeHouseholdProperty(Fields.TIME_ZONE, Body.ofText("Europe/Renamed"));
    Node laptop = household.startMember(nas, "laptop");
    assertThat(laptop.getStatus().warnings()).singleElement().asString().contains("Europe/Renamed");

    HouseholdZone rome = Objects.requireNonNull(ZoneOffsets.findLocal("Europe/Rome")).zone();
    HouseholdZone renamed = new HouseholdZone("Europe/Renamed", rome.rules());
    writeHouseholdProperty(Fields.ZONE_OFFSETS, new ZoneOffsets(renamed, "2999a").encode());
    waitUntil("the offsets arrive", () -> getZone(laptop).equals(renamed));
    assertThat(laptop.getStatus().warnings()).isEmpty();
  }

  @Test
  void aMemberReplacesTheOffsetsOfAnOlderDatabase() {
    HouseholdZone current = getZone(nas);
    HouseholdZone outdated = new HouseholdZone(current.id(), ZoneOffset.of("+01:23").getRules());
    writeHouseholdProperty(Fields.ZONE_OFFSETS, new ZoneOffsets(outdated, "1999a").encode());

    waitUntil("the offsets are replaced", () -> getZone(nas).equals(current));
  }

  private void writeHouseholdProperty(String field, Body body) {
    nas.getReplica().write(transaction -> transaction.put(RecordKey.ofHousehold(field), body));
  }

  private static HouseholdZone getZone(Node node) {
    return node.getReplica().getSnapshot().getHousehold().timeZone();
  }

  @Test
  void retiredDeviceIsRefusedEverywhereAndItsChangesStay() {
    Node laptop = household.startMember(nas, "laptop");
    Node phone = household.startMember(nas, "phone");
    writeMarker(phone, "before");
    waitUntil("the edit arrives", () -> hasMarker(nas, "before"));
    assertRefused(ErrorCode.INVALID_REQUEST, "itself", () -> nas.retireDevice("nas"));
    assertRefused(ErrorCode.NOT_FOUND, "tablet", () -> nas.retireDevice("tablet"));

    assertThat(nas.retireDevice("Phone").retired()).isTrue();
    waitUntil(
        "both refuse it",
        () ->
            phone.getStatus().warnings().stream().filter(w -> w.contains("refused")).count() == 2);
    assertRefused(ErrorCode.DEVICE_RETIRED, "--from-retired", () -> writeMarker(phone, "after"));
    assertRefused(
        ErrorCode.DEVICE_RETIRED,
        "retired",
        () -> phone.createInvitation(Node.DEFAULT_INVITATION_LIFETIME));
    writeMarker(nas, "private");
    waitUntil(
        "the edits arrive", () -> hasMarker(laptop, "private") && hasMarker(laptop, "before"));
    assertThat(hasMarker(phone, "private")).isFalse();
    assertThat(hasMarker(laptop, "after")).isFalse();
    assertThat(laptop.getStatus().peers()).extracting(DeviceStatus::name).containsExactly("nas");
  }

  @Test
  void recoveryEndsOnceARecoveringDeviceRetiresTheLostOne() {
    Node laptop = household.startMember(nas, "laptop");
    Node phone = household.startMember(nas, "phone");
    waitUntil(
        "both are connected to all",
        () ->
            Stream.of(laptop, phone)
                .allMatch(node ->
                    node.getStatus().peers().stream().filter(DeviceStatus::connected).count()
                        == 2));
    household.close();
    Node recoveringLaptop = startRecovering("laptop");
    Node recoveringPhone = startRecovering("phone");

    assertThat(recoveringLaptop.getStatus().recovering()).isTrue();
    recoveringLaptop.retireDevice("nas");

    waitUntil(
        "both are ready",
        () ->
            !recoveringLaptop.getStatus().recovering()
                && !recoveringPhone.getStatus().recovering());
  }

  @Test
  void stateDirectoryIsPrivateLockedAndVersioned() throws IOException {
    Path home = household.getHome("nas");
    assertThat(Files.getPosixFilePermissions(home))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThat(Files.getPosixFilePermissions(home.resolve("device.key")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertRefused(ErrorCode.ALREADY_EXISTS, "in use", () -> household.start("nas"));
    assertRefused(ErrorCode.ALREADY_EXISTS, "already holds", () -> Node.init(home, "other"));
    assertRefused(ErrorCode.NOT_FOUND, "hometree init", () -> household.start("missing"));
    nas.close();

    Files.write(home.resolve("device.key"), new byte[100]);
    assertRefused(ErrorCode.DAMAGED_DATA, "device.key", () -> household.start("nas"));
    Files.writeString(home.resolve("format"), "hometree state 99\n");
    assertRefused(ErrorCode.UNSUPPORTED_VERSION, "upgrade", () -> household.start("nas"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "device.key", "api.json", "store/receipt"})
  void initRefusesADirectoryInWhichItWouldReplaceAUsersFile(String name) throws IOException {
    Path home = household.getHome("documents");
    Path file = home.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, "mine");

    assertRefused(ErrorCode.ALREADY_EXISTS, "--home", () -> Node.init(home, "laptop"));
    assertThat(file).hasContent("mine");
    assertThat(home.toFile().list()).hasSize(1);
  }

  private Node startRecovering(String directoryName) {
    try (KeyValueStore store =
        RocksKeyValueStore.open(household.getHome(directoryName).resolve("store"))) {
      SyncEngine.markNew(store);
    }
    return household.start(directoryName);
  }

  private Enrolment join(String directoryName, String code, String name) {
    return Node.join(household.getHome(directoryName), code, name);
  }
}
