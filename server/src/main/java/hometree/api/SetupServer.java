package hometree.api;

import hometree.api.access.Credential;
import hometree.api.access.HostPolicy;
import hometree.api.access.LocalAccounts;
import hometree.api.access.LoginCodes;
import hometree.api.access.LoginEndpoints;
import hometree.api.access.RequestGuard;
import hometree.api.endpoint.ResourceEndpoints;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Grant;
import hometree.http.HttpListener;
import hometree.http.Query;
import hometree.http.Route;
import hometree.http.RouteTable;
import hometree.model.HometreeException;
import hometree.transport.address.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Stream;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Serves the first-run page of a computer that has no device yet. It listens on loopback, and has
 * the API's sign-in, guard and headers. Its one credential ends with it.
 */
public final class SetupServer implements AutoCloseable {
  private final HttpListener listener =
      new HttpListener(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
  private final String url =
      "http://" + Address.of(InetAddress.getLoopbackAddress(), listener.getPort());
  private final Credential owner = new Credential(Credential.generateSecret(), Route.Role.OWNER);
  private final RequestGuard guard =
      new RequestGuard(HostPolicy.LOOPBACK, () -> List.of(owner), null);
  private final LoginCodes loginCodes = new LoginCodes(InstantSource.system());
  private final RouteTable routes;

  /** Starts serving the page and {@code setup}, whose routes must require the owner. */
  public SetupServer(Endpoints setup) {
    routes =
        new RouteTable(
            Stream.of(
                    setup,
                    new LoginEndpoints(loginCodes, owner, url, LocalAccounts::requireOwnAccount),
                    new ResourceEndpoints("setup.html"))
                .flatMap(endpoints -> endpoints.getRoutes().stream())
                .toList());
    listener.start(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            return dispatchRequest(request, response, callback);
          }
        },
        SetupServer::handleError);
  }

  /** Returns a single-use address that signs a browser in. */
  public String createLoginUrl() {
    return LoginCodes.formatLoginUrl(url, loginCodes.createCode(owner));
  }

  @Override
  public void close() {
    listener.close();
  }

  private boolean dispatchRequest(Request request, Response response, Callback callback) {
    try {
      guard.checkHostAndOrigin(request);
      Responses.addDefaultHeaders(response);
      String path = RequestGuard.getRoutePath(request);
      Route route = routes.resolveRoute(request.getMethod(), path);
      Grant grant = guard.authorizeRoute(request, route);
      if (route.requiredRole() != Route.Role.ANONYMOUS) {
        LocalAccounts.requireOwnAccount(request.getConnectionMetaData());
      }
      Query query = new Query(request.getHttpURI().getQuery(), route.parameters());
      Path spoolDirectory = Path.of(System.getProperty("java.io.tmpdir"));
      try (Exchange exchange =
          new Exchange(request, response, path, query, grant, () -> "", spoolDirectory)) {
        route.handler().handle(exchange);
      }
      callback.succeeded();
    } catch (IOException e) {
      callback.failed(e);
    } catch (HometreeException e) {
      Responses.sendProblem(response, e.getCode().getHttpStatus(), e, "", callback);
    }
    return true;
  }

  private static boolean handleError(Request request, Response response, Callback callback) {
    int status = response.getStatus();
    Responses.sendProblem(response, status, Responses.describeError(request, status), "", callback);
    return true;
  }
}
