package hometree.tree.view;

import static hometree.tree.EntryDetails.MAX_ANNOTATED_COPIES;

import hometree.model.Body;
import hometree.model.Id;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.EntryType;
import hometree.tree.RowAccess;
import hometree.tree.column.Names;
import hometree.tree.copies.CopyGroups;
import hometree.tree.copies.Fingerprint;
import hometree.tree.identity.Component;
import hometree.tree.listing.Location;
import hometree.tree.listing.TreeState;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Adds what the copies of a file contribute to its details. */
final class CopyDetails {
  private CopyDetails() {}

  /** Returns {@link Inspector#createDetails}, completed if {@code location} is a regular file. */
  static EntryDetails createDetails(TreeState state, Location location, Entry entry, String path) {
    Inspector inspector = new Inspector(state);
    if (!(location instanceof Location.OfRow file) || entry.type() != EntryType.FILE) {
      return inspector.createDetails(location, entry, path);
    }
    // A file that was never compared need not wait for the groups.
    if (Fingerprint.findCurrent(state.snapshot, file.row()) == null) {
      return inspector.createDetails(location, entry.withCopyCount(1), path);
    }
    CopyGroups groups = state.getCopyGroups();
    int[] rows =
        selectCopies(
            state,
            Arrays.stream(groups.getMembers(file.row()))
                .filter(row -> row != file.row() && groups.isAnnotated(row))
                .toArray());
    List<Entry> entries = new RowAccess(state).createEntries(rows);
    List<EntryDetails> copies = new ArrayList<>();
    for (int i = 0; i < rows.length; i++) {
      Entry copy = entries.get(i);
      copies.add(
          omitRevisions(
              inspector.createDetails(
                  new Location.OfRow(copy.name(), rows[i], false),
                  copy,
                  String.valueOf(copy.path()))));
    }
    EntryDetails own =
        inspector.createDetails(
            location, entry.withCopyCount(groups.getCopyCount(file.row())), path);
    // Only the entries of virtual folders and searches have a count, and stand for their copies.
    return mergeAnnotations(own, entry.copyCount() > 0 ? copies : List.of(), copies);
  }

  /**
   * Bounds {@code rows} by value, so that every tag and link is shown, and a client that has
   * changed a value on the returned copies gets the next ones that have it.
   */
  private static int[] selectCopies(TreeState state, int[] rows) {
    if (rows.length <= MAX_ANNOTATED_COPIES) {
      return rows;
    }
    Map<String, Map<Body, Integer>> copyCountsByField = new HashMap<>();
    IntSortedSet selectedRows = new IntLinkedOpenHashSet();
    for (int row : rows) {
      Component.ofRecord(state.snapshot, state.table.getRecord(row))
          .forEachValueRow(
              _ -> true,
              valueRow -> {
                Map<Body, Integer> copyCounts =
                    copyCountsByField.computeIfAbsent(
                        state.table.getField(state.table.getRecord(valueRow)),
                        _ -> new HashMap<>());
                Body value = state.table.readState(valueRow).winner().body();
                if ((copyCounts.size() < MAX_ANNOTATED_COPIES || copyCounts.containsKey(value))
                    && copyCounts.merge(value, 1, Integer::sum) <= MAX_ANNOTATED_COPIES) {
                  selectedRows.add(row);
                }
              });
    }
    return selectedRows.toIntArray();
  }

  /** No client reads the conflicts and history of a copy, which can take megabytes. */
  private static EntryDetails omitRevisions(EntryDetails copy) {
    return new EntryDetails(
        copy.entry(),
        copy.path(),
        copy.attributes(),
        copy.revisions(),
        copy.tags(),
        copy.linkFolderIds(),
        copy.folder(),
        List.of(),
        List.of(),
        List.of());
  }

  /** The file's own value of an attribute prevails, and then that of the most preferred copy. */
  static EntryDetails mergeAnnotations(
      EntryDetails own, List<EntryDetails> merged, List<EntryDetails> copies) {
    Map<String, String> attributes = new TreeMap<>(own.attributes());
    Map<String, String> tagsByFoldedForm = new TreeMap<>();
    own.tags().forEach(tag -> tagsByFoldedForm.put(Names.foldText(tag), tag));
    Map<String, Id> linkFolderIds = new TreeMap<>(own.linkFolderIds());
    for (EntryDetails copy : merged) {
      copy.attributes().forEach(attributes::putIfAbsent);
      copy.tags().forEach(tag -> tagsByFoldedForm.putIfAbsent(Names.foldText(tag), tag));
      copy.linkFolderIds().forEach(linkFolderIds::putIfAbsent);
    }
    return new EntryDetails(
        own.entry(),
        own.path(),
        attributes,
        own.revisions(),
        List.copyOf(tagsByFoldedForm.values()),
        linkFolderIds,
        own.folder(),
        own.conflicts(),
        own.history(),
        copies);
  }
}
