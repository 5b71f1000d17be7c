package hometree.api;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.api.lan.SharedAuthorities;
import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.VersionVector;
import hometree.node.Node;
import hometree.node.SessionGate;
import hometree.replica.RollbackStatus;
import hometree.scan.status.IgnoreOptions;
import hometree.store.DirectoryTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restrictions of paired clients after a restore or a failed write. */
class RestoredAccessTest extends PairedClientFixture {
  /** The members that version 0.2.0 wrote. */
  private static final String RELEASED_SETTINGS =
      """
      {"address":"ADDRESS","names":[],"clients":[{"name":"tablet","token":"released-token",\
      "folder_ids":[],"read_only":false,"paired_at":"2027-01-08T12:00:00Z"}]}\
      """;

  @TempDir Path temporary;

  @Test
  void revocationSurvivesARestore() throws IOException {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    restoreBackupAfter(() -> owner.send("DELETE", "/v1/lan/clients?name=tablet", "").requireJson());

    tablet.get("/v1/list").assertProblem(401, "unauthorized");
    pairTablet(CHILD_FOLDERS).get("/v1/list").requireJson();
    tablet.get("/v1/list").assertProblem(401, "unauthorized");
  }

  @Test
  void narrowedGrantSurvivesARestore() throws IOException {
    TestClient tablet = pairTablet("'read_only':false");
    restoreBackupAfter(() -> pairTablet(CHILD_FOLDERS + ",'read_only':true"));

    tablet.get("/v1/stat?path=" + STORY_FILE).requireJson();
    tablet.get("/v1/stat?path=" + SECRET_FILE).assertProblem(404, "not_found");
    setNote(tablet, STORY_FILE, "note").assertProblem(403, "forbidden");
  }

  @Test
  void disabledListenerStaysOffAfterARestore() throws Exception {
    restoreBackupAfter(() -> owner.send("DELETE", "/v1/lan", "").requireJson());
    assertThat(owner.get("/v1/lan").requireJson().path("urls")).isEmpty();

    owner.sendJson("PUT", "/v1/lan", "{'listen':'127.0.0.1:0'}").requireJson();
    restartDevice();
    assertThat(owner.get("/v1/lan").requireJson().path("urls")).isNotEmpty();
  }

  @Test
  void changedListenerAddressSurvivesARestore() throws IOException {
    restoreBackupAfter(() -> {
      owner.send("DELETE", "/v1/lan", "").requireJson();
      owner.sendJson("PUT", "/v1/lan", "{'listen':'127.0.0.2:0'}").requireJson();
      owner.sendJson("PUT", "/v1/lan", "{'listen':'127.0.0.3:0'}").requireJson();
    });

    assertThat(owner.get("/v1/lan").requireJson().path("urls").toString()).contains("127.0.0.3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredDeviceWithoutAPeerRefusesPairedClientsUntilItIsAccepted(boolean isInPlace)
      throws IOException {
    TestClient tablet = pairTablet("'read_only':false");
    TestClient other = pairClient("other", CHILD_FOLDERS);
    Path backup = createBackup();
    other.get("/v1/list").requireJson();
    revokeTablet();
    device.close();
    // The witness would return the revocation.
    Files.delete(disk.resolve(".hometree/witness"));
    if (!isInPlace) {
      DirectoryTrees.deleteRecursively(device.home());
    }
    restoreInPlace(backup);
    restartDevice();

    tablet.get("/v1/list").assertProblem(503, "replica_behind");
    assertThat(tablet.get("/v1/status").getText()).contains("recovering").doesNotContain("peers");
    owner.get("/v1/list").requireJson();
    assertThat(owner.get("/v1/status").getText()).contains("sync accept-stale");

    revokeTablet();
    owner.send("POST", "/v1/sync/accept-stale", "").requireJson();
    restartDevice();
    tablet.get("/v1/list").assertProblem(401, "unauthorized");
    other.get("/v1/list").requireJson();
    assertThat(owner.get("/v1/status").requireJson().path("errors")).isEmpty();
  }

  @Test
  void restoredDeviceAcceptsADeliveryOnlyAfterAPeerHasReturnedItsReceipts() throws IOException {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    String edit =
        "{'delivery_id':'%s/1','action':'annotate','id':'%s','add_tags':['unpaid']}"
            .formatted(UUID.randomUUID(), getId(STORY_FILE));
    try (TestDevice laptop = device.enrolDevice(temporary.resolve("laptop"), "laptop")) {
      Path backup = createBackup();
      tablet.sendJson("POST", "/v1/offline/edits", edit).requireJson();
      var vector = device.node().getReplica().getSnapshot().getVector();
      waitUntil(
          "the laptop has synced", () -> laptop.node().getReplica().getSnapshot().covers(vector));
      laptop.node().setPaused(true);
      restoreInPlace(backup);
      owner.sendJson("POST", "/v1/offline/edits", edit).assertProblem(503, "replica_behind");

      laptop.node().setPaused(false);
      waitUntil("the tablet is served", () -> tablet.get("/v1/list").getStatus() == 200);
      assertThat(tablet.sendJson("POST", "/v1/offline/edits", edit).getText())
          .contains("\"duplicate\":true");
    }
    restartDevice();
    tablet.get("/v1/list").requireJson();
  }

  @Test
  void restoredDeviceSharesNoExcludedCredentialsAlthoughTheMarkerWasRestoredToo()
      throws IOException {
    Path keys = Files.createDirectory(disk.resolve(".ssh"));
    Files.writeString(keys.resolve("id_rsa"), "key");
    setCredentialsIncluded(true);
    Path backup = createBackup();
    copyFiles(disk.resolve(".hometree"), temporary.resolve("marker"));
    setCredentialsIncluded(false);
    device.close();
    Files.writeString(keys.resolve("id_ed25519"), "later key");
    copyFiles(temporary.resolve("marker"), disk.resolve(".hometree"));
    restoreInPlace(backup);

    owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();
    owner.get("/v1/stat?path=" + VOLUME + "/.ssh/id_ed25519").assertProblem(404, "not_found");
    assertThat(owner.get("/v1/content?path=" + VOLUME + "/.ssh/id_rsa").getStatus()).isEqualTo(503);
    assertThat(owner.get("/v1/content?path=" + STORY_FILE).getStatus()).isEqualTo(200);

    device.node().getVolumeManager().acceptVolume("disk");
    assertThat(owner.get("/v1/content?path=" + VOLUME + "/.ssh/id_ed25519").getText())
        .isEqualTo("later key");
  }

  @Test
  void restoreDoesNotReviveAUsedInvitation() throws IOException {
    String code = device.node().createInvitation(Node.DEFAULT_INVITATION_LIFETIME);
    Path backup = createBackup();
    Node.join(temporary.resolve("laptop"), code, "laptop");
    restoreInPlace(backup);
    owner.send("POST", "/v1/sync/accept-stale", "").requireJson();
    restartDevice();

    assertThatThrownBy(() -> Node.join(temporary.resolve("other"), code, "other"))
        .hasMessageContaining("restored");
  }

  @Test
  void revocationSurvivesTheRollbackOfAFileSystemSnapshot() throws IOException {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    TestClient other = pairClient("other", CHILD_FOLDERS);
    Path backup = createBackup();
    revokeTablet();
    rollBackSnapshot(backup);

    for (int startCount = 0; startCount < 2; startCount++) {
      other.get("/v1/list").assertProblem(503, "replica_behind");
      assertThat(tablet.get("/v1/list").getStatus()).isIn(401, 503);
      restartDevice();
    }

    owner.send("POST", "/v1/sync/accept-stale", "").requireJson();
    restartDevice();
    tablet.get("/v1/list").assertProblem(401, "unauthorized");
    pairTablet(CHILD_FOLDERS).get("/v1/list").requireJson();
  }

  @Test
  void rollbackOfEveryDiskWithoutAPeerContinuesFromTheSnapshot() throws IOException {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    String code = device.node().createInvitation(Node.DEFAULT_INVITATION_LIFETIME);
    Files.writeString(Files.createDirectory(disk.resolve(".ssh")).resolve("id_rsa"), "key");
    setCredentialsIncluded(true);
    device.close();
    copyFiles(disk.resolve(".hometree"), temporary.resolve("marker"));
    Path backup = createBackup();
    Node.join(temporary.resolve("laptop"), code, "laptop");
    revokeTablet();
    setCredentialsIncluded(false);
    device.close();
    copyFiles(temporary.resolve("marker"), disk.resolve(".hometree"));
    rollBackSnapshot(backup);
    owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();

    tablet.get("/v1/list").requireJson();
    assertThat(owner.get("/v1/content?path=" + VOLUME + "/.ssh/id_rsa").getText()).isEqualTo("key");
    Node.join(temporary.resolve("other"), code, "other");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tokenProvesARollbackOnlyByAChangeOfThisDevice(boolean isOwnChange) {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    Id last =
        device
            .node()
            .getReplica()
            .write(transaction -> transaction.put(RecordKey.ofHousehold("test"), Body.ofText("")));
    Id lost = new Id(isOwnChange ? last.stream() : last.stream() + 1, last.sequence() + 1000);
    ByteReader issued =
        new ByteReader(
            Base64.getUrlDecoder().decode(owner.get("/v1/status").getHeader(SessionGate.HEADER)));
    byte[] token =
        new ByteWriter()
            .writeByte(issued.readByte())
            .writeInt(issued.readInt())
            .writeVector(VersionVector.of(List.of(lost)))
            .toChecksummedArray();

    owner
        .withHeader(SessionGate.HEADER, Base64.getUrlEncoder().encodeToString(token))
        .get("/v1/status")
        .requireJson();

    assertThat(tablet.get("/v1/list").getStatus()).isEqualTo(isOwnChange ? 503 : 200);
  }

  @Test
  void invitationStaysUsedAfterTheRollbackOfAFileSystemSnapshot() throws IOException {
    String code = device.node().createInvitation(Node.DEFAULT_INVITATION_LIFETIME);
    Path backup = createBackup();
    Node.join(temporary.resolve("laptop"), code, "laptop");
    rollBackSnapshot(backup);

    assertThatThrownBy(() -> Node.join(temporary.resolve("other"), code, "other"))
        .hasMessageContaining("restored");
  }

  @Test
  void credentialsStayExcludedAfterTheRollbackOfAFileSystemSnapshot() throws IOException {
    Files.writeString(Files.createDirectory(disk.resolve(".ssh")).resolve("id_rsa"), "key");
    setCredentialsIncluded(true);
    device.addVolume(Files.createDirectory(temporary.resolve("second")), "second");
    device.close();
    copyFiles(disk.resolve(".hometree"), temporary.resolve("marker"));
    Path backup = createBackup();
    setCredentialsIncluded(false);
    device.close();
    copyFiles(temporary.resolve("marker"), disk.resolve(".hometree"));
    rollBackSnapshot(backup);
    owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();

    int status = owner.get("/v1/content?path=" + VOLUME + "/.ssh/id_rsa").getStatus();
    assertThat(status).isIn(404, 503);
  }

  @Test
  void deliveryIsNotRepeatedAfterTheRollbackOfAFileSystemSnapshot() throws IOException {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    String edit =
        "{'delivery_id':'%s/1','action':'annotate','id':'%s','add_tags':['unpaid']}"
            .formatted(UUID.randomUUID(), getId(STORY_FILE));
    Path backup = createBackup();
    tablet.sendJson("POST", "/v1/offline/edits", edit).requireJson();
    rollBackSnapshot(backup);

    String response = tablet.sendJson("POST", "/v1/offline/edits", edit).getText();
    assertThat(response).containsAnyOf("\"duplicate\":true", "replica_behind");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredDeviceWithoutAPeerShowsNoOlderFolderToAClientWithoutASession(boolean isSnapshot)
      throws IOException {
    device.enrolDevice(temporary.resolve("laptop"), "laptop").close();
    Path backup = createBackup();
    owner.send("DELETE", "/v1/folders?path=/Shared/Songs", "").requireJson();
    assertThat(owner.get("/v1/list?path=/Shared").requireJson().toString()).doesNotContain("Songs");
    if (isSnapshot) {
      rollBackSnapshot(backup);
    } else {
      restoreInPlace(backup);
    }

    owner.get("/v1/list?path=/Shared").assertProblem(503, "replica_behind");
    assertThat(owner.withHeader("Depth", "1").send("PROPFIND", "/dav/Shared/", "").getStatus())
        .isEqualTo(503);
    assertThat(owner.get("/v1/content?path=" + STORY_FILE).getStatus()).isEqualTo(200);
    assertThat(owner.get("/v1/list?allow_stale=true&path=/Shared").getText()).contains("Songs");

    owner.send("POST", "/v1/sync/accept-stale", "").requireJson();
    assertThat(owner.get("/v1/list?path=/Shared").getText()).contains("Songs");
  }

  @Test
  void rollbackAfterACrashIsDetectedIfItLosesOnlyTheLastEdit() throws IOException {
    device.enrolDevice(temporary.resolve("laptop"), "laptop").close();
    Path backup = createBackup();
    owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();
    Path witness = disk.resolve(".hometree/witness");
    byte[] before = Files.readAllBytes(witness);
    long startNanos = System.nanoTime();
    owner.send("DELETE", "/v1/folders?path=/Shared/Songs", "").requireJson();
    if (System.nanoTime() - startNanos >= TimeUnit.SECONDS.toNanos(1)) {
      // The response does not wait longer for a slow disk.
      waitUntil("the witness is written", () -> !Arrays.equals(readBytes(witness), before));
    }
    byte[] atCrash = Files.readAllBytes(witness);
    device.close();
    Files.write(witness, atCrash);
    rollBackSnapshot(backup);

    waitUntil(
        "the witness is read", () -> device.node().getReplica().getRollbackStatus().isProven());
    owner.get("/v1/list?path=/Shared").assertProblem(503, "replica_behind");
  }

  /** A disk that has not answered by the crash holds the same as one that was rolled back. */
  @Test
  void rollbackAfterACrashBeforeAnyDiskHasAnsweredContinuesFromTheSnapshot() throws IOException {
    device.enrolDevice(temporary.resolve("laptop"), "laptop").close();
    Path witness = disk.resolve(".hometree/witness");
    Path backup = createBackup();
    byte[] beforeEdit = Files.readAllBytes(witness);
    owner.send("DELETE", "/v1/folders?path=/Shared/Songs", "").requireJson();
    device.close();
    Files.write(witness, beforeEdit);
    rollBackSnapshot(backup);

    assertThat(owner.get("/v1/list?path=/Shared").requireJson().findValuesAsText("name"))
        .contains("Songs");
  }

  private static byte[] readBytes(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void snapshotFromBeforeTheFirstJoinShowsNoOlderTree() throws IOException {
    Path backup = createBackup();
    device.enrolDevice(temporary.resolve("laptop"), "laptop").close();
    rollBackSnapshot(backup);

    owner.get("/v1/list?path=/Shared").assertProblem(503, "replica_behind");
  }

  @Test
  void retirementSurvivesARestoreWithoutAPeer() throws IOException {
    device.enrolDevice(temporary.resolve("laptop"), "laptop").close();
    Path backup = createBackup();
    DeviceId laptop = device.node().retireDevice("laptop").id();
    restoreInPlace(backup);

    waitUntil("the witness returns the retirement", () -> device.node().isRetired(laptop));
  }

  @Test
  void restoredDeviceWaitsForAMemberThatJoinedAfterTheBackup() throws IOException {
    device.enrolDevice(temporary.resolve("laptop"), "laptop").close();
    Path backup = createBackup();
    device.enrolDevice(temporary.resolve("desktop"), "desktop").close();
    restoreInPlace(backup);
    RollbackStatus status = device.node().getReplica().getRollbackStatus();
    waitUntil("the witness is read", status::isProven);

    try (TestDevice laptop = TestDevice.start(temporary.resolve("laptop"))) {
      DeviceId laptopId = laptop.node().getReplica().getDeviceId();
      waitUntil("the laptop has nothing more", () -> status.hasCaughtUpWith(laptopId));
      owner.get("/v1/list?path=/Shared").assertProblem(503, "replica_behind");
      try (TestDevice _ = TestDevice.start(temporary.resolve("desktop"))) {
        waitUntil("the tree is shown", () -> owner.get("/v1/list").getStatus() == 200);
      }
    }
  }

  @Test
  void lossIsSettledByMembersThatConnectInDifferentRuns() throws IOException {
    List<String> members = List.of("laptop", "desktop");
    members.forEach(name -> device.enrolDevice(temporary.resolve(name), name).close());
    Path backup = createBackup();
    owner.send("DELETE", "/v1/folders?path=/Shared/Songs", "").requireJson();
    restoreInPlace(backup);

    for (String name : members) {
      RollbackStatus status = device.node().getReplica().getRollbackStatus();
      waitUntil("the loss is known", status::isProven);
      owner.get("/v1/list").assertProblem(503, "replica_behind");
      try (TestDevice member = TestDevice.start(temporary.resolve(name))) {
        DeviceId id = member.node().getReplica().getDeviceId();
        waitUntil(name + " has nothing more", () -> status.hasCaughtUpWith(id));
      }
      restartDevice();
    }

    assertThat(owner.get("/v1/list?path=/Shared").getText()).contains("Songs");
  }

  @Test
  void movedStateDirectoryShowsItsTreeWithoutAPeer() throws IOException {
    device.enrolDevice(temporary.resolve("laptop"), "laptop").close();
    device.close();
    copyFiles(device.home(), temporary.resolve("moved"));
    device =
        new TestDevice(temporary.resolve("moved"), device.node(), device.server(), device.http());
    restartDevice();

    assertThat(owner.get("/v1/list?path=/Shared").getText()).contains("Songs");
  }

  @Test
  void restoredDeviceThatIsTheOnlyMemberShowsItsBackup() throws IOException {
    Path backup = createBackup();
    owner.send("DELETE", "/v1/folders?path=/Shared/Songs", "").requireJson();
    restoreInPlace(backup);

    assertThat(owner.get("/v1/list?path=/Shared").getText()).contains("Songs");
    assertThat(owner.get("/v1/status").getText()).contains("restored");
  }

  @Test
  void rollbackThatAPeerRevealsRevivesNeitherAPhoneNorAnInvitation() throws IOException {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    String code = device.node().createInvitation(Node.DEFAULT_INVITATION_LIFETIME);
    try (TestDevice laptop = device.enrolDevice(temporary.resolve("laptop"), "laptop")) {
      Path backup = createBackup();
      Node.join(temporary.resolve("desktop"), code, "desktop");
      revokeTablet();
      var vector = device.node().getReplica().getSnapshot().getVector();
      waitUntil(
          "the laptop has synced", () -> laptop.node().getReplica().getSnapshot().covers(vector));
      rollBackSnapshot(backup);
      waitUntil(
          "the device has caught up",
          () ->
              device.node().getReplica().getSnapshot().covers(vector)
                  && !device.node().getStatus().recovering());
      // Applying a revocation aborts all connections, which must precede the test's requests.
      owner.get("/v1/lan").requireJson();
    }

    tablet.get("/v1/list").assertProblem(401, "unauthorized");
    assertThatThrownBy(() -> Node.join(temporary.resolve("other"), code, "other"))
        .hasMessageContaining("restored");
    String newCode = device.node().createInvitation(Node.DEFAULT_INVITATION_LIFETIME);
    restartDevice();
    assertThatThrownBy(() -> Node.join(temporary.resolve("other"), code, "other"))
        .hasMessageContaining("restored");
    Node.join(temporary.resolve("other"), newCode, "other");
  }

  @Test
  void listenerThatWasEnabledAgainStaysOnAfterARestore() throws IOException {
    List<JsonNode> statuses = new ArrayList<>();
    restoreBackupAfter(() -> {
      for (int index = 0; index < 2; index++) {
        owner.send("DELETE", "/v1/lan", "").requireJson();
        statuses.add(owner.sendJson("PUT", "/v1/lan", "{'listen':'127.0.0.2:0'}").requireJson());
      }
    });

    assertThat(owner.get("/v1/lan").requireJson().path("urls"))
        .isNotEmpty()
        .isEqualTo(statuses.getLast().path("urls"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedSettingsAreReportedUntilTheyAreReplaced(boolean isRestored) throws IOException {
    pairTablet(CHILD_FOLDERS);
    Path file = device.home().resolve("lan.json");
    byte[] backup = Files.readAllBytes(file);
    Files.write(file, new byte[backup.length]);
    restartDevice();
    waitUntil(
        "status names lan.json", () -> owner.get("/v1/status").getText().contains("lan.json"));

    if (isRestored) {
      Files.write(file, backup);
    } else {
      owner.sendJson("PUT", "/v1/lan", "{'listen':'127.0.0.1:0'}").requireJson();
    }

    waitUntil("the warning ends", () -> !owner.get("/v1/status").getText().contains("lan.json"));
    JsonNode status = owner.get("/v1/lan").requireJson();
    assertThat(status.path("enabled").asBoolean()).isTrue();
    assertThat(status.path("clients")).hasSize(isRestored ? 1 : 0);
  }

  @Test
  void revocationActsAlthoughItCannotBeSaved() throws IOException {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    Path file = device.home().resolve("lan.json");
    Files.delete(file);
    Files.createDirectory(file);
    Path log = device.home().resolve("revocations");
    waitUntil("the revocation log exists", () -> Files.exists(log));
    Path link = Files.createSymbolicLink(device.home().resolve("link"), device.home());
    Files.move(link, log, StandardCopyOption.ATOMIC_MOVE);

    assertThat(owner.send("DELETE", "/v1/lan/clients?name=tablet", "").getText())
        .contains("storage_failure");
    tablet.get("/v1/list").assertProblem(401, "unauthorized");

    Files.delete(file);
    waitUntil("the settings are saved", () -> Files.isRegularFile(file));
    assertThat(file).content().doesNotContain("tablet");
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true"})
  void revocationThatTheStateDiskRefusesOutlastsARestartThroughAPeerOrAVolume(
      boolean hasPeer, boolean isVolumeWritable) throws IOException {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    try (TestDevice laptop = device.enrolDevice(temporary.resolve("laptop"), "laptop")) {
      laptop.node().setPaused(!hasPeer);
      waitUntil(
          "the link has settled",
          () -> device.node().getStatus().peers().getFirst().connected() == hasPeer);
      List<Path> files =
          Stream.of("lan.json", "identity", "revocations").map(device.home()::resolve).toList();
      waitUntil("the revocation log exists", () -> Files.exists(files.getLast()));
      device
          .node()
          .getReplica()
          .setChangeGuard(() -> {
            throw new HometreeException(ErrorCode.STORAGE_FAILURE, "the disk is full");
          });
      for (Path file : files) {
        Files.copy(file, temporary.resolve(file.getFileName()));
        replaceWithDirectory(file);
      }
      Path witness = disk.resolve(".hometree/witness");
      waitUntil("the witness exists", () -> Files.exists(witness));
      byte[] atCrash = Files.readAllBytes(witness);

      assertThat(owner.send("DELETE", "/v1/lan/clients?name=tablet", "").getText())
          .contains("storage_failure");
      if (isVolumeWritable) {
        atCrash = Files.readAllBytes(witness);
      }
      if (hasPeer) {
        waitUntil("the peer knows", () -> !laptop.node().getRevokedClients().isEmpty());
      }
      device.close();
      Files.write(witness, atCrash);
      for (Path file : files) {
        Files.delete(file);
        Files.move(temporary.resolve(file.getFileName()), file);
      }
      restartDevice();

      if (hasPeer || isVolumeWritable) {
        waitUntil("it returns", () -> !device.node().getRevokedClients().isEmpty());
        // Applying a revocation aborts all connections, which must precede the test's requests.
        owner.get("/v1/lan").requireJson();
      }
      assertThat(tablet.get("/v1/list").getStatus())
          .isEqualTo(hasPeer || isVolumeWritable ? 401 : 200);
    }
  }

  /** The device may create {@code file} again at any moment. */
  private static void replaceWithDirectory(Path file) {
    waitUntil(file + " is a directory", () -> file.toFile().delete() && file.toFile().mkdir());
  }

  @Test
  void recoveringDeviceWaitsForTheAuthorityAndThenListens() throws Exception {
    SharedAuthorities.writeAuthority(device.node().getReplica(), 0);
    Files.delete(device.home().resolve("lan-authority"));
    restartDevice();
    String expected = owner.get("/v1/lan").requireJson().path("fingerprint").asText();
    String url = owner.get("/v1/lan").requireJson().at("/urls/0").asText();
    Path home = temporary.resolve("laptop");
    Node.join(home, device.node().createInvitation(Node.DEFAULT_INVITATION_LIFETIME), "laptop");
    Files.writeString(
        home.resolve("lan.json"),
        RELEASED_SETTINGS.replace("ADDRESS", URI.create(url).getAuthority()));
    device.node().setPaused(true);
    try (TestDevice laptop = TestDevice.start(home);
        HttpClient http = device.createTlsClient()) {
      TestClient client = laptop.getClient();
      assertThat(client.get("/v1/lan").getText()).contains("authority has not arrived");

      device.node().setPaused(false);
      waitUntil(
          "status reports that the address is in use",
          () -> laptop.node().getStatus().warnings().toString().contains("LAN listener"));
      owner.send("DELETE", "/v1/lan", "").requireJson();

      waitUntil("the laptop listens", () -> client.get("/v1/lan").getText().contains(expected));
      new TestClient(http, url, Map.of())
          .withToken("released-token")
          .get("/v1/status")
          .requireJson();
    }
  }

  @Test
  void pairedClientCannotWaiveRecovery() throws Exception {
    Path home = temporary.resolve("laptop");
    Node.join(home, device.node().createInvitation(Node.DEFAULT_INVITATION_LIFETIME), "laptop");
    Files.writeString(
        home.resolve("lan.json"), RELEASED_SETTINGS.replace("ADDRESS", "127.0.0.1:0"));
    device.node().setPaused(true);
    try (TestDevice laptop = TestDevice.start(home)) {
      String url =
          laptop
              .getClient()
              .sendJson("PUT", "/v1/lan", "{'listen':'127.0.0.1:0'}")
              .requireJson()
              .at("/urls/0")
              .asText();
      laptop.getClient().get("/v1/list?allow_stale=true").requireJson();
      try (HttpClient http = laptop.createTlsClient()) {
        TestClient tablet = new TestClient(http, url, Map.of()).withToken("released-token");
        assertThat(tablet.get("/v1/status").getText())
            .contains("recovering")
            .doesNotContain("peers", "volumes");
        for (String route : List.of("list?allow_stale=true", "devices", "volumes", "events")) {
          tablet.get("/v1/" + route).assertProblem(503, "replica_behind");
        }
      }
    }
  }

  private void setCredentialsIncluded(boolean isIncluded) {
    device
        .node()
        .getVolumeManager()
        .updateOptions("disk", _ -> new IgnoreOptions(false, isIncluded));
    owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();
  }

  private void revokeTablet() {
    owner.send("DELETE", "/v1/lan/clients?name=tablet", "").requireJson();
  }

  private Path createBackup() throws IOException {
    Path backup = temporary.resolve("backup");
    device.close();
    copyFiles(device.home(), backup);
    restartDevice();
    return backup;
  }

  private void rollBackSnapshot(Path backup) throws IOException {
    // A rollback keeps each inode, so that this file stays consistent with its own.
    Files.delete(backup.resolve("inode"));
    restoreInPlace(backup);
  }

  /** Overwrites the top-level files, which keep their inodes, and replaces the directories. */
  private void restoreInPlace(Path backup) throws IOException {
    device.close();
    for (String name : List.of("store", "store-mirror", "index")) {
      DirectoryTrees.deleteRecursively(device.home().resolve(name));
    }
    copyFiles(backup, device.home());
    restartDevice();
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path copy = target.resolve(source.relativize(file));
        Files.createDirectories(copy.getParent());
        Files.write(copy, Files.readAllBytes(file));
      }
    }
  }

  /** Restores a backup from before {@code restriction}, and waits until it has caught up. */
  private void restoreBackupAfter(Runnable restriction) throws IOException {
    try (TestDevice laptop = device.enrolDevice(temporary.resolve("laptop"), "laptop")) {
      Path backup = createBackup();
      restriction.run();
      var vector = device.node().getReplica().getSnapshot().getVector();
      waitUntil(
          "the laptop has synced", () -> laptop.node().getReplica().getSnapshot().covers(vector));

      device = new TestDevice(backup, device.node(), device.server(), device.http());
      restartDevice();
      waitUntil(
          "the restored device has caught up",
          () ->
              device.node().getReplica().getSnapshot().covers(vector)
                  && !device.node().getStatus().recovering());
      // Applying a restriction aborts all connections, which must precede the test's requests.
      owner.get("/v1/lan").requireJson();
    }
  }
}
