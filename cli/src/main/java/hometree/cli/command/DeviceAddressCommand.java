package hometree.cli.command;

import hometree.cli.client.ApiRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

@Command(
    name = "address",
    description = {
      "Tell this device where a member can be reached, such as at a forwarded port.",
      "An address of this device itself is published to all members."
    })
final class DeviceAddressCommand {
  @ParentCommand
  @SuppressWarnings("NullAway.Init") // Picocli sets it.
  DeviceCommand parent;

  @Command(name = "add", description = "Dial the device at this address too.")
  void addAddress(
      @Parameters(paramLabel = "NAME", description = "A name or ID.") String name,
      @Parameters(paramLabel = "HOST:PORT") String address) {
    sendEdit("PUT", name, address, "Added");
  }

  @Command(name = "remove", description = "Remove an address that was added on this device.")
  void removeAddress(
      @Parameters(paramLabel = "NAME", description = "A name or ID.") String name,
      @Parameters(paramLabel = "HOST:PORT") String address) {
    sendEdit("DELETE", name, address, "Removed");
  }

  private void sendEdit(String method, String name, String address, String verb) {
    ApiRequest request =
        new ApiRequest(method, "/v1/devices/addresses")
            .withParameter("device", name)
            .withParameter("address", address);
    CommandContext context = parent.getContext();
    context.printResult(
        context.getClient().sendRequest(request),
        "%s address %s of device \"%s\".".formatted(verb, address.strip(), name));
  }
}
