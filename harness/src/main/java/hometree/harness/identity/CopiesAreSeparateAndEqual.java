package hometree.harness.identity;

import hometree.harness.Counters;
import hometree.harness.identity.DeviceClient.CopyReport;
import hometree.harness.identity.DeviceState.ListedEntry;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A4: a file is reported to have another copy only if separate storage holds equal bytes. */
record CopiesAreSeparateAndEqual(FileModel model, TestedHousehold household, Counters counters)
    implements IdentityInvariant {
  @Override
  public void checkConvergedState(int device, DeviceState state) {
    Map<String, LogicalEntry> files = new HashMap<>();
    model.listExpectedEntries().stream()
        .filter(entry -> !entry.isDirectory())
        .forEach(file -> files.put(file.getPath(), file));
    for (ListedEntry listed : state.liveEntries()) {
      LogicalEntry file = files.get(listed.metadata().path());
      if (file != null) {
        checkReport(file, household.getClient(device).locateCopies(listed.id()), files);
      }
    }
  }

  private void checkReport(LogicalEntry file, CopyReport report, Map<String, LogicalEntry> files) {
    Set<LogicalEntry.Storage> storages = new HashSet<>();
    List<String> devices =
        files.values().stream()
            .filter(other -> Arrays.equals(other.getStorage().bytes, file.getStorage().bytes))
            .map(LogicalEntry::getRoot)
            .map(root -> root.isPortable ? root.name : Integer.toString(root.device))
            .distinct()
            .toList();
    for (String path : report.paths()) {
      LogicalEntry copy = files.get(path);
      require(
          copy != null && Arrays.equals(copy.getStorage().bytes, file.getStorage().bytes),
          () -> path + " is reported as a copy of " + file + ", but does not hold its bytes");
      require(
          storages.add(Objects.requireNonNull(copy).getStorage()),
          () -> "the hard link " + path + " counts as a copy in " + report);
    }
    require(
        report.deviceCount() <= devices.size(),
        () -> "the copies of " + file + " are on the devices " + devices + ", not as in " + report);
    counters.add("copies checked", report.paths().size() - 1);
  }
}
