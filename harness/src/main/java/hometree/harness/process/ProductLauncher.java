package hometree.harness.process;

import hometree.harness.HarnessException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Builds invocations of the {@code ./hometree} script. */
public final class ProductLauncher {
  private static final Path HARNESS_CLASSPATH = findHarnessClasspath();

  static {
    // Devices skip the build check, so all run one build. Under Maven nothing has made that build.
    if (System.getProperty("hometree.launcher") != null) {
      ChildProcesses.runCommand(new ProcessBuilder(findScript().toString(), "--help"))
          .requireSuccess();
    }
  }

  private ProductLauncher() {}

  /** Returns the script that {@code -Dhometree.launcher} or {@code HOMETREE_LAUNCHER} names. */
  public static Path findScript() {
    String script = System.getProperty("hometree.launcher", System.getenv("HOMETREE_LAUNCHER"));
    if (script == null) {
      throw new HarnessException(
          "the hometree script is unknown; run through ./hometree or set -Dhometree.launcher");
    }
    return Path.of(script).toAbsolutePath().normalize();
  }

  /** Returns the script that started this JVM, which may differ from the one under test. */
  public static Path findHarnessScript() {
    String script = System.getenv("HOMETREE_LAUNCHER");
    return script == null ? findScript() : Path.of(script);
  }

  /** Returns {@code ./hometree arguments} under the command prefix and options of {@code spec}. */
  static ProcessBuilder buildCommand(DeviceSpec spec, List<String> arguments) {
    List<String> command = new ArrayList<>(spec.commandPrefix());
    command.add(findScript().toString());
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    Map<String, String> environment = builder.environment();
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    environment.put("HOMETREE_NO_BUILD", "1");
    environment.merge(
        "HOMETREE_JAVA_OPTS",
        String.join(" ", spec.javaOptions()),
        (inherited, specified) -> inherited + " " + specified);
    if (spec.syntheticVolumes()) {
      environment.put("HOMETREE_CLASSPATH", HARNESS_CLASSPATH.toString());
    }
    return builder;
  }

  private static Path findHarnessClasspath() {
    try {
      return Path.of(
          ProductLauncher.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new HarnessException("cannot locate the harness classes", e);
    }
  }
}
