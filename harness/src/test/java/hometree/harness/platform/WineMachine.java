package hometree.harness.platform;

import hometree.harness.Concurrency;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.CommandResult;
import hometree.harness.process.ProductLauncher;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * A Wine prefix with the files of the portable archive. It runs in a network namespace that has
 * only loopback, so Wine can reach no other host.
 */
final class WineMachine implements AutoCloseable {
  static final String USER_NAME = "Büro";
  static final String INSTALLATION = "Program Files (x86)/hometree";

  private static final int CLASS_VERSION_OFFSET = 7;
  private static final byte JAVA_24_CLASS_VERSION = 68;

  private final Path directory;
  private final Path packages;
  private final Process namespaceHolder;

  /** {@code packages} is a conda environment for win-64 with a JDK and djpeg. */
  WineMachine(Path directory, Path packages) throws IOException {
    this.directory = directory;
    this.packages = packages;
    namespaceHolder =
        ChildProcesses.startProcess(
            new ProcessBuilder(
                    "unshare", "-rn", "sh", "-c", "ip link set lo up && echo && exec cat")
                .redirectErrorStream(true));
    String output = namespaceHolder.inputReader().readLine();
    if (!"".equals(output)) {
      throw new IOException("cannot create the network namespace: " + output);
    }
  }

  /** Returns the command prefix that enters the network namespace. */
  List<String> getNamespacePrefix() {
    return List.of(
        "nsenter",
        "--user",
        "--net",
        "--preserve-credentials",
        "--target=" + namespaceHolder.pid());
  }

  /** Returns the Linux path of {@code relativePath} on drive C. */
  Path resolvePath(String relativePath) {
    return directory.resolve("prefix/drive_c").resolve(relativePath);
  }

  void installProduct() throws IOException {
    Files.createDirectories(resolvePath(""));
    // A persistent server keeps Wine from booting again for each command.
    runProgram("wineserver", "--persistent").requireSuccess();
    runProgram("wine", "wineboot", "--init").requireSuccess();
    runProgram("wine", "winecfg", "-v", "win10").requireSuccess();

    Path script = ProductLauncher.findScript().resolveSibling("scripts/assemble-portable");
    ProcessBuilder builder =
        new ProcessBuilder(script.toString(), resolvePath(INSTALLATION).toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("HOMETREE_NO_BUILD", "1");
    ChildProcesses.runCommand(builder).requireSuccess();
    try (Stream<Path> jars = Files.list(resolvePath(INSTALLATION + "/lib/app"))) {
      for (Path jar : jars.toList()) {
        if (jar.getFileName().toString().startsWith("hometree")) {
          relabelForJava24(Files.move(jar, directory.resolve(jar.getFileName())), jar);
        }
      }
    }
    // The SUN provider seeds itself from the network interfaces, and listing those crashes Wine 8.
    Files.writeString(
        resolvePath("java.security"), "security.provider.1=SunMSCAPI\nsecurity.provider.12=SUN\n");
  }

  /** Runs {@code hometree.cmd arguments} to its end. */
  CommandResult runLauncher(String... arguments) {
    return runProgram(buildLauncherCommand(arguments));
  }

  /** Runs {@code mainClass}, which has no nested classes, beside the product's classes. */
  CommandResult runClass(Class<?> mainClass, String... arguments) throws IOException {
    String resource = mainClass.getName().replace('.', '/') + ".class";
    Path file = resolvePath("classes/" + resource);
    Files.createDirectories(file.getParent());
    try (InputStream input = ClassLoader.getSystemResourceAsStream(resource)) {
      byte[] bytes = input.readAllBytes();
      bytes[CLASS_VERSION_OFFSET] = JAVA_24_CLASS_VERSION;
      Files.write(file, bytes);
    }
    return runBatchFile(
        "\"%%JAVA_HOME%%\\bin\\java\" %%HOMETREE_JAVA_OPTS%% -cp \"C:\\classes;C:\\%s\\lib\\app\\*\" %s %s"
            .formatted(
                INSTALLATION.replace('/', '\\'), mainClass.getName(), String.join(" ", arguments)));
  }

  /** Runs {@code lines} as a batch file, which keeps their quotes as typed. */
  CommandResult runBatchFile(String... lines) throws IOException {
    Files.writeString(
        resolvePath("typed.cmd"), "@echo off\r\n" + String.join("\r\n", lines) + "\r\n");
    return runProgram("wine", "cmd", "/c", "C:\\typed.cmd");
  }

  /** Sends SIGKILL to each Windows JVM in this machine's network namespace. */
  void killProcesses() {
    List<ProcessHandle> processes =
        ProcessHandle.allProcesses().filter(process -> isWindowsJvm(process.pid())).toList();
    if (processes.isEmpty()) {
      throw new IllegalStateException("no javaw.exe runs in the namespace");
    }
    processes.forEach(ProcessHandle::destroyForcibly);
    // An orphan stays a zombie, which has no namespace, where process 1 does not reap it.
    Concurrency.waitUntil(
        "javaw.exe to exit",
        Duration.ofMinutes(1),
        () -> processes.stream().noneMatch(process -> isWindowsJvm(process.pid())));
  }

  private boolean isWindowsJvm(long processId) {
    try {
      return Files.isSameFile(
              Path.of("/proc/" + processId + "/ns/net"),
              Path.of("/proc/" + namespaceHolder.pid() + "/ns/net"))
          && Files.readString(Path.of("/proc/" + processId + "/comm")).equals("javaw.exe\n");
    } catch (IOException e) {
      return false;
    }
  }

  /** Captures the output in files, because background processes would keep pipes open. */
  CommandResult runProgram(String... command) {
    try {
      Path stdout = Files.createTempFile(directory, "stdout", "");
      Path stderr = Files.createTempFile(directory, "stderr", "");
      ProcessBuilder builder =
          buildProcess(command).redirectOutput(stdout.toFile()).redirectError(stderr.toFile());
      int exitCode = ChildProcesses.runCommand(builder).exitCode();
      return new CommandResult(List.of(command), exitCode, readText(stdout), readText(stderr));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the processes of this prefix. */
  @Override
  public void close() {
    runProgram("wineserver", "--kill");
    runProgram("wineserver", "--wait");
    ChildProcesses.killProcess(namespaceHolder);
  }

  private static String readText(Path file) throws IOException {
    return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
  }

  private static String[] buildLauncherCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of("wine", "cmd", "/c", "hometree"));
    command.addAll(List.of(arguments));
    return command.toArray(String[]::new);
  }

  private ProcessBuilder buildProcess(String... command) {
    ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(getNamespacePrefix()));
    builder.command().addAll(List.of(command));
    Map<String, String> environment = builder.environment();
    environment.keySet().retainAll(List.of("PATH"));
    environment.put("HOME", directory.toString());
    environment.put("TMPDIR", directory.toString());
    environment.put("USER", USER_NAME);
    environment.put("LC_ALL", "C.UTF-8");
    environment.put("WINEPREFIX", directory.resolve("prefix").toString());
    environment.put("WINEDEBUG", "-all");
    // Without Mono, Gecko and menu entries; with the JDK's C++ library, which RocksDB needs.
    environment.put("WINEDLLOVERRIDES", "mscoree,mshtml,winemenubuilder.exe=;msvcp140=n");
    String packagesPath = "Z:" + packages.toString().replace('/', '\\');
    environment.put(
        "WINEPATH",
        "C:\\" + INSTALLATION.replace('/', '\\') + "\\bin;" + packagesPath + "\\Library\\bin");
    environment.put("JAVA_HOME", packagesPath + "\\Library\\lib\\jvm");
    environment.put(
        "HOMETREE_JAVA_OPTS",
        // A small heap puts the index in mapped files, which Windows restricts most.
        "-Xmx256m -XX:TieredStopAtLevel=1 -XX:+IgnoreUnrecognizedVMOptions"
            // Linux verifies the same classes, and class loading dominates each command here.
            + " -XX:+UnlockDiagnosticVMOptions -XX:-BytecodeVerificationRemote -XX:-PrintWarnings"
            + " -Djava.net.preferIPv4Stack=true -Djava.security.properties=C:\\java.security");
    return builder.directory(resolvePath("").toFile());
  }

  /** The Windows JDK is version 24. A call of an API that is new in 25 fails the test. */
  private static void relabelForJava24(Path source, Path target) throws IOException {
    try (ZipInputStream input = new ZipInputStream(Files.newInputStream(source));
        ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(target))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        byte[] bytes = input.readAllBytes();
        if (entry.getName().endsWith(".class")) {
          bytes[CLASS_VERSION_OFFSET] = JAVA_24_CLASS_VERSION;
        }
        output.putNextEntry(new ZipEntry(entry.getName()));
        output.write(bytes);
      }
    }
  }
}
