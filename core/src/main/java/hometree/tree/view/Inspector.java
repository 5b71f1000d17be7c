package hometree.tree.view;

import static hometree.index.RecordTable.NONE;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.tree.Annotations;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.RevisionInfo;
import hometree.tree.column.Names;
import hometree.tree.identity.Component;
import hometree.tree.listing.Location;
import hometree.tree.listing.TreeState;
import hometree.tree.name.TreePaths;
import hometree.tree.structure.FolderRecord;
import hometree.tree.structure.FolderTree;
import hometree.tree.structure.PlaceholderMoves;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Describes the attributes, conflicts and history of the entries of one state. */
public final class Inspector {
  private final TreeState state;

  public Inspector(TreeState state) {
    this.state = state;
  }

  EntryDetails createDetails(Location location, Entry entry, String path) {
    Annotations annotations = describeRecords(readRecords(location, entry));
    Folder folder = null;
    if (location instanceof Location.OfFolder(FolderTree.Node node) && node.parent != null) {
      folder = node.getDefinition().folder();
      annotations.revisions().putAll(node.getDefinition().revisions());
    }
    return new EntryDetails(
        entry,
        path,
        annotations.attributes(),
        annotations.revisions(),
        annotations.tags(),
        annotations.linkFolderIds(),
        folder,
        annotations.conflicts(),
        annotations.history(),
        List.of());
  }

  /** The history may lack the revisions of the disk entry {@code row} itself. */
  public Annotations describeAnnotations(int row) {
    Component component = Component.ofRecord(state.snapshot, state.table.getRecord(row));
    List<RecordState> records = new ArrayList<>(component.readAnnotations().values());
    if (state.table.hasLosers(row)) {
      records.add(state.table.readState(row));
    }
    return describeRecords(records);
  }

  private Annotations describeRecords(List<RecordState> records) {
    Map<String, String> attributes = new TreeMap<>();
    Map<String, Id> revisions = new TreeMap<>();
    Map<String, String> tagsByFoldedForm = new TreeMap<>();
    Map<String, Id> linkFolderIds = new TreeMap<>();
    List<Revision> conflicts = new ArrayList<>();
    List<Revision> history = new ArrayList<>();
    for (RecordState record : records) {
      if (record.leaves().size() > 1) {
        conflicts.addAll(state.snapshot.omitSupersededLeaves(record).conflicts());
      }
      history.add(record.winner());
      history.addAll(record.history());
      String field = record.key().field();
      Body body = record.winner().body();
      if (!field.isEmpty()) {
        revisions.put(field, record.winner().id());
      }
      if (body.deleted()) {
        continue;
      }
      if (Attributes.FIELDS.contains(field)) {
        attributes.put(field, body.decodeText());
      } else if (field.startsWith(Fields.TAG_PREFIX)) {
        String tag = field.substring(Fields.TAG_PREFIX.length());
        tagsByFoldedForm.merge(Names.foldText(tag), tag, (a, b) -> a.compareTo(b) <= 0 ? a : b);
      } else if (field.startsWith(Fields.LINK_PREFIX)
          && state.folders.isLive(body.parent())
          && !state.folders.aliases.isLinkRemoved(
              state.snapshot, record.key().subject(), body.parent())) {
        linkFolderIds.put(DeletedFolders.getLastPath(state, body.parent()), body.parent());
      }
    }
    return new Annotations(
        attributes,
        revisions,
        List.copyOf(tagsByFoldedForm.values()),
        linkFolderIds,
        describeRevisions(conflicts),
        describeRevisions(history));
  }

  List<RevisionInfo> describeRevisions(List<Revision> revisions) {
    List<Revision> sorted = new ArrayList<>(revisions);
    sorted.sort(Comparator.reverseOrder());
    List<RevisionInfo> descriptions = new ArrayList<>(sorted.size());
    for (Revision revision : sorted) {
      descriptions.add(describeRevision(revision));
    }
    return descriptions;
  }

  public RevisionInfo describeRevision(Revision revision) {
    String field =
        revision.key().isEntity()
            ? revision.body().type().name().toLowerCase(Locale.ROOT)
            : revision.key().field();
    return new RevisionInfo(
        field,
        revision.body().deleted() && !PlaceholderMoves.isMove(state.snapshot, revision)
            ? null
            : describeValue(revision.key(), revision.body()),
        revision.id(),
        state.household.getDeviceName(state.snapshot.getAuthor(revision.id())),
        revision.timestamp());
  }

  private List<RecordState> readRecords(Location location, Entry entry) {
    List<RecordState> records = new ArrayList<>();
    if (entry.recordId().isNone()) {
      return records;
    }
    if (location instanceof Location.OfRow diskEntry) {
      records.add(state.table.readState(diskEntry.row()));
      records.addAll(Component.of(state.snapshot, entry.recordId()).readAnnotations().values());
      return records;
    }
    List<Id> ids =
        location instanceof Location.OfFolder folder
            ? folder.node().records.stream().map(FolderRecord::id).toList()
            : List.of(entry.recordId());
    for (Id id : ids) {
      int record = state.table.findRecord(id);
      records.add(state.table.readState(state.snapshot.findRow(record)));
      state.snapshot.forEachProperty(
          record,
          row -> {
            if (row != NONE && Fields.isVisible(state.table.getField(state.table.getRecord(row)))) {
              records.add(state.table.readState(row));
            }
          });
    }
    return records;
  }

  private String describeValue(RecordKey key, Body body) {
    return switch (body.type()) {
      case FILE, SYMLINK ->
          Names.decodeName(body.data())
              + ", "
              + body.size()
              + " bytes, modified "
              + Instant.ofEpochMilli(body.modifiedMillis());
      case DIRECTORY -> Names.decodeName(body.data());
      case VOLUME -> {
        Volume volume = BodyCodec.decodeVolume(body);
        yield volume.name() + " on " + state.household.getDeviceName(volume.host());
      }
      case FOLDER -> {
        Folder folder = BodyCodec.decodeFolder(body);
        yield TreePaths.joinPath(DeletedFolders.getLastPath(state, body.parent()), folder.name())
            + describeInitialValue(key, Fields.RULE, "rule ", folder.rule())
            + describeInitialValue(
                key, Fields.GROUP_BY, "grouped by ", String.join(",", folder.groupBy()));
      }
      case PROPERTY -> describeProperty(key.field(), body);
    };
  }

  /**
   * A folder's own revisions keep its first {@code value}; the property {@code field} replaces it.
   */
  private String describeInitialValue(RecordKey folder, String field, String label, String value) {
    boolean isReplaced = state.snapshot.findRow(new RecordKey(folder.subject(), field)) != NONE;
    return value.isEmpty() ? "" : (isReplaced ? ", initially " : ", ") + label + value;
  }

  private String describeProperty(String field, Body body) {
    if (field.startsWith(Fields.TAG_PREFIX)) {
      return field.substring(Fields.TAG_PREFIX.length());
    }
    if (field.startsWith(Fields.MEMBER_PREFIX)) {
      return BodyCodec.decodeMember(
              DeviceId.parse(field.substring(Fields.MEMBER_PREFIX.length())), body)
          .name();
    }
    return field.startsWith(Fields.LINK_PREFIX)
        ? DeletedFolders.getLastPath(state, body.parent())
        : body.decodeText();
  }
}
