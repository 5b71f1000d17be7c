package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.api.archive.RestoreArchive;
import hometree.api.archive.ZipWriter;
import hometree.backup.BackupService;
import hometree.backup.RawNames;
import hometree.backup.RestoredFile;
import hometree.content.BackupTransfers;
import hometree.content.ContentHandle;
import hometree.content.cache.ContentKey;
import hometree.http.ContentSender;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Query;
import hometree.http.Route;
import hometree.http.Timestamps;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.node.Node;
import hometree.scan.disk.FileName;
import hometree.tree.name.TreePaths;
import java.io.IOException;
import java.io.OutputStream;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists and sends the files of a backup as they were at one time. */
public final class RestoreEndpoints implements Endpoints {
  private final Node node;
  private final BackupService backups;
  private final BackupTransfers transfers;

  public RestoreEndpoints(Node node) {
    this.node = node;
    backups = node.getBackupService();
    transfers = node.getContentService().getBackupTransfers();
  }

  @Override
  public List<Route> getRoutes() {
    return Stream.of(
            Route.of("GET", "/v1/backups/files", this::sendFiles)
                .withParameters("path", "to", "before", "cursor"),
            Route.of("GET", "/v1/backups/content", this::sendContent)
                .withParameters("volume", "id", "version", "size"),
            Route.of("GET", "/v1/backups/archive", this::sendArchive)
                .withParameters("path", "to", "before"))
        .map(route -> route.withRequiredRole(Route.Role.OWNER))
        .toList();
  }

  private void sendFiles(Exchange exchange) throws IOException {
    BackupService.RestorePage page =
        listFiles(exchange.getQuery(), exchange.getQuery().findString("cursor"));
    exchange.sendJson(json -> {
      json.writeStringField("volume", page.volume().toString());
      json.writeStringField("next_cursor", page.nextCursor());
      json.writeBooleanField("incomplete", !page.warnings().isEmpty());
      Json.writeStrings(json, "warnings", page.warnings());
      Json.writeObjects(json, "entries", page.files(), this::writeFile);
    });
  }

  private void writeFile(JsonGenerator json, RestoredFile file) throws IOException {
    json.writeStringField("path", file.path());
    List<FileName> rawNames = RawNames.findNames(node.getReplica().getSnapshot(), file);
    if (!rawNames.isEmpty()) {
      Json.writeStrings(
          json,
          "raw_names",
          rawNames.stream().map(name -> HexFormat.of().formatHex(name.bytes())).toList());
    }
    json.writeStringField("state", file.getState().name().toLowerCase(Locale.ROOT));
    json.writeStringField("id", file.key().file().toString());
    if (!file.key().version().isNone()) {
      json.writeStringField("version", file.key().version().toString());
      json.writeNumberField("size", file.key().size());
      json.writeStringField("modified", Timestamps.formatInstant(file.modifiedMillis()));
      json.writeStringField("sha256", file.sha256());
    }
  }

  private void sendContent(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    String size = query.requireString("size");
    if (!size.matches("[0-9]{1,13}")) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST, "size is \"%s\": expected a number of bytes".formatted(size));
    }
    ContentKey key =
        new ContentKey(
            Id.parse(query.requireString("id")),
            Id.parse(query.requireString("version")),
            Long.parseLong(size));
    try (ContentHandle handle =
        transfers.openCopy(
            Id.parse(query.requireString("volume")), key, "the backup of " + key.file())) {
      exchange.getResponseHeaders().put("Content-Length", key.size());
      exchange
          .getResponseHeaders()
          .put(ContentSender.PERMISSIONS_HEADER, Integer.toOctalString(handle.getPermissions()));
      ContentSender.allowPauses(exchange);
      OutputStream body = exchange.openBody(200, "application/octet-stream");
      handle.transferTo(0, exchange.isHead() ? 0 : key.size(), body);
    }
  }

  private void sendArchive(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    RestoreArchive archive = new RestoreArchive(node, cursor -> listFiles(query, cursor));
    List<String> names = TreePaths.splitPath(query.requireString("path"));
    OutputStream body = ZipWriter.openDownload(exchange, names.isEmpty() ? "" : names.getLast());
    if (!exchange.isHead()) {
      archive.writeArchive(new ZipWriter(body));
    }
  }

  private BackupService.RestorePage listFiles(Query query, @Nullable String cursor) {
    String before = query.findString("before");
    return backups.listRestoredFiles(
        query.requireString("path"),
        query.findString("to"),
        before == null ? Long.MAX_VALUE : parseTime(before),
        cursor);
  }

  /** RFC 3339 allows a space or a lowercase letter between the date and the time. */
  private static long parseTime(String text) {
    try {
      return OffsetDateTime.parse(text.strip().replaceFirst("(?<=^.{10}) ", "T"))
          .toInstant()
          .toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "\"%s\" is not an RFC 3339 time, such as 2024-05-17T18:30:00+02:00".formatted(text),
          e);
    }
  }
}
