package hometree.harness.demo;

import static hometree.harness.demo.DemoHousehold.ITINERARY_PATH;
import static hometree.harness.demo.DemoHousehold.RECIPE_PATH;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import hometree.harness.Stopwatch;
import hometree.harness.client.Edit;
import hometree.harness.client.PageQuery;
import hometree.harness.process.CommandResult;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import hometree.harness.process.ProductLauncher;
import hometree.harness.workload.StandardFolders;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The steps of the demo. The first household runs each command visibly; any others perform the same
 * steps through the API. Every claim that is printed has been checked.
 */
final class DemoScript {
  private static final int EXIT_CONTENT_UNAVAILABLE = 3;
  private static final String LAPTOP_NOTE = "Use oat milk";
  private static final String NAS_NOTE = "Add blueberries";

  private final List<DemoHousehold> households;
  private final DemoConsole console;
  private final DemoHousehold shown;
  private final DeviceProcess laptop;
  private final DeviceProcess nas;

  DemoScript(List<DemoHousehold> households, DemoConsole console) {
    this.households = households;
    this.console = console;
    this.shown = households.getFirst();
    this.laptop = shown.getLaptop();
    this.nas = shown.getNas();
  }

  void runSteps() {
    showTree();
    disconnectLaptop();
    editBothSides();
    reconnectLaptop();
    showConflict();
  }

  private void showTree() {
    console.printHeading("1. One tree over every device");
    console.showCommand(laptop, "ls", "/").requireSuccess();
    console.showCommand(laptop, "ls", "-l", StandardFolders.PHOTOS_2019).requireSuccess();
    console.showCommand(laptop, "ls", "-l", StandardFolders.RECENT_WORK).requireSuccess();
    console.printText("Reading a file from the NAS also caches it on the laptop.");
    console.showCommand(laptop, "cat", RECIPE_PATH).requireSuccess();
  }

  private void disconnectLaptop() {
    console.printHeading("2. The laptop is cut off");
    console.showCommand(laptop, "sync", "pause").requireSuccess();
    listOtherHouseholds().forEach(household -> household.getLaptop().getClient().pauseSync());
    console.printText(
        "It still lists all %,d files, %,d of them in \"Photos 2019\", and reads the cached file.",
        shown.verifyListings(),
        laptop.getClient().getPage(PageQuery.ofPath(StandardFolders.PHOTOS_2019)).totalCount());
    console.showCommand(laptop, "cat", RECIPE_PATH).requireSuccess();
    console.printText("A file that is not cached is refused, with the device that it needs.");
    CommandResult refusal = console.showCommand(laptop, "cat", ITINERARY_PATH);
    if (refusal.exitCode() != EXIT_CONTENT_UNAVAILABLE) {
      throw new HarnessException("cat of an uncached file exited with code " + refusal.exitCode());
    }
  }

  private void editBothSides() {
    console.printHeading("3. Both sides keep working");
    int laptopChangeCount = Math.max(10, shown.getLaptopVolume().getModel().getFileCount());
    int nasChangeCount = laptopChangeCount / 10;
    Concurrency.runInParallel(
        households, household -> household.changeFiles(laptopChangeCount, nasChangeCount));
    console.printText(
        "%,d files are created, edited, moved or deleted on the laptop, and %,d on the NAS.",
        laptopChangeCount, nasChangeCount);
    console.printText("Two people also set the same note to different values.");
    console.showCommand(laptop, "set", RECIPE_PATH, "note=" + LAPTOP_NOTE).requireSuccess();
    console.showCommand(nas, "set", RECIPE_PATH, "note=" + NAS_NOTE).requireSuccess();
    for (DemoHousehold household : listOtherHouseholds()) {
      String id = household.getNas().getClient().getFileId(RECIPE_PATH);
      household.getLaptop().getClient().applyEdit(Edit.setField(id, "note", LAPTOP_NOTE));
      household.getNas().getClient().applyEdit(Edit.setField(id, "note", NAS_NOTE));
    }
  }

  private void reconnectLaptop() {
    console.printHeading("4. The laptop reconnects");
    List<Double> seconds = Concurrency.mapInParallel(households, DemoScript::measureReconnection);
    for (int index = 0; index < households.size(); index++) {
      DemoHousehold household = households.get(index);
      console.printText(
          "%sAll %d devices had the same tree after %.2f s. Each lists exactly the %,d files on"
              + " the disks.",
          households.size() == 1 ? "" : "Household " + (index + 1) + ": ",
          household.getDevices().size(),
          seconds.get(index),
          household.verifyListings());
    }
  }

  private static double measureReconnection(DemoHousehold household) {
    Stopwatch stopwatch = new Stopwatch();
    household.getLaptop().getClient().resumeSync();
    LocalHousehold.waitUntilReplicated(household.getDevices(), LocalHousehold.CONVERGENCE_TIMEOUT);
    return stopwatch.getSeconds();
  }

  private void showConflict() {
    console.printHeading("5. The same conflict winner everywhere");
    listOtherHouseholds().forEach(DemoScript::requireOneWinner);
    console.printText(
        "All %d devices show the note \"%s\" and keep the other value until someone resolves it.",
        shown.getDevices().size(), requireOneWinner(shown));
    console.showCommand(shown.getDevices().getLast(), "conflicts").requireSuccess();
  }

  private static String requireOneWinner(DemoHousehold household) {
    Set<List<String>> outcomes =
        household.getDevices().stream()
            .map(device -> readWinnerAndLoser(device.getClient().statPath(RECIPE_PATH)))
            .collect(Collectors.toSet());
    List<String> outcome = outcomes.iterator().next();
    if (outcomes.size() != 1 || !outcome.containsAll(List.of(LAPTOP_NOTE, NAS_NOTE))) {
      throw new HarnessException("the devices report these winners and losers: " + outcomes);
    }
    return outcome.getFirst();
  }

  private static List<String> readWinnerAndLoser(JsonNode details) {
    return List.of(
        details.at("/attributes/note").asText(), details.at("/conflicts/0/value").asText());
  }

  void printSuggestions() {
    Path script = ProductLauncher.findScript();
    String program =
        Path.of("hometree").toAbsolutePath().equals(script)
            ? "./hometree"
            : DemoConsole.quoteArgument(script.toString());
    console.printHeading("Try it in another terminal");
    console.printText(
        "export HOMETREE_HOME=%s", DemoConsole.quoteArgument(laptop.getHomeDirectory().toString()));
    for (String arguments :
        List.of("open", "status", "ls -l '/Photos 2019'", "find 'ext:pdf name:*invoice*'")) {
      console.printText("%s %s", program, arguments);
    }
    console.printText("%s sync pause", program);
    console.printText("For another device, replace %s in that path with:", laptop.getName());
    console.printText(
        "  %s",
        shown.getDevices().stream().map(DeviceProcess::getName).collect(Collectors.joining(" ")));
    console.printText(
        "Files that you save in %s appear on every device.",
        shown.getLaptopVolume().getDirectory());
    console.printHeading("Press Ctrl-C to stop all devices and delete their files.");
  }

  private List<DemoHousehold> listOtherHouseholds() {
    return households.subList(1, households.size());
  }
}
