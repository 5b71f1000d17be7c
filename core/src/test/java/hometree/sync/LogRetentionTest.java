package hometree.sync;

import static hometree.sync.TestNetwork.countBytes;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.model.Fields;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.replica.Limits;
import hometree.store.KeySpace;
import hometree.sync.TestNetwork.Device;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogRetentionTest {
  private static final long MAX_LOG_BYTES = 200_000;

  private final TestNetwork network =
      new TestNetwork(
          new Limits(4096, 16_384, 1024, 8192, 10_000, MAX_LOG_BYTES, 1024, 100_000, 16, 2000));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deviceWithoutPeersKeepsTwiceTheLog(boolean hasPeer) {
    Device laptop = network.start(1);
    Device absent = network.start(2);
    network.createFiles(laptop, 20_000);
    Member member = new Member(absent.replica.getDeviceId(), "absent", "");
    network.write(
        laptop,
        transaction ->
            transaction.put(
                RecordKey.ofHousehold(Fields.MEMBER_PREFIX + member.id()),
                BodyCodec.encodeMember(member)));
    network.connect(laptop, absent);
    if (hasPeer) {
      network.connect(laptop, network.start(3));
    }
    network.runFor(30_000);
    absent.isRunning = false;
    network.runFor(60_000);

    network.createFiles(laptop, 25_000);
    assertThat(countBytes(laptop.replica.getStore(), KeySpace.LOG))
        .isBetween(MAX_LOG_BYTES, 2 * MAX_LOG_BYTES);
    network.runFor(30_000);

    assertThat(countBytes(laptop.replica.getStore(), KeySpace.LOG) > MAX_LOG_BYTES)
        .isEqualTo(!hasPeer);
  }
}
