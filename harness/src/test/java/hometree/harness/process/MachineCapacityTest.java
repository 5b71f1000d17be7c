package hometree.harness.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class MachineCapacityTest {
  private static final ResourceDemand DEMAND = new ResourceDemand(10_000, 20_000);

  @Test
  void namesTheResourceThatIsShort() {
    assertThat(new MachineCapacity(11_000, 21_000).findShortage(DEMAND)).isEmpty();
    assertThat(new MachineCapacity(10_000, 21_000).findShortage(DEMAND).orElseThrow())
        .contains("10,512 MB of memory", "10,000 are available");
    assertThat(new MachineCapacity(11_000, 20_000).findShortage(DEMAND).orElseThrow())
        .contains("20,500 process IDs", "20,000 are free");
  }

  @Test
  void thisMachineFitsOneDeviceButNotTenMillion() {
    MachineCapacity.requireCapacity(ResourceDemand.DEVICE, "one device");
    assertThatThrownBy(() ->
            MachineCapacity.requireCapacity(
                ResourceDemand.DEVICE.multiply(10_000_000), "all devices"))
        .hasMessageStartingWith("cannot start all devices: about");
  }
}
