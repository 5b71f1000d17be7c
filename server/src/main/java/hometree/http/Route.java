package hometree.http;

import java.io.IOException;
import java.util.List;

/**
 * One operation of the server. By default it needs credentials, waits for the client's session and
 * takes no query parameter.
 *
 * @param path an exact path, or a prefix followed by {@code /*}, which also matches the prefix
 * @param parameters the query parameters that it accepts besides {@code allow_stale}
 * @param checksSession whether it answers only from a state that covers the client's session
 * @param defersSessionCheck whether {@code handler} makes that check instead of the dispatcher
 */
public record Route(
    String method,
    String path,
    Handler handler,
    List<String> parameters,
    Role requiredRole,
    boolean checksSession,
    boolean defersSessionCheck) {

  /** Answers a request. It may block, and must send a response or throw. */
  @FunctionalInterface
  public interface Handler {
    void handle(Exchange exchange) throws IOException;
  }

  /** What a client may do, in ascending order of privilege. */
  public enum Role {
    /** Has no credentials. */
    ANONYMOUS,
    /** Reads the WebDAV share, and nothing else. */
    READER,
    /** Reads and edits the tree: a paired phone. */
    GUEST,
    /** Also administers the device: the user who owns its state directory. */
    OWNER
  }

  public static Route of(String method, String path, Handler handler) {
    return new Route(method, path, handler, List.of(), Role.GUEST, true, false);
  }

  public Route withParameters(String... names) {
    return new Route(
        method, path, handler, List.of(names), requiredRole, checksSession, defersSessionCheck);
  }

  public Route withRequiredRole(Role role) {
    return new Route(method, path, handler, parameters, role, checksSession, defersSessionCheck);
  }

  /** Returns a route that also answers while the replica is recovering or behind the session. */
  public Route withoutSessionCheck() {
    return new Route(method, path, handler, parameters, requiredRole, false, false);
  }

  public Route withDeferredSessionCheck() {
    return new Route(method, path, handler, parameters, requiredRole, true, true);
  }
}
