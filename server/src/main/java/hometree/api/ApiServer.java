package hometree.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.api.access.BrowserOrigin;
import hometree.api.access.Credential;
import hometree.api.access.LocalAccounts;
import hometree.api.access.LoginCodes;
import hometree.api.access.LoginEndpoints;
import hometree.api.access.RequestGuard;
import hometree.api.archive.ArchiveEndpoints;
import hometree.api.desktop.DesktopEndpoints;
import hometree.api.endpoint.BackupEndpoints;
import hometree.api.endpoint.BundleEndpoints;
import hometree.api.endpoint.CacheEndpoints;
import hometree.api.endpoint.ChangeSignal;
import hometree.api.endpoint.ClutterEndpoints;
import hometree.api.endpoint.ConflictEndpoints;
import hometree.api.endpoint.DeviceEndpoints;
import hometree.api.endpoint.EditEndpoints;
import hometree.api.endpoint.EventEndpoints;
import hometree.api.endpoint.ExclusionEndpoints;
import hometree.api.endpoint.FolderEndpoints;
import hometree.api.endpoint.IdentityEndpoints;
import hometree.api.endpoint.LocalDirectoryEndpoints;
import hometree.api.endpoint.MetricsEndpoints;
import hometree.api.endpoint.PinEndpoints;
import hometree.api.endpoint.RecoveryEndpoints;
import hometree.api.endpoint.RemoteEndpoints;
import hometree.api.endpoint.ReportEndpoints;
import hometree.api.endpoint.RequestMetrics;
import hometree.api.endpoint.ResourceEndpoints;
import hometree.api.endpoint.RestoreEndpoints;
import hometree.api.endpoint.RouteEndpoints;
import hometree.api.endpoint.StatusEndpoints;
import hometree.api.endpoint.TreeEndpoints;
import hometree.api.endpoint.UploadEndpoints;
import hometree.api.endpoint.VersionEndpoints;
import hometree.api.endpoint.VolumeEndpoints;
import hometree.api.lan.LanAccess;
import hometree.api.lan.LanEndpoints;
import hometree.api.offline.DeliveryEndpoints;
import hometree.api.offline.DeltaEndpoints;
import hometree.api.offline.PartIndexCache;
import hometree.api.offline.ReceiptEndpoints;
import hometree.api.offline.ServiceWorkerEndpoints;
import hometree.http.Endpoints;
import hometree.http.HttpListener;
import hometree.http.Json;
import hometree.http.Route;
import hometree.http.RouteTable;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.Node;
import hometree.node.StateDirectory;
import hometree.platform.Platform;
import hometree.runtime.SystemTaskRunner;
import hometree.transport.address.Address;
import hometree.webdav.WebDavEndpoints;
import hometree.webdav.WebDavWriteEndpoints;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the API, WebDAV and the web page of one device. Thread-safe. */
public final class ApiServer implements AutoCloseable {
  /** Tells local clients the URL and the token; it exists while the server listens. */
  public static final String ADDRESS_FILE = "api.json";

  /** Keeps the token across restarts, so that WebDAV clients and browsers stay signed in. */
  private static final String TOKEN_FILE = "api-token";

  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);

  private final Node node;
  private final HttpListener listener;
  private final String url;
  private final @Nullable BrowserOrigin browserOrigin;
  private final Credential owner;
  private final RequestMetrics metrics = new RequestMetrics();
  private final ChangeSignal changes = new ChangeSignal();
  private final AddressFile addressFile;
  private final LanAccess lan;
  private final PartIndexCache partIndexes;
  private final List<Route> routes;

  private ApiServer(Node node, InetSocketAddress address) {
    this.node = node;
    addressFile = new AddressFile(node);
    owner = new Credential(loadToken(node.getStateDirectory()), Route.Role.OWNER);
    // Nothing is started before the address is bound, so that the caller can try another.
    listener = new HttpListener(address, null);
    lan = new LanAccess(node, this::startListener);
    partIndexes = new PartIndexCache(node, lan::listGrants);
    url = "http://" + Address.of(address.getAddress(), listener.getPort());
    LoginCodes loginCodes = new LoginCodes(InstantSource.system());
    browserOrigin = BrowserOrigin.createOrigin(Platform.detectPlatform(), loginCodes);
    String pageUrl = browserOrigin == null ? url : browserOrigin.formatUrl(listener.getPort());
    routes =
        Stream.<Endpoints>of(
                new TreeEndpoints(node),
                new ArchiveEndpoints(node),
                new EditEndpoints(node),
                new FolderEndpoints(node),
                new ClutterEndpoints(node),
                new ConflictEndpoints(node),
                new IdentityEndpoints(node),
                new ReportEndpoints(node),
                new PinEndpoints(node),
                new BackupEndpoints(node),
                new RestoreEndpoints(node),
                new CacheEndpoints(node),
                new VolumeEndpoints(node),
                new ExclusionEndpoints(node),
                new LocalDirectoryEndpoints(),
                new DesktopEndpoints(node),
                new DeviceEndpoints(node),
                new RouteEndpoints(node.getRouteSettings()),
                new RemoteEndpoints(
                    node.getRouteSettings().getPortMapping(), node.getMeteredLink()),
                new RecoveryEndpoints(node.getRecoveryService()),
                new BundleEndpoints(node),
                new StatusEndpoints(node),
                new EventEndpoints(node, changes),
                new MetricsEndpoints(node, metrics),
                new LoginEndpoints(
                    loginCodes, owner, pageUrl, new LocalAccounts(node.getStore())::admitAccount),
                new LanEndpoints(node, lan, loginCodes),
                new DeltaEndpoints(node, partIndexes),
                new DeliveryEndpoints(node),
                new ReceiptEndpoints(node),
                new ServiceWorkerEndpoints(),
                new UploadEndpoints(node),
                new VersionEndpoints(node),
                new WebDavEndpoints(node),
                new WebDavWriteEndpoints(node),
                new ResourceEndpoints("index.html"))
            .flatMap(endpoints -> endpoints.getRoutes().stream())
            .toList();
  }

  /**
   * Does, in the background, the part of {@link #start} that needs no node. Call it before starting
   * the node; {@code journal/http-api.md} has the gain.
   */
  public static void prepareStart() {
    SystemTaskRunner.BLOCKING_EXECUTOR.execute(() -> HttpListener.initializeJetty());
  }

  /**
   * Listens on {@code address}, whose port may be 0, and then writes {@link #ADDRESS_FILE}.
   *
   * @throws HometreeException if {@code address} is not a loopback address or cannot be bound
   */
  public static ApiServer start(Node node, InetSocketAddress address) {
    if (address.isUnresolved() || !address.getAddress().isLoopbackAddress()) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "the API address \"%s\" is not on loopback: use 127.0.0.1, and for phones run %s"
              .formatted(address.getHostString(), "\"hometree lan enable\""));
    }
    ApiServer server = new ApiServer(node, address);
    try {
      server.startServing();
    } catch (RuntimeException e) {
      server.close();
      throw e;
    }
    return server;
  }

  /** Returns the URL without a trailing slash, such as {@code http://127.0.0.1:7420}. */
  public String getUrl() {
    return url;
  }

  public String getToken() {
    return owner.token();
  }

  List<Route> getRoutes() {
    return routes;
  }

  /** Removes {@link #ADDRESS_FILE} and aborts open requests. Call it before closing the node. */
  @Override
  public void close() {
    addressFile.close();
    changes.close();
    partIndexes.close();
    lan.close();
    listener.close();
  }

  private void startServing() {
    node.getReplica().addListener(_ -> changes.signalChange());
    partIndexes.start();
    // The command line and the mount send this one: if the process is killed during a request,
    // the next program on the port can receive only a token that has expired.
    Credential processOwner = new Credential(Credential.generateSecret(), Route.Role.OWNER);
    List<Credential> credentials =
        List.of(owner, processOwner, Credential.deriveReader(owner.token()));
    startListener(
        listener,
        new RequestGuard(() -> credentials, new LocalAccounts(node.getStore()), browserOrigin));
    addressFile.publishContent(
        listener.getPort(),
        Json.encodeObject(json -> {
          json.writeStringField("url", url);
          json.writeStringField("token", owner.token());
          json.writeStringField("process_token", processOwner.token());
        }));
    lan.restoreListener();
    partIndexes.prepareForPairedPhones();
  }

  private void startListener(HttpListener target, RequestGuard guard) {
    Dispatcher dispatcher =
        new Dispatcher(
            new RouteTable(routes),
            guard,
            node.getSessionGate(),
            metrics,
            node.getStateDirectory().getPath(),
            node.getReplica());
    target.start(dispatcher, dispatcher::handleError);
  }

  private static String loadToken(StateDirectory directory) {
    if (Files.exists(directory.getPath().resolve(TOKEN_FILE))) {
      String token = new String(directory.readFile(TOKEN_FILE), UTF_8).strip();
      if (token.matches("[A-Za-z0-9_-]{24,256}")) {
        return token;
      }
      LOG.warn("{} holds no valid token and is replaced", TOKEN_FILE);
    }
    String token = Credential.generateSecret();
    directory.writeFile(TOKEN_FILE, (token + "\n").getBytes(UTF_8));
    return token;
  }
}
