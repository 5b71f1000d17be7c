package hometree.relay;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.transport.address.Address;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.Callback;

/** Answers {@code GET /metrics} for a relay, without authentication. */
public final class MetricsServer {
  private MetricsServer() {}

  /** Starts a server at {@code address} that runs until the process ends, and returns its port. */
  public static int start(RelayServer relay, Address address) {
    Server server = new Server(address.resolve());
    server.setHandler(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            if (!Request.getPathInContext(request).equals("/metrics")) {
              return false;
            }
            response.getHeaders().put(HttpHeader.CONTENT_TYPE, "text/plain; version=0.0.4");
            Content.Sink.write(response, true, relay.formatMetrics(), callback);
            return true;
          }
        });
    try {
      server.start();
      return server.getURI().getPort();
    } catch (Exception e) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "cannot listen on %s (%s): choose another --metrics address"
              .formatted(address, e.getMessage()),
          e);
    }
  }
}
