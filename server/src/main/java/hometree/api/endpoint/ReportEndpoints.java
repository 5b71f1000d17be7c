package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.content.DerivedData;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Query;
import hometree.http.Route;
import hometree.http.Timestamps;
import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.node.Node;
import hometree.tree.Entry;
import hometree.tree.RuleSummary;
import hometree.tree.TreeReader;
import hometree.tree.TreeView;
import hometree.tree.column.Digests;
import hometree.tree.copies.BackupCopies;
import hometree.tree.copies.Fingerprint;
import hometree.tree.report.Copies;
import hometree.tree.report.DiskUsage;
import hometree.tree.report.Duplicates;
import hometree.tree.report.UncomparedFiles;
import hometree.tree.rule.Rule;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Reports disk usage and copies, and has owners hash files to confirm them. */
public final class ReportEndpoints implements Endpoints {
  private static final int DEFAULT_GROUP_LIMIT = 50;
  private static final int MAX_GROUP_LIMIT = 1000;

  private final Node node;
  private final EntryWriter entryWriter;
  private final CopyConfirmer confirmer;

  public ReportEndpoints(Node node) {
    this.node = node;
    entryWriter = new EntryWriter(node.getContentService());
    confirmer = new CopyConfirmer(node);
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/v1/du", this::sendDiskUsage).withParameters("path", "limit"),
        Route.of("GET", "/v1/duplicates", this::sendDuplicates).withParameters("rule", "limit"),
        Route.of("GET", "/v1/whereis", this::sendCopies)
            .withParameters("path", "id", "uncompared_after", "recorded"),
        Route.of("GET", "/v1/digest", this::sendRecordedDigest).withParameters("path", "id"),
        Route.of("POST", "/v1/digest", this::sendDigest)
            .withParameters("path", "id", "verify", "backup"));
  }

  private void sendDiskUsage(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    DiskUsage usage =
        DiskUsage.measurePath(
            node.getTree().getView(),
            query.getString("path", "/Devices"),
            TreeEndpoints.parseLimit(query));
    exchange.sendJson(json -> {
      writeTotal(json, usage.total());
      json.writeNumberField("uncompared_count", usage.uncompared().fileCount());
      json.writeNumberField("uncompared_bytes", usage.uncompared().byteCount());
      json.writeNumberField("total_count", usage.childCount());
      Json.writeObjects(
          json,
          "entries",
          usage.children(),
          (item, child) -> {
            entryWriter.writeMembers(item, child.entry());
            writeTotal(item, child.total());
          });
    });
  }

  private void sendDuplicates(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    String rule = query.getString("rule", "");
    TreeView view = node.getTree().getView();
    RuleSummary summary = rule.isBlank() ? RuleSummary.EMPTY : view.summarizeSearch(rule);
    Duplicates duplicates =
        Duplicates.findGroups(
            view,
            rule.isBlank() ? null : Rule.parseFilter(rule),
            query.getInt("limit", 1, MAX_GROUP_LIMIT, DEFAULT_GROUP_LIMIT));
    exchange.sendJson(json -> {
      json.writeNumberField("total_count", duplicates.groupCount());
      json.writeNumberField("redundant_bytes", duplicates.redundantBytes());
      json.writeNumberField("uncompared_count", duplicates.uncomparedCount());
      Json.writeObjects(
          json,
          "groups",
          duplicates.groups(),
          (item, copies) -> writeCopies(item, view.getSnapshot(), copies));
      EntryWriter.writeRuleWarnings(json, summary);
    });
  }

  private void sendCopies(Exchange exchange) throws IOException {
    String afterId = exchange.getQuery().findString("uncompared_after");
    if (afterId == null && !exchange.getQuery().getBoolean("recorded")) {
      TreeView recorded = node.getTree().getView();
      confirmer.confirmCopies(recorded, TreeEndpoints.resolveEntry(recorded, exchange.getQuery()));
    }
    TreeView view = node.getTree().getView();
    Entry file = TreeEndpoints.resolveEntry(view, exchange.getQuery());
    Copies copies = Copies.locateFile(view, file);
    int row = view.getSnapshot().findRow(RecordKey.ofEntity(file.recordId()));
    List<Entry> backupVolumes =
        BackupCopies.findGroupVolumes(view.getCopyGroups(), row).stream()
            .map(volume -> view.resolveId(volume.toString()))
            .toList();
    UncomparedFiles uncompared =
        UncomparedFiles.findFiles(view, file, afterId == null ? null : Id.parse(afterId));
    exchange.sendJson(json -> {
      writeCopies(
          json,
          view.getSnapshot(),
          backupVolumes.isEmpty()
              ? copies
              : copies.withBackups(BackupCopies.countDevices(view.getCopyGroups(), row)));
      Json.writeObjects(json, "backups", backupVolumes, entryWriter);
      json.writeNumberField("uncompared_count", uncompared.fileCount());
      Json.writeObjects(json, "uncompared_entries", uncompared.files(), entryWriter);
    });
  }

  private void sendRecordedDigest(Exchange exchange) throws IOException {
    TreeReader view = exchange.openTree(node.getTree());
    Entry file = TreeEndpoints.resolveEntry(view, exchange.getQuery());
    Copies.requireFile(file);
    var version = Objects.requireNonNull(file.contentVersion());
    var digest = Fingerprint.findSha256(view.getSnapshot(), file.recordId(), version);
    exchange.sendJson(json -> {
      json.writeStringField("sha256", digest == null ? null : HexFormat.of().formatHex(digest));
      json.writeStringField("content_version", version.toString());
    });
  }

  private void sendDigest(Exchange exchange) throws IOException {
    TreeView view = node.getTree().getView();
    Entry file = TreeEndpoints.resolveEntry(view, exchange.getQuery());
    Copies.requireFile(file);
    String backupVolume = exchange.getQuery().findString("backup");
    if (backupVolume != null) {
      sendHash(
          exchange, confirmer.verifyBackup(view, file, view.resolveId(backupVolume).recordId()));
      return;
    }
    String path = file.path() == null ? exchange.getQuery().requireString("path") : file.path();
    boolean isVerification = exchange.getQuery().getBoolean("verify");
    RecordKey key = new RecordKey(file.recordId(), Fields.SHA256);
    Revision replaced = isVerification ? node.getReplica().getSnapshot().findWinner(key) : null;
    DerivedData digest =
        isVerification
            ? verifyDigest(file, path)
            : node.getContentService().getDigest(file.recordId(), path);
    // The owner records the digest; until that replicates, reports count no copy.
    var _ =
        confirmer.waitForReplication(snapshot ->
            Digests.findDigest(snapshot, file.recordId(), digest.contentVersion()) != null
                && !Objects.equals(snapshot.findWinner(key), replaced));
    sendHash(exchange, digest);
  }

  private static void sendHash(Exchange exchange, DerivedData digest) throws IOException {
    exchange.sendJson(json -> {
      json.writeStringField("sha256", HexFormat.of().formatHex(digest.bytes()));
      json.writeStringField("content_version", digest.contentVersion().toString());
    });
  }

  private DerivedData verifyDigest(Entry file, String path) {
    try {
      return node.getContentService().verifyDigest(file.recordId(), path);
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.REVISION_CHANGED) {
        throw e;
      }
      var _ =
          confirmer.waitForReplication(snapshot -> {
            Revision listed = snapshot.findWinner(RecordKey.ofEntity(file.recordId()));
            return listed == null || !listed.contentVersion().equals(file.contentVersion());
          });
      return node.getContentService().verifyDigest(file.recordId(), path);
    }
  }

  private void writeCopies(JsonGenerator json, ReplicaSnapshot snapshot, Copies copies)
      throws IOException {
    json.writeStringField("match", copies.isConfirmed() ? "confirmed" : "likely");
    json.writeNumberField("size", copies.size());
    json.writeNumberField("file_count", copies.fileCount());
    json.writeNumberField("device_count", copies.deviceCount());
    json.writeNumberField("redundant_bytes", copies.getRedundantBytes());
    Json.writeObjects(
        json,
        "entries",
        copies.files(),
        (item, entry) -> {
          entryWriter.writeMembers(item, entry);
          OptionalLong time =
              Fingerprint.findVerificationTime(
                  snapshot, snapshot.findRow(RecordKey.ofEntity(entry.recordId())));
          item.writeStringField(
              "verified", time.isPresent() ? Timestamps.formatInstant(time.getAsLong()) : null);
        });
    Json.writeObjects(
        json,
        "other_entries",
        Stream.concat(copies.sharedFiles().stream(), copies.retiredFiles().stream()).toList(),
        (item, entry) -> {
          entryWriter.writeMembers(item, entry);
          item.writeStringField(
              "reason", copies.sharedFiles().contains(entry) ? "shared_storage" : "retired_device");
        });
  }

  private static void writeTotal(JsonGenerator json, DiskUsage.Total total) throws IOException {
    json.writeNumberField("byte_count", total.byteCount());
    json.writeNumberField("file_count", total.fileCount());
  }
}
