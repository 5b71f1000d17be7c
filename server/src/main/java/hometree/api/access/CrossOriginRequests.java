package hometree.api.access;

import java.net.URI;
import java.net.URISyntaxException;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/**
 * CORS for {@link Visitors}. It never allows credentials, and only a visitor's bearer token opens a
 * route, so another page gains nothing from the browser's cookies or passwords.
 */
public final class CrossOriginRequests {
  private static final String ACCEPTED_ATTRIBUTE = CrossOriginRequests.class.getName();

  private CrossOriginRequests() {}

  /** Marks {@code request} and returns true if it comes from another member's page. */
  static boolean acceptRequest(Request request, String origin, Visitors visitors) {
    String authorization = String.valueOf(request.getHeaders().get(HttpHeader.AUTHORIZATION));
    boolean isAccepted =
        (hasPreflightHeaders(request)
                || authorization.startsWith("Bearer " + Visitors.TOKEN_PREFIX))
            && isMemberOrigin(origin, visitors);
    request.setAttribute(ACCEPTED_ATTRIBUTE, isAccepted);
    return isAccepted;
  }

  static boolean isAccepted(Request request) {
    return Boolean.TRUE.equals(request.getAttribute(ACCEPTED_ATTRIBUTE));
  }

  /** Returns whether the headers of {@link #addHeaders} are the whole answer to {@code request}. */
  public static boolean isPreflight(Request request) {
    return isAccepted(request) && hasPreflightHeaders(request);
  }

  /** Lets the page read {@code response} if its request was accepted. */
  public static void addHeaders(Response response) {
    Request request = response.getRequest();
    HttpFields.Mutable headers = response.getHeaders();
    if (isAccepted(request)) {
      headers.put(HttpHeader.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
      headers.put(HttpHeader.ACCESS_CONTROL_EXPOSE_HEADERS, "*");
    }
    if (isPreflight(request)) {
      headers.put(HttpHeader.ACCESS_CONTROL_ALLOW_METHODS, "*");
      headers.put(HttpHeader.ACCESS_CONTROL_ALLOW_HEADERS, "Authorization, *");
      headers.put(HttpHeader.ACCESS_CONTROL_MAX_AGE, 7200);
    }
  }

  private static boolean hasPreflightHeaders(Request request) {
    return request.getMethod().equals("OPTIONS")
        && request.getHeaders().contains(HttpHeader.ACCESS_CONTROL_REQUEST_METHOD);
  }

  private static boolean isMemberOrigin(String origin, Visitors visitors) {
    try {
      URI uri = new URI(origin);
      return "https".equals(uri.getScheme())
          && uri.getHost() != null
          && visitors.getOriginPolicy().isAllowed(uri.getHost());
    } catch (URISyntaxException _) {
      return false;
    }
  }
}
