package hometree.transport.address;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IP address with a TCP port. */
public record Address(String host, int port) {
  public static final int MAX_PORT = 65_535;

  private static final Pattern SYNTAX =
      Pattern.compile("(?:\\[([0-9A-Za-z:.%_-]{2,64})]|([0-9A-Za-z._-]{0,253})):([0-9]{1,5})");

  /**
   * Parses {@code HOST:PORT} or {@code [IPV6]:PORT}. An empty host means every interface.
   *
   * @throws HometreeException with {@link ErrorCode#INVALID_REQUEST} if {@code text} is malformed
   */
  public static Address parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > MAX_PORT) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "\"%s\" is not an address: expected HOST:PORT or [IPV6]:PORT with a port from 0 to %d"
              .formatted(text, MAX_PORT));
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return new Address(host.isEmpty() ? "0.0.0.0" : host, Integer.parseInt(matcher.group(3)));
  }

  /** Returns the numeric address of {@code host} without its zone, which is local to a machine. */
  public static Address of(InetAddress host, int port) {
    String text = host.getHostAddress();
    int zoneIndex = text.indexOf('%');
    return new Address(zoneIndex < 0 ? text : text.substring(0, zoneIndex), port);
  }

  public static Address read(ByteReader reader) {
    String text = reader.readString();
    try {
      return parse(text);
    } catch (HometreeException e) {
      // The text comes from another device, so it stays out of messages.
      throw new MalformedDataException("invalid address of " + text.length() + " characters");
    }
  }

  public static void write(ByteWriter writer, Address address) {
    writer.writeString(address.toString());
  }

  /**
   * Returns this address.
   *
   * @throws HometreeException with {@link ErrorCode#INVALID_REQUEST} if nobody can connect to it
   */
  public Address requireDialable() {
    if (port == 0 || host.matches("[0.:]+")) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "cannot use " + this + ": give a host and a port that peers can connect to");
    }
    return this;
  }

  /** Returns the host unless it is a name. Never blocks. */
  public Optional<InetAddress> findLiteralHost() {
    try {
      return Optional.of(InetAddress.ofLiteral(host));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  /** Looks up the host, which may block. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return (host.indexOf(':') >= 0 ? "[" + host + "]" : host) + ":" + port;
  }
}
