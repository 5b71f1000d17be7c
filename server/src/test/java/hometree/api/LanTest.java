package hometree.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.decoder.Decoder;
import hometree.api.TestClient.Reply;
import hometree.http.Route;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The LAN listener, bound to loopback. */
@Timeout(60)
class LanTest {
  private TestDevice device;
  private JsonNode pairing;
  private TestClient anonymous;
  private TestClient phone;

  @BeforeEach
  void pairPhone(@TempDir Path directory) throws Exception {
    device = TestDevice.createHousehold(directory.resolve("home"), "laptop");
    TestClient owner = device.getClient();
    assertThat(owner.get("/v1/lan").requireJson().path("enabled").asBoolean()).isFalse();
    owner
        .sendJson("POST", "/v1/lan/clients", "{'name':'phone'}")
        .assertProblem(400, "invalid_request");
    JsonNode status = owner.sendJson("PUT", "/v1/lan", "{'listen':'127.0.0.1:0'}").requireJson();
    pairing = owner.sendJson("POST", "/v1/lan/clients", "{'name':'phone'}").requireJson();
    anonymous = new TestClient(device.createTlsClient(), status.at("/urls/0").asText(), Map.of());
    phone = anonymous.withToken(pairing.path("token").asText());
  }

  @AfterEach
  void stopDevice() {
    anonymous.http().shutdownNow();
    device.close();
  }

  @Test
  void qrCodeSignsABrowserInUntilRevocation() throws Exception {
    String modules =
        pairing
            .path("qr_code")
            .valueStream()
            .map(JsonNode::asText)
            .collect(Collectors.joining("\n"));
    String url = new Decoder().decode(BitMatrix.parse(modules, "1", "0")).getText();
    assertThat(url).isEqualTo(pairing.path("url").asText()).startsWith(anonymous.baseUrl());
    Reply login =
        anonymous.sendJson("POST", "/v1/login", "{'code':'" + URI.create(url).getFragment() + "'}");
    String cookie = login.getHeader("Set-Cookie");
    assertThat(cookie).endsWith("; Secure");
    TestClient browser =
        anonymous
            .withHeader("Cookie", cookie.substring(0, cookie.indexOf(';')))
            .withHeader("Origin", anonymous.baseUrl());
    String base = login.requireJson().path("path").asText();

    try (InputStream events = browser.openStream(base + "v1/events").body()) {
      assertThat(events.readNBytes(5)).asString().isEqualTo("event");
      device.getClient().send("DELETE", "/v1/lan/clients?name=Phone", "").requireJson();
      assertThatThrownBy(() -> events.transferTo(OutputStream.nullOutputStream()))
          .isInstanceOf(IOException.class);
    }
    browser.get(base + "v1/list").assertProblem(401, "unauthorized");
    phone.get("/v1/list").assertProblem(401, "unauthorized");
  }

  @Test
  void pairedClientBrowsesButCannotAdminister() throws Exception {
    assertThat(phone.withHeader("Depth", "1").send("PROPFIND", "/dav/", "").getStatus())
        .isEqualTo(207);
    for (Route route : device.server().getRoutes()) {
      if (route.requiredRole() == Route.Role.OWNER) {
        phone.send(route.method(), route.path(), "").assertProblem(403, "forbidden");
      }
    }
    byte[] certificate =
        phone
            .get("/v1/list")
            .response()
            .sslSession()
            .orElseThrow()
            .getPeerCertificates()[1]
            .getEncoded();
    assertThat(HexFormat.ofDelimiter(":").parseHex(pairing.path("fingerprint").asText()))
        .isEqualTo(MessageDigest.getInstance("SHA-256").digest(certificate));
  }

  @Test
  void eachListenerAcceptsOnlyItsOwnTokens() {
    anonymous.get("/v1/list").assertProblem(401, "unauthorized");
    anonymous
        .withToken(device.server().getToken())
        .get("/v1/list")
        .assertProblem(401, "unauthorized");
    device
        .getClient()
        .withToken(pairing.path("token").asText())
        .get("/v1/list")
        .assertProblem(401, "unauthorized");
    phone
        .withHeader("Origin", "https://example.test")
        .get("/v1/list")
        .assertProblem(403, "forbidden");
  }

  @Test
  void listenerSurvivesARestartAndABadAddressUntilDisabled() {
    device = device.restart();
    String usedAddress = URI.create(device.server().getUrl()).getAuthority();
    device
        .getClient()
        .sendJson("PUT", "/v1/lan", "{'listen':'" + usedAddress + "'}")
        .assertProblem(400, "invalid_request");
    assertThat(phone.get("/v1/list").getStatus()).isEqualTo(200);

    device.getClient().send("DELETE", "/v1/lan", "").requireJson();
    assertThatThrownBy(() -> phone.get("/v1/list")).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void nameWithAPublicEndingNeedsANewAuthority() {
    String publicName = "'names':['nas.vpn.example']";
    TestClient owner = device.getClient();
    owner
        .sendJson("PUT", "/v1/lan", "{'names':['https://nas.lan']}")
        .assertProblem(400, "invalid_request");
    assertThat(
            owner
                .sendJson("PUT", "/v1/lan", "{" + publicName + "}")
                .assertProblem(400, "invalid_request"))
        .contains("--new-authority");

    JsonNode status =
        owner.sendJson("PUT", "/v1/lan", "{'new_authority':true," + publicName + "}").requireJson();

    assertThat(status.path("fingerprint")).isNotEqualTo(pairing.path("fingerprint"));
    assertThat(status.at("/urls/0").asText()).startsWith("https://nas.vpn.example:");
  }
}
