package hometree.api;

import hometree.api.access.CrossOriginRequests;
import hometree.api.access.RequestGuard;
import hometree.api.endpoint.RequestMetrics;
import hometree.api.endpoint.TreeEndpoints;
import hometree.http.ContentSender;
import hometree.http.Exchange;
import hometree.http.Grant;
import hometree.http.Query;
import hometree.http.Route;
import hometree.http.RouteTable;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.SessionGate;
import hometree.replica.Replica;
import hometree.webdav.WebDavEndpoints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes each request through the access checks and the session check to its route. */
final class Dispatcher extends Handler.Abstract {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

  private static final long MAX_UNAUTHORIZED_DISCARD_BYTES = 2L << 20;

  /**
   * The sender of a bundle that is too large for this device must still get the response, and so
   * must a WebDAV client that sends its password only after the 401 for a whole upload.
   */
  private static final long MAX_UPLOAD_DISCARD_BYTES = 1L << 30;

  /** With these, a paired client follows and ends a recovery. They reveal no name during it. */
  private static final Set<String> RECOVERY_ROUTES = Set.of("GET /v1/status", "POST /v1/bundle");

  /** They read the tree like a GET, and have a body only because their arguments are large. */
  private static final Set<String> QUERY_PATHS =
      Set.of("/v1/offline/delta", "/v1/offline/excluded", "/v1/offline/receipts");

  /** A client repeats them while it waits for background work, so they are no load. */
  private static final Set<String> POLLED_PATHS =
      Set.of("/v1/backups", "/v1/pins", "/v1/volumes", "/v1/digest", "/v1/offline/session");

  /** A restored device asks for these again, from a session that has seen the lost ones. */
  private static final Set<String> RESTRICTION_PATHS =
      Set.of("/v1/volumes/exclude", "/v1/volumes/settings");

  /** They work while a restored device withholds its tree, to repair it or to read its disks. */
  private static final List<String> TREELESS_PATHS =
      List.of(
          "/v1/content",
          "/v1/volumes",
          "/v1/devices",
          "/v1/invitations",
          "/v1/lan",
          "/v1/sync",
          "/v1/bundle");

  private final RouteTable routes;
  private final RequestGuard guard;
  private final SessionGate sessions;
  private final RequestMetrics metrics;
  private final Path spoolDirectory;
  private final Replica replica;

  Dispatcher(
      RouteTable routes,
      RequestGuard guard,
      SessionGate sessions,
      RequestMetrics metrics,
      Path spoolDirectory,
      Replica replica) {
    this.replica = replica;
    this.spoolDirectory = spoolDirectory;
    this.routes = routes;
    this.guard = guard;
    this.sessions = sessions;
    this.metrics = metrics;
  }

  @Override
  public boolean handle(Request request, Response response, Callback completion) {
    Callback callback = discardBodyBefore(completion, request, MAX_UNAUTHORIZED_DISCARD_BYTES);
    // A rescan may run for longer than the idle timeout; stalled reads and writes still time out.
    request.addIdleTimeoutListener(_ -> false);
    String routePath = "none";
    String requestToken = request.getHeaders().get(SessionGate.HEADER);
    Supplier<String> session = () -> sessions.echoToken(requestToken);
    try {
      guard.checkHostAndOrigin(request);
      Responses.addDefaultHeaders(response);
      if (CrossOriginRequests.isPreflight(request)) {
        response.setStatus(HttpStatus.NO_CONTENT_204);
        callback.succeeded();
        return true;
      }
      String redirect = guard.findRedirect(request);
      if (redirect != null) {
        response.setStatus(HttpStatus.SEE_OTHER_303);
        response.getHeaders().put(HttpHeader.LOCATION, redirect);
        callback.succeeded();
        return true;
      }
      String path = RequestGuard.getRoutePath(request);
      Route route = routes.resolveRoute(request.getMethod(), path);
      routePath = route.path();
      if (routePath.equals(WebDavEndpoints.ROUTE_PATH)
          && Set.of("PUT", "POST").contains(route.method())) {
        callback = discardBodyBefore(completion, request, MAX_UPLOAD_DISCARD_BYTES);
      }
      Grant grant = authorizeRequest(request, route);
      guard.renewCookie(request, response);
      if (route.requiredRole() != Route.Role.ANONYMOUS) {
        // A token is not authenticated, so that of a paired client cannot overrule a peer.
        if (grant.equals(Grant.OWNER) || !replica.getRollbackStatus().isKnown()) {
          sessions.detectRollback(requestToken);
        }
        session =
            () -> sessions.issueToken(requestToken, ContentSender.findServedRevision(response));
        callback = discardBodyBefore(completion, request, MAX_UPLOAD_DISCARD_BYTES);
      }
      if (!Set.of("GET", "HEAD", "PROPFIND").contains(request.getMethod())) {
        session = sessions.witnessChanges(session);
      }
      Query query = new Query(request.getHttpURI().getQuery(), route.parameters());
      boolean allowStale = query.getBoolean(Query.ALLOW_STALE);
      if (route.checksSession() && !route.defersSessionCheck()) {
        if (!allowStale && TREELESS_PATHS.stream().noneMatch(route.path()::startsWith)) {
          sessions.awaitCurrentTree();
        }
        if (RESTRICTION_PATHS.contains(route.path())
            && replica.getRollbackStatus().isRestricted()) {
          sessions.awaitReadable(null, allowStale);
        } else {
          sessions.awaitReadable(requestToken, allowStale);
        }
      }
      Response target =
          route.checksSession()
                  && (Set.of("GET", "PROPFIND").contains(route.method())
                      || QUERY_PATHS.contains(route.path()))
              ? new VerifiedResponse(request, response, replica)
              : response;
      if (target instanceof VerifiedResponse verified && POLLED_PATHS.contains(route.path())) {
        verified.endLoad();
      }
      try (Exchange exchange =
          new Exchange(request, target, path, query, grant, session, spoolDirectory)) {
        if (route.parameters().contains("limit")) {
          exchange.reservePage(TreeEndpoints.parseLimit(query));
        }
        route.handler().handle(exchange);
      } finally {
        // Damage can also have decided a refusal, or a response without a body.
        if (target instanceof VerifiedResponse verified) {
          verified.endLoad();
          if (!response.isCommitted()) {
            verified.requireIntactIndex();
          }
        }
      }
      metrics.recordRequest(routePath, response.getStatus(), request.getBeginNanoTime());
      callback.succeeded();
    } catch (IOException e) {
      callback.failed(e);
    } catch (RuntimeException e) {
      HometreeException failure = toClientFailure(e, routePath);
      int status = failure.getCode().getHttpStatus();
      metrics.recordRequest(routePath, status, request.getBeginNanoTime());
      if (response.isCommitted()) {
        LOG.warn("aborted a response of {}: {}", routePath, failure.getCode().getWireName());
        callback.failed(new EofException(failure));
      } else {
        Responses.sendProblem(response, status, failure, session.get(), callback);
      }
    }
    return true;
  }

  /** A paired client waits for the end of recovery, which may bring its own revocation. */
  private Grant authorizeRequest(Request request, Route route) {
    Grant grant = guard.authorizeRoute(request, route);
    if (!request.getConnectionMetaData().isSecure()
        || route.requiredRole() == Route.Role.ANONYMOUS
        || RECOVERY_ROUTES.contains(route.method() + " " + route.path())) {
      return grant;
    }
    sessions.awaitConfirmedState();
    return guard.authorizeRoute(request, route);
  }

  /** Answers a request that Jetty refused before or while {@link #handle} read it. */
  boolean handleError(Request request, Response response, Callback callback) {
    // Jetty reports a connection that a stop closes as 500, which would blame the request.
    if (response.getStatus() == HttpStatus.INTERNAL_SERVER_ERROR_500
        && request.getAttribute(ErrorHandler.ERROR_EXCEPTION) instanceof EofException closed) {
      request.getConnectionMetaData().getConnection().getEndPoint().close(closed);
      callback.failed(closed);
      return true;
    }
    int status = response.getStatus();
    Responses.sendProblem(
        response,
        status,
        Responses.describeError(request, status),
        sessions.echoToken(request.getHeaders().get(SessionGate.HEADER)),
        callback);
    return true;
  }

  /**
   * Jetty closes a connection whose request body is unread, so a client that is still sending could
   * lose the response or its next request. The returned callback discards up to {@code maxBytes} of
   * the body, without blocking a thread; a longer body closes the connection.
   */
  private static Callback discardBodyBefore(Callback completion, Request request, long maxBytes) {
    return Callback.from(
        () -> Content.Source.consumeAll(new BoundedRequest(request, maxBytes), completion),
        completion::failed);
  }

  private HometreeException toClientFailure(RuntimeException failure, String routePath) {
    if (failure instanceof HometreeException expected) {
      return expected;
    }
    if (failure instanceof HttpException malformed) {
      return new HometreeException(
          ErrorCode.INVALID_REQUEST, "the request is malformed: " + malformed.getReason());
    }
    LOG.error("a request to {} failed", routePath, failure);
    return replica.getSnapshot().getTable().diagnoseFailure(failure)
            instanceof HometreeException damage
        ? damage
        : Responses.createInternalError();
  }
}
