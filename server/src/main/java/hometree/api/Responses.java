package hometree.api;

import hometree.api.access.CrossOriginRequests;
import hometree.http.HeaderException;
import hometree.http.Json;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.SessionGate;
import java.nio.ByteBuffer;
import java.util.List;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.PreEncodedHttpField;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;

/** The headers of every response, and the problem documents of RFC 9457. */
final class Responses {
  /** The most restrictive values; the web page and file content replace some of them. */
  private static final List<HttpField> DEFAULT_HEADERS =
      List.of(
          new PreEncodedHttpField(HttpHeader.CACHE_CONTROL, "no-store"),
          new PreEncodedHttpField("X-Content-Type-Options", "nosniff"),
          new PreEncodedHttpField("Referrer-Policy", "same-origin"),
          new PreEncodedHttpField("Cross-Origin-Resource-Policy", "same-origin"),
          new PreEncodedHttpField(
              "Content-Security-Policy", "sandbox; default-src 'none'; frame-ancestors 'none'"));

  private Responses() {}

  static void addDefaultHeaders(Response response) {
    DEFAULT_HEADERS.forEach(response.getHeaders()::add);
    CrossOriginRequests.addHeaders(response);
  }

  /** Replaces whatever {@code response}, which must not be committed, holds so far. */
  static void sendProblem(
      Response response, int status, HometreeException failure, String session, Callback callback) {
    response.reset();
    response.setStatus(status);
    addDefaultHeaders(response);
    response.getHeaders().put(SessionGate.HEADER, session);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/problem+json");
    if (failure instanceof HeaderException header) {
      response.getHeaders().put(header.getHeaderName(), header.getHeaderValue());
    }
    byte[] body =
        Json.encodeObject(json -> {
          json.writeStringField("type", "about:blank");
          json.writeStringField("title", HttpStatus.getMessage(status));
          json.writeNumberField("status", status);
          json.writeStringField("code", failure.getCode().getWireName());
          json.writeStringField("detail", failure.getMessage());
        });
    response.write(true, ByteBuffer.wrap(body), callback);
  }

  /**
   * Describes an error that Jetty reports with {@code status}. Jetty then closes the connection,
   * but omits {@code Connection: close} if it has not parsed the request's version, and the client
   * would send its next request on that connection.
   */
  static HometreeException describeError(Request request, int status) {
    HometreeException failure = classifyError(request, status);
    return new HeaderException(failure.getCode(), failure.getMessage(), "Connection", "close");
  }

  private static HometreeException classifyError(Request request, int status) {
    return switch (status) {
      case HttpStatus.INTERNAL_SERVER_ERROR_500 -> createInternalError();
      case HttpStatus.URI_TOO_LONG_414, HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431 ->
          new HometreeException(
              ErrorCode.LIMIT_EXCEEDED,
              "the URL and headers are longer than 256 KiB; shorten them");
      default ->
          new HometreeException(
              ErrorCode.INVALID_REQUEST,
              "the request is malformed: " + request.getAttribute(ErrorHandler.ERROR_MESSAGE));
    };
  }

  static HometreeException createInternalError() {
    return new HometreeException(
        ErrorCode.INTERNAL_ERROR, "the device failed to answer; its log has the cause");
  }
}
