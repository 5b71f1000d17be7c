package hometree.cli.command;

import hometree.cli.client.ApiRequest;
import hometree.cli.output.CommandException;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.JsonObject;
import hometree.http.Route;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.Enrolment;
import hometree.node.Node;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operations of the first-run page: they enrol this computer and start its device. */
final class SetupEndpoints implements Endpoints {
  private final CommandContext context;
  private final DeviceStarter starter;
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private @Nullable Enrolment enrolment;
  private @Nullable Choice enrolledChoice;

  /** A null {@code invitation} creates a household. */
  private record Choice(String name, @Nullable String invitation) {
    String describeResult() {
      return "this computer has already %s a household, as \"%s\""
          .formatted(invitation == null ? "created" : "joined", name);
    }
  }

  SetupEndpoints(CommandContext context, DeviceStarter starter) {
    this.context = context;
    this.starter = starter;
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/v1/setup", this::sendDefaults).withRequiredRole(Route.Role.OWNER),
        Route.of("POST", "/v1/setup", this::setUpDevice).withRequiredRole(Route.Role.OWNER),
        Route.of("POST", "/v1/setup/finish", this::sendLoginUrl)
            .withRequiredRole(Route.Role.OWNER));
  }

  /** Completes once the browser has the address of the running device. */
  CompletableFuture<Boolean> getCompletion() {
    return completion;
  }

  private synchronized void sendDefaults(Exchange exchange) throws IOException {
    exchange.sendJson(json -> {
      json.writeStringField("name", getHostName());
      json.writeStringField(
          "enrolment", enrolledChoice == null ? null : enrolledChoice.describeResult());
      json.writeBooleanField("has_service", Files.exists(starter.getService().getDefinitionFile()));
    });
  }

  /**
   * Once the computer is enrolled, the same request, or one without a name, only starts its device.
   */
  private synchronized void setUpDevice(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("name", "invitation", "start_at_login");
    if (enrolment == null || enrolledChoice == null) {
      Choice choice = parseChoice(body);
      enrolment = enrolDevice(choice.name(), choice.invitation());
      enrolledChoice = choice;
    } else if (body.hasMember("name") && !enrolledChoice.equals(parseChoice(body))) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST, enrolledChoice.describeResult() + ": reload this page");
    }
    List<String> notices = new ArrayList<>(enrolment.notices());
    try {
      if (body.getBoolean("start_at_login", false)) {
        installService(notices);
      }
      starter.ensureRunning();
    } catch (CommandException | IOException | InterruptedException e) {
      throw new HometreeException(ErrorCode.INTERNAL_ERROR, String.valueOf(e.getMessage()), e);
    }
    exchange.sendJson(json -> Json.writeStrings(json, "notices", notices));
  }

  private static Choice parseChoice(JsonObject body) {
    return new Choice(body.requireString("name"), body.findString("invitation"));
  }

  private Enrolment enrolDevice(String name, @Nullable String invitation) {
    Runnable preCommitHook = () -> InitCommand.deleteSessionToken(context);
    return invitation == null
        ? Node.init(context.getHome(), name, preCommitHook)
        : Node.join(context.getHome(), invitation, name, preCommitHook);
  }

  /** Without a service manager the device still runs, so a failure is only a notice. */
  private void installService(List<String> notices) throws IOException, InterruptedException {
    try {
      starter.writeServiceDefinition();
      starter.startService();
    } catch (HometreeException | IOException e) {
      Files.deleteIfExists(starter.getService().getDefinitionFile());
      notices.add(
          "hometree cannot start at login on this computer, so open it after each login. The cause: "
              + e.getMessage());
    }
  }

  private synchronized void sendLoginUrl(Exchange exchange) throws IOException {
    String url;
    try {
      url =
          context.getClient().sendRequest(ApiRequest.post("/v1/login-codes")).path("url").asText();
    } catch (CommandException e) {
      throw new HometreeException(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()), e);
    }
    exchange.sendJson(json -> json.writeStringField("url", url));
    completion.complete(true);
  }

  private static String getHostName() {
    try {
      return InetAddress.getLocalHost().getHostName().replaceFirst("\\..*", "");
    } catch (UnknownHostException _) {
      return "";
    }
  }
}
