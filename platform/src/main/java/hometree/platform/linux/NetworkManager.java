package hometree.platform.linux;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/** Asks NetworkManager, which also recognizes a phone's hotspot, whether the network is metered. */
final class NetworkManager {
  private static final Pattern GATEWAY_LINE = Pattern.compile("(?m)^IP[46]\\.GATEWAY:.+");

  private NetworkManager() {}

  /** Returns false if NetworkManager is not installed or does not run. */
  static boolean isNetworkMetered() {
    ProcessBuilder builder =
        new ProcessBuilder(
                "nmcli", "-t", "-f", "GENERAL.METERED,IP4.GATEWAY,IP6.GATEWAY", "device", "show")
            .redirectError(Redirect.DISCARD);
    builder.environment().put("LC_ALL", "C");
    try (var output = builder.start().inputReader()) {
      return isPrimaryDeviceMetered(String.join("\n", output.lines().toList()));
    } catch (IOException e) {
      LoggerFactory.getLogger(NetworkManager.class).debug("cannot run nmcli: {}", e.getMessage());
      return false;
    }
  }

  /** {@code output} has a paragraph for each device, those with a default route first. */
  static boolean isPrimaryDeviceMetered(String output) {
    return Arrays.stream(output.split("\n\n"))
        .filter(device -> GATEWAY_LINE.matcher(device).find())
        .limit(1)
        .anyMatch(device -> device.contains("GENERAL.METERED:yes"));
  }
}
