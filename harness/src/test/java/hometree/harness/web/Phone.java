package hometree.harness.web;

import hometree.harness.process.DeviceProcess;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A browser profile that outlives its browser, and reaches a device's LAN listener by name. */
record Phone(DeviceProcess device, Path homeDirectory) {
  private static final String HOST_NAME = "hometree.lan";

  static Phone enableListener(DeviceProcess device, Path homeDirectory) {
    device
        .getClient()
        .sendRequest("PUT", "/v1/lan", Map.of("listen", "127.0.0.1:0", "names", List.of(HOST_NAME)))
        .requireSuccess();
    return new Phone(device, homeDirectory);
  }

  void installAuthority() {
    ChromiumBrowser.trustAuthority(
        homeDirectory,
        device.getClient().sendGet("/v1/lan/authority.crt").requireSuccess().getBody());
  }

  ChromiumBrowser startBrowser() {
    ChromiumBrowser browser = ChromiumBrowser.startInHome(homeDirectory, HOST_NAME);
    browser.setViewport(1360, 900);
    return browser;
  }

  /** Returns the sign-in link. */
  String pairClient(String folderPath) {
    return device
        .getClient()
        .sendRequest(
            "POST", "/v1/lan/clients", Map.of("name", "phone", "folders", List.of(folderPath)))
        .requireSuccess()
        .parseJson()
        .path("url")
        .asText();
  }

  /** Returns whether the stored tree is at least as new as the device's was at {@code millis}. */
  boolean isSynced(Browser browser, long millis) {
    return browser
        .evaluateScript(
            """
            return import(new URL("offline/tree-sync.js", location))
              .then(async (sync) => (await sync.loadManifest())?.syncMillis >= arguments[0]);
            """,
            millis)
        .equals(true);
  }

  void pairAndSync(Browser browser) {
    long startMillis = System.currentTimeMillis();
    browser.openSignInLink(pairClient("/"));
    browser.waitUntil("the tree is stored", () -> isSynced(browser, startMillis));
    browser.waitForExpression("navigator.serviceWorker.controller !== null");
  }
}
