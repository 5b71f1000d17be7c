package hometree.api.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.http.Exchange;
import hometree.http.Grant;
import hometree.http.HeaderException;
import hometree.http.Route;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpCookie;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;

/** Decides whether a request to one listener may use a route. Thread-safe. */
public final class RequestGuard {
  private final HostPolicy hostPolicy;
  private final Supplier<List<Credential>> credentials;
  private final @Nullable Visitors visitors;
  private final Map<Request, Credential> runningRequests = new ConcurrentHashMap<>();
  private @Nullable LocalAccounts accounts;
  private @Nullable BrowserOrigin browserOrigin;

  /**
   * The listener accepts exactly what {@code credentials} and {@code visitors} have at the time.
   */
  public RequestGuard(
      HostPolicy hostPolicy, Supplier<List<Credential>> credentials, @Nullable Visitors visitors) {
    this.visitors = visitors;
    this.hostPolicy = hostPolicy;
    this.credentials = credentials;
  }

  /** Creates the guard of the loopback listener. */
  public RequestGuard(
      Supplier<List<Credential>> credentials,
      LocalAccounts accounts,
      @Nullable BrowserOrigin browserOrigin) {
    this(HostPolicy.LOOPBACK, credentials, null);
    this.accounts = accounts;
    this.browserOrigin = browserOrigin;
  }

  /** Returns the percent-encoded path without the {@code /b/KEY} that a browser puts before it. */
  public static String getRoutePath(Request request) {
    String path = String.valueOf(request.getHttpURI().getPath());
    int end =
        path.startsWith(Credential.BROWSER_PATH_PREFIX)
            ? path.indexOf('/', Credential.BROWSER_PATH_PREFIX.length())
            : -1;
    return end < 0 ? path : path.substring(end);
  }

  /** Refuses a request that is addressed to a foreign host or comes from a foreign web page. */
  public void checkHostAndOrigin(Request request) {
    String authority = request.getHeaders().get(HttpHeader.HOST);
    if (authority == null || !hostPolicy.isAllowed(request.getHttpURI().getHost())) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN,
          "Host \"%s\" is refused; use %s".formatted(authority, hostPolicy.description()));
    }
    String scheme = request.getConnectionMetaData().isSecure() ? "https://" : "http://";
    for (String origin : request.getHeaders().getValuesList(HttpHeader.ORIGIN)) {
      if (!origin.equalsIgnoreCase(scheme + authority)
          && (visitors == null || !CrossOriginRequests.acceptRequest(request, origin, visitors))) {
        throw new HometreeException(
            ErrorCode.FORBIDDEN,
            "Origin \"" + origin + "\" is refused; only this device's own web page may call it");
      }
    }
  }

  /** Returns where to redirect a signed-in browser that loads the page at an outdated origin. */
  public @Nullable String findRedirect(Request request) {
    if (accounts == null
        || browserOrigin == null
        || !browserOrigin.isOutdatedNavigation(request)
        || !getRoutePath(request).equals("/")) {
      return null;
    }
    Credential credential = findCredential(known -> hasCookie(request, known));
    if (credential.role() != Route.Role.OWNER) {
      return null;
    }
    accounts.requireAdmitted(request.getConnectionMetaData(), credential.role());
    return browserOrigin.createSignInUrl(request, credential);
  }

  /**
   * Returns the client's grant if that and its role permit {@code route}.
   *
   * @throws HometreeException with {@code UNAUTHORIZED} or {@code FORBIDDEN}
   */
  public Grant authorizeRoute(Request request, Route route) {
    boolean isCrossOrigin = CrossOriginRequests.isAccepted(request);
    if (route.requiredRole() == Route.Role.ANONYMOUS && !isCrossOrigin) {
      return Grant.UNLIMITED;
    }
    // Browsers resend a Basic password by themselves, so it opens nothing but WebDAV.
    boolean isWebDav = route.requiredRole() == Route.Role.READER;
    Credential credential = authenticateClient(request, isWebDav);
    Route.Role role = credential.role();
    if (role == Route.Role.ANONYMOUS) {
      throw new HeaderException(
          ErrorCode.UNAUTHORIZED,
          isWebDav
              ? "the password is missing or wrong; use the one from \"hometree webdav\" or from pairing"
              : "the token is missing or wrong; send \"Authorization: Bearer\" with the token from"
                  + " api.json, or run \"hometree open\" to sign a browser in",
          "WWW-Authenticate",
          isWebDav ? "Basic realm=\"hometree\", charset=\"UTF-8\"" : createChallenge(request));
    }
    // Browsers omit Origin when another page embeds an image, but they do send this header.
    String site = request.getHeaders().get("Sec-Fetch-Site");
    if (site != null && !isCrossOrigin && !site.equals("same-origin") && !site.equals("none")) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN, "a request from another site's page is refused");
    }
    if (role.compareTo(route.requiredRole()) < 0) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN,
          role == Route.Role.READER
              ? "the WebDAV password cannot use " + route.path() + "; send the token from api.json"
              : "a paired client cannot use " + route.path() + "; do this on the device itself");
    }
    if (accounts != null && (role == Route.Role.READER || findToken(request, isWebDav) == null)) {
      accounts.requireAdmitted(request.getConnectionMetaData(), role);
      if (browserOrigin != null) {
        browserOrigin.requireCurrent(request);
      }
    }
    GrantPolicy.authorizeRoute(credential.grant(), route);
    request.setAttribute(Exchange.TOKEN_ATTRIBUTE, credential.token());
    if (visitors != null && runningRequests.put(request, credential) == null) {
      Request.addCompletionListener(request, _ -> runningRequests.remove(request));
    }
    return credential.grant();
  }

  /**
   * Restarts the lifetime of the cookie of a paired browser. Its page requests this at each visit.
   */
  public void renewCookie(Request request, Response response) {
    if (request.getConnectionMetaData().isSecure()
        && getRoutePath(request).equals("/v1/lan/members")) {
      Credential credential = findCredential(known -> hasCookie(request, known));
      if (credential.role() != Route.Role.ANONYMOUS) {
        response.getHeaders().put(HttpHeader.SET_COOKIE, credential.formatCookie(true));
      }
    }
  }

  /**
   * Closes the connection of each running request of a paired client whose credential has ended, or
   * has changed in more than a higher quota.
   */
  public void abortOutdatedRequests() {
    runningRequests.forEach((request, credential) -> {
      if (!isCurrent(credential)) {
        request
            .getConnectionMetaData()
            .getConnection()
            .getEndPoint()
            .close(new EofException("the client's grant has changed"));
      }
    });
  }

  private boolean isCurrent(Credential used) {
    try {
      Credential current = findTokenCredential(used.token());
      return current.role() == used.role() && current.grant().continuesGrant(used.grant());
    } catch (HometreeException listenerDisabled) {
      return false;
    }
  }

  /** Tells a page whose token was revoked from one that has only lost its cookie; see RFC 6750. */
  private String createChallenge(Request request) {
    String path = String.valueOf(request.getHttpURI().getPath());
    String browserPath = path.substring(0, path.length() - getRoutePath(request).length()) + "/";
    String token = findToken(request, false);
    if (visitors == null) {
      return "Bearer";
    }
    boolean isRevoked =
        (token != null && token.startsWith(Visitors.TOKEN_PREFIX))
            ? visitors.isRevoked(token)
            : browserPath.startsWith(Credential.BROWSER_PATH_PREFIX)
                && credentials.get().stream()
                    .noneMatch(
                        known -> Credential.isSameSecret(browserPath, known.getBrowserPath()))
                && visitors.isPageRevoked(browserPath);
    return isRevoked ? "Bearer error=\"invalid_token\"" : "Bearer";
  }

  private Credential authenticateClient(Request request, boolean allowsBasic) {
    String token = findToken(request, allowsBasic);
    return token == null
        ? findCredential(credential -> hasCookie(request, credential))
        : findTokenCredential(token);
  }

  private Credential findTokenCredential(String token) {
    if (visitors != null && token.startsWith(Visitors.TOKEN_PREFIX)) {
      // The list throws while the listener is being disabled.
      var _ = credentials.get();
      return Objects.requireNonNullElse(visitors.findCredential(token), Credential.ANONYMOUS);
    }
    return findCredential(credential -> Credential.isSameSecret(token, credential.token()));
  }

  private Credential findCredential(Predicate<Credential> isPresented) {
    for (Credential credential : credentials.get()) {
      if (isPresented.test(credential)) {
        return credential;
      }
    }
    return Credential.ANONYMOUS;
  }

  private static boolean hasCookie(Request request, Credential credential) {
    for (HttpCookie cookie : Request.getCookies(request)) {
      if (cookie.getName().equals(Credential.COOKIE_NAME)
          && Credential.isSameSecret(cookie.getValue(), credential.getCookieValue())) {
        return request.getHttpURI().getPath().startsWith(credential.getBrowserPath());
      }
    }
    return false;
  }

  private static @Nullable String findToken(Request request, boolean allowsBasic) {
    String authorization = request.getHeaders().get(HttpHeader.AUTHORIZATION);
    if (authorization == null) {
      return null;
    }
    int space = authorization.indexOf(' ');
    String scheme = authorization.substring(0, Math.max(0, space));
    String value = authorization.substring(space + 1).strip();
    if (scheme.equalsIgnoreCase("Bearer")) {
      return value;
    }
    if (!allowsBasic || !scheme.equalsIgnoreCase("Basic")) {
      return null;
    }
    try {
      String userAndPassword = new String(Base64.getDecoder().decode(value), UTF_8);
      // A pasted password often ends in a space or a newline.
      return userAndPassword.substring(userAndPassword.indexOf(':') + 1).strip();
    } catch (IllegalArgumentException e) {
      return null;
    }
  }
}
