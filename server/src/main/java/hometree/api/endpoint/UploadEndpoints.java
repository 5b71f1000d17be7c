package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.JsonObject;
import hometree.http.Query;
import hometree.http.Route;
import hometree.http.UploadAccess;
import hometree.http.UploadAccess.Target;
import hometree.http.UploadGrant;
import hometree.http.VerifiedBodies;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.node.Node;
import hometree.upload.FileOffer;
import hometree.upload.Operation;
import hometree.upload.Outcome;
import hometree.upload.Uploader;
import java.io.IOException;
import java.io.InputStream;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Adds files and directories to managed volumes. These never replace a file. */
public final class UploadEndpoints implements Endpoints {
  private final Node node;

  public UploadEndpoints(Node node) {
    this.node = node;
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/v1/uploads/directories", this::sendDirectories),
        Route.of("POST", "/v1/uploads/directories", this::createDirectory).withParameters("path"),
        Route.of("POST", "/v1/uploads/offers", this::answerOffer).withParameters("directory"),
        Route.of("PUT", "/v1/uploads", this::receiveFile)
            .withParameters("directory", "name", "size", "modified", "sha256", "offset"));
  }

  private void sendDirectories(Exchange exchange) throws IOException {
    UploadGrant grant = exchange.getGrant().upload();
    var directories = new UploadAccess(node, exchange).listDirectories();
    exchange.sendJson(json ->
        Json.writeObjects(
            json,
            "directories",
            directories,
            (item, directory) -> {
              item.writeStringField("path", directory.path());
              if (grant != null && grant.quotaBytes() != Uploader.NO_QUOTA) {
                item.writeNumberField("quota_bytes", grant.quotaBytes());
              }
            }));
  }

  private void createDirectory(Exchange exchange) throws IOException {
    UploadAccess access = new UploadAccess(node, exchange);
    Target target = access.resolveTarget(exchange.getQuery().requireString("path"));
    if (!target.path().equals(target.uploader().directory())) {
      access.execute(target, new Operation.CreateDirectory(target.path(), true));
    }
    exchange.sendJson(
        json -> json.writeStringField("path", access.formatPath(target, target.path())));
  }

  private void answerOffer(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("files", "skip_known_media");
    UploadAccess access = new UploadAccess(node, exchange);
    String directoryPath = exchange.getQuery().requireString("directory");
    Target directory = access.resolveTarget(directoryPath);
    List<FileOffer> files = new ArrayList<>();
    for (JsonObject file : body.requireObjects("files", Operation.Offer.MAX_FILES)) {
      file.restrictTo("name", "size", "modified", "sha256");
      String name = file.requireString("name");
      Target target;
      try {
        target = access.resolveNewFile(directoryPath, name);
      } catch (HometreeException invalidName) {
        // The host answers that it lacks this one, and the file's own request gets the reason.
        target = new Target(directory.uploader(), directory.uploader().directory());
      }
      files.add(
          new FileOffer(
              target.path(),
              file.requireLong("size", 0, FileOffer.MAX_SIZE),
              parseModified(file.findString("modified")),
              parseDigest(file.findString("sha256"))));
    }
    List<Outcome> outcomes =
        access
            .execute(
                directory,
                new Operation.Offer(
                    directory.path(), files, body.getBoolean("skip_known_media", false)))
            .outcomes();
    exchange.sendJson(json ->
        Json.writeObjects(
            json,
            "files",
            outcomes,
            (item, outcome) -> writeOutcome(item, outcome, access, directory)));
  }

  private void receiveFile(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    UploadAccess access = new UploadAccess(node, exchange);
    Target target =
        access.resolveNewFile(query.requireString("directory"), query.requireString("name"));
    long offset = query.getLong("offset", 0, FileOffer.MAX_SIZE, Operation.Write.WHOLE_FILE);
    if (offset != Operation.Write.WHOLE_FILE) {
      query.requireString("size");
    }
    FileOffer file =
        new FileOffer(
            target.path(),
            query.getLong("size", 0, FileOffer.MAX_SIZE, exchange.getRequestLength()),
            parseModified(query.findString("modified")),
            parseDigest(query.findString("sha256")));
    Operation write = new Operation.Write(file, Operation.OnConflict.ADD_SUFFIX, offset, Id.NONE);
    InputStream body =
        VerifiedBodies.verifyBody(exchange::findListHeader, exchange.openRequestBody());
    Outcome outcome = access.execute(target, write, body).outcomes().getFirst();
    exchange.sendJson(json -> writeOutcome(json, outcome, access, target));
  }

  private static void writeOutcome(
      JsonGenerator json, Outcome outcome, UploadAccess access, Target target) throws IOException {
    json.writeStringField("status", outcome.status().name().toLowerCase(Locale.ROOT));
    if (outcome.status() == Outcome.Status.INCOMPLETE) {
      json.writeNumberField("offset", outcome.byteCount());
    } else if (outcome.status() != Outcome.Status.DIGEST_NEEDED) {
      json.writeStringField("path", access.formatListedPath(target, outcome));
      Json.writeText(json, "id", outcome.id());
      json.writeNumberField("size", outcome.byteCount());
      json.writeStringField("sha256", outcome.sha256());
    }
  }

  private static long parseModified(@Nullable String text) {
    try {
      return text == null ? System.currentTimeMillis() : Instant.parse(text).toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "\"modified\" is \"%s\"; expected an RFC 3339 time such as 2019-07-14T12:00:00Z"
              .formatted(text));
    }
  }

  private static @Nullable String parseDigest(@Nullable String text) {
    if (text != null && !text.matches("\\p{XDigit}{64}")) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "\"sha256\" is \"%s\"; expected 64 hexadecimal digits".formatted(text));
    }
    return text == null ? null : text.toLowerCase(Locale.ROOT);
  }
}
