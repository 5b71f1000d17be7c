package hometree.harness.simulation;

import hometree.harness.InvariantViolation;
import hometree.harness.identity.DeviceState;
import hometree.harness.identity.DeviceState.Leaf;
import hometree.harness.identity.DeviceState.ListedEntry;
import hometree.harness.identity.DeviceState.Metadata;
import hometree.harness.identity.FieldCollector;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.MissingEntry;
import hometree.tree.TreeView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Reads a {@link DeviceState} with the calls that the HTTP API makes. */
final class DeviceStateReader {
  private static final int MAX_MISSING_ENTRIES = 1000;

  private DeviceStateReader() {}

  static DeviceState readState(TreeView view) {
    List<ListedEntry> liveEntries = new ArrayList<>();
    for (Map.Entry<String, Entry> listed : new TreeWalk(view).getEntries()) {
      String path = DeviceState.toVolumePath(listed.getKey());
      if (listed.getKey().startsWith("/Devices/") && path.indexOf('/') > 0) {
        Entry entry = listed.getValue();
        if (!entry.isDirectory() && entry.size() == SimulatedFileSystem.LOOKALIKE_FILE_SIZE) {
          throw new InvariantViolation("TreeMatchesDisks", path + " is a file of another disk");
        }
        liveEntries.add(
            new ListedEntry(
                entry.id(),
                entry.isDirectory()
                    ? Metadata.ofDirectory(path)
                    : new Metadata(path, entry.size(), entry.modifiedMillis()),
                readFields(view.statById(entry.id()))));
      }
    }
    return new DeviceState(
        liveEntries,
        view.listMissing(null, MAX_MISSING_ENTRIES, null).entries().stream()
            .map(DeviceStateReader::convertMissingEntry)
            .toList());
  }

  private static ListedEntry convertMissingEntry(MissingEntry entry) {
    FieldCollector fields = new FieldCollector(Map.of(), List.of(), List.of());
    entry
        .values()
        .forEach(value ->
            fields.addMissingValue(value.field(), value.value(), value.revision().toString()));
    return new ListedEntry(
        entry.id().toString(),
        new Metadata(String.valueOf(entry.lastPath()), 0, 0),
        fields.getLeaves());
  }

  private static Map<String, List<Leaf>> readFields(EntryDetails details) {
    FieldCollector fields =
        new FieldCollector(details.attributes(), details.tags(), details.links());
    details.revisions().forEach((field, revision) -> fields.addWinner(field, revision.toString()));
    details
        .conflicts()
        .forEach(
            loser -> fields.addLoser(loser.field(), loser.value(), loser.revision().toString()));
    return fields.getLeaves();
  }
}
