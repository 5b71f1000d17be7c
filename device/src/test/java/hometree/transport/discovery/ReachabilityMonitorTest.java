package hometree.transport.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.DeviceId;
import hometree.transport.address.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReachabilityMonitorTest implements ReachabilityMonitor.Network {
  private final List<Address> probedAddresses = new ArrayList<>();
  private long nowMillis;
  private long nowNanos;
  private int stallCount;
  private int connectedCount;
  private int absentCount = 13;
  private int reconnectCount;
  private int queryCount;
  private boolean hasNewRoute;
  private boolean isAway;
  private final ReachabilityMonitor monitor =
      new ReachabilityMonitor(
          this,
          address -> probedAddresses.add(address) && hasNewRoute,
          () -> nowMillis,
          () -> nowNanos);

  @Test
  void routeChangeReconnectsWithoutATickIfAPeerBecameRoutable() {
    monitor.handleRouteChange();
    assertThat(reconnectCount).isZero();
    hasNewRoute = true;
    monitor.handleRouteChange();
    assertThat(reconnectCount).isEqualTo(1);
  }

  @Test
  void isolatedDeviceProbesEveryPeerInTurnAndKeepsQuerying() {
    runTicks(13);
    assertThat(probedAddresses).hasSize(13).doesNotHaveDuplicates();
    runTicks(18_000 - 13);
    assertThat(probedAddresses).hasSize(18_000);
    assertThat(queryCount).isEqualTo(360);
    assertThat(reconnectCount).isZero();
  }

  @Test
  void largeGroupProbesRarelyAndCompleteGroupNever() {
    connectedCount = 9;
    runTicks(1000);
    assertThat(probedAddresses).hasSize(10);
    assertThat(queryCount).isEqualTo(2);
    absentCount = 0;
    runTicks(1000);
    assertThat(probedAddresses).hasSize(10);
    assertThat(queryCount).isEqualTo(2);
  }

  @Test
  void deviceThatIsAwayProbesRarelyDespiteItsOneLink() {
    connectedCount = 1;
    isAway = true;
    runTicks(18_000);
    assertThat(probedAddresses).hasSize(500);
    assertThat(queryCount).isEqualTo(60);
  }

  @Test
  void wakeAndNewRouteEachReconnectOnce() {
    runTicks(1);
    nowMillis += 600_000;
    runTicks(5);
    assertThat(reconnectCount).isEqualTo(1);
    hasNewRoute = true;
    runTicks(1);
    assertThat(reconnectCount).isEqualTo(2);
  }

  @Test
  void stallIsNoWakeUnlessItOutlastsEveryLink() {
    runTicks(1);
    advanceClocks(5, 5);
    assertThat(List.of(stallCount, reconnectCount)).containsExactly(1, 0);
    advanceClocks(5, 0);
    assertThat(List.of(stallCount, reconnectCount)).containsExactly(1, 1);
    advanceClocks(40, 40);
    assertThat(List.of(stallCount, reconnectCount)).containsExactly(1, 2);
  }

  @Test
  void burstOfNewLinksProbesEachAbsentPeerOnce() {
    monitor.handleNewLink();
    monitor.handleNewLink();
    assertThat(probedAddresses).hasSize(13).doesNotHaveDuplicates();
  }

  private void advanceClocks(long wallClockSeconds, long monotonicSeconds) {
    nowMillis += wallClockSeconds * 1000;
    nowNanos += monotonicSeconds * 1_000_000_000;
    runTicks(1);
  }

  private void runTicks(int tickCount) {
    for (int index = 0; index < tickCount; index++) {
      nowMillis += ReachabilityMonitor.TICK_INTERVAL.toMillis();
      nowNanos += ReachabilityMonitor.TICK_INTERVAL.toNanos();
      monitor.runTick();
    }
  }

  @Override
  public int countConnectedPeers() {
    return connectedCount;
  }

  @Override
  public boolean isAway() {
    return isAway;
  }

  @Override
  public List<DeviceId> listAbsentPeers() {
    return IntStream.range(0, absentCount).mapToObj(index -> new DeviceId(0, index)).toList();
  }

  @Override
  public List<Address> getAddresses(DeviceId device) {
    return List.of(new Address(device.toString(), 1));
  }

  @Override
  public void reconnectAll() {
    reconnectCount++;
  }

  @Override
  public void resumeAfterStall() {
    stallCount++;
  }

  @Override
  public void sendDiscoveryQuery() {
    queryCount++;
  }
}
