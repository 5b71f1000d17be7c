package hometree.api.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.http.Grant;
import hometree.http.Route;
import hometree.model.Sha256;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;

/**
 * A token and the browser credentials derived from it, none of which reveals the token.
 *
 * <p>Browsers send a cookie to every port of its host, so any other local server could collect one
 * that had the path "/". The cookie is therefore scoped to an unguessable path, {@code /b/KEY/},
 * below which the browser uses the web page and the API. The path alone grants nothing.
 */
public record Credential(String token, Route.Role role, Grant grant) {
  static final Credential ANONYMOUS = new Credential("", Route.Role.ANONYMOUS);
  static final String COOKIE_NAME = "hometree";
  static final String BROWSER_PATH_PREFIX = "/b/";

  /** The longest that browsers accept. Replacing or revoking the token ends a sign-in sooner. */
  private static final Duration COOKIE_LIFETIME = Duration.ofDays(400);

  private static final int SECRET_BYTES = 18;
  private static final SecureRandom RANDOM = new SecureRandom();

  public Credential(String token, Route.Role role) {
    this(token, role, role == Route.Role.OWNER ? Grant.OWNER : Grant.UNLIMITED);
  }

  /** Returns 144 random bits as text that is safe in URLs, headers and cookies. */
  public static String generateSecret() {
    byte[] secret = new byte[SECRET_BYTES];
    RANDOM.nextBytes(secret);
    return Base64.getUrlEncoder().encodeToString(secret);
  }

  /** Returns the credential that WebDAV clients may save in place of {@code ownerToken}. */
  public static Credential deriveReader(String ownerToken) {
    // rclone takes a password that is valid Base64 as already obscured. The dot prevents that.
    String secret = new Credential(ownerToken, Route.Role.OWNER).deriveSecret("reader");
    return new Credential("read." + secret, Route.Role.READER);
  }

  /** Returns the ID of the client with {@code token}, which is the same on every member. */
  public static String computeClientId(String token) {
    return token.startsWith(Visitors.TOKEN_PREFIX)
        ? token.split("\\.", -1)[2]
        : HexFormat.of().formatHex(Sha256.computeDigest(("id:" + token).getBytes(UTF_8)));
  }

  /** Returns {@code /b/KEY/}. */
  public String getBrowserPath() {
    return BROWSER_PATH_PREFIX + deriveSecret("path") + "/";
  }

  /** Returns the value of a {@code Set-Cookie} header. */
  String formatCookie(boolean isSecure) {
    return "%s=%s; Path=%s; Max-Age=%d; HttpOnly; SameSite=Strict%s"
        .formatted(
            COOKIE_NAME,
            getCookieValue(),
            getBrowserPath(),
            COOKIE_LIFETIME.toSeconds(),
            isSecure ? "; Secure" : "");
  }

  String getCookieValue() {
    return deriveSecret("cookie");
  }

  /** Compares in a time that does not depend on where the texts differ. */
  static boolean isSameSecret(String presented, String expected) {
    return MessageDigest.isEqual(presented.getBytes(UTF_8), expected.getBytes(UTF_8));
  }

  private String deriveSecret(String purpose) {
    byte[] digest = Sha256.computeDigest((purpose + ":" + token).getBytes(UTF_8));
    return Base64.getUrlEncoder().encodeToString(Arrays.copyOf(digest, SECRET_BYTES));
  }

  @Override
  public String toString() {
    return "Credential[" + role + "]";
  }
}
