package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** The page of a laptop uploads to the NAS. */
class UploadsIT extends WebPageFixture {
  private static final String VOLUME = "/Devices/nas/store";

  /** Lets the first part of a large file pass, and logs the offset of each part. */
  private static final String PART_INTERCEPTOR =
      """
      const send = fetch;
      window.offsets = [];
      window.fetch = (url, options) => {
        const offset = options?.method === "PUT" ? /offset=(\\d+)/.exec(url)?.[1] : undefined;
        if (offset) offsets.push(Number(offset));
        return offset > 0 && sessionStorage.stallsParts ? new Promise(() => {}) : send(url, options);
      };
      """;

  @BeforeAll
  void addManagedVolume() {
    nas.getClient()
        .sendRequest(
            "POST",
            "/v1/volumes",
            Map.of("path", getDirectory("store").toString(), "name", "store", "managed", true))
        .requireSuccess();
    household.waitUntilConverged();
    ((ChromiumBrowser) browser).addPageScript(PART_INTERCEPTOR);
  }

  @Test
  void pickingTheSamePhotosAgainSendsAndAddsNothing() throws IOException {
    Path first = writePickedFile("first.jpg", 20_000);
    Path second = writePickedFile("second.jpg", 30_000);
    pickFiles(first + "\n" + second);
    browser.replaceText("#upload-subdirectory", "roll");
    browser.clickElement("dialog .primary", "Upload");
    browser.waitForText("#uploads", "2 files added");
    browser.openPath(VOLUME + "/roll");
    browser.waitForText("#entries", "first.jpg", "second.jpg");
    browser.saveScreenshot("upload");

    pickFiles(first + "\n" + Files.copy(second, second.resolveSibling("image.jpg")));
    browser.waitForText("#uploads", "2 files already there");
    assertThat(browser.evaluateScript("return offsets.length")).isEqualTo(2L);
    assertThat(getDirectory("store/roll").toFile().list())
        .containsExactlyInAnyOrder("first.jpg", "second.jpg");
  }

  @Test
  void uploadResumesAfterThePageIsKilledAndWaitsForItsHost() throws IOException {
    Path video = writePickedFile("video.mov", 3_000_000);
    browser.openPath(VOLUME);
    browser.evaluateScript("return sessionStorage.stallsParts = 'true'");
    pickFiles(video.toString());
    browser.waitForExpression("document.querySelector('#uploads progress')?.value === 1 << 20");
    browser.waitUntil("the file is stored", this::isContentStored);
    assertThat(getDirectory("store").resolve("video.mov")).doesNotExist();

    nas.getClient().pauseSync();
    browser.evaluateScript("return delete sessionStorage.stallsParts");
    browser.getDriver().navigate().refresh();
    browser.waitForText("#uploads", "Waiting", "\"nas\"");
    nas.getClient().resumeSync();
    browser.waitForText("#uploads", "1 file added");
    assertThat(browser.evaluateScript("return Math.min(...offsets)")).isEqualTo(1L << 20);
    assertThat(Files.mismatch(getDirectory("store").resolve("video.mov"), video)).isEqualTo(-1);
  }

  @Test
  void restartOfThePagesDeviceNamesTheUnfinishedUpload() throws IOException {
    Path video = writePickedFile("interrupted.mov", 2_000_000);
    browser.openPath(VOLUME);
    browser.evaluateScript("return sessionStorage.stallsParts = 'true'");
    pickFiles(video.toString());
    browser.waitForText("#uploads", "Uploading 1 file");
    browser.evaluateScript("return sessionStorage.stallsParts = 'true'");

    int port = Integer.parseInt((String) browser.evaluateScript("return location.port"));
    laptop.stop();
    laptop.start(port);
    browser.waitForText("#uploads", "1 file not uploaded", "interrupted.mov", "pick it again");
    browser.evaluateScript("return delete sessionStorage.stallsParts");
    pickFiles(video.toString());
    browser.waitForText("#uploads", "1 file added");
    browser.waitForExpression("!document.getElementById('uploads').innerText.includes('not up')");
  }

  @Test
  void droppedFileIsUploadedAndItsDeletionCanBeUndone() {
    browser.openPath(VOLUME);
    browser.waitForExpression("!document.getElementById('upload-button').hidden");
    browser.evaluateScript(
        """
        const dataTransfer = new DataTransfer();
        dataTransfer.items.add(new File(["dropped"], "<b>note.txt"));
        dataTransfer.items.add(new File(["secret"], "device.key"));
        return document.querySelector("main").dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true }));
        """);
    browser.waitForText("#uploads", "1 file added", "1 file not uploaded", "reserved");
    browser.clickElement("#uploads button", "Close");
    Path stored = getDirectory("store").resolve("<b>note.txt");
    assertThat(stored).hasContent("dropped");

    laptop
        .getClient()
        .sendRequest("DELETE", "/dav" + VOLUME + "/%3Cb%3Enote.txt", null)
        .requireSuccess();
    browser.openPage("devices");
    browser.clickElement(".volume button", "Versions");
    browser.waitForText("dialog", "<b>note.txt");
    browser.clickElement("dialog button", "Restore");
    browser.waitForText("dialog", "No upload has been replaced");
    assertThat(stored).hasContent("dropped");
  }

  private boolean isContentStored() {
    return browser
        .evaluateScript(
            """
            return import(new URL("upload/queue-store.js", location))
              .then(async (store) => (await store.loadItems()).some((item) => item.content));
            """)
        .equals(true);
  }

  private void pickFiles(String paths) {
    browser.waitForExpression("!document.getElementById('upload-button').hidden");
    browser.getDriver().findElement(By.id("upload-input")).sendKeys(paths);
  }

  private Path writePickedFile(String name, int size) throws IOException {
    byte[] content = new byte[size];
    new Random(size).nextBytes(content);
    return Files.write(getDirectory("picked").resolve(name), content);
  }
}
