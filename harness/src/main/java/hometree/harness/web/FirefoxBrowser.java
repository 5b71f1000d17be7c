package hometree.harness.web;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.openqa.selenium.bidi.browsingcontext.BrowsingContext;
import org.openqa.selenium.firefox.FirefoxDriver;
import org.openqa.selenium.firefox.FirefoxOptions;
import org.openqa.selenium.firefox.GeckoDriverService;

/** Headless Firefox. */
final class FirefoxBrowser extends Browser {
  private static final int CUSTOM_DOWNLOAD_DIRECTORY = 2;

  private final BlockingQueue<String> scriptErrors = new LinkedBlockingQueue<>();

  FirefoxBrowser(Path downloadDirectory) {
    super(startDriver(downloadDirectory));
    getDriver().script().addJavaScriptErrorHandler(error -> scriptErrors.add(error.getText()));
  }

  @Override
  void setViewport(int width, int height) {
    new BrowsingContext(getDriver(), getDriver().getWindowHandle()).setViewport(width, height);
  }

  @Override
  List<String> takeScriptErrors() {
    List<String> errors = new ArrayList<>();
    scriptErrors.drainTo(errors);
    return errors;
  }

  private static FirefoxDriver startDriver(Path downloadDirectory) {
    FirefoxOptions options =
        new FirefoxOptions()
            .setBinary(findProgram("firefox-esr").toPath())
            .addArguments("-headless")
            .addPreference("browser.download.folderList", CUSTOM_DOWNLOAD_DIRECTORY)
            .addPreference("browser.download.dir", downloadDirectory.toString())
            // Keeps Firefox's background services off the network; devices are addressed by number.
            .addPreference("network.dns.disabled", true)
            .addPreference("network.proxy.type", 0)
            .enableBiDi();
    options.setAcceptInsecureCerts(true); // The LAN listener signs its own certificate.
    GeckoDriverService service =
        new GeckoDriverService.Builder().usingDriverExecutable(findProgram("geckodriver")).build();
    return new FirefoxDriver(service, options);
  }
}
