package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a page with a stored tree does between its start and the end of its first sync. */
class PhoneLaunchIT extends PairedPhoneFixture {
  @Test
  void firstSyncWaitsForNoListingOrInventory() throws IOException {
    relaunchWithNewFile(
        """
        navigator.locks.request("snapshot", { mode: "shared" }, () => new Promise(() => {}));
        let listingCount = 0;
        const [send, { getAllKeys }] = [fetch, IDBObjectStore.prototype];
        IDBObjectStore.prototype.getAllKeys = function (...parameters) {
          if (this.name === "chunks") listingCount++;
          return getAllKeys.apply(this, parameters);
        };
        window.fetch = (url, options) => {
          if (url === "v1/offline/delta") window.listingsBeforeSync ??= listingCount;
          return send(url, options);
        };
        // On a slow machine, a timer would start the page's other work before the request.
        const startTimer = setTimeout;
        window.setTimeout = (action, millis, ...rest) =>
          startTimer(action, "listingsBeforeSync" in window ? millis : 60_000, ...rest);
        """);

    browser.waitForText("#entries", "new.txt");
    assertThat(browser.evaluateScript("return listingsBeforeSync")).isEqualTo(0L);
  }

  @Test
  void storesTheReceivedPartsWhileTheResponseStalls() throws IOException {
    relaunchWithNewFile(
        """
        const send = fetch;
        window.fetch = async (url, options) => {
          if (url !== "v1/offline/delta") return send(url, options);
          const response = await send(url, { ...options, signal: null });
          const bytes = new Uint8Array(await response.arrayBuffer()).subarray(0, -1);
          return new Response(new ReadableStream({ start: (stream) => stream.enqueue(bytes) }));
        };
        """);

    browser.waitUntil(
        "a stored inventory",
        () ->
            runScript("return (await database.readKeys('chunks')).has('inventory')").equals(true));
  }

  @Test
  void treeWithAMissingValueIsNotUpToDateUntilThatIsFetchedAgain() {
    reloadOffline();
    browser.openPage("pins");
    Object id =
        runScript(
            """
            const { parts } = await (await import(new URL("offline/tree-sync.js", location))).loadManifest();
            const { id } = Object.values(parts).find((part) => part.segments).segments[0];
            await database.deleteValues("chunks", [`${id} bundle`]);
            await database.writeValue("chunks", new ArrayBuffer(8), "unused bundle");
            return id
            """);
    relaunchPage(
        """
        new MutationObserver(async () => {
          if (document.getElementById("sync-state")?.textContent !== "Up to date") return;
          const { modules } = await import(new URL("main.js", location));
          window.currentTree ??= JSON.stringify(modules["offline/background.js"].phoneState.manifest);
        }).observe(document, { childList: true, subtree: true, characterData: true });
        """);

    browser.waitForExpression("'currentTree' in window");
    assertThat(browser.evaluateScript("return currentTree"))
        .asString()
        .doesNotContain(id.toString());
    browser.waitUntil(
        "the deletion of the unused value",
        () ->
            runScript("return (await database.readKeys('chunks')).has('unused bundle')")
                .equals(false));
    reloadOffline();
    browser.openPath(VOLUME + "/trip");
    browser.waitForExactTexts(".entry-name", "ticket.txt");
  }

  @Test
  void deviceListingAppearsOnlyOnceASyncHasStoredIt() throws IOException {
    relaunchWithNewFile(
        """
        const send = fetch;
        const release = new Promise((resolve) => (window.releaseSync = resolve));
        window.fetch = async (url, options) => {
          if (url !== "v1/offline/delta") return send(url, options);
          const response = await send(url, options);
          const bytes = new Uint8Array(await response.arrayBuffer());
          const start = (stream) => release.then(() => (stream.enqueue(bytes), stream.close()));
          return new Response(new ReadableStream({ start }), response);
        };
        """);

    browser.waitForExactTexts(".entry-name", "trip");
    browser.evaluateScript("return releaseSync() ?? true");
    browser.waitForExactTexts(".entry-name", "trip", "new.txt");
  }

  private void relaunchWithNewFile(String script) throws IOException {
    reloadOffline();
    browser.openPath(VOLUME);
    writeFile("new.txt", "new");
    client.rescanVolumes();
    relaunchPage(script);
  }

  /** Loads the page again with a network, and runs {@code script} before it. */
  private void relaunchPage(String script) {
    String url = browser.evaluateScript("return location.href").toString();
    browser.navigateTo("about:blank");
    browser.sendDevToolsCommand(
        "Page.addScriptToEvaluateOnNewDocument", Map.of("source", "{" + script + "}"));
    browser.blockUrls();
    browser.navigateTo(url);
  }
}
