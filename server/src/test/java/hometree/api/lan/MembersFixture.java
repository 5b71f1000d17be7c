package hometree.api.lan;

import static hometree.testing.Waiting.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.api.TestClient;
import hometree.api.TestDevice;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three members on their own loopback addresses, and a phone that trusts only the NAS. */
@Timeout(180)
@SuppressWarnings("NullAway.Init") // JUnit and pairPhone set the fields.
abstract class MembersFixture {
  @TempDir Path root;
  TestDevice nas;
  TestDevice desktop;
  TestDevice laptop;

  /** It calls the NAS. */
  TestClient phone;

  private final List<HttpClient> httpClients = new ArrayList<>();

  @BeforeEach
  void startHousehold() {
    nas = TestDevice.createHousehold(root.resolve("nas"), "nas");
    desktop = nas.enrolDevice(root.resolve("desktop"), "desktop");
    laptop = nas.enrolDevice(root.resolve("laptop"), "laptop");
  }

  @AfterEach
  void stopHousehold() {
    httpClients.forEach(HttpClient::shutdownNow);
    List.of(nas, desktop, laptop).forEach(TestDevice::close);
  }

  /** {@code members} are further ones of the pairing's request, each after a comma. */
  void pairPhone(String members) throws IOException, GeneralSecurityException {
    enableListener(desktop, "'listen':'127.0.0.2:0','names':['desktop.lan']");
    enableListener(laptop, "'listen':'127.0.0.3:0','names':['laptop.lan']");
    String url =
        enableListener(nas, "'listen':'127.0.0.1:0','names':['nas.lan']").at("/urls/1").asText();
    phone = new TestClient(createTlsClient(nas), url, Map.of()).withToken(pairClient(nas, members));
    waitForUrls();
    waitForSync(nas, desktop, laptop);
  }

  void waitForUrls() {
    waitUntil(
        "the phone gets the name and address of both other members",
        () -> listMembers().findValues("urls").stream().mapToInt(JsonNode::size).sum() == 4);
  }

  HttpClient createTlsClient(TestDevice device) throws IOException, GeneralSecurityException {
    httpClients.add(device.createTlsClient());
    return httpClients.getLast();
  }

  static String pairClient(TestDevice device, String members) {
    return device
        .getClient()
        .sendJson("POST", "/v1/lan/clients", "{'name':'phone'" + members + "}")
        .requireJson()
        .path("token")
        .asText();
  }

  static JsonNode enableListener(TestDevice device, String members) {
    return device.getClient().sendJson("PUT", "/v1/lan", "{" + members + "}").requireJson();
  }

  static void waitForSync(TestDevice source, TestDevice... targets) {
    var vector = source.node().getReplica().getSnapshot().getVector();
    for (TestDevice target : targets) {
      waitUntil("the sync", () -> target.node().getReplica().getSnapshot().covers(vector));
    }
  }

  JsonNode listMembers() {
    return phone.get("/v1/lan/members").requireJson();
  }

  /** Returns the phone as its page calls {@code device}, by its IP address. */
  TestClient createVisitor(TestDevice device) {
    String id = device.node().getReplica().getDeviceId().toString();
    JsonNode member =
        listMembers()
            .path("members")
            .valueStream()
            .filter(other -> other.path("id").asText().equals(id))
            .findAny()
            .orElseThrow();
    return new TestClient(phone.http(), member.at("/urls/1").asText(), Map.of())
        .withToken(member.path("token").asText())
        .withHeader("Origin", "https://nas.lan:7443")
        .withHeader("Sec-Fetch-Site", "cross-site");
  }
}
