package hometree.api.access;

import static hometree.testing.KnownIssues.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.platform.Platform;
import hometree.platform.macos.MacOsPlatform;
import hometree.platform.windows.WindowsPlatform;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;

/** {@code cases/access/planted_script_uses_session.py} shows what an unchanged origin permits. */
class BrowserOriginTest {
  @Test
  void originChangesWithEachStartOnWindows() {
    assertThat(createPageUrl(new WindowsPlatform()))
        .isNotEqualTo(createPageUrl(new WindowsPlatform()));
  }

  @Test
  void originChangesWithEachStartOnMacOs() {
    expectFailure(
        "not to be equal",
        () ->
            assertThat(createPageUrl(new MacOsPlatform()))
                .isNotEqualTo(createPageUrl(new MacOsPlatform())));
  }

  private static String createPageUrl(Platform platform) {
    BrowserOrigin origin =
        BrowserOrigin.createOrigin(platform, new LoginCodes(InstantSource.system()));
    return origin == null ? "http://127.0.0.1:7300" : origin.formatUrl(7300);
  }
}
