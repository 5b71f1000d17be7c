package hometree.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hometree.api.access.Credential;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What a local user gains with the credentials that reach the API port of a stopped device. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class StoppedPortTest {
  private static final int OWN_UID = 0;
  private static final int SERVICE_UID = 990;
  private static final int OTHER_UID = 61_001;
  private static final int FAMILY_UID = 61_002;

  private TestDevice device;

  @BeforeEach
  void startDevice(@TempDir Path home) {
    device = TestDevice.createHousehold(home, "nas");
  }

  @AfterEach
  void stopDevice() {
    device.close();
  }

  @Test
  void passwordIsRefusedFromAnotherAccount() throws Exception {
    String password = Credential.deriveReader(device.server().getToken()).token();
    String headers = "Depth: 0\r\nAuthorization: Bearer " + password + "\r\n";
    device = device.restart();

    assertThat(sendRequest(OTHER_UID, "PROPFIND /dav/", headers, "")).startsWith("HTTP/1.1 403");
    assertThat(sendRequest(OWN_UID, "PROPFIND /dav/", headers, "")).startsWith("HTTP/1.1 207");
    assertThat(
            sendRequest(OWN_UID, "PROPFIND /dav/", headers + "Sec-Fetch-Site: same-origin\r\n", ""))
        .contains("403", "page_outdated");
    assertThat(sendRequest(SERVICE_UID, "PROPFIND /dav/", headers, "")).startsWith("HTTP/1.1 207");
  }

  @Test
  void cookieWorksOnlyForAccountsThatHaveSignedIn() throws Exception {
    String code =
        device.getClient().send("POST", "/v1/login-codes", "").requireJson().path("code").asText();
    String login =
        sendRequest(
            FAMILY_UID,
            "POST /v1/login",
            "Content-Type: application/json\r\n",
            "{\"code\":\"" + code + "\"}");
    MatchResult cookie =
        Pattern.compile("Set-Cookie: ([^;]+); Path=([^;]+)")
            .matcher(login)
            .results()
            .findFirst()
            .orElseThrow();
    String request = "GET " + cookie.group(2) + "v1/status";
    String headers = "Cookie: " + cookie.group(1) + "\r\n";
    device = device.restart();

    assertThat(sendRequest(OTHER_UID, request, headers, "")).contains("403", "another account");
    assertThat(sendRequest(SERVICE_UID, request, headers, "")).startsWith("HTTP/1.1 403");
    assertThat(sendRequest(FAMILY_UID, request, headers, "")).startsWith("HTTP/1.1 200");
    assertThat(sendRequest(OWN_UID, request, headers, "")).startsWith("HTTP/1.1 200");

    String scriptHeaders = headers + "Sec-Fetch-Site: same-origin\r\n";
    assertThat(sendRequest(OWN_UID, request, scriptHeaders, "")).contains("403", "page_outdated");
    String pageRequest = "GET " + cookie.group(2);
    String navigationHeaders = scriptHeaders + "Sec-Fetch-Mode: navigate\r\n";
    assertThat(sendRequest(OWN_UID, pageRequest, navigationHeaders, "")).contains("303", "code=");
    assertThat(sendRequest(OWN_UID, pageRequest, scriptHeaders, "")).doesNotContain("code=");
    assertThat(sendRequest(OTHER_UID, pageRequest, navigationHeaders, ""))
        .startsWith("HTTP/1.1 403");
  }

  /** Returns the response to a process of the account {@code uid}. */
  private String sendRequest(int uid, String requestLine, String headers, String body)
      throws IOException, InterruptedException {
    assumeTrue(
        new ProcessBuilder("setpriv", "--reuid=" + OTHER_UID, "true").start().waitFor() == 0,
        "changing the user ID needs root");
    String request =
        "%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n%s\r\n%s"
            .formatted(requestLine, body.length(), headers, body);
    Process process =
        new ProcessBuilder(
                "setpriv",
                "--reuid=" + uid,
                "bash",
                "-c",
                "exec 3<>/dev/tcp/127.0.0.1/$0 && printf %s \"$1\" >&3 && cat <&3",
                String.valueOf(URI.create(device.server().getUrl()).getPort()),
                request)
            .start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }
}
