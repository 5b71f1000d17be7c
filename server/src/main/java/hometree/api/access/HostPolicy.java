package hometree.api.access;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.net.IDN;
import java.net.InetAddress;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The names under which a listener may be addressed. A name that an outside DNS server can control
 * is accepted only if the user has configured exactly that name, which defeats DNS rebinding. The
 * port is free, so that port forwarding works.
 */
public record HostPolicy(
    String description, Predicate<InetAddress> allowsAddress, Predicate<String> allowsName) {
  public static final HostPolicy LOOPBACK =
      new HostPolicy(
          "localhost or a loopback address",
          InetAddress::isLoopbackAddress,
          name -> ("." + name).endsWith(".localhost"));

  private static final int MAX_NAME_LENGTH = 253;

  /** Returns the policy of the LAN listener; {@code names} are results of {@link #parseName}. */
  public static HostPolicy ofLocalNetwork(List<String> names) {
    return new HostPolicy(
        "an IP address, a name without dots, a name ending in .local, or a name given to"
            + " \"hometree lan enable --name\"",
        _ -> true,
        name -> !name.contains(".") || name.endsWith(".local") || names.contains(name));
  }

  /** Returns a typed host name in the form in which browsers send it. */
  public static String parseName(String text) {
    String name;
    try {
      name = IDN.toASCII(text.strip().replaceFirst("\\.$", ""), IDN.USE_STD3_ASCII_RULES);
    } catch (IllegalArgumentException _) {
      name = "";
    }
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH || parseLiteral(name) != null) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "\"%s\" is not a host name: expected one such as nas.lan, without a scheme or port"
              .formatted(text));
    }
    return name.toLowerCase(Locale.ROOT);
  }

  boolean isAllowed(String host) {
    InetAddress address = parseLiteral(host);
    return address == null
        ? allowsName.test(host.toLowerCase(Locale.ROOT))
        : allowsAddress.test(address);
  }

  private static @Nullable InetAddress parseLiteral(String host) {
    try {
      return InetAddress.ofLiteral(host);
    } catch (IllegalArgumentException e) {
      return null;
    }
  }
}
