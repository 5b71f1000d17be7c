package hometree.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.RecordKey;
import hometree.sync.TestNetwork.Device;
import hometree.sync.TestNetwork.Link;
import org.junit.jupiter.api.Test;

class SkewRelayTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final TestNetwork network = new TestNetwork();
  private final Device laptop = network.start(1);
  private final Device relay = network.start(2);
  private final Device nas = network.start(3);

  @Test
  void skewIsSummedAlongAChainOfRelays() {
    Device desktop = network.start(4);
    laptop.clockOffsetMillis = 2 * HOUR_MILLIS;
    relay.clockOffsetMillis = 2 * HOUR_MILLIS;
    desktop.clockOffsetMillis = -HOUR_MILLIS;
    network.connect(nas, desktop);
    network.connect(relay, nas);
    network.runFor(1000);
    network.connect(laptop, relay);
    network.runFor(1000);

    assertSkewHours(desktop, laptop, 3);
    assertSkewHours(laptop, desktop, -3);
  }

  @Test
  void restartedRelayPassesOnTheSkewOfAnAbsentDevice() {
    laptop.clockOffsetMillis = 2 * HOUR_MILLIS;
    syncOnce(laptop, relay);
    relay.isRunning = false;

    syncOnce(network.start(2, TestNetwork.copyStore(relay.replica.getStore())), nas);

    assertSkewHours(nas, laptop, 2);
  }

  @Test
  void laterMeasurementWinsWhoeverMadeIt() {
    laptop.clockOffsetMillis = 5 * HOUR_MILLIS;
    syncOnce(laptop, nas);
    laptop.clockOffsetMillis = -HOUR_MILLIS;
    network.setNote(laptop, "n", "after the clock was set back");
    syncOnce(laptop, relay);

    syncOnce(relay, nas);

    assertSkewHours(nas, laptop, -1);
    assertSkewHours(relay, laptop, -1);
  }

  @Test
  void skewOfARetiredDeviceDoesNotCirculate() {
    Device retired = network.start(4);
    syncOnce(retired, laptop);
    RecordKey key = RecordKey.ofHousehold(Fields.RETIRED_PREFIX + retired.replica.getDeviceId());
    network.write(relay, transaction -> transaction.put(key, Body.ofText("")));
    network.connect(relay, nas);
    network.runFor(1000);
    network.connect(laptop, relay);
    network.connect(laptop, nas);
    network.runFor(2000);
    Device desktop = network.start(5);
    network.connect(desktop, relay);
    network.connect(desktop, nas);
    network.runFor(2000);
    int frameCount = relay.sentFrameCount;
    network.runFor(2000);

    assertThat(relay.replica.getSnapshot().getHousehold().retiredDevices()).hasSize(1);
    assertThat(relay.sentFrameCount - frameCount).isLessThan(20);
  }

  private void syncOnce(Device left, Device right) {
    Link link = network.connect(left, right);
    network.runFor(1000);
    link.close("the test disconnects");
    network.runFor(100);
  }

  private static void assertSkewHours(Device observer, Device subject, int expectedHours) {
    assertThat(observer.replica.getClockSkews().getSkewMillis(subject.replica.getDeviceId()))
        .isCloseTo(expectedHours * HOUR_MILLIS, within(1000L));
  }
}
