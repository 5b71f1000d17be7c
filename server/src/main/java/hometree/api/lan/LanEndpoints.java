package hometree.api.lan;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.zxing.WriterException;
import com.google.zxing.qrcode.decoder.ErrorCorrectionLevel;
import com.google.zxing.qrcode.encoder.Encoder;
import hometree.api.access.HostPolicy;
import hometree.api.access.LoginCodes;
import hometree.api.lan.LanSettings.PairedClient;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Grant;
import hometree.http.Json;
import hometree.http.JsonObject;
import hometree.http.Route;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.Node;
import hometree.transport.address.Address;
import hometree.tree.Entry;
import hometree.tree.GrantedFolder;
import hometree.tree.TreeView;
import hometree.tree.service.Tree;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Switches the LAN listener on and off, and pairs and revokes its clients. */
public final class LanEndpoints implements Endpoints {
  private static final Address DEFAULT_ADDRESS = new Address("0.0.0.0", 7443);

  private final Node node;
  private final Tree tree;
  private final LanAccess lan;
  private final LoginCodes loginCodes;

  public LanEndpoints(Node node, LanAccess lan, LoginCodes loginCodes) {
    this.node = node;
    this.tree = node.getTree();
    this.lan = lan;
    this.loginCodes = loginCodes;
  }

  @Override
  public List<Route> getRoutes() {
    Stream<Route> ownerRoutes =
        Stream.of(
                Route.of("GET", "/v1/lan", this::sendStatus),
                Route.of("PUT", "/v1/lan", this::enableListener),
                Route.of("DELETE", "/v1/lan", this::disableListener),
                Route.of("POST", "/v1/lan/clients", this::pairClient),
                Route.of("DELETE", "/v1/lan/clients", this::revokeClient).withParameters("name"))
            .map(route -> route.withRequiredRole(Route.Role.OWNER));
    Route authorityRoute =
        Route.of("GET", "/v1/lan/authority.crt", this::sendAuthority)
            .withRequiredRole(Route.Role.ANONYMOUS);
    return Stream.concat(
            Stream.concat(ownerRoutes, Stream.of(authorityRoute)).map(Route::withoutSessionCheck),
            Stream.of(Route.of("GET", "/v1/lan/members", this::sendMembers)))
        .toList();
  }

  private void sendMembers(Exchange exchange) throws IOException {
    exchange.sendJson(json -> {
      Json.writeObjects(
          json,
          "members",
          lan.listReachableMembers(exchange.findClientToken()),
          (item, member) -> {
            Json.writeText(item, "id", member.device());
            Json.writeStrings(item, "urls", member.urls());
            item.writeStringField("token", member.token());
          });
      Json.writeStrings(json, "retired_ids", lan.listRetiredMemberIds());
    });
  }

  private void sendAuthority(Exchange exchange) throws IOException {
    CertificateAuthority authority = lan.getStatus().authority();
    if (authority == null) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND, "the LAN listener is off: run \"hometree lan enable\" first");
    }
    // A sandbox would block the download.
    exchange.getResponseHeaders().remove("Content-Security-Policy");
    exchange.getResponseHeaders().put("Content-Disposition", "inline; filename=authority.crt");
    exchange.sendBytes("application/x-x509-ca-cert", authority.encodeCertificate());
  }

  private void enableListener(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("listen", "names", "new_authority");
    String listen = body.findString("listen");
    LanSettings settings = lan.getStatus().settings();
    lan.enableListener(
        listen == null
            ? Objects.requireNonNullElse(settings.address(), DEFAULT_ADDRESS)
            : Address.parse(listen),
        body.hasMember("names")
            ? body.getStrings("names", LanSettings.MAX_NAMES).stream()
                .filter(name -> !name.isBlank())
                .map(HostPolicy::parseName)
                .distinct()
                .toList()
            : settings.names(),
        body.getBoolean("new_authority", false));
    sendStatus(exchange);
  }

  private void disableListener(Exchange exchange) throws IOException {
    lan.disableListener();
    sendStatus(exchange);
  }

  private void revokeClient(Exchange exchange) throws IOException {
    lan.revokeClient(exchange.getQuery().requireString("name"));
    sendStatus(exchange);
  }

  private void pairClient(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("name", "folders", "read_only", "upload", "quota");
    String name = body.requireString("name");
    UploadPairing upload = UploadPairing.prepare(node, exchange, body);
    PairedClient client =
        lan.pairClient(
            name,
            grant ->
                upload.updateGrant(
                    new Grant(
                        body.hasMember("folders") ? resolveFolders(body) : grant.folderIds(),
                        body.getBoolean("read_only", grant.isReadOnly()),
                        grant.upload())));
    LanAccess.Status status = lan.getStatus();
    String baseUrl = status.urls().getFirst();
    String url = LoginCodes.formatLoginUrl(baseUrl, loginCodes.createCode(client.credential()));
    exchange.sendJson(json -> {
      writeClient(json, client);
      json.writeStringField("url", url);
      json.writeNumberField("expires_in_seconds", LoginCodes.LIFETIME.toSeconds());
      Json.writeStrings(json, "qr_code", encodeQrCode(url));
      json.writeStringField("webdav_url", baseUrl + "/dav/");
      json.writeStringField("token", client.credential().token());
      writeFingerprint(json, status.authority());
    });
  }

  private void sendStatus(Exchange exchange) throws IOException {
    LanAccess.Status status = lan.getStatus();
    exchange.sendJson(json -> {
      json.writeBooleanField("enabled", status.settings().address() != null);
      Json.writeStrings(json, "names", status.settings().names());
      Json.writeStrings(json, "urls", status.urls());
      writeFingerprint(json, status.authority());
      json.writeStringField("error", status.error());
      Json.writeObjects(json, "clients", status.settings().clients(), this::writeClient);
      json.writeBooleanField(
          "shared_authority", status.authority() != null && status.authority().isShared());
      Json.writeObjects(
          json,
          "other_clients",
          status.visitingClients(),
          (item, client) -> {
            writeClient(item, client.name(), client.pairedAt(), client.grant());
            item.writeStringField(
                "device",
                tree.getView().getSnapshot().getHousehold().getDeviceName(client.device()));
          });
      Json.writeObjects(
          json,
          "unconfirmed_revocations",
          status.unconfirmedRevocations(),
          (item, revocation) -> {
            item.writeStringField("name", revocation.clientName());
            Json.writeStrings(item, "devices", revocation.unconfirmedDevices());
          });
    });
  }

  /**
   * Returns IDs, so that a grant follows its folder and never passes to a folder of the same name.
   */
  private List<String> resolveFolders(JsonObject body) {
    List<String> paths = body.requireStrings("folders", LanSettings.MAX_FOLDERS);
    if (paths.isEmpty() || paths.stream().anyMatch(String::isBlank)) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "\"folders\" or one of its paths is empty: give \"/\" for the whole tree");
    }
    TreeView view = tree.getView();
    List<String> ids = new ArrayList<>();
    for (String path : paths) {
      Entry entry = view.resolve(path);
      if (!entry.isDirectory()) {
        throw new HometreeException(
            ErrorCode.NOT_A_DIRECTORY, path + " is not a folder: link it into one, and give that");
      }
      ids.add(GrantedFolder.ofPath(view, path).encodeText());
    }
    return ids.contains(view.resolve("/").id()) ? List.of() : ids.stream().distinct().toList();
  }

  private void writeClient(JsonGenerator json, PairedClient client) throws IOException {
    writeClient(json, client.name(), client.pairedAt(), client.credential().grant());
  }

  private void writeClient(JsonGenerator json, String name, String pairedAt, Grant grant)
      throws IOException {
    json.writeStringField("name", name);
    json.writeStringField("paired_at", pairedAt);
    Json.writeStrings(
        json,
        "folders",
        grant.isScoped()
            ? grant.folderIds().stream().flatMap(this::findPath).toList()
            : List.of("/"));
    json.writeBooleanField("read_only", grant.isReadOnly());
    if (grant.upload() != null) {
      json.writeStringField(
          "upload", findPath(grant.upload().directoryId().toString()).findAny().orElse(null));
      json.writeNumberField("quota_bytes", grant.upload().quotaBytes());
    }
  }

  /** Returns no path if the folder has been deleted, or has left the one that named it. */
  private Stream<String> findPath(String grantedFolder) {
    GrantedFolder granted = GrantedFolder.parseText(grantedFolder);
    String folderId = granted.id();
    try {
      if (granted.viaFolderId() != null) {
        tree.getScopedView(List.of(grantedFolder)).resolveId(folderId);
      }
      Entry entry = tree.getView().resolveId(folderId);
      boolean isOtherDirectory = !entry.volume().isNone() && !entry.id().equals(folderId);
      return isOtherDirectory ? Stream.empty() : Stream.ofNullable(entry.path());
    } catch (HometreeException _) {
      return Stream.empty();
    }
  }

  private static void writeFingerprint(JsonGenerator json, @Nullable CertificateAuthority authority)
      throws IOException {
    json.writeStringField("fingerprint", authority == null ? null : authority.getFingerprint());
  }

  /** Returns the rows of modules, with "1" for a dark one, without the quiet zone. */
  private static List<String> encodeQrCode(String text) {
    List<String> rows = new ArrayList<>();
    try {
      for (byte[] modules : Encoder.encode(text, ErrorCorrectionLevel.M).getMatrix().getArray()) {
        StringBuilder row = new StringBuilder();
        for (byte module : modules) {
          row.append(module);
        }
        rows.add(row.toString());
      }
    } catch (WriterException e) {
      throw new IllegalStateException(e);
    }
    return rows;
  }
}
