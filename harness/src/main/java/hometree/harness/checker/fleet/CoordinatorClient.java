package hometree.harness.checker.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import hometree.harness.checker.fleet.CoordinatorServer.Operation;
import hometree.harness.checker.fleet.CoordinatorServer.Request;
import hometree.harness.process.NamespaceNetwork;
import java.io.IOException;
import java.net.Socket;
import java.util.List;

/** A {@link CoordinatorServer}, whose {@code port} a {@link PortForwarder} has brought here. */
record CoordinatorClient(int port) implements Coordinator {
  @Override
  public List<Integer> listRelayPorts() {
    return CoordinatorServer.listRelayPorts(port);
  }

  @Override
  public List<String> inviteHousehold() {
    return sendRequest(Operation.INVITE, List.of()).valueStream().map(JsonNode::asText).toList();
  }

  @Override
  public void startStoppedRelays() {
    var _ = sendRequest(Operation.START_RELAYS, List.of());
  }

  @Override
  public JsonNode killBusiestRelay() {
    return sendRequest(Operation.KILL_RELAY, List.of());
  }

  @Override
  public JsonNode describeRelays() {
    return sendRequest(Operation.DESCRIBE_RELAYS, List.of());
  }

  @Override
  public List<JsonNode> gatherValues(List<JsonNode> values) {
    return sendRequest(Operation.GATHER, values).valueStream().toList();
  }

  /** Ends this part of the run. */
  void reportResult(JsonNode result) {
    var _ = sendRequest(Operation.FINISH, List.of(result));
  }

  private JsonNode sendRequest(Operation operation, List<JsonNode> values) {
    try (Socket socket = new Socket(NamespaceNetwork.getPeerHost(0), port)) {
      CoordinatorServer.writeMessage(socket, Json.encode(new Request(operation, values)));
      return Json.decode(CoordinatorServer.readMessage(socket), JsonNode.class);
    } catch (IOException e) {
      throw new HarnessException("the coordinator has not answered " + operation + ": " + e, e);
    }
  }
}
