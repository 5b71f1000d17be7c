package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.backup.Backup;
import hometree.backup.BackupService;
import hometree.backup.BackupStatus;
import hometree.backup.HostReport;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Query;
import hometree.http.Route;
import hometree.http.Timestamps;
import hometree.node.Node;
import hometree.tree.LostFile;
import hometree.tree.Page;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Defines and reports backups. Only the owner of a device may change one. */
public final class BackupEndpoints implements Endpoints {
  private final Node node;
  private final BackupService backups;
  private final EntryWriter entryWriter;

  public BackupEndpoints(Node node) {
    this.node = node;
    backups = node.getBackupService();
    entryWriter = new EntryWriter(node.getContentService());
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/v1/backups", this::sendBackups).withParameters("path", "to"),
        Route.of("GET", "/v1/backups/lost", this::sendLostFiles).withParameters("limit", "cursor"),
        Route.of("PUT", "/v1/backups", this::addBackup)
            .withParameters("path", "to", "keep_days")
            .withRequiredRole(Route.Role.OWNER),
        Route.of("DELETE", "/v1/backups", this::removeBackup)
            .withParameters("path", "to", "delete_copies")
            .withRequiredRole(Route.Role.OWNER),
        Route.of(
                "POST",
                "/v1/backups/accept",
                exchange -> runOnHost(exchange, backups::acceptLosses))
            .withParameters("path", "to")
            .withRequiredRole(Route.Role.OWNER),
        Route.of(
                "POST",
                "/v1/backups/verify",
                exchange -> runOnHost(exchange, backups::verifyCopies))
            .withParameters("path", "to")
            .withRequiredRole(Route.Role.OWNER));
  }

  private void sendBackups(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    sendStatuses(exchange, backups.listBackups(query.findString("path"), query.findString("to")));
  }

  private void addBackup(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    int keepDays = query.getInt("keep_days", 1, Backup.MAX_KEEP_DAYS, 0);
    sendStatuses(
        exchange,
        List.of(
            backups.addBackup(
                query.requireString("path"),
                query.requireString("to"),
                keepDays == 0 ? null : keepDays)));
  }

  private void removeBackup(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    backups.removeBackup(
        query.requireString("path"), query.findString("to"), query.getBoolean("delete_copies"));
    exchange.sendSuccess();
  }

  private void runOnHost(
      Exchange exchange, BiConsumer<@Nullable String, @Nullable String> operation)
      throws IOException {
    operation.accept(exchange.getQuery().findString("path"), exchange.getQuery().findString("to"));
    sendBackups(exchange);
  }

  private void sendLostFiles(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    Page<LostFile> page =
        node.getTree()
            .getView()
            .listLostFiles(TreeEndpoints.parseLimit(query), query.findString("cursor"));
    exchange.sendJson(json -> {
      json.writeNumberField(
          "byte_count", page.entries().isEmpty() ? 0 : page.entries().getFirst().totalByteCount());
      EntryWriter.writePage(
          json,
          page,
          (item, file) -> {
            entryWriter.writeMembers(item, file.entry());
            item.writeBooleanField("has_older_version", file.hasOlderVersion());
            Json.writeStrings(item, "detached_backups", file.detachedBackups());
          });
    });
  }

  private static void sendStatuses(Exchange exchange, List<BackupStatus> statuses)
      throws IOException {
    exchange.sendJson(
        json -> Json.writeObjects(json, "backups", statuses, BackupEndpoints::writeStatus));
  }

  private static void writeStatus(JsonGenerator json, BackupStatus status) throws IOException {
    HostReport report = status.report();
    json.writeStringField("path", status.path());
    json.writeStringField("to", status.targetPath());
    json.writeStringField("host", status.host());
    json.writeBooleanField("reachable", status.isHostReachable());
    json.writeBooleanField("scanning", status.isScanning());
    json.writeStringField(
        "state",
        status.backup().isStopped()
            ? "removed"
            : status.missing().isEmpty() && report.problem().isEmpty() ? "current" : "incomplete");
    json.writeNumberField("keep_days", Math.max(status.backup().keepDays(), report.keepDays()));
    json.writeNumberField("file_count", status.fileCount());
    json.writeNumberField("byte_count", status.byteCount());
    json.writeNumberField("missing_count", status.countMissingFiles());
    json.writeNumberField("version_count", report.versionCount());
    json.writeNumberField("version_bytes", report.versionBytes());
    json.writeNumberField("damaged_count", report.damagedCount());
    json.writeBooleanField("expiry_suspended", report.suspendingFileCount() > 0);
    json.writeNumberField("unaccepted_count", report.suspendingFileCount());
    json.writeStringField("problem", report.problem().isEmpty() ? null : report.problem());
    Json.writeObjects(
        json,
        "missing",
        status.missing(),
        (item, files) -> {
          item.writeStringField("device", files.device());
          item.writeBooleanField("reachable", files.isReachable());
          item.writeNumberField("file_count", files.fileCount());
          item.writeNumberField("byte_count", files.byteCount());
          item.writeStringField("since", Timestamps.formatInstant(files.sinceMillis()));
          Json.writeStrings(item, "example_paths", files.examplePaths());
        });
  }
}
