package hometree.harness.checker.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.checker.load.Plan;
import hometree.harness.client.ApiClient;
import hometree.harness.client.ApiResponse;
import hometree.harness.client.Entry;
import hometree.harness.client.PageQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Nothing crosses households: no member, file, session or presence at a relay. Each household's
 * history check also compares its listings and bytes with its own disks.
 */
final class IsolationCheck {
  /**
   * What one device shows.
   *
   * @param relayUrls those of its household; households with equal ones see each other's presence
   * @param relayDeviceCount the most other devices that it sees at one relay
   * @param acceptedForeignRequests the requests with another household's values that it answered
   */
  record Observation(
      String name,
      int household,
      String deviceId,
      Set<String> peerIds,
      Set<String> fileIds,
      Set<String> relayUrls,
      int relayDeviceCount,
      List<String> acceptedForeignRequests) {}

  private IsolationCheck() {}

  /** Makes each NAS dial the next household's NAS whenever its own first laptop is absent. */
  static void addForeignAddresses(List<FleetHousehold> households) {
    for (int index = 0; index < households.size(); index++) {
      FleetMember stranger = households.get((index + 1) % households.size()).getNas();
      FleetHousehold.sendRequest(
          households.get(index).getNas(),
          "PUT",
          "/v1/devices/addresses?device=%s&address=%s"
              .formatted(
                  Plan.formatDeviceName(1),
                  FleetHousehold.sendRequest(stranger, "GET", "/v1/status")
                      .at("/addresses/0")
                      .asText()));
    }
  }

  static List<Observation> observeDevices(List<FleetHousehold> households) {
    return Concurrency.mapInParallel(
            IntStream.range(0, households.size()).boxed().toList(),
            index ->
                observeHousehold(
                    households.get(index),
                    households.get((index + 1) % households.size()).getNas()))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  static List<String> findViolations(List<Observation> observations) {
    List<String> violations = new ArrayList<>();
    Map<String, Integer> householdsByFileId = new HashMap<>();
    for (Observation device : observations) {
      Set<String> memberIds =
          observations.stream()
              .filter(other -> other.household() == device.household() && !other.equals(device))
              .map(Observation::deviceId)
              .collect(Collectors.toSet());
      if (!device.peerIds().equals(memberIds)) {
        violations.add(
            "%s has the peers %s: expected %s"
                .formatted(device.name(), device.peerIds(), memberIds));
      }
      for (String id : device.fileIds()) {
        int owner = householdsByFileId.computeIfAbsent(id, _ -> device.household());
        if (owner != device.household()) {
          violations.add(
              "%s lists file %s, as household %d does".formatted(device.name(), id, owner));
          break;
        }
      }
      long holderCount =
          observations.stream()
              .filter(other -> other.relayUrls().equals(device.relayUrls()))
              .count();
      if (device.relayDeviceCount() >= holderCount) {
        violations.add(
            "%s sees %d other devices at a relay, but only %d have its token"
                .formatted(device.name(), device.relayDeviceCount(), holderCount - 1));
      }
      device
          .acceptedForeignRequests()
          .forEach(request -> violations.add(device.name() + " has accepted " + request));
    }
    return violations;
  }

  private static List<Observation> observeHousehold(
      FleetHousehold household, FleetMember stranger) {
    ApiResponse foreignStatus = stranger.getClient().sendGet("/v1/status").requireSuccess();
    String foreignSession =
        Objects.requireNonNull(foreignStatus.findHeader(ApiClient.SESSION_HEADER));
    String foreignFileId = listContentFileIds(stranger).iterator().next();
    return household.members.stream()
        .map(
            member -> observeDevice(household.plan.number(), member, foreignSession, foreignFileId))
        .toList();
  }

  private static Observation observeDevice(
      int household, FleetMember member, String foreignSession, String foreignFileId) {
    ApiClient client = member.getClient();
    List<String> accepted = new ArrayList<>();
    if (client
        .withHeader(ApiClient.SESSION_HEADER, foreignSession)
        .sendGet("/v1/list?path=/")
        .isSuccessful()) {
      accepted.add("another household's session token");
    }
    for (String route : List.of("/v1/stat", "/v1/content")) {
      if (client
          .sendGet(route + "?id=" + ApiClient.encodeParameter(foreignFileId))
          .isSuccessful()) {
        accepted.add("another household's file ID in " + route);
      }
    }
    JsonNode status = FleetHousehold.sendRequest(member, "GET", "/v1/status");
    JsonNode relays = FleetHousehold.sendRequest(member, "GET", "/v1/relays").required("relays");
    return new Observation(
        member.toString(),
        household,
        status.required("device_id").asText(),
        new HashSet<>(status.required("peers").findValuesAsText("id")),
        listContentFileIds(member),
        new HashSet<>(relays.findValuesAsText("url")),
        relays.findValues("device_count").stream().mapToInt(JsonNode::asInt).max().orElseThrow(),
        accepted);
  }

  private static Set<String> listContentFileIds(FleetMember member) {
    return member.getClient().listEntries(PageQuery.ofPath(Plan.CONTENT_FOLDER)).stream()
        .map(Entry::id)
        .collect(Collectors.toSet());
  }
}
