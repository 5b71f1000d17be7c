package hometree.backup;

import static hometree.index.RecordTable.NONE;

import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import hometree.tree.name.TreePaths;
import hometree.tree.rule.Rule;
import hometree.tree.structure.FolderRecord;
import hometree.tree.structure.FolderTree;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The volumes, virtual folders and rules that a source has lost. No listing shows them, but entries
 * may have joined them since the last plan.
 */
final class FormerParts {
  /** A virtual folder that was the {@link SourceFiles.Listing#folder} {@code folder}. */
  record Folder(String folder, long endMillis) {}

  /** A rule that selected the files of {@code folder} until {@code endMillis}. */
  record FormerRule(String folder, Rule rule, long endMillis) {}

  /** The {@link SourceFiles.Listing#folder} of each removed volume, or of its source directory. */
  final Map<Id, String> foldersByContainer = new HashMap<>();

  /** The revision with which each removed volume's files left every source. */
  final Map<Id, Revision> removalsByVolume = new HashMap<>();

  final Map<Id, Folder> foldersById = new HashMap<>();
  final List<FormerRule> rules = new ArrayList<>();

  private final List<Predicate<String>> fieldTests = new ArrayList<>();
  private final TreeView view;
  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final UnseenChanges changes;

  /** {@code originalSource} is the {@link Backup#getSourceRecordId}. */
  FormerParts(TreeView view, SourceFiles files, UnseenChanges changes, Id originalSource) {
    this.view = view;
    this.changes = changes;
    snapshot = view.getSnapshot();
    table = snapshot.getTable();
    Entry source = files.source;
    if (source == null) {
      return;
    }
    for (Id volume : snapshot.getHousehold().retiredVolumes()) {
      addRemovedVolume(volume, source, originalSource);
    }
    if (files.isVirtual() && !changes.lastFolderEdit.isNone()) {
      addFolders(files, originalSource);
    }
  }

  /** Returns whether a former rule reads the property {@code field}. */
  boolean dependsOnField(String field) {
    return fieldTests.stream().anyMatch(test -> test.test(field));
  }

  private void addRemovedVolume(Id volume, Entry source, Id originalSource) {
    Revision removal =
        Objects.requireNonNull(snapshot.findWinner(new RecordKey(volume, Fields.RETIRED)));
    List<String> volumeNames = getPathNames(volume);
    List<String> volumePath = volumeNames.stream().map(Names::foldText).toList();
    List<String> sourcePath = RestorePart.foldPath(Objects.requireNonNull(source.path()));
    int depth = Math.min(volumePath.size(), sourcePath.size());
    if (volumePath.subList(0, depth).equals(sourcePath.subList(0, depth))) {
      if (depth < volumePath.size()) {
        foldersByContainer.put(
            volume, String.join("/", volumeNames.subList(depth, volumeNames.size())) + "/");
      } else if (!source.recordId().equals(originalSource)) {
        Id container = findDirectory(volume, sourcePath.subList(depth, sourcePath.size()));
        if (container != null) {
          foldersByContainer.put(container, "");
        }
        // While a source is not in the tree, its last files stand in for it.
        removal = Objects.requireNonNullElse(findReplacement(volumeNames, removal), removal);
      }
    }
    removalsByVolume.put(volume, removal);
  }

  private List<String> getPathNames(Id id) {
    Household household = snapshot.getHousehold();
    Volume volume = Objects.requireNonNull(household.volumes().get(id));
    return volume.portable()
        ? List.of(TreePaths.DEVICES_NAME, volume.name())
        : List.of(TreePaths.DEVICES_NAME, household.getDeviceName(volume.host()), volume.name());
  }

  /** Returns the creation of the first volume with the path {@code names} after {@code removal}. */
  private @Nullable Revision findReplacement(List<String> names, Revision removal) {
    return snapshot.getHousehold().volumes().keySet().stream()
        .filter(volume -> getPathNames(volume).equals(names))
        .flatMap(volume ->
            Objects.requireNonNull(snapshot.findState(RecordKey.ofEntity(volume)))
                .streamRevisions())
        .filter(each -> RecordHistory.isCreation(each) && each.compareTo(removal) > 0)
        .min(Comparator.naturalOrder())
        .orElse(null);
  }

  private @Nullable Id findDirectory(Id container, List<String> foldedNames) {
    if (foldedNames.isEmpty()) {
      return container;
    }
    List<Id> matches = new ArrayList<>();
    snapshot.forEachChild(
        table.findRecord(container),
        row -> {
          if (table.getType(row) == RecordType.DIRECTORY
              && Names.foldText(Names.decodeName(table.readWinner(row).body().data()))
                  .equals(foldedNames.getFirst())) {
            matches.add(table.getRecordId(table.getRecord(row)));
          }
        });
    return matches.isEmpty()
        ? null
        : findDirectory(matches.getFirst(), foldedNames.subList(1, foldedNames.size()));
  }

  private void addFolders(SourceFiles files, Id originalSource) {
    FolderTree tree = view.getRowAccess().getState().folders;
    Map<Id, Folder> known = new HashMap<>();
    files.listingsById.forEach((id, listing) -> {
      if (tree.isLive(id)) {
        known.put(id, new Folder(listing.folder(), Long.MAX_VALUE));
      }
    });
    if (TreePaths.ROOT.equals(Objects.requireNonNull(files.source).path())) {
      known.put(Id.NONE, new Folder("", Long.MAX_VALUE));
    }
    Interval sourceEdits = changes.timesByFolder.get(originalSource);
    if (sourceEdits != null && !tree.isLive(originalSource)) {
      known.put(originalSource, new Folder("", sourceEdits.end()));
    }
    Map<Id, List<Revision>> locationsByParent = new HashMap<>();
    for (int record : tree.records) {
      for (Revision location : listRecentRevisions(snapshot.findRow(record))) {
        if (!location.body().deleted()) {
          locationsByParent
              .computeIfAbsent(location.body().parent(), _ -> new ArrayList<>())
              .add(location);
        }
      }
    }
    for (Deque<Id> pending = new ArrayDeque<>(known.keySet()); !pending.isEmpty(); ) {
      Id id = pending.remove();
      Folder folder = Objects.requireNonNull(known.get(id));
      if (folder.endMillis != Long.MAX_VALUE) {
        foldersById.put(id, folder);
      }
      addRules(id, folder);
      for (Revision location : locationsByParent.getOrDefault(id, List.of())) {
        Id child = location.key().subject();
        long editMillis = changes.timesByFolder.getOrDefault(child, Interval.EMPTY).end();
        // A folder leaves with its own last edit, or with its parent.
        long endMillis =
            folder.endMillis == Long.MAX_VALUE
                ? editMillis
                : Math.max(editMillis, folder.endMillis);
        if (endMillis != Long.MIN_VALUE && !known.containsKey(child)) {
          String name = FolderRecord.decodeInitialDefinition(location.body()).name();
          known.put(child, new Folder(folder.folder + name + "/", endMillis));
          pending.add(child);
        }
      }
    }
  }

  /** Adds the rules that the virtual folder {@code id} has had since the last plan, and lost. */
  private void addRules(Id id, Folder folder) {
    if (id.isNone()
        || (folder.endMillis == Long.MAX_VALUE && !changes.timesByFolder.containsKey(id))) {
      return;
    }
    Revision location = listRecentRevisions(snapshot.findRow(RecordKey.ofEntity(id))).getFirst();
    String text = FolderRecord.decodeInitialValue(location.body(), Fields.RULE);
    int row = snapshot.findRow(new RecordKey(id, Fields.RULE));
    for (Revision edit : row == NONE ? List.<Revision>of() : listRecentRevisions(row)) {
      if (changes.isUnseen(edit)) {
        addRule(folder.folder, text, edit.timestamp());
      }
      text = edit.body().decodeText();
    }
    if (folder.endMillis != Long.MAX_VALUE) {
      addRule(folder.folder, text, folder.endMillis);
    }
  }

  private void addRule(String folder, String text, long endMillis) {
    try {
      if (!text.isBlank()) {
        Rule rule = Rule.parseStored(text);
        rules.add(new FormerRule(folder, rule, endMillis));
        fieldTests.add(rule.createFieldTest());
      }
    } catch (HometreeException e) {
      LoggerFactory.getLogger(FormerParts.class)
          .debug("the tree listed no file for the invalid rule {}", text, e);
    }
  }

  /**
   * Returns the last seen revision of the record {@code row}, if it has one, and the later ones.
   */
  private List<Revision> listRecentRevisions(int row) {
    List<Revision> revisions = RecordHistory.read(snapshot, row, changes).revisions();
    int first = 0;
    while (first + 1 < revisions.size()
        && !changes.isUnseen(revisions.get(first))
        && !changes.isUnseen(revisions.get(first + 1))) {
      first++;
    }
    return revisions.subList(first, revisions.size());
  }
}
