package hometree.api.lan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.api.TestClient;
import hometree.api.TestDevice;
import hometree.node.SessionGate;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A phone at the members that did not pair it. */
class AnyMemberTest extends MembersFixture {
  private static final String NOTE_EDIT =
      "{'delivery_id':'00000000-0000-0000-0000-000000000001/%d','action':'annotate','id':'%s',"
          + "'edited_at':'2025-01-01T00:00:00Z','set':{'note':'%s'}}";

  @Test
  void memberEnforcesTheGrantAndItsChanges() throws Exception {
    nas.getClient().sendJson("PUT", "/v1/folders?path=/Kids", "{}").requireJson();
    nas.getClient().sendJson("PUT", "/v1/folders?path=/Tax", "{}").requireJson();
    pairPhone("");
    TestClient visitor = createVisitor(desktop);
    assertThat(visitor.get("/v1/list").getText()).contains("Kids", "Tax");
    visitor.get("/v1/lan").assertProblem(403, "forbidden");
    assertThat(visitor.get("/v1/lan/members").requireJson().path("members")).isEmpty();

    pairClient(nas, ",'folders':['/Kids'],'read_only':true");
    waitForSync(nas, desktop);

    assertThat(visitor.get("/v1/list").getText()).contains("Kids").doesNotContain("Tax");
    visitor.sendJson("POST", "/v1/offline/edits", "{}").assertProblem(403, "forbidden");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitedPhoneContinuesItsEditsThroughAnotherMember(boolean isAppliedTwice) throws Exception {
    String id = createUnpaidBill();
    pairPhone(",'folders':['/Unpaid']");
    TestClient visitor = createVisitor(desktop);
    String firstEdit = NOTE_EDIT.formatted(1, id, "paid");
    nas.node().setPaused(isAppliedTwice);
    phone.sendJson("POST", "/v1/offline/edits", firstEdit).requireJson();
    if (isAppliedTwice) {
      visitor.sendJson("POST", "/v1/offline/edits", firstEdit).requireJson();
      nas.node().setPaused(false);
    }
    waitForSync(nas, desktop, laptop);
    waitForSync(desktop, nas, laptop);

    createVisitor(laptop)
        .sendJson("POST", "/v1/offline/edits", NOTE_EDIT.formatted(2, id, "paid in full"))
        .requireJson();

    assertThat(
            laptop
                .getClient()
                .get("/v1/stat?id=" + id)
                .requireJson()
                .at("/attributes/note")
                .asText())
        .isEqualTo("paid in full");
  }

  @Test
  void memberThatIsBehindTakesOnlyAnEditWhoseDependenciesItHas() throws Exception {
    String id = createUnpaidBill();
    pairPhone("");
    nas.node().setPaused(true);
    TestClient.Reply reply =
        phone.sendJson("POST", "/v1/offline/edits", NOTE_EDIT.formatted(1, id, "typo"));
    String receipt = reply.requireJson().path("receipt").asText();
    String query = "{'receipts':['" + receipt + "']}";
    TestClient visitor =
        createVisitor(desktop).withHeader(SessionGate.HEADER, reply.getHeader(SessionGate.HEADER));
    JsonNode states = phone.sendJson("POST", "/v1/offline/receipts", query).requireJson();
    assertThat(states.at("/held/0").asText()).isEqualTo(receipt);
    assertThat(states.at("/replicated/0").asText()).isNotEqualTo(receipt);
    assertThat(visitor.sendJson("POST", "/v1/offline/receipts", query).getText())
        .doesNotContain(receipt);

    String edit = NOTE_EDIT.formatted(1, id, "typo");
    for (String refused :
        List.of(
            edit,
            edit.replace("'id'", "'required_changes':['" + receipt + "'],'id'"),
            edit.replace("'note':'typo'}", "'rating':'9'},'required_changes':[]"))) {
      visitor.sendJson("POST", "/v1/offline/edits", refused).assertProblem(503, "replica_behind");
    }
    visitor
        .sendJson("POST", "/v1/offline/edits", edit.replace("'id'", "'required_changes':[],'id'"))
        .requireJson();

    nas.node().setPaused(false);
    waitUntil(
        "a second member holds the NAS's application",
        () ->
            phone
                .sendJson("POST", "/v1/offline/receipts", query)
                .requireJson()
                .at("/replicated/0")
                .asText()
                .equals(receipt));
  }

  @Test
  void editWithoutItsBaseWaitsWhileAnotherMemberMayHaveIt() throws Exception {
    String id = createUnpaidBill();
    pairPhone("");
    nas.node().setPaused(true);
    String firstEdit = NOTE_EDIT.formatted(1, id, "typo");
    JsonNode first = phone.sendJson("POST", "/v1/offline/edits", firstEdit).requireJson();
    String base = first.path("first_change").asText();
    String edit =
        NOTE_EDIT.formatted(2, id, "").replace("'id'", "%s,'required_changes':['%s'],'id'");
    // It sends no session, as after an import or "Use it as it is".
    TestClient visitor = createVisitor(desktop);

    for (String member : List.of("base_revisions", "base_changes")) {
      String body = edit.formatted("'%s':['%s']".formatted(member, base), base);
      visitor.sendJson("POST", "/v1/offline/edits", body).assertProblem(503, "missing_base");
    }

    nas.node().setPaused(false);
    waitForSync(nas, desktop, laptop);
    String body = edit.formatted("'base_revisions':['%s']".formatted(base), base);
    JsonNode reply = visitor.sendJson("POST", "/v1/offline/edits", body).requireJson();
    assertThat(reply.path("duplicate").asBoolean()).isFalse();
    assertThat(visitor.get("/v1/stat?id=" + id).requireJson().path("attributes").has("note"))
        .isFalse();
  }

  @Test
  void editWhoseBaseNoMemberHasIsApplied() throws Exception {
    String id = createUnpaidBill();
    pairPhone("");
    String lost = "['0123456789abcdef-7']";
    String edit =
        NOTE_EDIT
            .formatted(1, id, "paid")
            .replace("'id'", "'base_revisions':" + lost + ",'required_changes':" + lost + ",'id'");

    waitUntil(
        "every member is connected",
        () -> phone.sendJson("POST", "/v1/offline/edits", edit).getText().contains("receipt"));

    assertThat(phone.get("/v1/stat?id=" + id).requireJson().at("/attributes/note").asText())
        .isEqualTo("paid");
  }

  /** Returns the ID of the only file of the rule folder "/Unpaid". */
  private String createUnpaidBill() throws IOException {
    Path disk = Files.createDirectory(root.resolve("disk"));
    Files.writeString(disk.resolve("bill.txt"), "12");
    TestClient owner = nas.getClient();
    owner.sendJson("POST", "/v1/volumes", "{'path':'" + disk + "','name':'disk'}").requireJson();
    owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();
    owner
        .sendJson("PUT", "/v1/folders?path=/Unpaid", "{'rule':'ext:txt -note:paid'}")
        .requireJson();
    return owner.get("/v1/stat?path=/Unpaid/bill.txt").requireJson().path("id").asText();
  }

  @Test
  void onlyAMembersTokenCrossesOrigins() throws Exception {
    pairPhone("");
    TestClient visitor = createVisitor(desktop);
    TestClient preflight =
        new TestClient(
            phone.http(), visitor.baseUrl(), Map.of("Access-Control-Request-Method", "GET"));

    assertThat(
            preflight
                .withHeader("Origin", "https://nas.lan")
                .send("OPTIONS", "/v1/list", "")
                .getHeader("Access-Control-Allow-Headers"))
        .contains("Authorization");
    assertThat(visitor.get("/v1/stat?path=/absent").getHeader("Access-Control-Allow-Origin"))
        .isEqualTo("*");
    for (String origin : List.of("https://example.test", "http://nas.lan", "null")) {
      preflight
          .withHeader("Origin", origin)
          .send("OPTIONS", "/v1/list", "")
          .assertProblem(403, "forbidden");
      visitor.withHeader("Origin", origin).get("/v1/list").assertProblem(403, "forbidden");
    }
    visitor.withToken(pairClient(desktop, "")).get("/v1/list").assertProblem(403, "forbidden");
    for (String token : List.of("member.", "member...", "member.x.y.z")) {
      visitor.withToken(token).get("/v1/lan/authority.crt").assertProblem(401, "unauthorized");
    }
  }

  @Test
  void revocationOnAnyMemberNamesThoseThatHaveNotConfirmed() throws Exception {
    pairPhone("");
    TestClient desktopVisitor = createVisitor(desktop);
    TestClient laptopVisitor = createVisitor(laptop);
    nas.node().setPaused(true);
    waitUntil(
        "the laptop is connected",
        () ->
            desktop.node().getStatus().peers().stream()
                .anyMatch(peer -> peer.connected() && peer.name().equals("laptop")));
    assertThat(readStatus(desktop).at("/other_clients/0/device").asText()).isEqualTo("nas");

    try (InputStream events = laptopVisitor.openStream("/v1/events").body()) {
      assertThat(events.readNBytes(5)).asString().isEqualTo("event");
      JsonNode status =
          desktop.getClient().send("DELETE", "/v1/lan/clients?name=Phone", "").requireJson();
      assertThat(status.at("/unconfirmed_revocations/0/devices").toString()).contains("nas");
      assertThatThrownBy(() -> events.transferTo(OutputStream.nullOutputStream()))
          .isInstanceOf(IOException.class);
    }

    for (TestClient visitor : List.of(desktopVisitor, laptopVisitor)) {
      assertThat(visitor.get("/v1/list").getHeader("WWW-Authenticate")).contains("invalid_token");
    }
    waitUntil(
        "only the NAS is unconfirmed",
        () ->
            readStatus(desktop)
                .at("/unconfirmed_revocations/0/devices")
                .toString()
                .equals("[\"nas\"]"));
    nas.node().setPaused(false);
    waitUntil(
        "all have confirmed", () -> readStatus(desktop).path("unconfirmed_revocations").isEmpty());
    phone.get("/v1/list").assertProblem(401, "unauthorized");
  }

  @Test
  void disabledListenerSuspendsItsPhonesWithoutRevokingThem() throws Exception {
    pairPhone("");
    TestClient visitor = createVisitor(desktop).withHeader("Origin", phone.baseUrl());

    nas.getClient().send("DELETE", "/v1/lan", "").requireJson();
    waitForSync(nas, desktop);
    assertThat(visitor.get("/v1/list").getHeader("WWW-Authenticate")).isEqualTo("Bearer");

    enableListener(nas, "'listen':'127.0.0.1:0'");
    waitForSync(nas, desktop);
    visitor.get("/v1/list").requireJson();
  }

  @Test
  void duplicateOnAnUnsyncedMemberDoesNotOutrankTheCorrection() throws Exception {
    Path disk = Files.createDirectory(root.resolve("disk"));
    Files.writeString(disk.resolve("a.txt"), "text");
    nas.addVolume(disk, "disk");
    pairPhone("");
    String id =
        phone.get("/v1/stat?path=/Devices/nas/disk/a.txt").requireJson().path("id").asText();
    TestClient visitor = createVisitor(desktop);
    String edit =
        "{'delivery_id':'"
            + UUID.randomUUID()
            + "/%d','edited_at':'%s','action':'annotate','id':'"
            + id
            + "','set':{'note':'%s'}}";
    String first = edit.formatted(1, "2020-01-02T00:00:00Z", "typo");
    nas.node().setPaused(true);

    visitor.sendJson("POST", "/v1/offline/edits", first).requireJson();
    visitor
        .sendJson(
            "POST", "/v1/offline/edits", edit.formatted(2, "2020-01-01T00:00:00Z", "corrected"))
        .requireJson();
    assertThat(phone.sendJson("POST", "/v1/offline/edits", first).getText()).contains("false");
    nas.node().setPaused(false);
    waitForSync(desktop, nas);

    JsonNode details = phone.get("/v1/stat?id=" + id).requireJson();
    assertThat(details.at("/attributes/note").asText()).isEqualTo("corrected");
    assertThat(details.path("conflicts")).isEmpty();
    assertThat(phone.get("/v1/conflicts").getText()).doesNotContain("typo");
    for (String time : List.of("yesterday", "1969-01-01T00:00:00Z", "+99999-01-01T00:00:00Z")) {
      phone
          .sendJson("POST", "/v1/offline/edits", edit.formatted(3, time, ""))
          .assertProblem(400, "invalid_request");
    }
  }

  @Test
  void sharedAuthorityServesEveryMemberUntilItIsReplaced() throws Exception {
    String fingerprint = SharedAuthorities.writeAuthority(nas.node().getReplica(), 0);
    waitForSync(nas, desktop, laptop);
    pairPhone("");
    createVisitor(desktop).get("/v1/list").requireJson();
    assertThat(readStatus(desktop).path("fingerprint").asText()).isEqualTo(fingerprint);
    assertThat(readStatus(desktop).path("shared_authority").asBoolean()).isTrue();

    JsonNode status = enableListener(nas, "'new_authority':true");
    waitForSync(nas, desktop);

    assertThat(readStatus(desktop).path("shared_authority").asBoolean()).isFalse();
    assertThat(
            List.of(
                fingerprint,
                status.path("fingerprint").asText(),
                readStatus(desktop).path("fingerprint").asText()))
        .doesNotHaveDuplicates();
    phone = new TestClient(createTlsClient(nas), phone.baseUrl(), phone.headers());
    waitForUrls();
    waitForSync(nas, desktop);
    createVisitor(desktop).get("/v1/list").requireJson();
  }

  @Test
  void memberServesItsOwnPhonesAndThoseOfTwoOthers() throws Exception {
    pairPhone("");
    for (TestDevice pairing : List.of(nas, laptop, desktop)) {
      String url = readStatus(pairing).at("/urls/1").asText();
      phone =
          new TestClient(createTlsClient(pairing), url, Map.of())
              .withToken(pairClient(pairing, ""));
      waitForUrls();
      waitForSync(pairing, nas, desktop, laptop);
      for (TestDevice other : List.of(nas, laptop, desktop)) {
        (other.equals(pairing) ? phone : createVisitor(other)).get("/v1/list").requireJson();
      }
    }
  }

  private static JsonNode readStatus(TestDevice device) {
    return device.getClient().get("/v1/lan").requireJson();
  }
}
