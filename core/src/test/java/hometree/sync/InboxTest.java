package hometree.sync;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.sync.TestNetwork.Device;
import hometree.sync.peer.Message.Have;
import hometree.sync.peer.MessageCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class InboxTest {
  private static final int MESSAGE_COUNT = 1000;

  @Test
  void localWriteWaitsForOneWindowOfABacklogOfMessages() {
    TestNetwork network = new TestNetwork();
    Device peer = network.start(1);
    Device device = network.start(2);
    PeerSession session = network.connect(peer, device).receiverSession;
    long stream = network.setNote(peer, "note", "text").stream();
    network.runFor(1000);
    for (int sequence = 1; sequence <= MESSAGE_COUNT; sequence++) {
      VersionVector entries = VersionVector.of(List.of(new Id(stream, sequence)));
      session.receive(MessageCodec.encode(new Have(entries)));
    }

    CompletableFuture<Long> handledCount = device.replica.submit(_ -> session.getSequence(stream));
    network.runTasks();

    assertThat(handledCount.resultNow()).isLessThanOrEqualTo(Inbox.MAX_TIMELY_MESSAGES);
    assertThat(session.getSequence(stream)).isEqualTo(MESSAGE_COUNT);
  }
}
