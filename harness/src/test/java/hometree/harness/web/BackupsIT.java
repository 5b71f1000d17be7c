package hometree.harness.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

class BackupsIT extends WebPageFixture {
  @Test
  void backsUpAFolderAndRestoresItWhileItsOwnerIsAway() throws IOException {
    String volume =
        addNasVolume("papers", Map.of("taxes/return.txt", "figures", "drafts/a.txt", "draft"));
    laptop.runCommand(
        "volume", "add", getDirectory("vault").toString(), "--name", "vault", "--managed");
    browser.openPath(volume);
    selectEntry("taxes");
    browser.clickElement(".details button", "Back up");
    browser.clickElement("dialog button.primary");
    browser.waitForText(".page", "Current", volume + "/taxes", "/Devices/laptop/vault");

    browser.openPath(volume);
    nas.getClient().pauseSync();
    browser.waitForExactTexts(".entry .availability", "Needs nas", "Backed up on laptop");
    nas.getClient().resumeSync();
    household.waitUntilConnected();
    browser.openPage("backups");

    laptop.runCommand("sync", "metered", "on");
    Files.writeString(getDirectory("papers").resolve("taxes/new.txt"), "later");
    nas.getClient().rescanVolumes();
    browser.waitForText(".page", "Incomplete", "No current copy of 1 file", "metered");
    browser.saveScreenshot("backups");

    browser.waitForText(".page button", "Verify");
    browser.signIn(nas);
    browser.openPage("backups");
    browser.waitForExactTexts(".pin button", "Restore", "Remove");
    browser.signIn(laptop);
    browser.openPage("backups");

    nas.getClient().pauseSync();
    browser.clickElement(".page button", "Restore");
    browser.clickElement("dialog button.primary");
    Path archive = getDirectory("downloads").resolve("taxes.zip");
    browser.waitUntil("the download", () -> archive.toFile().length() > 0);
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      assertThat(zip.getInputStream(zip.getEntry("return.txt"))).hasContent("figures");
      assertThat(zip.getInputStream(zip.getEntry("NOT RESTORED.txt")))
          .asString(UTF_8)
          .contains("new.txt");
    }
  }
}
