package hometree.harness.web;

import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.LocalHousehold;
import hometree.harness.workload.SyntheticVolume;
import hometree.harness.workload.VolumeSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Times the month headings, the scrubber and date searches. Run it by name; see docs/web.md. */
class TimelineBenchmark {
  private static final int PHOTO_COUNT = Integer.getInteger("photos", 2_000_000);

  /** Each time is from the action until the top entry of the result is in the document. */
  private static final String SCRIPT =
      """
      const findTopEntry = () => {
        const { top, left } = document.getElementById("entries")?.getBoundingClientRect() ?? {};
        return top && document.elementFromPoint(left + 60, top + 70)?.closest(".entry-content");
      };
      async function timeAction(action, isDone) {
        const start = performance.now();
        action();
        do await new Promise(requestAnimationFrame); while (!isDone());
        return Math.round(performance.now() - start);
      }
      const timeSearch = (rule) => timeAction(
        () => (location.hash = "#/files?" + new URLSearchParams({ rule })),
        () => document.title.startsWith(rule) && !document.querySelector(".listing").ariaBusy);
      return (async () => {
        const openMillis = await timeSearch("kind:photo,video");
        const count = document.getElementById("entry-count").innerText;
        const monthCount = Number(scrubber.ariaValueMax) + 1;
        const jumps = [];
        for (const key of ["End", ...Array(9).fill("PageUp"), "Home", ...Array(9).fill("PageDown")]) {
          await new Promise((resolve) => setTimeout(resolve, 300));
          jumps.push(await timeAction(() => scrubber.dispatchEvent(new KeyboardEvent("keydown", { key })), findTopEntry));
        }
        jumps.sort((left, right) => left - right);
        const searches = [];
        for (const text of ["july 2016", "photos 2018", "holiday beach"]) searches.push(`${text}: ${await timeSearch(text)}`);
        return `${count}, ${monthCount} months; ms: open ${openMillis}; jump median ${jumps[10]}, worst ${jumps.at(-1)}; ${searches.join("; ")}`;
      })();
      """;

  @Test
  void printTimes(@TempDir Path directory) {
    DeviceSpec spec =
        DeviceSpec.ofName("nas").withSyntheticVolumes().withJavaOptions(List.of("-Xmx2g"));
    try (LocalHousehold household = LocalHousehold.start(directory, List.of(spec))) {
      DeviceProcess nas = household.getDevice("nas");
      VolumeSpec photos = VolumeSpec.ofSize(1, PHOTO_COUNT).withCameraOnly();
      nas.getClient()
          .addVolume(
              SyntheticVolume.openOrCreate(directory.resolve("photos"), photos).getDirectory(),
              "photos");
      nas.waitUntilScanned(Duration.ofMinutes(15));
      Phone phone = Phone.enableListener(nas, directory.resolve("phone"));
      phone.installAuthority();
      try (Browser browser = Browser.start("chromium", directory)) {
        browser.signIn(nas);
        System.out.println("timeline, computer: " + browser.evaluateScript(SCRIPT));
      }
      try (ChromiumBrowser browser = phone.startBrowser()) {
        browser.setViewport(390, 800);
        phone.pairAndSync(browser);
        browser.blockUrls("*/v1/*");
        browser.getDriver().navigate().refresh();
        browser.waitForText("#banner", "Offline");
        browser.waitForText(".entry", "Devices");
        System.out.println("timeline, offline phone: " + browser.evaluateScript(SCRIPT));
      }
    }
  }
}
