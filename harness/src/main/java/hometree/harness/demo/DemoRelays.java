package hometree.harness.demo;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import hometree.harness.Stopwatch;
import hometree.harness.client.ApiClient;
import hometree.harness.client.Edit;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.LocalHousehold;
import hometree.harness.process.RelayProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** The demo's relays, and households whose devices can reach each other only through them. */
final class DemoRelays {
  private final List<RelayProcess> relays;

  /**
   * Bound and not listening. Every device advertises it, and so is as unreachable as behind NAT.
   */
  private final Socket closedPort = new Socket();

  DemoRelays(Path directory, int relayCount) throws IOException {
    closedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    relays =
        IntStream.rangeClosed(1, relayCount)
            .mapToObj(number -> "relay-" + number)
            .map(name -> new RelayProcess(DeviceSpec.ofName(name), directory.resolve(name)))
            .toList();
    Concurrency.runInParallel(relays, RelayProcess::start);
  }

  /** Starts the first of {@code specs}, gives it every relay, and joins the others through them. */
  LocalHousehold startHousehold(Path directory, List<DeviceSpec> specs) {
    List<String> arguments = List.of("--advertise", "127.0.0.1:" + closedPort.getLocalPort());
    List<DeviceSpec> hiddenSpecs =
        specs.stream().map(spec -> spec.withServeArguments(arguments)).toList();
    LocalHousehold household = LocalHousehold.start(directory, hiddenSpecs.subList(0, 1));
    DeviceProcess founder = household.getDevices().getFirst();
    relays.forEach(
        relay -> founder.runCommand("relay", "add", relay.inviteHousehold()).requireSuccess());
    Concurrency.runInParallel(
        hiddenSpecs.stream().skip(1).map(household::registerDevice).toList(),
        device -> LocalHousehold.joinDevice(device, founder));
    return household;
  }

  /** Shows which relays the households use, and kills one if another remains. */
  void showRelays(List<DemoHousehold> households, DemoConsole console) {
    console.printHeading("6. Relays");
    console.printText("No device accepts a connection, so all of the above went through a relay.");
    DeviceProcess laptop = households.getFirst().getLaptop();
    console.showCommand(laptop, "device", "list").requireSuccess();
    for (int index = 0; index < households.size(); index++) {
      console.printText(
          "Household %d is registered with %s.",
          index + 1, String.join(" and ", listRegistrations(households.get(index).getLaptop())));
    }
    if (relays.size() > 1) {
      String address = listRegistrations(laptop).getFirst();
      RelayProcess victim =
          relays.stream()
              .filter(relay -> relay.getAddress().equals(address))
              .findAny()
              .orElseThrow();
      victim.kill();
      Stopwatch stopwatch = new Stopwatch();
      Concurrency.runInParallel(households, DemoRelays::editAndRead);
      console.printText(
          "Relay %s was killed. %.2f s later, each laptop had read an uncached file, and its next"
              + " edit was on every device.",
          address, stopwatch.getSeconds());
      victim.start();
    }
  }

  private static void editAndRead(DemoHousehold household) {
    ApiClient client = household.getLaptop().getClient();
    int status = client.requestContent(DemoHousehold.ITINERARY_PATH).getStatusCode();
    if (status != 200) {
      throw new HarnessException("a read after the loss of a relay returned status " + status);
    }
    client.applyEdit(Edit.setField(client.getFileId(DemoHousehold.ITINERARY_PATH), "rating", "5"));
    LocalHousehold.waitUntilReplicated(household.getDevices(), LocalHousehold.CONVERGENCE_TIMEOUT);
  }

  private static List<String> listRegistrations(DeviceProcess device) {
    JsonNode response = device.getClient().sendGet("/v1/relays").parseJson();
    return response
        .path("relays")
        .valueStream()
        .filter(relay -> relay.path("state").asText().equals("registered"))
        .map(relay -> relay.path("address").asText())
        .toList();
  }
}
