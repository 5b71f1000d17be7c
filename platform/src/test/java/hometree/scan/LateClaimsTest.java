package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Volume;
import hometree.testing.Waiting;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The claims of a drive's former hosts reach its current host after that has claimed it. */
class LateClaimsTest extends IdentityTestBase {
  @Test
  void hostKeepsADriveAfterLateClaimsOfHostsWhoseClocksWereAhead() throws Exception {
    runScript("mkdir a; echo beach > a/photo");
    Id volume = laptop.addVolume(disk.resolveSibling("a"), "a", true).id();
    List<TestDevice> formerHosts =
        Stream.of("nas", "desktop", "tablet").map(this::createSyncedDevice).toList();
    for (int index = 0; index < formerHosts.size(); index++) {
      setRecordAge(Duration.ofHours(-1 - index));
      writeClaim(formerHosts.get(index), volume);
    }
    setRecordAge(Duration.ZERO);

    for (TestDevice formerHost : formerHosts) {
      laptop.receiveFrom(formerHost);
      Waiting.waitUntil(
          "the laptop claims the drive or refuses to",
          () -> isLaptopHost(volume) || getMessage().contains("also has this disk"));
    }

    assertThat(isLaptopHost(volume)).as(getMessage()).isTrue();
  }

  @Test
  void hostYieldsADriveToADeviceThatAnswersEachOfItsClaims() throws Exception {
    runScript("mkdir a; echo beach > a/photo");
    Id volume = laptop.addVolume(disk.resolveSibling("a"), "a", true).id();
    TestDevice nas = createSyncedDevice("nas");

    for (int round = 0; round < 3; round++) {
      nas.receiveFrom(laptop);
      writeClaim(nas, volume);
      laptop.receiveFrom(nas);
      Waiting.waitUntil(
          "the laptop claims the drive or refuses to",
          () -> isLaptopHost(volume) || getMessage().contains("also has this disk"));
    }

    assertThat(getMessage()).contains("\"nas\" also has this disk");
  }

  private static void writeClaim(TestDevice host, Id volume) {
    Volume record = new Volume("a", host.replica.getDeviceId(), true);
    host.replica.write(transaction ->
        transaction.putResolved(RecordKey.ofEntity(volume), BodyCodec.encodeVolume(record)));
  }

  private boolean isLaptopHost(Id volume) {
    Volume record = laptop.replica.getSnapshot().getHousehold().volumes().get(volume);
    return record != null && record.host().equals(laptop.replica.getDeviceId());
  }

  private String getMessage() {
    return String.valueOf(laptop.volumes.listVolumes().getFirst().message());
  }
}
