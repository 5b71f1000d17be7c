package hometree.api.access;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.platform.Platform;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/**
 * The only origin from which a browser may use the loopback listener. Another user who binds the
 * port of a stopped device can leave a script under any host name that a browser visits then, but
 * not under this one, which is new for each process. See {@code journal/stopped-device-port.md}.
 */
public final class BrowserOrigin {
  /** Browsers send it with every request, and scripts can neither set nor remove it. */
  private static final String SITE_HEADER = "Sec-Fetch-Site";

  private final String host =
      HexFormat.of().toHexDigits(new SecureRandom().nextLong()) + ".localhost";
  private final LoginCodes codes;

  private BrowserOrigin(LoginCodes codes) {
    this.codes = codes;
  }

  /** Returns null if a browser of {@code platform} could not reach the origin. */
  public static @Nullable BrowserOrigin createOrigin(Platform platform, LoginCodes codes) {
    return platform.resolvesLocalhostSubdomains() ? new BrowserOrigin(codes) : null;
  }

  /** Returns the origin's URL without a trailing slash. */
  public String formatUrl(int port) {
    return "http://" + host + (port < 0 ? "" : ":" + port);
  }

  /** Throws {@code page_outdated} if {@code request} comes from a browser at another origin. */
  void requireCurrent(Request request) {
    if (isOutdated(request)) {
      throw new HometreeException(
          ErrorCode.PAGE_OUTDATED,
          "this address is from before hometree's latest start; reload the page, or run \"hometree open\"");
    }
  }

  /** Returns whether {@code request} loads a document at another origin. */
  boolean isOutdatedNavigation(Request request) {
    HttpFields headers = request.getHeaders();
    return isOutdated(request) && "navigate".equals(headers.get("Sec-Fetch-Mode"));
  }

  /**
   * Returns a link that signs the browser in at this origin. No script can read the redirect of a
   * navigation. The code is in the query, so that the browser keeps its fragment.
   */
  String createSignInUrl(Request request, Credential credential) {
    return formatUrl(request.getHttpURI().getPort())
        + "/login/?code="
        + codes.createCode(credential);
  }

  private boolean isOutdated(Request request) {

    return request.getHeaders().contains(SITE_HEADER)
        && !host.equalsIgnoreCase(request.getHttpURI().getHost());
  }
}
