package hometree.api.access;

import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Route;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.eclipse.jetty.server.ConnectionMetaData;

/** Signs a browser in by exchanging a one-time code for a cookie. */
public final class LoginEndpoints implements Endpoints {
  private static final int MAX_LOGIN_BYTES = 1024;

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
    exchange.getResponseHeaders().put("Set-Cookie", credential.formatCookie(exchange.isSecure()));
    exchange.sendJson(json -> json.writeStringField("path", credential.getBrowserPath()));
  }
}
