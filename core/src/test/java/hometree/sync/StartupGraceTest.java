package hometree.sync;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.DeviceId;
import hometree.replica.Replica;
import hometree.store.MemoryKeyValueStore;
import hometree.sync.peer.PeerLink;
import org.junit.jupiter.api.Test;

class StartupGraceTest {
  @Test
  void waitsALimitedTimeForTheHelloOfAConnectedPeer() {
    TestNetwork network = new TestNetwork();
    SyncEngine engine =
        new SyncEngine(
            Replica.open(
                new MemoryKeyValueStore(),
                new DeviceId(0, 2),
                network.start(1).replica.environment));
    engine.connect(
        new DeviceId(0, 1),
        new PeerLink() {
          @Override
          public void send(byte[] frame) {}

          @Override
          public void close(String reason) {}
        });

    engine.endStartupGrace();
    network.runFor(100);
    assertThat(engine.isRecovering()).isTrue();

    network.runFor(500);
    engine.tick();
    network.runFor(1);
    assertThat(engine.isRecovering()).isFalse();
  }
}
