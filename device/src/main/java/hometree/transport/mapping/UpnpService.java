package hometree.transport.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A connection service of an Internet Gateway Device: its discovery by SSDP, and its SOAP actions.
 * Documents are searched and not parsed, because those of many routers are not well-formed.
 */
record UpnpService(String type, URI controlUrl) {
  private static final InetSocketAddress SSDP_GROUP =
      new InetSocketAddress("239.255.255.250", 1900);
  private static final List<String> SEARCH_TARGETS =
      Stream.of(
              "device:InternetGatewayDevice:1",
              "device:InternetGatewayDevice:2",
              "service:WANIPConnection:1",
              "service:WANPPPConnection:1")
          .map(name -> "urn:schemas-upnp-org:" + name)
          .toList();
  private static final Pattern GATEWAY_TARGET =
      Pattern.compile(
          "urn:schemas-upnp-org:\\w+:(InternetGatewayDevice|WAN(IP|PPP)Connection):\\d");
  private static final Pattern LOCATION_HEADER = Pattern.compile("(?im)^LOCATION:[ \\t]*(\\S+)");
  private static final int MAX_RESPONSE_BYTES = 256 << 10;

  /** The body of a response, and its UPnP error code, which is empty after a success. */
  record Response(String body, String errorCode) {
    String getArgument(String name) {
      return findElement(body, "New" + name).orElse("");
    }

    String describeFault() {
      String description = findElement(body, "errorDescription").orElse("");
      return "UPnP error "
          + errorCode
          + (description.matches("[\\w ]{1,64}") ? " " + description : "");
    }
  }

  /** Returns the connection services that {@code gateway} itself serves; never empty. */
  static List<UpnpService> discoverServices(Gateway gateway) throws IOException {
    String origin = Pattern.quote("http://" + gateway.host().getHostAddress()) + "(:\\d+)?(/.*)?";
    List<byte[]> searches =
        SEARCH_TARGETS.stream()
            .map(target ->
                "M-SEARCH * HTTP/1.1\r\nHOST: %s:%d\r\nMAN: \"ssdp:discover\"\r\nMX: 2\r\nST: %s\r\n\r\n"
                    .formatted(SSDP_GROUP.getHostString(), SSDP_GROUP.getPort(), target)
                    .getBytes(UTF_8))
            .toList();
    ByteBuffer reply =
        gateway.exchangeDatagrams(
            SSDP_GROUP,
            searches,
            Gateway.DISCOVERY_TIMEOUT,
            candidate -> findLocation(candidate).filter(url -> url.matches(origin)).isPresent());
    URI location = URI.create(findLocation(reply).orElseThrow());
    String description = readBody(openConnection(location));
    URI base = location.resolve(findElement(description, "URLBase").orElse(location.toString()));
    List<UpnpService> services = new ArrayList<>();
    for (String service : description.split("<(\\w+:)?service[\\s>]", -1)) {
      String type = findElement(service, "serviceType").orElse("");
      if (GATEWAY_TARGET.matcher(type).matches()) {
        findElement(service, "controlURL")
            .map(base::resolve)
            .filter(url -> url.toString().matches(origin))
            .ifPresent(url -> services.add(new UpnpService(type, url)));
      }
    }
    if (services.isEmpty()) {
      throw new IOException(location + " describes no connection service of the gateway");
    }
    return services;
  }

  /** {@code arguments} alternates names, without their prefix "New", and values. */
  Response invokeAction(String action, Object... arguments) throws IOException {
    StringBuilder elements = new StringBuilder();
    for (int index = 0; index < arguments.length; index += 2) {
      elements.append("<New%s>%s</New%1$s>".formatted(arguments[index], arguments[index + 1]));
    }
    String envelope =
        """
        <?xml version="1.0"?>
        <s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/" \
        s:encodingStyle="http://schemas.xmlsoap.org/soap/encoding/">\
        <s:Body><u:%s xmlns:u="%s">%s</u:%1$s></s:Body></s:Envelope>
        """
            .formatted(action, type, elements);
    HttpURLConnection connection = openConnection(controlUrl);
    connection.setRequestProperty("Content-Type", "text/xml; charset=\"utf-8\"");
    connection.setRequestProperty("SOAPAction", "\"" + type + "#" + action + "\"");
    connection.setDoOutput(true);
    connection.getOutputStream().write(envelope.getBytes(UTF_8));
    int status = connection.getResponseCode();
    String body = readBody(connection);
    return new Response(
        body,
        findElement(body, "errorCode")
            .filter(code -> code.matches("[1-9]\\d{2}"))
            .orElse(status == HttpURLConnection.HTTP_OK ? "" : "HTTP " + status));
  }

  private static Optional<String> findLocation(ByteBuffer reply) {
    String text = UTF_8.decode(reply.duplicate()).toString();
    return LOCATION_HEADER
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .findFirst()
        .filter(_ -> GATEWAY_TARGET.matcher(text).find());
  }

  /** Returns the text of the first element called {@code name}, unless that is empty. */
  private static Optional<String> findElement(String document, String name) {
    return Pattern.compile("<(?:\\w+:)?" + name + "(?:\\s[^<>]*)?>([^<]*)<")
        .matcher(document)
        .results()
        .map(match -> match.group(1).strip().replace("&amp;", "&"))
        .findFirst()
        .filter(text -> !text.isEmpty());
  }

  private static HttpURLConnection openConnection(URI url) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout((int) Gateway.DISCOVERY_TIMEOUT.toMillis());
    connection.setReadTimeout((int) Gateway.REQUEST_TIMEOUT.toMillis());
    connection.setRequestProperty("Connection", "close");
    return connection;
  }

  private static String readBody(HttpURLConnection connection) throws IOException {
    try {
      InputStream body =
          connection.getResponseCode() < HttpURLConnection.HTTP_BAD_REQUEST
              ? connection.getInputStream()
              : connection.getErrorStream();
      return body == null ? "" : new String(body.readNBytes(MAX_RESPONSE_BYTES), UTF_8);
    } finally {
      // Closing only the stream would reuse the connection, which a router may close unannounced.
      connection.disconnect();
    }
  }
}
