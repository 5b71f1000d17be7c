package hometree.relay;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.DeviceId;
import hometree.transport.relay.RelayMessage;
import hometree.transport.relay.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RegistryTest implements Registry.Control {
  private final List<RelayMessage> messages = new ArrayList<>();
  private Duration clockOffset = Duration.ZERO;
  private long sequence;
  private final Registry registry =
      new Registry(
          RelayLimits.ofHousehold(2, 1, 1),
          new RelayMetrics(),
          () -> System.nanoTime() + clockOffset.toNanos());

  @Test
  void callAtTheLimitReplacesOnlyAStreamThatIsTooIdleForALink() {
    registry.addDevice(new DeviceId(0, 1), "token", this);
    Splice first = startCall();

    clockOffset = Duration.ofMinutes(-1);
    assertThat(startCall()).isNull();
    assertThat(first.getIdleNanos(System.nanoTime())).isNotNegative();

    clockOffset = Registry.MIN_EVICTED_IDLE_TIME;
    assertThat(startCall()).isNotNull();
    assertThat(first.getIdleNanos(System.nanoTime())).isEqualTo(-1);
  }

  private @Nullable Splice startCall() {
    RelayMessage.Registered grant = (RelayMessage.Registered) messages.getFirst();
    return registry.redeemTicket(
        Ticket.Caller.sign(grant.handle(), grant.handle(), ++sequence, grant.secret()));
  }

  @Override
  public void sendMessages(List<RelayMessage> sent) {
    messages.addAll(sent);
  }

  @Override
  public void refuse(Refusal refusal) {
    throw new AssertionError(refusal);
  }
}
