package hometree.sync;

import static hometree.sync.TestNetwork.countBytes;
import static hometree.sync.TestNetwork.countFiles;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.store.KeySpace;
import hometree.sync.TestNetwork.Device;
import hometree.sync.TestNetwork.Link;
import hometree.sync.peer.Message.Offer;
import hometree.sync.peer.MessageCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class ForwardingTest {
  private static final int FILE_COUNT = 200_000;

  private final TestNetwork network = new TestNetwork();
  private final Device laptop = network.start(1);
  private final Id lastChange = network.createFiles(laptop, FILE_COUNT).getLast();
  private final long backlogBytes = countBytes(laptop.replica.getStore(), KeySpace.LOG);
  private final long transferMillis = backlogBytes * laptop.nanosPerByte / 1_000_000;
  private final Device relay = network.start(2);
  private final Device phone = network.start(3);

  @Test
  void peerOfASlowRelayFinishesBeforeItFromOneUpload() {
    relay.nanosPerByte = 8;
    relay.applyNanosPerChange = 10_000;
    phone.delayMillis = 10;
    connectAll();

    while (countFiles(phone) < FILE_COUNT) {
      network.runFor(1);
    }

    assertThat(countFiles(relay)).isLessThan(FILE_COUNT);
    assertThat(laptop.sentBytes).isLessThan(backlogBytes * 12 / 10);
    assertThat(phone.replica.getSnapshot().getDigest())
        .isEqualTo(laptop.replica.getSnapshot().getDigest());
  }

  @Test
  void offerConfirmsNothingAndStartsNoDownload() {
    Link toPhone = network.connect(relay, phone);
    network.runFor(100);
    long sentBytes = phone.sentBytes;

    toPhone.send(MessageCodec.encode(new Offer(lastChange)));
    network.runFor(1000);

    assertThat(phone.sentBytes).isEqualTo(sentBytes);
    assertThat(phone.engine.getStatus().missingChanges()).isZero();
    assertThat(phone.engine.listHolders(List.of(lastChange))).isEmpty();
  }

  @Test
  void relayThatCannotKeepItsOfferCostsOnlyTime() {
    Link toPhone = network.connect(relay, phone);
    laptop.delayMillis = 10;
    network.runFor(100);
    toPhone.send(MessageCodec.encode(new Offer(lastChange)));
    network.connect(laptop, phone);

    network.runFor(transferMillis + 500);

    assertThat(countFiles(phone)).isEqualTo(FILE_COUNT);
    assertThat(laptop.sentBytes).isLessThan(backlogBytes * 11 / 10);
    assertThat(phone.closeReasons).isEmpty();
  }

  @Test
  void transferContinuesIfTheRelayStopsBeforeItApplies() {
    relay.applyNanosPerChange = 10_000;
    phone.delayMillis = 10;
    connectAll();
    network.runFor(transferMillis / 2);
    relay.isRunning = false;

    network.runFor(transferMillis + 1000);

    assertThat(phone.replica.getSnapshot().getDigest())
        .isEqualTo(laptop.replica.getSnapshot().getDigest());
  }

  private void connectAll() {
    network.connect(relay, phone);
    network.connect(laptop, relay);
    network.connect(laptop, phone);
  }
}
