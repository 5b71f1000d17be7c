package hometree.content.pin;

import hometree.model.Id;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the files of a pinned group that its folder no longer has, because it was regrouped.
 *
 * @param datePrefix the group's year, month or day, such as {@code 2019-06}, or empty
 * @param otherNames the group's kind, device and extension, as far as it has them
 */
record GroupFilter(TreeView view, Entry folder, String datePrefix, List<String> otherNames) {
  private static final long SECONDS_PER_DAY = 86_400;
  private static final int DATE_LENGTH = "2019-06-14".length();

  /** Returns null unless {@code entryId} is the ID of a group of an existing folder. */
  static @Nullable GroupFilter parseGroupId(TreeView view, String entryId) {
    List<String> names = List.of(entryId.split("/", -1));
    Entry folder = names.size() > 1 ? view.findById(Id.parse(names.getFirst())) : null;
    if (folder == null) {
      return null;
    }
    String datePrefix = "";
    List<String> otherNames = new ArrayList<>();
    for (String name : names.subList(1, names.size())) {
      if (name.matches("\\d{4}(-\\d\\d){0,2}")) {
        datePrefix = name.length() > datePrefix.length() ? name : datePrefix;
      } else if (datePrefix.isEmpty() || !name.matches("\\d\\d")) {
        otherNames.add(name);
      } else if (datePrefix.length() < DATE_LENGTH) {
        datePrefix += "-" + name;
      }
    }
    return new GroupFilter(view, view.resolveId(folder.id()), datePrefix, otherNames);
  }

  /** Returns whether {@code entry} is a file of the pinned group, or any group of the folder. */
  boolean acceptsEntry(Entry entry) {
    if (entry.isDirectory()) {
      return entry.recordId().isNone();
    }
    long epochDay =
        Math.clamp(
            Math.floorDiv(entry.takenSeconds(), SECONDS_PER_DAY),
            LocalDate.MIN.toEpochDay(),
            LocalDate.MAX.toEpochDay());
    return LocalDate.ofEpochDay(epochDay).toString().startsWith(datePrefix)
        && otherNames.stream().allMatch(name -> hasGroupName(entry, name));
  }

  private boolean hasGroupName(Entry file, String name) {
    if (name.equals(file.kind().getWireName()) || name.equals(file.device())) {
      return true;
    }
    // The listed name may be a display name.
    String extension = Names.getExtension(view.resolveId(file.id()).name());
    return name.equals(extension.isEmpty() ? "(none)" : extension);
  }
}
