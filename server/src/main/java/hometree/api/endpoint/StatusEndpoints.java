package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Grant;
import hometree.http.Json;
import hometree.http.Route;
import hometree.node.Node;
import hometree.node.NodeStatus;
import hometree.sync.SyncStatus;
import java.io.IOException;
import java.util.List;

/** Reports the device's state and checks its storage. */
public final class StatusEndpoints implements Endpoints {
  private final Node node;

  public StatusEndpoints(Node node) {
    this.node = node;
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/v1/status", this::sendStatus).withoutSessionCheck(),
        Route.of("POST", "/v1/verify", this::verifyStorage)
            .withRequiredRole(Route.Role.OWNER)
            .withoutSessionCheck());
  }

  private void sendStatus(Exchange exchange) throws IOException {
    boolean isRollbackSuspected = node.getReplica().getRollbackStatus().isRestricted();
    NodeStatus status = node.getStatus();
    boolean isRecovering = status.recovering() || (exchange.isSecure() && isRollbackSuspected);
    Grant grant = exchange.getGrant();
    exchange.sendJson(json -> {
      json.writeStringField("state", isRecovering ? "recovering" : "ready");
      json.writeStringField("tree_digest", status.treeDigest());
      json.writeStringField("device_name", status.name());
      json.writeBooleanField("read_only", grant.isReadOnly());
      json.writeBooleanField("scoped", grant.isScoped());
      // Recovery may bring the revocation of a paired client.
      if (!grant.isScoped() && !(exchange.isSecure() && isRecovering)) {
        writeHouseholdStatus(json, status, grant);
      }
    });
  }

  private void writeHouseholdStatus(JsonGenerator json, NodeStatus status, Grant grant)
      throws IOException {
    SyncStatus sync = node.getSyncStatus();
    json.writeNumberField("file_count", status.fileCount());
    json.writeNumberField("pin_count", node.getPinManager().getPinCount());
    json.writeBooleanField("scanning", status.scanning());
    json.writeBooleanField("comparing", status.comparing());
    Json.writeObjects(json, "peers", status.peers(), DeviceEndpoints::writeDevice);
    json.writeStringField("device_id", status.id().toString());
    Json.writeStrings(json, "addresses", status.addresses());
    json.writeBooleanField("paused", status.paused());
    json.writeBooleanField("metered", node.getMeteredLink().isMetered());
    json.writeBooleanField("retired", node.isRetired());
    Json.writeText(
        json, "reference_date", node.getReplica().getSnapshot().getHousehold().referenceDate());
    json.writeNumberField("pending_changes", sync.missingChanges());
    SyncStatus.Transfer transfer = sync.transfer();
    if (transfer != null) {
      json.writeObjectFieldStart("transfer");
      json.writeNumberField("received_bytes", transfer.receivedBytes());
      json.writeNumberField("total_bytes", transfer.totalBytes());
      json.writeEndObject();
    }
    Json.writeObjects(
        json,
        "volumes",
        VolumeEndpoints.restrictToGrant(node.getVolumeManager().listVolumes(), grant),
        (item, volume) -> VolumeEndpoints.writeLocalVolume(item, volume, status.name()));
    Json.writeObjects(
        json,
        "missing_programs",
        node.getContentService().listMissingPrograms(),
        (item, program) -> {
          item.writeStringField("name", program.getCommand());
          item.writeStringField("package", program.getPackageName());
          item.writeStringField("purpose", program.getPurpose());
        });
    Json.writeStrings(json, "errors", status.warnings());
  }

  private void verifyStorage(Exchange exchange) throws IOException {
    List<String> problems = findProblems();
    exchange.sendJson(json -> {
      json.writeBooleanField("ok", problems.isEmpty());
      Json.writeStrings(json, "problems", problems);
    });
  }

  /** One check at a time, because each loads millions of records. */
  private synchronized List<String> findProblems() {
    return node.getReplica().verify();
  }
}
