package hometree.api.access;

import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Route;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.eclipse.jetty.server.ConnectionMetaData;

/** Signs a browser in by exchanging a one-time code for a cookie. */
public final class LoginEndpoints implements Endpoints {
  private static final int MAX_LOGIN_BYTES = 1024;

  /** The longest that browsers accept. Replacing or revoking the token ends a sign-in sooner. */
  private static final Duration COOKIE_LIFETIME = Duration.ofDays(400);

  private final LoginCodes codes;
  private final Credential owner;
  private final String baseUrl;
  private final Consumer<ConnectionMetaData> admitAccount;

  /** {@code admitAccount} gets the connection of each browser that presents a valid code. */
  public LoginEndpoints(
      LoginCodes codes,
      Credential owner,
      String baseUrl,
      Consumer<ConnectionMetaData> admitAccount) {
    this.admitAccount = admitAccount;
    this.codes = codes;
    this.owner = owner;
    this.baseUrl = baseUrl;
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("POST", "/v1/login-codes", this::createCode)
            .withRequiredRole(Route.Role.OWNER)
            .withoutSessionCheck(),
        Route.of("POST", "/v1/login", this::redeemCode)
            .withRequiredRole(Route.Role.ANONYMOUS)
            .withoutSessionCheck());
  }

  private void createCode(Exchange exchange) throws IOException {
    String code = codes.createCode(owner);
    exchange.sendJson(json -> {
      json.writeStringField("code", code);
      json.writeStringField("url", LoginCodes.formatLoginUrl(baseUrl, code));
      json.writeNumberField("expires_in_seconds", LoginCodes.LIFETIME.toSeconds());
    });
  }

  private void redeemCode(Exchange exchange) throws IOException {
    String code =
        Json.parseObject(exchange.readBody(MAX_LOGIN_BYTES), "the request body")
            .restrictTo("code")
            .requireString("code");
    Credential credential = codes.redeemCode(code);
    admitAccount.accept(exchange.getConnection());
    exchange
        .getResponseHeaders()
        .put(
            "Set-Cookie",
            "%s=%s; Path=%s; Max-Age=%d; HttpOnly; SameSite=Strict%s"
                .formatted(
                    Credential.COOKIE_NAME,
                    credential.getCookieValue(),
                    credential.getBrowserPath(),
                    COOKIE_LIFETIME.toSeconds(),
                    exchange.isSecure() ? "; Secure" : ""));
    exchange.sendJson(json -> json.writeStringField("path", credential.getBrowserPath()));
  }
}
