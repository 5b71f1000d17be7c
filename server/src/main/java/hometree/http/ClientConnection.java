package hometree.http;

import hometree.upload.Requester;
import java.io.IOException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;

/** Tells whether the client of a request has closed its connection. Thread-safe. */
final class ClientConnection implements Requester {
  private final Request request;
  private final Response response;
  private boolean isBodyConsumed;
  private boolean isPipelined;

  ClientConnection(Request request, Response response) {
    this.request = request;
    this.response = response;
  }

  /** Jetty does not read a connection while its handler runs, so it would not notice. */
  @Override
  public synchronized boolean isConnected() {
    EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    try {
      if (!isBodyConsumed) {
        Content.Source.consumeAll(request);
        isBodyConsumed = true;
      }
      int count = isPipelined ? 0 : endPoint.fill(BufferUtil.allocate(1));
      if (count > 0) {
        // The byte begins a pipelined request, which the client repeats on a new connection.
        isPipelined = true;
        response.getHeaders().put(HttpHeader.CONNECTION, "close");
        Request.addCompletionListener(request, _ -> endPoint.close());
      }
      return count >= 0 && endPoint.isOpen();
    } catch (IOException e) {
      return false;
    }
  }
}
