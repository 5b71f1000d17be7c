package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.Concurrency;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.CommandResult;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Sets two computers up with {@code hometree open} and a browser, and opens their files. */
@RequiresPrograms({"chromium", "chromedriver", "setsid"})
class FirstRunIT {
  private static final String LETTER = "/Devices/desktop/Documents/letter, draft.odt";

  /** Runs the unit's command as systemd would, and counts the starts. */
  private static final String SYSTEMCTL =
      """
      case $2 in
        show) echo ActiveState=active ;;
        restart)
          echo >>~/starts
          command=$(sed -n s/^ExecStart=//p ~/.config/systemd/user/hometree.service)
          setsid sh -c "SYSTEMD_EXEC_PID=\\$$ exec $command" </dev/null >/dev/null 2>&1 &
      esac\
      """;

  private static final String JOIN_FROM_ANOTHER_TAB =
      """
      return import(new URL("../core/api.js", document.querySelector("script").src))
        .then(({ sendJson }) => sendJson("POST", "setup", {}, { name: "desktop", invitation: "x" }))
        .then(() => "accepted", (error) => error.code);
      """;

  private final List<Computer> computers = new ArrayList<>();

  /** A user's home directory, in which mocks of the desktop's programs log their arguments. */
  private final class Computer {
    final Path userHome;
    private final Path log;
    private final DeviceProcess commands;
    private int readLineCount;

    Computer(Path directory, boolean hasSystemd) throws IOException {
      userHome = Files.createDirectories(directory.resolve("user"));
      log = Files.createFile(directory.resolve("programs.log"));
      Path programs = Files.createDirectories(directory.resolve("bin"));
      writeProgram(programs.resolve("xdg-open"), "printf '%s\\n' \"$1\" >>" + log);
      writeProgram(programs.resolve("dbus-send"), "exit 1");
      writeProgram(
          programs.resolve("systemctl"), hasSystemd ? SYSTEMCTL : "echo no session; exit 1");
      writeProgram(
          programs.resolve("systemd-run"),
          "touch ~/transient-unit; while [ $1 != -- ]; do shift; done; shift; exec \"$@\"");
      List<String> prefix =
          List.of(
              "env",
              "-u",
              "XDG_CONFIG_HOME",
              "-u",
              "XDG_STATE_HOME",
              "HOME=" + userHome,
              "PATH=" + programs + ":" + System.getenv("PATH"));
      commands =
          new DeviceProcess(DeviceSpec.ofName("device").withCommandPrefix(prefix), directory);
      computers.add(this);
    }

    Process startOpenCommand() {
      return ChildProcesses.startProcess(
          commands.buildCommand(
              List.of(
                  "open", "--serve-option=--no-discovery", "--serve-option=--listen=127.0.0.1:0")));
    }

    /** Waits for the next call of the opener, and returns its argument. */
    String takeOpenedTarget() {
      Concurrency.waitUntil(
          () -> "a call of xdg-open",
          Duration.ofMinutes(2),
          Duration.ofMillis(25),
          () -> readLog().size() > readLineCount);
      return readLog().get(readLineCount++);
    }

    List<String> readLog() {
      try {
        return Files.readAllLines(log);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** The device is no child of this JVM, but its command line has this test's state directory. */
    void stopDevice() {
      for (ProcessHandle process : ProcessHandle.allProcesses().filter(this::usesHome).toList()) {
        process.destroyForcibly();
        // The last thread of the process releases the lock.
        Concurrency.waitUntil(
            () -> "the exit of " + process,
            Duration.ofMinutes(1),
            Duration.ofMillis(25),
            () ->
                readProcessFile(process, "status")
                    .lines()
                    .noneMatch(line -> line.matches("Threads:\\s+([2-9]|\\d\\d+)")));
      }
    }

    /** {@link ProcessHandle.Info} omits the arguments of a command line beyond 4,096 bytes. */
    private boolean usesHome(ProcessHandle process) {
      return readProcessFile(process, "cmdline")
          .contains("\0--home\0" + commands.getHomeDirectory() + "\0");
    }
  }

  /** Returns the empty string if {@code process} has ended. */
  private static String readProcessFile(ProcessHandle process, String name) {
    try {
      return new String(
          Files.readAllBytes(Path.of("/proc", Long.toString(process.pid()), name)),
          StandardCharsets.UTF_8);
    } catch (IOException _) {
      return "";
    }
  }

  @AfterEach
  void stopDevices() {
    computers.forEach(Computer::stopDevice);
  }

  @Test
  void setsUpTwoComputersAndOpensTheirFiles(@TempDir Path directory) throws Exception {
    Computer desktop = new Computer(directory.resolve("desktop"), /* hasSystemd= */ false);
    Computer laptop = new Computer(directory.resolve("laptop"), /* hasSystemd= */ true);
    Path documents =
        Files.createDirectories(desktop.userHome.resolve("Documents/Private")).getParent();
    Path letter = Files.writeString(documents.resolve("letter, draft.odt"), "Dear all");
    Files.writeString(documents.resolve("Private/diary.txt"), "secret");
    Files.writeString(documents.resolve("setup.sh"), "true");
    writeProgram(documents.resolve("invoice.pdf"), "true");
    SampleMedia.writePhoto(
        Files.createDirectories(desktop.userHome.resolve("Pictures"))
            .resolve("IMG_20160714_120000.jpg"));
    Files.createDirectories(desktop.userHome.resolve("Backups"));
    try (Browser browser = Browser.start("chromium", directory)) {
      browser.setViewport(1360, 900);
      createHousehold(browser, desktop);
      browser.openPath("/Devices/desktop/Documents");
      browser.waitForExactTexts(".entry-name", "invoice.pdf", "letter, draft.odt", "setup.sh");
      clickAction(browser, "letter, draft.odt", "Open");
      assertThat(desktop.takeOpenedTarget()).isEqualTo(letter.toString());
      browser.saveScreenshot("open-in-program");
      browser.clickElement(".details button", "Show in folder");
      assertThat(desktop.takeOpenedTarget()).isEqualTo(documents.toString());
      clickAction(browser, "invoice.pdf", "Open");
      browser.waitForText(".toast", "that of a program");

      browser.openPage("devices");
      browser.clickElement("main button", "Invite a device");
      browser.waitForText(".copyable", "hometree join");
      joinHousehold(browser, laptop, browser.getTexts(".copyable code").getLast());
      browser.setViewport(1360, 900);
      browser.replaceText("#search", "july 2016");
      browser.waitForExactTexts(".entry-name", "IMG_20160714_120000.jpg");
      browser.replaceText("#search", "letter");
      clickAction(browser, "letter, draft.odt", "Open a copy");
      Path copy = Path.of(laptop.takeOpenedTarget());
      assertThat(copy).hasFileName("letter, draft.odt").hasContent("Dear all").isNotEqualTo(letter);
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(copy)))
          .doesNotContain("w", "x");
      assertThat(laptop.userHome.resolve("transient-unit")).exists();
      assertThat(browser.takeScriptErrors()).isEmpty();

      checkCommands(desktop, laptop, letter);
      // The desktop icon also starts a device that has stopped.
      laptop.stopDevice();
      assertThat(laptop.startOpenCommand().waitFor()).isZero();
      browser.openSignInLink(laptop.takeOpenedTarget());
      browser.waitForText(".sidebar footer", "laptop");
      assertThat(Files.readAllLines(laptop.userHome.resolve("starts"))).hasSize(2);
    }
  }

  private static void createHousehold(Browser browser, Computer computer) throws Exception {
    Process command = computer.startOpenCommand();
    String url = computer.takeOpenedTarget();
    browser.getDriver().get(url);
    browser.clickElement("#create");
    checkGuard(
        URI.create(url),
        (String) browser.evaluateScript("return location.pathname"),
        browser.getDriver().manage().getCookies().iterator().next().getValue());
    browser.replaceText("#device-name", "desktop");
    browser.saveScreenshot("first-run");
    browser.clickElement("button", "Continue");
    browser.waitForText(".notice", "cannot start at login", "no session");
    assertThat(browser.evaluateScript(JOIN_FROM_ANOTHER_TAB)).isEqualTo("invalid_request");
    browser.getDriver().navigate().refresh();
    browser.waitForText(".notice", "already created a household", "desktop");
    browser.waitForAbsence("#join");
    browser.clickElement("button", "Continue");
    browser.waitForExactTexts(".shared-directory > label", "Pictures", "Documents", "Backups");
    assertThat(command.waitFor()).isZero();
    browser.clickElement("input[value=Pictures]");
    browser.clickElement("input[value=Documents]");
    browser.clickElement(".shared-directory:nth-child(2) summary");
    browser.clickElement("input[value=Private]");
    browser.saveScreenshot("welcome");
    browser.clickElement("button", "Finish");
    browser.waitForExactTexts(".entry-name", "Devices", "Photos by year", "Recent work");
  }

  private static void joinHousehold(Browser browser, Computer computer, String invitation)
      throws Exception {
    Process command = computer.startOpenCommand();
    browser.setViewport(390, 800);
    browser.getDriver().get(computer.takeOpenedTarget());
    browser.clickElement("#join");
    browser.typeKeys("#invitation", "mistyped");
    browser.replaceText("#device-name", "laptop", Keys.ENTER);
    browser.waitForText("[role=alert] .error-text", "invitation");
    browser.saveScreenshot("first-run-phone");
    browser.replaceText("#invitation", invitation);
    browser.clickElement("button", "Continue");
    browser.waitForText("main", "Photos by year");
    assertThat(command.waitFor()).isZero();
    browser.saveScreenshot("welcome-phone");
    browser.clickElement("button", "Finish");
    browser.waitForExactTexts(".entry-name", "Devices", "Photos by year", "Recent work");
  }

  private static void checkGuard(URI loginUrl, String pagePath, String cookie) throws IOException {
    String host = "Host: " + loginUrl.getAuthority();
    String read = "GET " + pagePath + "v1/setup";
    String credential = "Cookie: hometree=" + cookie;
    assertThat(sendRequest(loginUrl, read, host, credential)).contains(" 200 ");
    assertThat(sendRequest(loginUrl, read, host)).contains(" 401 ");
    assertThat(sendRequest(loginUrl, "POST /v1/setup", host, credential)).contains(" 401 ");
    assertThat(sendRequest(loginUrl, "POST /v1/setup/finish", host)).contains(" 401 ");
    assertThat(sendRequest(loginUrl, "POST /v1/login-codes", host)).contains(" 401 ");
    assertThat(sendRequest(loginUrl, read, "Host: rebound.example", credential)).contains(" 403 ");
    assertThat(sendRequest(loginUrl, read, host, credential, "Origin: http://other.example"))
        .contains(" 403 ");
    assertThat(sendRequest(loginUrl, read, host, credential, "Sec-Fetch-Site: same-site"))
        .contains(" 403 ");
  }

  private static void checkCommands(Computer desktop, Computer laptop, Path letter) {
    desktop.commands.runCommand("open", LETTER).requireSuccess();
    assertThat(desktop.takeOpenedTarget()).isEqualTo(letter.toString());
    desktop
        .commands
        .runCommand("open", "--reveal", "/Devices/desktop/Documents/setup.sh")
        .requireSuccess();
    assertThat(desktop.takeOpenedTarget()).isEqualTo(letter.getParent().toString());
    assertThat(desktop.commands.runCommand("find", "--disk-paths", "letter, draft.odt").stdout())
        .isEqualTo(letter + "\n");
    assertThat(
            laptop.commands.runCommand("find", "--disk-paths", "letter").requireSuccess().stdout())
        .isEmpty();
    int callCount = laptop.readLog().size();
    for (String name : List.of("setup.sh", "invoice.pdf")) {
      CommandResult result =
          laptop.commands.runCommand("open", "/Devices/desktop/Documents/" + name);
      assertThat(result.stderr()).contains("does not open");
    }
    assertThat(laptop.commands.runCommand("open", "--reveal", LETTER).stderr())
        .contains("not on a disk");
    assertThat(laptop.readLog()).hasSize(callCount);
  }

  private static void clickAction(Browser browser, String name, String label) {
    browser.clickElement(".entry", name);
    browser.waitForText(".details-content:not([inert]) h2", name);
    browser.clickElement(".details button", label);
  }

  /** Returns the status line. The JDK's clients do not send these headers. */
  private static String sendRequest(URI server, String requestLine, String... headers)
      throws IOException {
    try (Socket socket = new Socket(server.getHost(), server.getPort())) {
      String request =
          requestLine
              + " HTTP/1.1\r\n"
              + String.join("\r\n", headers)
              + "\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .findFirst()
          .orElseThrow();
    }
  }

  private static void writeProgram(Path file, String script) throws IOException {
    Files.writeString(file, "#!/bin/sh\n" + script + "\n");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
