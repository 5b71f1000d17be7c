package hometree.relay;

import static hometree.relay.HandshakeQueue.MAX_CONTESTED_AGE;
import static hometree.relay.HandshakeQueue.MAX_RUNNING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final HandshakeQueue queue = new HandshakeQueue(channel.eventLoop());
  private final List<Integer> startedIds = new ArrayList<>();
  private final List<Integer> abortedIds = new ArrayList<>();

  private final class Client implements HandshakeQueue.Handshake {
    private final int id;

    Client(int id) {
      this.id = id;
    }

    @Override
    public void startHandshake() {
      startedIds.add(id);
    }

    @Override
    public void abortHandshake() {
      abortedIds.add(id);
    }
  }

  @Test
  void startsTheNewestWithinItsLimitAndReplacesThoseThatStall() {
    channel.freezeTime();
    int lastId = MAX_RUNNING_COUNT + 2;
    List<Client> clients = IntStream.rangeClosed(0, lastId).mapToObj(Client::new).toList();
    clients.forEach(queue::addHandshake);
    channel.runPendingTasks();
    assertThat(startedIds).hasSize(MAX_RUNNING_COUNT).startsWith(lastId).endsWith(3);

    queue.removeHandshake(clients.get(2));
    queue.removeHandshake(clients.get(3));
    channel.runPendingTasks();
    assertThat(startedIds).endsWith(3, 1);
    assertThat(abortedIds).isEmpty();

    channel.advanceTimeBy(MAX_CONTESTED_AGE.toNanos(), TimeUnit.NANOSECONDS);
    channel.runPendingTasks();
    assertThat(startedIds).endsWith(3, 1, 0);
    assertThat(abortedIds).containsExactly(lastId);
  }
}
