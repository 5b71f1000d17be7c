package hometree.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses a rule folder whose files are on two of three processes. */
class CopyEntriesIT {
  private static final String PHOTO = "/Photos/IMG_1.JPG";

  @TempDir Path directory;

  @Test
  void showsOneEntryThroughEveryInterfaceWhileItsOwnerIsAway() throws IOException {
    byte[] video = new byte[5 << 20];
    new Random(1).nextBytes(video);
    try (LocalHousehold household = LocalHousehold.start(directory, "nas", "laptop", "phone")) {
      for (String name : new String[] {"laptop", "nas"}) {
        Path volume = Files.createDirectory(directory.resolve(name + "-files"));
        Files.writeString(volume.resolve("IMG_1.JPG"), "still");
        Files.write(volume.resolve("IMG_1.MOV"), video);
        household.getDevice(name).getClient().addVolume(volume, "home");
      }
      DeviceProcess phone = household.getDevice("phone");
      phone.getClient().putFolder("/Photos", "kind:photo,video");
      household.waitUntilConverged();
      runCommand(phone, "set", "/Devices/laptop/home/IMG_1.MOV", "rating=5");
      runCommand(phone, "tag", "add", "/Devices/laptop/home/IMG_1.JPG", "beach", "blurred");
      runCommand(phone, "tag", "add", "/Devices/nas/home/IMG_1.JPG", "summer", "dark");
      runCommand(phone, "tag", "remove", PHOTO, "blurred", "dark");
      household.waitUntilConverged();
      JsonNode photo = phone.getClient().statPath(PHOTO);
      assertThat(photo.path("copy_count").asInt()).isEqualTo(2);
      assertThat(photo.path("tags"))
          .extracting(JsonNode::asText)
          .containsExactly("beach", "summer");
      assertThat(household.getDevice("nas").getClient().getFileId(PHOTO))
          .isEqualTo(photo.path("id").asText());

      assertThat(phone.getClient().statPath("/Photos/IMG_1.MOV").path("device").asText())
          .isEqualTo("laptop");
      household.getDevice("laptop").getClient().pauseSync();
      assertThat(runCommand(phone, "ls", "/Photos").lines())
          .containsExactly("IMG_1.JPG", "IMG_1.MOV");
      assertThat(phone.getClient().sendGet("/dav" + PHOTO).requireSuccess().getText())
          .isEqualTo("still");
      runCommand(phone, "pin", "/Photos", "--wait");
      phone.getClient().pauseSync();
      Path download = directory.resolve("download");
      runCommand(phone, "get", "/Photos", download.toString());
      assertThat(download.toFile().list()).containsExactlyInAnyOrder("IMG_1.JPG", "IMG_1.MOV");
      assertThat(download.resolve("IMG_1.MOV")).hasBinaryContent(video);
    }
  }

  private static String runCommand(DeviceProcess device, String... arguments) {
    return device.runCommand(arguments).requireSuccess().stdout();
  }
}
