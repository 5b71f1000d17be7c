package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.content.Deadline;
import hometree.content.pin.PinManager;
import hometree.content.pin.PinReport;
import hometree.content.pin.PinReport.MissingFiles;
import hometree.content.pin.PinReport.PinStatus;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Route;
import hometree.node.Node;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Adds, removes and reports this device's pins. */
public final class PinEndpoints implements Endpoints {
  /** A client that has only shut down its output looks as if it had left. */
  private static final Duration UNCHECKED_WAIT = Duration.ofSeconds(1);

  private final PinManager pins;

  public PinEndpoints(Node node) {
    this.pins = node.getPinManager();
  }

  @Override
  public List<Route> getRoutes() {
    // A pin stores nothing on a paired phone, so its state would mislead there.
    return Stream.of(
            Route.of("GET", "/v1/pins", this::sendReport),
            Route.of("PUT", "/v1/pins", this::addPin).withParameters("path", "thumbnails"),
            Route.of("DELETE", "/v1/pins", this::removePin).withParameters("path"))
        .map(route -> route.withRequiredRole(Route.Role.OWNER))
        .toList();
  }

  private void addPin(Exchange exchange) throws IOException {
    Deadline immediate = Deadline.after(UNCHECKED_WAIT);
    if (!pins.addPin(
        exchange.getQuery().requireString("path"),
        exchange.getQuery().getBoolean("thumbnails"),
        () -> !immediate.hasPassed() || exchange.isClientConnected())) {
      throw new EOFException("the client has closed its connection");
    }
    sendReport(exchange);
  }

  private void removePin(Exchange exchange) throws IOException {
    pins.removePin(exchange.getQuery().requireString("path"));
    sendReport(exchange);
  }

  private void sendReport(Exchange exchange) throws IOException {
    PinReport report = pins.createReport();
    exchange.sendJson(json -> {
      json.writeBooleanField("ready", report.ready());
      json.writeNumberField("total_bytes", report.totalBytes());
      json.writeNumberField("missing_bytes", report.missingBytes());
      json.writeNumberField("queued_file_count", report.queuedFileCount());
      Json.writeObjects(json, "pins", report.pins(), PinEndpoints::writePin);
    });
  }

  private static void writePin(JsonGenerator json, PinStatus pin) throws IOException {
    json.writeStringField("path", pin.path());
    json.writeBooleanField("thumbnails", pin.thumbnailsOnly());
    json.writeBooleanField("ready", pin.ready());
    json.writeNumberField("file_count", pin.fileCount());
    json.writeNumberField("total_bytes", pin.totalBytes());
    json.writeNumberField("missing_bytes", pin.missingBytes());
    Json.writeText(json, "problem", pin.problem());
    Json.writeObjects(json, "missing", pin.missing(), PinEndpoints::writeMissing);
  }

  private static void writeMissing(JsonGenerator json, MissingFiles missing) throws IOException {
    json.writeStringField("device", missing.device());
    json.writeNumberField("file_count", missing.fileCount());
    json.writeNumberField("bytes", missing.bytes());
    json.writeStringField("example_path", missing.examplePath());
    Json.writeText(json, "error", missing.error());
  }
}
