package hometree.api;

import static hometree.testing.Waiting.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class LanSettingsRestoreTest extends PairedClientFixture {
  @Test
  void backupIsReadAfterTheDamagedFileWasDeleted() throws IOException {
    pairTablet(CHILD_FOLDERS);
    Path file = device.home().resolve("lan.json");
    byte[] backup = Files.readAllBytes(file);
    Files.write(file, new byte[backup.length]);
    restartDevice();
    Files.delete(file);
    waitUntil("the error ends", () -> owner.get("/v1/lan").requireJson().path("error").isNull());

    Files.write(file, backup);

    waitUntil(
        "the client is paired",
        () -> owner.get("/v1/lan").requireJson().path("clients").size() == 1);
  }
}
